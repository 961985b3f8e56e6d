// The halo exchanges of one epoch.
#pragma once

#include <optional>

#include "team.h"

namespace audit {

class Exchange {
 public:
  Exchange(const Team& team, Ledger& ledger) : team_(team), ledger_(ledger) {}

  void step(uint64_t key);

 private:
  bool start_on_another_thread();
  uint64_t expected(uint64_t key, size_t edge) const;

  const Team& team_;
  Ledger& ledger_;
  std::optional<uint64_t> last_key_;
  std::array<const void*, kEdges.size()> inboxes_{};
};

}  // namespace audit
