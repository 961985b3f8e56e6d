/*
 * halo: six-neighbour strip exchange on a periodic 3-D grid.
 *
 * Build with exactly one of:
 *   -DHALO_MPI      MPI_Irecv, MPI_Isend, MPI_Waitall
 *   -DHALO_SHMEM15  shmem_putmem_signal_nbi(SIGNAL_ADD), shmem_signal_wait_until
 *   -DHALO_SHMEM14  six shmem_putmem_nbi, one shmem_fence, six atomic adds
 *
 * A step fills six strips (untimed), exchanges them (timed) and checks the six
 * that arrived (untimed). steps_per_s and the CPU figure cover all three phases.
 *
 * Buffers and counters are doubled by step parity, and no barrier separates the
 * steps. A neighbour sends step s+1 only after it has checked step s, so once
 * step s+1 has arrived here, both ends' buffers of step s are free for step s+2.
 * Relying on that for a non-blocking put's source is looser than OpenSHMEM allows;
 * --quiet and --blocking are the two forms that keep to the letter.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <getopt.h>
#include <inttypes.h>
#include <sched.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>

/* Direction d moves along axis d/2, and d^1 is its opposite. */
enum { DIRS = 6, STAMP_BYTES = 4096 };

static struct {
  long steps, warmup, rate, bytes;
  bool stamp, yield, quiet, blocking;
} opt = {.steps = 1000, .warmup = 20, .bytes = 65536};

/* What each rank hands to rank 0 at the end. */
struct report {
  uint64_t wall_ns, cpu_us, wrong_words;
  uint64_t exchange_ns[];
};

static int rank, ranks, neighbour[DIRS];

/* The remotely accessible region: 12 outgoing strips, 12 incoming, a report. */
static char* region;

static size_t out_offset(long step, int d) { return (step % 2 * DIRS + d) * opt.bytes; }
static size_t in_offset(long step, int d) { return 2 * DIRS * opt.bytes + out_offset(step, d); }
static size_t report_offset(void) { return 4 * DIRS * opt.bytes; }
static size_t report_bytes(void) { return sizeof(struct report) + opt.steps * sizeof(uint64_t); }
static size_t region_bytes(void) { return report_offset() + report_bytes(); }

static void* need(void* p) {
  if (!p) {
    fprintf(stderr, "halo: rank %d is out of memory\n", rank);
    exit(1);
  }
  return p;
}

/*
 * A back end supplies BACKEND and:
 *   net_start     set rank, ranks and region
 *   net_exchange  send outgoing strip d to incoming strip d of neighbour[d],
 *                 and return once all six incoming strips are here
 *   net_gather    copy every rank's report into `all` on rank 0
 *   net_barrier, net_stop
 */
#if defined(HALO_MPI)
#include <mpi.h>
#define BACKEND "mpi"

static void net_start(void) {
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &ranks);
  region = need(aligned_alloc(4096, (region_bytes() + 4095) / 4096 * 4096));
}

static void net_exchange(long step) {
  MPI_Request req[2 * DIRS];
  MPI_Status status[2 * DIRS];
  int done = 0;

  for (int d = 0; d < DIRS; d++)
    MPI_Irecv(region + in_offset(step, d), opt.bytes, MPI_BYTE, neighbour[d ^ 1], d, MPI_COMM_WORLD, &req[d]);
  for (int d = 0; d < DIRS; d++)
    MPI_Isend(region + out_offset(step, d), opt.bytes, MPI_BYTE, neighbour[d], d, MPI_COMM_WORLD, &req[DIRS + d]);
  if (opt.yield)
    while (MPI_Testall(2 * DIRS, req, &done, status), !done) sched_yield();
  else
    MPI_Waitall(2 * DIRS, req, status);
}

static void net_gather(char* all) {
  MPI_Gather(region + report_offset(), report_bytes(), MPI_BYTE, all, report_bytes(), MPI_BYTE, 0, MPI_COMM_WORLD);
}

static void net_barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }
static void net_stop(void) { MPI_Finalize(); }

