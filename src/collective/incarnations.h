// Which incarnation each member of a group is. Its size follows the number of replacements, not that of members.
#pragma once

#include <vector>

#include "collective/members.h"

namespace halyard {

class Incarnations {
 public:
  // The processes that started with the job.
  Incarnations() = default;
  // The members' living incarnations, as far as this process knows, unless one of them has none. That one is
  // then left in `missing`.
  static std::optional<Incarnations> living(const Agent& agent, const Members& members, Rank* missing = nullptr);
  // Waits until they all have one, and throws HALYARD_TIMED_OUT once the start-up timeout has passed `since` then.
  static Incarnations await(Agent& agent, const Members& members, AbortCheck abort_check, Time since);
  // The earliest failure of a member that has not been replaced.
  static std::optional<Verdict> unreplaced_failure(const Agent& agent, const Members& members);

  Identity identity(Rank rank) const;
  std::span<const Identity> replacements() const { return replacements_; }
  Incarnations restricted_to(const Members& members) const;
  uint64_t digest() const;

  // Why this process is out, or else the earliest verdict on a member's listed incarnation, forgiven or not.
  std::optional<Verdict> failure(const Agent& agent, const Members& members) const;
  void check(const Agent& agent, const Members& members) const;

 private:
  std::vector<Identity> replacements_;  // sorted
};

}  // namespace halyard
