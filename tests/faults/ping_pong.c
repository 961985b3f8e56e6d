/* usage: ping_pong DISTANCE FIRST SECOND
 * Each rank sends a strip back and forth with rank ^ DISTANCE, so that one of the two always owes the other an answer.
 * It prints a line when it has started, and another, with the time, when it is told of a failure. The ranks on hosts
 * FIRST and SECOND depend on their partners alone, and the rest on everyone. A host has DISTANCE / 2 ranks. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

enum { kStripBytes = 64 * 1024 };

static void say(const char* what, int rank) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  printf("%s %d %ld.%09ld\n", what, rank, (long)now.tv_sec, now.tv_nsec);
  fflush(stdout);
}

int main(int count, char** arguments) {
  int rank;
  void* memory;
  if (count != 4 || halyard_init(NULL) || halyard_rank(&rank) ||
      halyard_alloc(sizeof(uint64_t) + kStripBytes, 0, &memory) || halyard_barrier(HALYARD_WORLD))
    return 1;
  uint64_t* strokes = memory;
  const int distance = atoi(arguments[1]);
  const int partner = rank ^ distance;
  const int host = rank / (distance / 2);
  const int is_cut = host == atoi(arguments[2]) || host == atoi(arguments[3]);
  const halyard_wait_options options = {
      .size = sizeof options, .ranks = is_cut ? &partner : NULL, .rank_count = is_cut};

  halyard_status status = HALYARD_OK;
  for (uint64_t stroke = 0; status == HALYARD_OK; ++stroke) {
    status = halyard_wait(strokes, HALYARD_GE, stroke + (rank > partner), &options, NULL);
    if (stroke == 1) say("started", rank);
    usleep(5000);
    if (status == HALYARD_OK)
      status = halyard_put_signal(NULL, strokes + 1, strokes + 1, kStripBytes, strokes, 1, HALYARD_SIGNAL_ADD, partner);
  }
  say(status == HALYARD_PEER_FAILED ? "told" : "broke", rank);
  fprintf(stderr, "rank %d: %s\n", rank, halyard_last_error()->message);
  sleep(1); /* an exit would be an answer for those who are still waiting for theirs */
  return 1;
}
