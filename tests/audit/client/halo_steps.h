// The halo exchanges of one epoch.
#pragma once

#include <optional>

#include "team.h"

namespace audit {

class HaloSteps {
 public:
  HaloSteps(const Team& team, Recorder& recorder) : team_(team), recorder_(recorder) {}

  void step(uint64_t key);

 private:
  bool start_on_another_thread();
  uint64_t expected(uint64_t key, size_t edge) const;

  const Team& team_;
  Recorder& recorder_;
  std::optional<uint64_t> last_key_;
  std::array<const void*, kEdges.size()> inboxes_{};
};

}  // namespace audit
