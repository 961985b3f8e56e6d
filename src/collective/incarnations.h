// The incarnation of each member of a group. Only replacements are stored, so it is small even for a large group.
#pragma once

#include <vector>

#include "collective/members.h"

namespace halyard {

class Incarnations {
 public:
  // The processes that started with the job.
  Incarnations() = default;
  // The members' live incarnations, as far as this process knows. If a member has none, it returns nothing and sets
  // `missing` to that rank.
  static std::optional<Incarnations> living(const Agent& agent, const Members& members, Rank* missing = nullptr);
  // Waits until every member has a live incarnation. Throws HALYARD_TIMED_OUT at `since` plus the start-up timeout.
  static Incarnations await(Agent& agent, const Members& members, AbortCheck abort_check, Time since);
  // The earliest failure of a member that has not been replaced.
  static std::optional<Verdict> unreplaced_failure(const Agent& agent, const Members& members);

  Identity identity(Rank rank) const;
  std::span<const Identity> replacements() const { return replacements_; }
  Incarnations restricted_to(const Members& members) const;
  uint64_t digest() const;
  bool is_no_older_than(const Incarnations& other) const;

  // This process's own eviction, or else the earliest verdict on one of these incarnations, even an acknowledged one.
  std::optional<Verdict> failure(const Agent& agent, const Members& members) const;
  void check(const Agent& agent, const Members& members) const;

 private:
  std::vector<Identity> replacements_;  // sorted
};

}  // namespace halyard
