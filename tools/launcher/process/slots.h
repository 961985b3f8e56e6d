// Which of a host's slots the ranks of its tasks have. The record gives a slot to the next task while the processes of
// one that has failed still have their grace, so it is here that a host is kept from being overloaded. With --bind, a
// slot is a share of the cores.
#pragma once

#include <map>
#include <set>
#include <span>
#include <utility>

#include "base/ids.h"

namespace halyard::launcher {

class Slots {
 public:
  using ByRank = std::map<Rank, Rank>;

  explicit Slots(Rank count) {
    for (Rank slot = 0; slot < count; ++slot) free_.insert(slot);
  }

  size_t free() const { return free_.size(); }

  // Gives back what is `held`, and takes one for each of `ranks`. A rank that is in both keeps its slot.
  void exchange(ByRank& held, std::span<const Rank> ranks) {
    ByRank before = std::exchange(held, {});
    for (const Rank rank : ranks) held.insert(before.extract(rank));
    for (const auto& [rank, slot] : before) free_.insert(slot);
    for (const Rank rank : ranks)
      if (!held.contains(rank)) held[rank] = free_.extract(free_.begin()).value();
  }

 private:
  std::set<Rank> free_;
};

// What sets a task's processes apart from those of a whole job.
struct LocalTask {
  uint32_t number = 0;
  uint64_t redone_at = 0;     // as in JobOptions, if it is one of those
  std::string done_before{};  // for such a task, those that earlier jobs have done
  Slots::ByRank slots{};
};

}  // namespace halyard::launcher
