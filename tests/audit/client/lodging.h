// A block that is allocated, written by a neighbour and freed, long after the set-up. The team must be the whole job.
#pragma once

#include "team.h"

namespace audit {

class Lodging {
 public:
  Lodging(const Team& team, Ledger& ledger) : team_(team), ledger_(ledger) {}

  void stay(uint64_t key);
  // Frees what a failure has left, so that this process comes to the recovery with what a replacement has.
  void vacate();

 private:
  void move_in(size_t bytes, size_t alignment);

  const Team& team_;
  Ledger& ledger_;
  void* block_ = nullptr;
  Bytes source_;
};

}  // namespace audit
