/* Jobs that get stuck in known ways. usage: subject SCENARIO [LATE_RANK]
 * Each rank prints "ready" once it is set up. None ever ends well. */
#include <halyard.h>
#include <shmem.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { STEPS = 20, BIG = 1 << 20 };

static int me, ranks, late;
static uint64_t* words;

static void must(halyard_status status) {
  if (status == HALYARD_OK) return;
  fprintf(stderr, "rank %d: %s\n", me, halyard_last_error()->message);
  _exit(1);
}

static void ready(void) {
  puts("ready");
  fflush(stdout);
}

static void sleep_for_ever(void) {
  for (;;) pause();
}

static void add_one(uint64_t* word, int rank) {
  must(halyard_put_signal(NULL, NULL, NULL, 0, word, 1, HALYARD_SIGNAL_ADD, rank));
}
static void await(uint64_t* word, uint64_t value) { must(halyard_wait(word, HALYARD_GE, value, NULL, NULL)); }

/* A periodic cube, in which the late rank does `something` before each step. */
static void exchange(void (*something)(int step)) {
  int side = 1;
  while (side * side * side < ranks) side++;
  halyard_edge edges[6];
  for (int edge = 0, stride = 1; edge < 6; stride *= edge++ % 2 ? side : 1) {
    const int at = me / stride % side;
    const int member = me + ((at + (edge % 2 ? 1 : side - 1)) % side - at) * stride;
    edges[edge] = (halyard_edge){
        .member = member, .send_bytes = 1024, .receive_bytes = 1024, .send_tag = edge, .receive_tag = edge ^ 1};
  }
  halyard_halo halo;
  for (int made = 0; made < 2; made++)
    must(halyard_halo_create(HALYARD_WORLD, edges, 6, &halo)); /* it uses the second */
  for (int step = 0;; step++) {
    if (step == STEPS) ready();
    if (me == late) something(step);
    must(halyard_halo_start(halo));
    must(halyard_halo_wait(halo));
  }
}

static void be_slow(int step) { usleep(step < STEPS ? 0 : 20000); }
static void hang(int step) {
  if (step == STEPS) sleep_for_ever();
}
static void crash(int step) {
  if (step == STEPS) raise(SIGKILL);
}
static void enter_barrier(int step) {
  if (step == STEPS) must(halyard_barrier(HALYARD_WORLD));
}
static void halo_deadlock(void) { exchange(enter_barrier); }
static void halo_slow(void) { exchange(be_slow); }
static void halo_hang(void) { exchange(hang); }
static void halo_crash(void) { exchange(crash); }

static void barrier(void) {
  ready();
  if (me == late) sleep_for_ever();
  must(halyard_barrier(HALYARD_WORLD));
}

static void finalize(void) {
  ready();
  if (me == late) await(words, 1);
  must(halyard_finalize());
}

/* Everyone adds to one word of rank 0 at each step, and then stops; the late rank stops a step sooner. */
static void counter(void) {
  ready();
  if (me == 0) await(words, (uint64_t)(ranks - 1) * STEPS);
  for (int step = me == late; step < STEPS; step++) add_one(words, 0);
}

static void deadlock(void) {
  const int next = (me + 1) % 3;
  ready();
  if (me >= 3) must(halyard_barrier(HALYARD_WORLD));
  add_one(words, next);
  await(words, 2);
}

static void timed_circle(void) {
  const int other = 1 - me;
  const halyard_wait_options options = {
      .size = sizeof options, .ranks = &other, .rank_count = 1, .timeout_ns = 1000000000000};
  ready();
  must(halyard_wait(words, HALYARD_EQ, 7, &options, NULL));
}

static void turns(void) {
  const int other = 1 - me;
  const halyard_wait_options options = {.size = sizeof options, .ranks = &other, .rank_count = 1};
  ready();
  for (uint64_t turn = (uint64_t)me;; ++turn) {
    must(halyard_wait(words, HALYARD_GE, turn, &options, NULL));
    usleep(1000000);
    add_one(words, other);
    puts("waiting");
  }
}

static void named(void) {
  const halyard_wait_options options = {.size = sizeof options, .ranks = &late, .rank_count = 1};
  ready();
  if (me == 0) must(halyard_wait(words, HALYARD_EQ, 7, &options, NULL));
}

/* The rest are for rank 0, once the late rank has been stopped and the test has said so with SIGUSR1. */
static void await_cue(void) {
  ready();
  if (me != 0) sleep_for_ever();
  sigset_t cue;
  sigemptyset(&cue);
  sigaddset(&cue, SIGUSR1);
  sigwaitinfo(&cue, NULL);
}

static void quiet(void) {
  await_cue();
  for (int rank = 1; rank < ranks; rank++) add_one(words, rank);
  must(halyard_quiet(NULL));
}

static void window(void) {
  await_cue();
  for (;;) must(halyard_put(NULL, words, words, BIG, late));
}

static void reply(void) {
  await_cue();
  must(halyard_get(NULL, words + 1, words, 8, late));
}

static void round_trips(void) {
  ready();
  while (me == 0) must(halyard_get(NULL, words + 1, words, 8, 1));
}

/* A token goes down the line once, so that no word has ever been written by the rank that is to write it next. */
static int token;

static void shmem_line(int polls) {
  ready();
  if (me > 0 && !polls) shmem_int_wait_until(&token, SHMEM_CMP_EQ, -1);
  while (me > 0 && !shmem_int_test(&token, SHMEM_CMP_EQ, -1)) usleep(100);
  if (me == late) sleep_for_ever();
  shmem_int_p(&token, -1, (me + 1) % ranks);
  shmem_barrier_all();
}
static void shmem_waiting(void) { shmem_line(0); }
static void shmem_polling(void) { shmem_line(1); }

static const struct {
  const char* name;
  void (*run)(void);
} scenarios[] = {{"halo_slow", halo_slow},
                 {"halo_hang", halo_hang},
                 {"halo_deadlock", halo_deadlock},
                 {"halo_crash", halo_crash},
                 {"barrier", barrier},
                 {"finalize", finalize},
                 {"counter", counter},
                 {"deadlock", deadlock},
                 {"timed_circle", timed_circle},
                 {"turns", turns},
                 {"named", named},
                 {"quiet", quiet},
                 {"window", window},
                 {"reply", reply},
                 {"round_trips", round_trips},
                 {"shmem_waiting", shmem_waiting},
                 {"shmem_polling", shmem_polling}};

int main(int argc, char** argv) {
  sigset_t cue;
  sigemptyset(&cue);
  sigaddset(&cue, SIGUSR1);
  sigprocmask(SIG_BLOCK, &cue, NULL);

  late = argc > 2 ? atoi(argv[2]) : -1;
  if (strncmp(argv[1], "shmem", 5) == 0) {
    shmem_init();
  } else {
    must(halyard_init(NULL));
    must(halyard_alloc(BIG, 8, (void**)&words));
  }
  must(halyard_rank(&me));
  must(halyard_size(&ranks));
  for (size_t i = 0; i < sizeof scenarios / sizeof *scenarios; i++)
    if (strcmp(argv[1], scenarios[i].name) == 0) scenarios[i].run();
  sleep_for_ever();
}
