// The halo exchange with no library under it: memcpy and a futex between ranks on one host, one
// bare TCP socket per direction between hosts. No acknowledgements, retries or failure detection,
// so its time is what the machines themselves charge for moving the strips.
//
//   cc -O2 floor.c -o floor
//   ./floor --grid 3x3x3                  27 ranks on this host, shared memory
//   ./floor --grid 3x3x3 --tcp            the same over loopback TCP
//   ./floor --grid 8x8x4 --block 2x2x1 --hosts 'host%d' --host 17     once on each of 64 hosts
//
// Each host prints one JSON line for its own ranks.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <getopt.h>
#include <limits.h>
#include <linux/futex.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { OPT_RTO_MIN_US = 45, OPT_DELACK_MAX_US = 46 };  // TCP options of Linux 6.15, newer than libc's headers
enum { FACES = 6, WARMUP_STEPS = 50, STAMP_STRIDE = 4096 / sizeof(uint64_t) };

static int grid[3] = {3, 3, 3}, block[3], this_host, base_port = 9000, steps = 2000, rate, rto_min_us, compute_us;
static size_t strip_bytes = 65536;
static const char *host_pattern = "127.0.0.1", *congestion;
static bool tcp_only, spin;

typedef struct {
  int host, slot;
} Place;

// One rank's corner of the host's shared mapping. Counters and strips alternate by step parity,
// because a neighbour may run one step ahead.
typedef struct {
  _Alignas(64) struct {
    _Alignas(64) atomic_uint arrived;
    atomic_uint wake_at;
  } counter[2];
  double seconds, cpu_seconds;
  long wrong;
} Mailbox;

static Mailbox* mailboxes;
static char* inboxes;
static float* step_micros;

static int ranks_per_host(void) { return block[0] * block[1] * block[2]; }

static char* inbox(int slot, int parity, int face) {
  return inboxes + (((size_t)slot * 2 + parity) * FACES + face) * strip_bytes;
}

static void* shared_zeroes(size_t bytes) {
  void* p = mmap(NULL, bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (p == MAP_FAILED) err(1, "mmap");
  return p;
}

static double clock_seconds(clockid_t id) {
  struct timespec t;
  clock_gettime(id, &t);
  return t.tv_sec + t.tv_nsec * 1e-9;
}

static void sleep_until(double when) {
  struct timespec t = {(time_t)when, (long)((when - (time_t)when) * 1e9)};
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &t, NULL);
}

static Place neighbour(int slot, int face) {
  Place place = {0, 0};
  for (int axis = 0, host = this_host, host_unit = 1, slot_unit = 1; axis < 3; axis++) {
    int hosts = grid[axis] / block[axis];
    int at = host % hosts * block[axis] + slot % block[axis];
    if (axis == face / 2) at = (at + (face % 2 ? 1 : grid[axis] - 1)) % grid[axis];
    place.host += at / block[axis] * host_unit;
    place.slot += at % block[axis] * slot_unit;
    host /= hosts, slot /= block[axis], host_unit *= hosts, slot_unit *= block[axis];
  }
  return place;
}

static bool is_remote(Place place) { return tcp_only || place.host != this_host; }

static struct sockaddr_in address_of(Place place) {
  char name[256];
  snprintf(name, sizeof name, host_pattern, place.host);
  struct addrinfo* found;
  if (getaddrinfo(name, NULL, &(struct addrinfo){.ai_family = AF_INET}, &found)) errx(1, "no host %s", name);
  struct sockaddr_in address = *(struct sockaddr_in*)found->ai_addr;
  freeaddrinfo(found);
  address.sin_port = htons(base_port + place.slot);
  return address;
}

static int connect_to(Place place) {
  struct sockaddr_in address = address_of(place);
  for (int attempt = 0; attempt < 1200; attempt++) {
    int fd = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(fd, (struct sockaddr*)&address, sizeof address) == 0) return fd;
    close(fd);
    usleep(100000);
  }
  errx(1, "host %d does not answer", place.host);
}

