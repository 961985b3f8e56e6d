// The creations of groups that this process has refused. Its next with that tag may be a repeat, or one of a later
// group. It is no repeat if the thread has meanwhile *used* the group that it did not get, in a collective call.
//
// After a recovery the members may start afresh. So a new group's members count only the refusals since the latest
// recovery that all of them took part in. Other recoveries say nothing of whether they are level.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/error.h"
#include "collective/control_exchange.h"

namespace halyard {

// Any thread may use it. A `variable` is where the program asked for the handle to be stored.
class RefusedCreations {
 public:
  struct Counts {
    uint64_t refusals = 0;
    uint64_t used = 0;
    uint64_t last_used = 0;  // the number of refusals up to and including that one

    void append(const Counts& later);
  };
  // One member's part in the comparison.
  struct Record {
    uint64_t recovery = 0;  // the GroupState::opening of the recovery that `recent` counts from
    Counts recent;
    Counts all;
  };

  // If `checks` throws, the creation has been refused.
  template <typename Checks>
  auto check_arguments(uint64_t tag, const void* variable, const Checks& checks) {
    try {
      return checks();
    } catch (const Error&) {
      note_refusal(tag, variable);
      throw;
    }
  }
  void note_call_on_no_group();
  // The members of the group of this name have found that one is behind. Making others does not change that.
  void note_mismatch(uint64_t tag, uint64_t name);
  void note_creation(uint64_t tag, uint64_t name, const void* variable);
  // `members` must outlive this. If `is_of_all_originals`, nobody else has counts, and no replacement is repeating any.
  void note_recovery(const Members& members, uint64_t opening, bool is_of_all_originals);

  Record record(uint64_t tag, const Members& members) const;

 private:
  struct Unused {
    std::thread::id thread;
    const void* variable;
    uint64_t period;
  };
  struct History {
    std::map<uint64_t, Counts> by_period;
    std::optional<Unused> unused;  // the latest refusal, while its group may yet be used
    std::set<uint64_t> mismatched_names;
  };
  struct Recovered {
    uint64_t period = 0;  // the one that it began
    uint64_t opening = 0;
  };

  void note_refusal(uint64_t tag, const void* variable);

  mutable std::mutex mutex_;
  uint64_t period_ = 0;  // how many recoveries this process has finished
  std::map<uint64_t, History> by_tag_;
  std::map<const Members*, Recovered> recoveries_;  // the latest of each list
};

// Collective. It is needed only if some member has a recent refusal that it has used.
std::optional<Rank> find_member_gone_on(ControlExchange& control, Identity self, const RefusedCreations::Record& own);

}  // namespace halyard
