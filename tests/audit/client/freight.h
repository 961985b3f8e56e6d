// One put of 1 to 12 MiB in each chapter, which is up to three windows. Its signal is the key to its bytes.
#pragma once

#include "team.h"

namespace audit {

class Freight {
 public:
  Freight(const Team& team, Ledger& ledger) : team_(team), ledger_(ledger) {}

  // Every member calls it. `key` chooses the two that act.
  void ship(uint64_t key);
  // If the signal is there, the bytes must be. It leaves the hold blank.
  void unload();

 private:
  void send(uint64_t key, int rank);

  const Team& team_;
  Ledger& ledger_;
  Bytes source_;
};

}  // namespace audit
