// One put of 1 to 12 MiB in each phase, which is up to three windows. Its signal is the key to its bytes.
#pragma once

#include "team.h"

namespace audit {

class LargePut {
 public:
  LargePut(const Team& team, Recorder& recorder) : team_(team), recorder_(recorder) {}

  // Every member calls it. `key` chooses the two that act.
  void transfer(uint64_t key);
  // If the signal is there, the bytes must be.
  void verify();

 private:
  void send(uint64_t key, int rank);

  const Team& team_;
  Recorder& recorder_;
  Bytes source_;
};

}  // namespace audit
