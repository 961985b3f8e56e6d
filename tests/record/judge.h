// The invariants of the record. Each check throws if one is broken.
#pragma once

#include <set>

#include "record/machine.h"

namespace halyard::sim {

void demand(bool holds, std::string_view invariant);

class Judge {
 public:
  // Returns the incarnations that it sees placed for the first time.
  std::vector<Life> see_version(const Record& record, bool compare);
  void see_start(const Machine& machine, Life life);
  // For each host of an earlier incarnation, when ranks of `life` may begin to work.
  void see_admission(Life life, const Machine& earlier, Time now) const;
  void see_finish(const Machine& machine, Life life) { finished_.emplace(life, machine.token); }

  const Record& latest() const { return latest_; }
  const std::vector<Token>& hosts_of(Life life) const { return hosts_.at(life); }
  std::set<Token> hosts_before(Life life) const;

  // If it is set, every other machine is healthy, and reaches a majority.
  std::optional<std::set<Token>> troubled;

 private:
  void see_new_version(const Record& record) const;
  void see_tasks(const Record& record) const;
  void see_yield(WorldId id, const Cause& cause) const;
  void see_done(WorldId id, const World& world) const;

  Record latest_;
  std::map<Version, uint64_t> digests_;
  std::map<Life, std::vector<Token>> hosts_;
  std::set<std::pair<Life, Token>> started_;
  std::set<std::pair<Life, Token>> finished_;
};

}  // namespace halyard::sim
