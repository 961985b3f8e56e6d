// A block that is allocated, written by a neighbour and freed, long after the set-up. The team must be the whole job.
#pragma once

#include "team.h"

namespace audit {

class LateAllocation {
 public:
  LateAllocation(const Team& team, Recorder& recorder) : team_(team), recorder_(recorder) {}

  void exercise(uint64_t key);

 private:
  void allocate(size_t bytes, size_t alignment);

  const Team& team_;
  Recorder& recorder_;
  void* block_ = nullptr;
  Bytes source_;
};

}  // namespace audit