#elif defined(HALO_SHMEM15) || defined(HALO_SHMEM14)
#include <shmem.h>

enum { COUNTER_STRIDE = 16 }; /* words: keeps the two counters on separate cache lines */
static uint64_t* counters;

static void net_start(void) {
  shmem_init();
  rank = shmem_my_pe();
  ranks = shmem_n_pes();
  region = need(shmem_align(4096, region_bytes()));
  counters = need(shmem_calloc(2 * COUNTER_STRIDE, sizeof *counters));
}

#ifdef HALO_SHMEM15
#define BACKEND "shmem15"

static void send_strips(long step, uint64_t* counter) {
  for (int d = 0; d < DIRS; d++)
    (opt.blocking ? shmem_putmem_signal : shmem_putmem_signal_nbi)(region + in_offset(step, d),
                                                                   region + out_offset(step, d), opt.bytes, counter, 1,
                                                                   SHMEM_SIGNAL_ADD, neighbour[d]);
}

static void await(uint64_t* counter, uint64_t n) { shmem_signal_wait_until(counter, SHMEM_CMP_GE, n); }
#else
#define BACKEND "shmem14"

static void send_strips(long step, uint64_t* counter) {
  for (int d = 0; d < DIRS; d++)
    shmem_putmem_nbi(region + in_offset(step, d), region + out_offset(step, d), opt.bytes, neighbour[d]);
  shmem_fence();
  for (int d = 0; d < DIRS; d++) shmem_ulong_atomic_add(counter, 1, neighbour[d]);
}

static void await(uint64_t* counter, uint64_t n) { shmem_uint64_wait_until(counter, SHMEM_CMP_GE, n); }
#endif

static void net_exchange(long step) {
  uint64_t* counter = &counters[step % 2 * COUNTER_STRIDE];
  uint64_t due = DIRS * (step / 2 + 1);

  send_strips(step, counter);
  while (opt.yield && !shmem_uint64_test(counter, SHMEM_CMP_GE, due)) sched_yield();
  await(counter, due);
  if (opt.quiet) shmem_quiet();
}

static void net_gather(char* all) {
  shmem_barrier_all();
  for (int r = 0; rank == 0 && r < ranks; r++)
    shmem_getmem_nbi(all + r * report_bytes(), region + report_offset(), report_bytes(), r);
  shmem_barrier_all();
}

static void net_barrier(void) { shmem_barrier_all(); }
static void net_stop(void) { shmem_finalize(); }

#else
#error "define HALO_MPI, HALO_SHMEM15 or HALO_SHMEM14"
#endif

/* ---- Grid and payload ---- */

/* Lays the ranks out as near to a cube as their count allows. */
static void find_neighbours(void) {
  int dim[3] = {1, 1, ranks};

  for (int x = 1; x * x * x <= ranks; x++)
    for (int y = x; x * y * y <= ranks; y++)
      if (ranks % (x * y) == 0 && ranks / (x * y) <= dim[2]) dim[0] = x, dim[1] = y, dim[2] = ranks / (x * y);

  for (int axis = 0, stride = 1; axis < 3; stride *= dim[axis++]) {
    int n = dim[axis], at = rank / stride % n;
    neighbour[2 * axis] = rank + ((at + 1) % n - at) * stride;
    neighbour[2 * axis + 1] = rank + ((at + n - 1) % n - at) * stride;
  }
}

/* Word i of a strip is strip_seed(sender, direction, step) + i. */
static uint64_t strip_seed(int sender, int d, long step) {
  return ((uint64_t)step << 24 | (uint64_t)sender << 3 | d) * 0x9e3779b97f4a7c15u + 1;
}

static inline void fill(uint64_t* strip, uint64_t seed, size_t words, size_t stride) {
  for (size_t i = 0; i < words; i += stride) strip[i] = seed + i;
}

static inline uint64_t count_wrong(const uint64_t* strip, uint64_t seed, size_t words, size_t stride) {
  uint64_t wrong = 0;

  for (size_t i = 0; i < words; i += stride) wrong += strip[i] != seed + i;
  return wrong;
}

