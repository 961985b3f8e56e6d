/* Programs that come to a limit of the library's, or make a mistake there. The argument names the case. */
#define _GNU_SOURCE
#include <pthread.h>
#include <shmem.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>
#ifdef WITH_MPI
#include <mpi.h>
#endif

static const char* how;
static int is(const char* name) { return strcmp(how, name) == 0; }

/* With -mcmodel=medium these have segments of their own, and the constants lie between two writable ones. */
const long constants[100000] = {1, 2};
long variables[100000] = {1};
static long flag;

static int split_until_refused(void) {
  enum { kMost = 30000 };
  static shmem_team_t teams[kMost];
  int made = 0;
  while (shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, shmem_n_pes(), NULL, 0, &teams[made]) == 0)
    if (++made == kMost) return 2;
  if (teams[made] != SHMEM_TEAM_INVALID) return 2;
  while (made > 0) shmem_team_destroy(teams[--made]);
  shmem_barrier_all();
  return shmem_team_split_strided(SHMEM_TEAM_WORLD, 0, 1, shmem_n_pes(), NULL, 0, teams) ? 2 : 0;
}

/* Each of two threads has a pSync for each step, and at the end comes back to its first ones. */
enum { kSyncs = 1500 };
typedef struct {
  long sync[kSyncs][SHMEM_REDUCE_SYNC_SIZE], work[SHMEM_REDUCE_MIN_WRKDATA_SIZE], sums[kSyncs], terms[kSyncs];
} Sums;

static void* sum_with_fresh_syncs(void* argument) {
  Sums* own = argument;
  for (long step = 0; step < kSyncs + 100; ++step) {
    const long i = step % kSyncs;
    own->terms[i] = step;
    shmem_long_sum_to_all(&own->sums[i], &own->terms[i], 1, 0, 0, shmem_n_pes(), own->work, own->sync[i]);
    if (own->sums[i] != step * shmem_n_pes()) _exit(2);
  }
  return NULL;
}

static void sum_on_threads(int count) {
  static Sums sums[2];
  pthread_t threads[2];
  for (int i = 0; i < count; ++i) pthread_create(&threads[i], NULL, sum_with_fresh_syncs, &sums[i]);
  for (int i = 0; i < count; ++i) pthread_join(threads[i], NULL);
}

static void* meet(void* unused) {
  static long sync[SHMEM_BARRIER_SYNC_SIZE];
  shmem_barrier(0, 0, shmem_n_pes(), sync);
  return unused;
}

/* A thread of PE 0 waits in a call on the same set throughout. */
static void sum_beside_a_call(int me) {
  pthread_t thread;
  meet(NULL);
  if (me == 0) pthread_create(&thread, NULL, meet, NULL);
  sum_on_threads(1);
  me == 0 ? (void)pthread_join(thread, NULL) : (void)meet(NULL);
}

static void* outlive_main(void* unused) {
  usleep(500000);
  printf("the last thread ended");
  return unused;
}

static int reach_every_segment(int other) {
  shmem_long_p(&variables[5], 7, other);
  shmem_long_p(&flag, 8, other);
  shmem_barrier_all();
  const long* there = shmem_ptr(constants, other);
  return variables[5] == 7 && flag == 8 && shmem_long_g(&constants[1], other) == 2 && there && there[1] == 2 ? 0 : 2;
}

static int fork_without_room(void) {
  struct rlimit before;
  getrlimit(RLIMIT_AS, &before);
  setrlimit(RLIMIT_AS, &(struct rlimit){0, before.rlim_max});
  if (fork() == 0) _exit((int)flag);
  setrlimit(RLIMIT_AS, &before);
  int status = 0;
  wait(&status);
  return WIFSIGNALED(status) ? 2 : 0;
}

int main(int argc, char** argv) {
  how = argv[argc - 1];
#ifdef WITH_MPI
  MPI_Init(NULL, NULL);
#endif
  shmem_init();
  const int me = shmem_my_pe();
  int status = 0;
  if (is("splits")) status = split_until_refused();
  if (is("syncs") || is("threads-syncs")) sum_on_threads(is("syncs") ? 1 : 2);
  if (is("held-syncs")) sum_beside_a_call(me);
  if (is("pointer") && !shmem_ptr(&flag, 1 - me)) status = puts("there is no pointer");
  if (is("segments")) status = reach_every_segment(1 - me);
  if (is("fork")) status = fork_without_room();
  if (is("put-to-a-constant") && me == 0) shmem_long_p((long*)&constants[5], 3, 1);
  if (is("vain-wait") && me == 0) shmem_long_wait_until(&flag, SHMEM_CMP_EQ, 1);
  if (is("apart")) return me == 0 ? (sleep(5), puts("written") < 0) : 0;
  if (is("exec")) shmem_ptr(&flag, !me); /* which the other PE cannot take back */
  shmem_finalize();
  pthread_t thread;
  if (is("thread-exit") && pthread_create(&thread, NULL, outlive_main, NULL) == 0) pthread_exit(NULL);
  if (is("exec") && me == 0) execlp("sh", "sh", "-c", "sleep 6; echo processed", NULL);
  if (is("exec-alone") && me == 0) execlp("sleep", "sleep", "600", NULL);
  if (is("exec-alone")) shmem_init();
  if (is("exec-itself")) execl(argv[0], argv[0], "nothing", NULL);
  if (is("exec-error") && me == 1) execlp("sh", "sh", "-c", "exit 3", NULL);
  if (is("stop") && me == 0) raise(SIGSTOP);
  if (is("error") && me == 1) exit(3);
#ifdef WITH_MPI
  MPI_Finalize();
#endif
  return status;
}
