/* Each rank sums the ranks' numbers at each of 60 steps, and rejoins after a failure. It counts its joins in private
 * memory. Rank 1 is killed at step 25. The argument chooses more:
 *
 *   twice        rank 2 is killed too, as it begins to rejoin
 *   paused       rank 1 is stopped, and not killed
 *   waiter       another thread is in a wait throughout
 *   pollers      other threads poll throughout
 *   finalizing   the others are in halyard_finalize by then
 *   late         rank 2 computes for 6 s before it rejoins, and a new process needs as long before halyard_init
 *   hosts        nobody is killed: all say "ready" there, and wait for a failure
 *   unannounced  the options do not have will_rejoin */
#include <halyard.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

static const char* variant;
static int rank;
static uint32_t incarnation;
static halyard_checkpoint checkpoint;
static uint64_t total;

static int is(const char* name) { return strcmp(variant, name) == 0; }

static void* wait_for_ever(void* word) {
  halyard_wait(word, HALYARD_EQ, 1, NULL, NULL);
  return NULL;
}

static void* poll_for_ever(void* word) {
  for (int is_met;;) halyard_test(word, HALYARD_EQ, 1, NULL, &is_met, NULL);
  return NULL;
}

static void check_listeners(void) {
  static int at_first;
  int count = 0;
  for (int descriptor = 0; descriptor < 1000; ++descriptor) {
    int listens = 0;
    getsockopt(descriptor, SOL_SOCKET, SO_ACCEPTCONN, &listens, &(socklen_t){sizeof listens});
    count += listens;
  }
  if (at_first == 0) at_first = count;
  if (count != at_first) puts("WRONG: a port has stayed");
}

static halyard_status set_up(void) {
  static uint64_t never_set;
  const halyard_checkpoint_options options = {.size = sizeof options, .interval_steps = 10};
  halyard_status status;
  pthread_t waiter;
  if (checkpoint && halyard_checkpoint_wait(checkpoint) != HALYARD_INVALID_ARGUMENT) puts("WRONG: a handle has stayed");
  total = 0;
  if ((status = halyard_rank(&rank)) || (status = halyard_incarnation(&incarnation)) ||
      (status = halyard_register(&never_set, sizeof never_set)) ||
      (status = halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint)))
    return status;
  if (is("waiter") && incarnation == 0)
    pthread_create(&waiter, NULL, wait_for_ever, &never_set), pthread_detach(waiter);
  for (int index = 0; index < 2 && is("pollers") && incarnation == 0 && rank == 0; ++index)
    pthread_create(&waiter, NULL, poll_for_ever, &never_set), pthread_detach(waiter);
  check_listeners();
  return halyard_checkpoint_add(checkpoint, "total", &total, sizeof total);
}

static halyard_status meet_the_fault(void) {
  halyard_status status = HALYARD_OK;
  if (is("hosts")) {
    halyard_checkpoint_wait(checkpoint);
    puts("ready");
    while (!(status = halyard_barrier(HALYARD_WORLD))) usleep(10000);
  } else if (rank == 1 && !is("finalizing")) {
    halyard_checkpoint_wait(checkpoint), raise(is("paused") ? SIGSTOP : SIGKILL);
  }
  return status;
}

static halyard_status work(uint64_t* first_step) {
  halyard_status status = set_up();
  if (status) return status;
  for (uint64_t step; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    for (*first_step = step; step < 60 && !status; ++step) {
      uint64_t sum = (uint64_t)rank;
      if ((status = halyard_checkpoint_step(checkpoint, step))) break;
      if (incarnation == 0 && step == 25 && (status = meet_the_fault())) break;
      status = halyard_allreduce(HALYARD_WORLD, &sum, &sum, 1, HALYARD_UINT64, HALYARD_SUM);
      total += sum;
    }
  }
  if (!is("finalizing") || incarnation > 0 || status) return status;
  if (rank == 1) usleep(500000), raise(SIGKILL);
  return halyard_finalize();
}

int main(int argc, char** argv) {
  variant = argv[argc - 1];
  const halyard_init_options options = {.size = sizeof options, .will_rejoin = !is("unannounced")};
  uint64_t first_step = 0;
  int joins = 1;
  if (is("late")) sleep(6);
  halyard_status status = halyard_init(&options);
  for (; (status = status ? status : work(&first_step)) == HALYARD_PEER_FAILED; ++joins) {
    if (is("twice") && rank == 2 && incarnation == 0) raise(SIGKILL);
    if (is("late") && rank == 2) sleep(6);
    status = halyard_rejoin();
  }
  if (status) return printf("%s: %s\n", halyard_status_name(status), halyard_last_error()->message), 1;
  printf("rank %d has %d from step %d, after %d joins\n", rank, (int)total, (int)first_step, joins);
  return halyard_finalize() != HALYARD_OK;
}