/* The strides are literals at each call so that the dense loops vectorise. */
static void fill_strips(long step) {
  for (int d = 0; d < DIRS; d++) {
    uint64_t* strip = (uint64_t*)(region + out_offset(step, d));
    uint64_t seed = strip_seed(rank, d, step);
    if (opt.stamp)
      fill(strip, seed, opt.bytes / 8, STAMP_BYTES / 8);
    else
      fill(strip, seed, opt.bytes / 8, 1);
  }
}

static uint64_t check_strips(long step) {
  uint64_t wrong = 0;

  for (int d = 0; d < DIRS; d++) {
    const uint64_t* strip = (const uint64_t*)(region + in_offset(step, d));
    uint64_t seed = strip_seed(neighbour[d ^ 1], d, step);
    wrong += opt.stamp ? count_wrong(strip, seed, opt.bytes / 8, STAMP_BYTES / 8)
                       : count_wrong(strip, seed, opt.bytes / 8, 1);
  }
  return wrong;
}

/* ---- Clocks ---- */

static const uint64_t NS_PER_S = 1000000000;

static uint64_t now_ns(void) {
  struct timespec t;

  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * NS_PER_S + t.tv_nsec;
}

static void sleep_until(uint64_t ns) {
  struct timespec t = {.tv_sec = ns / NS_PER_S, .tv_nsec = ns % NS_PER_S};

  while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &t, NULL) == EINTR)
    ;
}

/* User plus system time of every thread in this process. */
static uint64_t cpu_us(void) {
  struct rusage u;

  getrusage(RUSAGE_SELF, &u);
  return (u.ru_utime.tv_sec + u.ru_stime.tv_sec) * 1000000 + u.ru_utime.tv_usec + u.ru_stime.tv_usec;
}

/* ---- The run ---- */

/* Returns the exchange time in nanoseconds. */
static uint64_t run_step(long step, uint64_t* wrong_words) {
  fill_strips(step);
  uint64_t began = now_ns();
  net_exchange(step);
  uint64_t took = now_ns() - began;
  *wrong_words += check_strips(step);
  return took;
}

static void run(struct report* mine) {
  for (long s = 0; s < opt.warmup; s++) run_step(s, &mine->wrong_words);
  net_barrier();

  /* Ticks are multiples of the period, so ranks on one host wake together. */
  uint64_t period = opt.rate ? NS_PER_S / opt.rate : 0, start = now_ns();
  if (period) {
    start = (start / period + 1) * period;
    sleep_until(start);
  }
  uint64_t cpu_start = cpu_us();
  for (long s = 0; s < opt.steps; s++) {
    mine->exchange_ns[s] = run_step(opt.warmup + s, &mine->wrong_words);
    if (period) sleep_until(start + (s + 1) * period);
  }
  mine->wall_ns = now_ns() - start;
  mine->cpu_us = cpu_us() - cpu_start;
}

static int ascending(const void* a, const void* b) {
  uint64_t x = *(const uint64_t*)a, y = *(const uint64_t*)b;

  return (x > y) - (x < y);
}

/* Prints the JSON line and returns the number of wrong words. */
static uint64_t summarise(const char* all, uint64_t ready_ns) {
  size_t n = (size_t)ranks * opt.steps;
  uint64_t *ns = need(malloc(n * sizeof *ns)), wall_ns = 0, cpu = 0, wrong = 0;

  for (int r = 0; r < ranks; r++) {
    const struct report* theirs = (const struct report*)(all + r * report_bytes());
    memcpy(ns + r * opt.steps, theirs->exchange_ns, opt.steps * sizeof *ns);
    wall_ns = theirs->wall_ns > wall_ns ? theirs->wall_ns : wall_ns;
    cpu += theirs->cpu_us;
    wrong += theirs->wrong_words;
  }
  qsort(ns, n, sizeof *ns, ascending);
  printf("{\"backend\":\"" BACKEND
         "\",\"ranks\":%d,\"bytes\":%ld,\"steps\":%ld,\"rate\":%ld,"
         "\"stamp\":%s,\"steps_per_s\":%.1f,\"p50_us\":%.1f,\"p99_us\":%.1f,\"p999_us\":%.1f,"
         "\"max_us\":%.1f,\"cpu_us_per_step\":%.1f,\"wrong\":%" PRIu64 ",\"ready_monotonic_s\":%.3f}\n",
         ranks, opt.bytes, opt.steps, opt.rate, opt.stamp ? "true" : "false", opt.steps * 1e9 / wall_ns,
         ns[n / 2] / 1e3, ns[n * 99 / 100] / 1e3, ns[n * 999 / 1000] / 1e3, ns[n - 1] / 1e3, (double)cpu / n, wrong,
         ready_ns / 1e9);
  fflush(stdout);
  free(ns);
  return wrong;
}