static void tune(int fd) {
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  if (congestion && setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, congestion, strlen(congestion))) err(1, "--congestion");
  if (rto_min_us && (setsockopt(fd, IPPROTO_TCP, OPT_RTO_MIN_US, &rto_min_us, sizeof rto_min_us) ||
                     setsockopt(fd, IPPROTO_TCP, OPT_DELACK_MAX_US, &rto_min_us, sizeof rto_min_us)))
    err(1, "--rto-min-us");
}

// Fills sockets[face] for every remote face, -1 elsewhere. Odd faces connect, even faces accept.
static void connect_faces(int slot, int sockets[FACES]) {
  for (int face = 0; face < FACES; face++) sockets[face] = -1;
  if (!tcp_only && !memcmp(grid, block, sizeof grid)) return;

  struct sockaddr_in own = address_of((Place){this_host, slot});
  int listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
  if (bind(listener, (struct sockaddr*)&own, sizeof own) || listen(listener, FACES)) err(1, "listen");
  for (unsigned char face = 1; face < FACES; face += 2) {
    if (!is_remote(neighbour(slot, face))) continue;
    sockets[face] = connect_to(neighbour(slot, face));
    if (write(sockets[face], &face, 1) != 1) err(1, "hello");
  }
  for (int face = 0; face < FACES; face += 2) {
    if (!is_remote(neighbour(slot, face))) continue;
    unsigned char theirs;
    int fd = accept(listener, NULL, NULL);
    if (read(fd, &theirs, 1) != 1 || theirs >= FACES) errx(1, "bad hello");
    sockets[theirs ^ 1] = fd;
  }
  for (int face = 0; face < FACES; face++)
    if (sockets[face] >= 0) tune(sockets[face]);
}

static size_t moved(ssize_t result) {
  if (result == 0 || (result < 0 && errno != EAGAIN)) errx(1, "a neighbour went away");
  return result < 0 ? 0 : result;
}

// Uses up --compute-us of processor time, as a solver's interior would.
static void compute(void) {
  if (compute_us == 0) return;
  const double end = clock_seconds(CLOCK_THREAD_CPUTIME_ID) + compute_us * 1e-6;
  while (clock_seconds(CLOCK_THREAD_CPUTIME_ID) < end)
    for (volatile int spins = 0; spins < 5000; spins++) continue;
}

// It computes after its first sends, while the strips travel.
static void swap_remote_strips(int slot, int parity, const int sockets[FACES], const char* out) {
  size_t sent[FACES] = {0}, received[FACES] = {0};
  struct pollfd polls[FACES];
  for (int face = 0; face < FACES; face++)
    polls[face] = (struct pollfd){sockets[face], 0, sockets[face] >= 0 ? POLLOUT : 0};
  for (bool first = true;; first = false) {
    bool pending = false;
    for (int face = 0; face < FACES; face++) {
      struct pollfd* p = &polls[face];
      if (p->fd < 0) continue;
      if (p->revents & POLLOUT)
        sent[face] += moved(send(p->fd, out + face * strip_bytes + sent[face], strip_bytes - sent[face], MSG_DONTWAIT));
      if (p->revents & POLLIN)
        received[face] +=
            moved(recv(p->fd, inbox(slot, parity, face) + received[face], strip_bytes - received[face], MSG_DONTWAIT));
      p->events = (sent[face] < strip_bytes ? POLLOUT : 0) | (received[face] < strip_bytes ? POLLIN : 0);
      if (p->events)
        pending = true;
      else
        p->fd = -1;
    }
    if (first) compute();
    if (!pending) return;
    poll(polls, FACES, spin ? 0 : -1);
  }
}

