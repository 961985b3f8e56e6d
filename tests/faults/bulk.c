/* usage: bulk puts | exchange | gather | scatter  BYTES ROUNDS FILE
 * Once FILE exists, each rank puts BYTES to each of its targets, ROUNDS times. In "puts" the first half of the ranks
 * send to all of the second, and in "exchange" those do the same. The other two are to and from rank 0.
 * A rank says "ready" when it has connected, and "done" when its puts have landed and all that it got is right. */
#include <halyard.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char* pattern;
static int rank, ranks;

static void must(halyard_status status) {
  if (status != HALYARD_OK) printf("told %s\n", halyard_last_error()->message), exit(1);
}

static bool sends(int from, int to) {
  if (strcmp(pattern, "gather") == 0) return from != 0 && to == 0;
  if (strcmp(pattern, "scatter") == 0) return from == 0 && to != 0;
  if (strcmp(pattern, "puts") == 0) return from < ranks / 2 && to >= ranks / 2;
  return (from < ranks / 2) != (to < ranks / 2);
}

static uint64_t word_of(int from, uint64_t round, size_t index) { return (uint64_t)from << 48 ^ round << 32 ^ index; }

/* A sender may be a round ahead, so the rounds take two boxes and two signals in turn. */
static void make_round(uint64_t round, size_t words, uint64_t* source, uint64_t* boxes, uint64_t* signals) {
  boxes += round % 2 * (size_t)ranks * words;
  signals += round % 2 * (size_t)ranks;
  for (size_t index = 0; index < words; ++index) source[index] = word_of(rank, round, index);
  for (int peer = 0; peer < ranks; ++peer)
    if (sends(rank, peer))
      must(halyard_put_signal(NULL, boxes + (size_t)rank * words, source, 8 * words, signals + rank, 1,
                              HALYARD_SIGNAL_ADD, peer));
  for (int peer = 0; peer < ranks; ++peer) {
    if (!sends(peer, rank)) continue;
    must(halyard_wait(signals + peer, HALYARD_GE, (round + 1) / 2, NULL, NULL));
    for (size_t index = 0; index < words; ++index)
      if (boxes[(size_t)peer * words + index] != word_of(peer, round, index)) puts("told a wrong word"), exit(1);
  }
  if (strcmp(pattern, "exchange") != 0) must(halyard_quiet(NULL));
}

int main(int count, char** arguments) {
  if (count != 5) return 2;
  pattern = arguments[1];
  const size_t words = (size_t)atol(arguments[2]) / 8;
  const uint64_t rounds = (uint64_t)atol(arguments[3]);
  uint64_t *source, *boxes, *signals;
  setvbuf(stdout, NULL, _IOLBF, 0);
  must(halyard_init(NULL));
  must(halyard_rank(&rank));
  must(halyard_size(&ranks));
  must(halyard_alloc(8 * words, 0, (void**)&source));
  must(halyard_alloc(16 * words * (size_t)ranks, 0, (void**)&boxes));
  must(halyard_alloc(16 * (size_t)ranks, 0, (void**)&signals));
  for (int peer = 0; peer < ranks; ++peer)
    if (sends(rank, peer)) must(halyard_connect(&peer, 1));
  must(halyard_barrier(HALYARD_WORLD));
  puts("ready");
  while (access(arguments[4], F_OK) != 0) usleep(10000);
  for (uint64_t round = 1; round <= rounds; ++round) {
    make_round(round, words, source, boxes, signals);
    if (strcmp(pattern, "exchange") != 0 && round < rounds) must(halyard_barrier(HALYARD_WORLD));
  }
  must(halyard_quiet(NULL));
  puts("done");
  must(halyard_barrier(HALYARD_WORLD));
  must(halyard_finalize());
}
