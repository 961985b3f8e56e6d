// Which members hold the shards of each member's state.
//
// A failure domain is a machine or, in a group on one machine, a single rank. The shards of one state go to different
// domains, none of them the owner's, spaced evenly around the ring of domains because adjacent hosts fail together.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "checkpoint/erasure_code.h"
#include "collective/tree.h"
#include "halyard/checkpoint.h"

namespace halyard::checkpoint {

// A state is a whole number of these in every code.
constexpr uint64_t kPartsOfState = 12;

struct Redundancy {
  halyard_redundancy kind = HALYARD_REDUNDANCY_ERASURE_CODE;
  int hosts_lost = kDefaultHostsLost;
  uint64_t most_held = UINT64_MAX;  // the shards that a member has room for, in kPartsOfState
};

// What a checkpoint can lose at once and still be restored from memory.
struct Tolerance {
  int hosts = 0;
  int ranks = 0;
};

// How many of the group's machines can be lost at once, whichever they are, with more than half of the job's ranks
// left. Survivors that are fewer cannot tell the loss from a cut, and stop. `ranks_by_machine` counts the whole job's.
int hosts_that_leave_majority(std::span<const uint64_t> machines, const std::map<uint64_t, int>& ranks_by_machine);

class ShardMap {
 public:
  // `machines` has each member's machine, as numbers whose order is that of the hosts. `leaving` is empty, or marks the
  // members that are about to be drained. They hold nothing, unless the checkpoint is safer if they do.
  ShardMap(std::span<const uint64_t> machines, const Redundancy& wanted, const std::vector<bool>& leaving = {});

  const ErasureCode& code() const { return code_; }
  Tolerance tolerance() const { return tolerance_; }
  // Whether every member has room for its shards.
  bool fits() const { return fits_; }
  // Whether every state can be restored without the members that `lost` marks.
  bool survives(const std::vector<bool>& lost) const;

  // By shard. It is empty in a group of one member.
  std::vector<Member> holders_of(Member owner) const;
  // The members that give `holder` a shard. Each gives it only one.
  std::vector<Member> owners_held_by(Member holder) const;

 private:
  struct Position {
    size_t domain;
    size_t index;  // among the members of its machine
  };

  void choose_code(const Redundancy& wanted, bool shares_machine);
  std::optional<size_t> overloaded_domain(uint64_t most_held) const;
  void relieve_small_domains(const Redundancy& wanted, bool shares_machine);

  std::vector<std::vector<Member>> domains_;  // the members of each that hold shards
  std::vector<Position> positions_;           // by member
  ErasureCode code_;
  int shards_ = 0;
  Tolerance tolerance_;
  bool fits_ = true;
};

}  // namespace halyard::checkpoint