static void put_local_strip(int slot, int parity, int face, const char* strip) {
  memcpy(inbox(slot, parity, face), strip, strip_bytes);
  __typeof__(&mailboxes->counter[0]) counter = &mailboxes[slot].counter[parity];
  if (atomic_fetch_add(&counter->arrived, 1) + 1 == atomic_load(&counter->wake_at))
    syscall(SYS_futex, &counter->arrived, FUTEX_WAKE, INT_MAX, NULL, NULL, 0);
}

static void await_local_strips(int slot, int parity, unsigned target) {
  __typeof__(&mailboxes->counter[0]) counter = &mailboxes[slot].counter[parity];
  if (!spin) atomic_store(&counter->wake_at, target);
  for (unsigned seen; (seen = atomic_load(&counter->arrived)) < target;)
    if (!spin) syscall(SYS_futex, &counter->arrived, FUTEX_WAIT, seen, NULL, NULL, 0);
}

static uint64_t stamp(int step, int face, size_t word) { return (uint64_t)step << 32 | word << 3 | face; }

static void pin_to_nth_allowed_core(int n) {
  cpu_set_t cores;
  sched_getaffinity(0, sizeof cores, &cores);
  n %= CPU_COUNT(&cores);
  for (int core = 0; core < CPU_SETSIZE; core++)
    if (CPU_ISSET(core, &cores) && n-- != 0) CPU_CLR(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

static void run_rank(int slot) {
  if (spin) pin_to_nth_allowed_core(slot);
  int sockets[FACES];
  connect_faces(slot, sockets);
  size_t words = strip_bytes / sizeof(uint64_t);
  uint64_t* outboxes = aligned_alloc(4096, (2 * FACES * strip_bytes + 4095) / 4096 * 4096);
  memset(outboxes, 1, 2 * FACES * strip_bytes);
  Mailbox* own = &mailboxes[slot];
  double began = 0, cpu_began = 0;

  for (int step = 0; step < WARMUP_STEPS + steps; step++) {
    int parity = step & 1, timed_step = step - WARMUP_STEPS, local_faces = 0;
    uint64_t* out = outboxes + parity * FACES * words;
    if (timed_step == 0) began = clock_seconds(CLOCK_MONOTONIC), cpu_began = clock_seconds(CLOCK_PROCESS_CPUTIME_ID);
    if (rate && timed_step > 0) sleep_until(began + (double)timed_step / rate);
    for (int face = 0; face < FACES; face++)
      for (size_t i = 0; i < words; i += STAMP_STRIDE) out[face * words + i] = stamp(step, face, i);

    double start = clock_seconds(CLOCK_MONOTONIC);
    for (int face = 0; face < FACES; face++) {
      if (sockets[face] >= 0) continue;
      put_local_strip(neighbour(slot, face).slot, parity, face ^ 1, (char*)(out + face * words));
      local_faces++;
    }
    swap_remote_strips(slot, parity, sockets, (char*)out);
    await_local_strips(slot, parity, (step / 2 + 1) * local_faces);
    if (timed_step >= 0)
      step_micros[(size_t)slot * steps + timed_step] = (clock_seconds(CLOCK_MONOTONIC) - start) * 1e6;

    for (int face = 0; face < FACES; face++)
      for (size_t i = 0; i < words; i += STAMP_STRIDE)
        own->wrong += ((uint64_t*)inbox(slot, parity, face))[i] != stamp(step, face ^ 1, i);
  }
  own->seconds = clock_seconds(CLOCK_MONOTONIC) - began;
  own->cpu_seconds = clock_seconds(CLOCK_PROCESS_CPUTIME_ID) - cpu_began;
}

static int ascending(const void* a, const void* b) { return (*(float*)a > *(float*)b) - (*(float*)a < *(float*)b); }

static long report(void) {
  int ranks = ranks_per_host();
  size_t samples = (size_t)ranks * steps;
  qsort(step_micros, samples, sizeof *step_micros, ascending);
  double seconds = 0, cpu_seconds = 0;
  long wrong = 0;
  for (Mailbox* m = mailboxes; m < mailboxes + ranks; m++) {
    if (m->seconds > seconds) seconds = m->seconds;
    cpu_seconds += m->cpu_seconds, wrong += m->wrong;
  }
  printf(
      "{\"steps_per_s\":%.1f,\"p50_us\":%.0f,\"p99_us\":%.0f,\"p999_us\":%.0f,"
      "\"max_us\":%.0f,\"cpu_us_per_step\":%.0f,\"wrong\":%ld}\n",
      steps / seconds, step_micros[samples / 2], step_micros[samples * 99 / 100], step_micros[samples * 999 / 1000],
      step_micros[samples - 1], cpu_seconds * 1e6 / samples, wrong);
  return wrong;
}

static void parse_shape(const char* text, int shape[3]) {
  if (sscanf(text, "%dx%dx%d", shape, shape + 1, shape + 2) != 3 || shape[0] < 1 || shape[1] < 1 || shape[2] < 1)
    errx(2, "%s is not a shape such as 4x4x2", text);
}

// Two switches are off by default, and neither's gain was measured alone. --tcp shows the floor of loopback TCP, and is
// off because memory is one host's floor: turn it on beside HALYARD_PATHS=tcp. --spin saves the wake-ups, and is off
// because it burns a core: turn it on when each rank has one. journal/performance-record.md has the runs.
static void parse_options(int argc, char** argv) {
  static const struct option options[] = {{"grid", 1, 0, 'g'},       {"block", 1, 0, 'b'},
                                          {"hosts", 1, 0, 'H'},      {"host", 1, 0, 'h'},
                                          {"port", 1, 0, 'p'},       {"steps", 1, 0, 'n'},
                                          {"rate", 1, 0, 'r'},       {"bytes", 1, 0, 's'},
                                          {"compute-us", 1, 0, 'c'}, {"tcp", 0, 0, 't'},
                                          {"spin", 0, 0, 'S'},       {"rto-min-us", 1, 0, 'R'},
                                          {"congestion", 1, 0, 'C'}, {0}};
  for (int c; (c = getopt_long(argc, argv, "", options, NULL)) != -1;) switch (c) {
      case 'g':
        parse_shape(optarg, grid);
        break;
      case 'b':
        parse_shape(optarg, block);
        break;
      case 'H':
        host_pattern = optarg;
        break;
      case 'h':
        this_host = atoi(optarg);
        break;
      case 'p':
        base_port = atoi(optarg);
        break;
      case 'n':
        steps = atoi(optarg);
        break;
      case 'r':
        rate = atoi(optarg);
        break;
      case 's':
        strip_bytes = atol(optarg);
        break;
      case 'c':
        compute_us = atoi(optarg);
        break;
      case 't':
        tcp_only = true;
        break;
      case 'S':
        spin = true;
        break;
      case 'R':
        rto_min_us = atoi(optarg);
        break;
      case 'C':
        congestion = optarg;
        break;
      default:
        exit(2);
    }
  if (!block[0]) memcpy(block, grid, sizeof grid);
  if (grid[0] % block[0] || grid[1] % block[1] || grid[2] % block[2]) errx(2, "--block must divide --grid");
  if (steps < 1 || !strip_bytes || strip_bytes % 8) errx(2, "--steps must be positive, --bytes a multiple of 8");
}

int main(int argc, char** argv) {
  parse_options(argc, argv);
  int ranks = ranks_per_host();
  mailboxes = shared_zeroes(ranks * sizeof *mailboxes);
  inboxes = shared_zeroes((size_t)ranks * 2 * FACES * strip_bytes);
  step_micros = shared_zeroes((size_t)ranks * steps * sizeof *step_micros);
  for (int slot = 0; slot < ranks; slot++) {
    pid_t child = fork();
    if (child < 0) err(1, "fork");
    if (child) continue;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    run_rank(slot);
    return 0;
  }
  for (int status; wait(&status) > 0;)
    if (status) errx(1, "a rank failed");
  return report() != 0;
}
