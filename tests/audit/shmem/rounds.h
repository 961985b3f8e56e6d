// An OpenSHMEM program's work: locks, signals, awaited plain puts, and fences between the heap and static variables.
#pragma once

#include <shmemx.h>

#include <csignal>

#include "../client/calls.h"
#include "../client/message_plan.h"

namespace audit {

// Throws CallFailed if a call has returned early.
void trust();

class Rounds {
 public:
  // This is all of the set-up, which a replacement repeats.
  explicit Rounds(Recorder& recorder);

  // Starts afresh, and returns when some PE has seen `stop` set.
  void run(const volatile std::sig_atomic_t& stop);

 private:
  uint64_t meet();
  uint64_t greatest(uint64_t mine);
  void take_turn();
  void pass_on(uint64_t key, uint64_t round);
  void cross_over(uint64_t key, uint64_t round);
  void expect(Promise promise, uint64_t found, uint64_t expected, const char* what);

  Recorder& recorder_;
  int next_;
  uint8_t* inbox_;
  uint64_t* heap_words_;
  shmem_team_t team_{};
  Bytes source_;  // of non-blocking puts
};

}  // namespace audit
