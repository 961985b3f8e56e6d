// Counts the collective calls that have returned at this member without entering a round: those that were refused, and
// halyard_free(NULL). The program may repeat such a call or go on to its next, and nothing shows which. So the members
// compare their counts in the next round, and find whether one may be a call behind.
#pragma once

#include <array>
#include <atomic>

#include "base/digest.h"
#include "collective/collective_call.h"

namespace halyard {

class LeftOutCalls {
 public:
  // Any thread may call this.
  void add(CollectiveCall::Kind kind) {
    ++counts_[kind];
    any_ = true;
  }
  // The same, for one that comes after a call which is under way, and so must not bear on that call's rounds.
  void add_after_this_call(CollectiveCall::Kind kind) {
    ++later_[kind];
    any_later_ = true;
  }
  void begin_call() {
    if (!any_later_ || !any_later_.exchange(false)) return;
    for (size_t each = 0; each < counts_.size(); ++each) counts_[each] += later_[each].exchange(0);
    any_ = true;
  }
  void clear() {
    begin_call();
    take({});
  }

  // The calls since the last round, as they bear on a round of this kind. The counts start again.
  LeftOut take(CollectiveCall::Kind kind) {
    LeftOut taken;
    if (!any_ || !any_.exchange(false)) return taken;
    for (size_t each = 0; each < counts_.size(); ++each) {
      const uint32_t count = counts_[each].exchange(0);
      if (count != 0) taken.digest = mix(taken.digest, each, count);
      if (each == kind && may_pass_for_its_predecessor(kind)) taken.alike = count;
    }
    return taken;
  }

 private:
  using Counts = std::array<std::atomic<uint32_t>, CollectiveCall::kFinalize + 1>;

  Counts counts_{};
  Counts later_{};
  std::atomic<bool> any_ = false;
  std::atomic<bool> any_later_ = false;
};

}  // namespace halyard
