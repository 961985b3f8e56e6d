// What the name of a claim or of a gate says: KIND-NUMBER-INCARNATION-HOLDER-KERNEL. All is in the name, since a full
// disk has no room for contents.
#pragma once

#include <compare>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"

namespace halyard::archive {

struct Ticket {
  uint64_t number = 0;  // above every one of its kind that its maker saw
  Incarnation incarnation = 0;
  uint64_t holder = 0;  // a digest of the job's lasting id and the group's ranks
  uint64_t kernel = 0;  // for a claim, a digest of the kernel and the device that granted its lock; otherwise 0

  std::string name(std::string_view kind) const;
  // Of those among `names` that `name` makes, in ascending order.
  static std::vector<Ticket> among(std::span<const std::string> names, std::string_view kind);

  bool is_later_incarnation_of(const Ticket& other) const {
    return holder == other.holder && incarnation > other.incarnation;
  }
  auto operator<=>(const Ticket&) const = default;
};

}  // namespace halyard::archive
