/* usage: ping_pong DISTANCE FIRST SECOND [STRIP-BYTES]
 * Each rank sends a strip back and forth with rank ^ DISTANCE, so that one of the two always owes the other an answer.
 * It prints a line when it has started, and another, with the time, when it is told of a failure. The ranks on hosts
 * FIRST and SECOND depend on their partners alone, and the rest on everyone. A host has DISTANCE / 2 ranks.
 * Given STRIP-BYTES, it also says that it is going whenever a strip has come, but at most once a second. */
#include <halyard.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static void say(const char* what, int rank) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  printf("%s %d %ld.%09ld\n", what, rank, (long)now.tv_sec, now.tv_nsec);
  fflush(stdout);
}

int main(int count, char** arguments) {
  int rank;
  void* memory;
  const size_t strip_bytes = count > 4 ? (size_t)atol(arguments[4]) : 64 * 1024;
  if (count < 4 || halyard_init(NULL) || halyard_rank(&rank) ||
      halyard_alloc(sizeof(uint64_t) + strip_bytes, 0, &memory) || halyard_barrier(HALYARD_WORLD))
    return 1;
  uint64_t* strokes = memory;
  static const char pattern[] = "a pattern in the heap ";
  for (size_t at = 0; at < strip_bytes && at < 64 * 1024; ++at)
    ((char*)(strokes + 1))[at] = pattern[at % (sizeof pattern - 1)];
  const int distance = atoi(arguments[1]);
  const int partner = rank ^ distance;
  const int host = rank / (distance / 2);
  const int is_cut = host == atoi(arguments[2]) || host == atoi(arguments[3]);
  const halyard_wait_options options = {
      .size = sizeof options, .ranks = is_cut ? &partner : NULL, .rank_count = is_cut};

  halyard_status status = HALYARD_OK;
  time_t said_at = 0;
  for (uint64_t stroke = 0; status == HALYARD_OK; ++stroke) {
    status = halyard_wait(strokes, HALYARD_GE, stroke + (rank > partner), &options, NULL);
    if (stroke == 1) say("started", rank);
    if (count > 4 && status == HALYARD_OK && time(NULL) != said_at) say("going", rank), said_at = time(NULL);
    usleep(5000);
    if (status == HALYARD_OK)
      status = halyard_put_signal(NULL, strokes + 1, strokes + 1, strip_bytes, strokes, 1, HALYARD_SIGNAL_ADD, partner);
  }
  say(status == HALYARD_PEER_FAILED ? "told" : "broke", rank);
  fprintf(stderr, "rank %d: %s\n", rank, halyard_last_error()->message);
  sleep(1); /* an exit would be an answer for those who are still waiting for theirs */
  return 1;
}
