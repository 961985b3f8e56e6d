// A program may repeat a test, or a short wait, for ever. Such tries of one condition count as one long wait, until one
// of them is satisfied. Each thread follows a few conditions at a time, since it may poll several in turn.
#pragma once

#include <array>

#include "base/digest.h"
#include "base/function_ref.h"
#include "collective/thresholds.h"
#include "halyard/wait.h"

namespace halyard {

class Retries {
 public:
  explicit Retries(const halyard_condition& condition)
      : key_(mix(reinterpret_cast<uintptr_t>(condition.word), condition.value, condition.compare)),
        entry_(entry_for(key_)) {}

  void note_satisfied() {
    if (entry_.key == key_) entry_ = {};
  }

  // A try that took `waited` has ended in vain. Runs `check` as often as a long wait would, or each time if it throws.
  void note_unsatisfied(Duration waited, FunctionRef<void()> check) {
    const Time present = now();
    if (entry_.key != key_) {
      if (entry_.key != 0 && present - entry_.last_try < thresholds::kLongWait) return;
      entry_ = {.key = key_, .next_check = present - waited + thresholds::kLongWait};
    }
    entry_.last_try = present;
    if (present < entry_.next_check) return;
    check();
    entry_.next_check = present + thresholds::kLongWaitCheckPeriod;
  }

 private:
  struct Entry {
    uint64_t key = 0;
    Time last_try;
    Time next_check;
  };

  static Entry& entry_for(uint64_t key) {
    thread_local std::array<Entry, 16> entries;
    return entries[key % entries.size()];
  }

  const uint64_t key_;
  Entry& entry_;
};

}  // namespace halyard