static void usage(void) {
  fputs(
      "usage: halo [options]\n"
      "  --steps N   timed steps (1000)\n"
      "  --warmup N  untimed steps first (20)\n"
      "  --rate HZ   steps a second on an absolute schedule; 0 is flat out (0)\n"
      "  --bytes N   strip size, a multiple of 8 (65536)\n"
      "  --stamp     write and check only one word in each 4 KiB\n"
      "  --yield     wait by test and sched_yield, not in the library's wait\n"
      "  --quiet     OpenSHMEM: end each exchange with shmem_quiet\n"
      "  --blocking  OpenSHMEM 1.5: use the blocking put, which needs no quiet\n",
      stderr);
  exit(2);
}

static void parse_options(int argc, char** argv) {
  static const struct option table[] = {
      {"steps", required_argument, NULL, 'n'},
      {"warmup", required_argument, NULL, 'w'},
      {"rate", required_argument, NULL, 'r'},
      {"bytes", required_argument, NULL, 'b'},
      // Leaves out nearly all the filling and checking; this program's gain was not measured. Off because a torn strip
      // would be missed. Turn it on to time the library alone. See journal/benchmark-strips.md.
      {"stamp", no_argument, NULL, 's'},
      // Lets a waiting rank give up its core; that gain was not measured. Off so that the library's own wait is timed.
      // Turn it on when a library spins and ranks outnumber cores, as journal/performance-record.md does for MPICH.
      {"yield", no_argument, NULL, 'y'},
      // These two keep to OpenSHMEM's letter, as the top of this file says; what each costs was not measured alone. Off
      // because they add a wait or a copy. Turn one on to compare libraries, as journal/performance-record.md does.
      {"quiet", no_argument, NULL, 'q'},
      {"blocking", no_argument, NULL, 'B'},
      {0},
  };

  for (int c; (c = getopt_long(argc, argv, "", table, NULL)) != -1;) {
    switch (c) {
      case 'n':
        opt.steps = atol(optarg);
        break;
      case 'w':
        opt.warmup = atol(optarg);
        break;
      case 'r':
        opt.rate = atol(optarg);
        break;
      case 'b':
        opt.bytes = atol(optarg);
        break;
      case 's':
        opt.stamp = true;
        break;
      case 'y':
        opt.yield = true;
        break;
      case 'q':
        opt.quiet = true;
        break;
      case 'B':
        opt.blocking = true;
        break;
      default:
        usage();
    }
  }
  if (optind < argc || opt.steps < 1 || opt.warmup < 0 || opt.rate < 0 || opt.bytes < 8 || opt.bytes % 8) usage();
}

int main(int argc, char** argv) {
  parse_options(argc, argv);
  net_start();
  find_neighbours();
  memset(region, 0, region_bytes());
  net_barrier();
  uint64_t ready_ns = now_ns();
  if (rank == 0) fprintf(stderr, "halo: ready at %.3f\n", ready_ns / 1e9);

  run((struct report*)(region + report_offset()));

  char* all = rank == 0 ? need(malloc(ranks * report_bytes())) : NULL;
  net_gather(all);
  uint64_t wrong = rank == 0 ? summarise(all, ready_ns) : 0;
  free(all);
  net_stop();
  return wrong != 0;
}
