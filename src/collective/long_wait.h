// Lets a wait that has lasted look whether it can still end. A short wait pays one reading of the clock for that.
#pragma once

#include "base/error.h"
#include "base/function_ref.h"
#include "collective/grace_period.h"

namespace halyard {

// Is given the time at which the wait began, and throws if it is hopeless.
using LongWaitCheck = FunctionRef<void(Time began)>;

// Calls `wait(until)`, which throws HALYARD_TIMED_OUT at that time, with a `check` between the calls. What a peer wrote
// before it gave the check its reason still counts, so the wait has a last look.
template <typename Wait>
auto wait_with_checks(const Wait& wait, LongWaitCheck check, Time deadline = kNever) {
  const Time began = now();
  for (Time next = began + thresholds::kLongWait;; next = now() + thresholds::kLongWaitCheckPeriod) {
    try {
      return wait(std::min(next, deadline));
    } catch (const Error& error) {
      if (error.status() != HALYARD_TIMED_OUT || next >= deadline || now() < next) throw;
    }
    try {
      check(began);
    } catch (const Error& reason) {
      try {
        return wait(now());
      } catch (const Error& error) {
        // The check may have broken the group, and its own error says more.
        if (error.status() == HALYARD_TIMED_OUT || dynamic_cast<const MismatchElsewhere*>(&error)) throw reason;
        throw;
      }
    }
  }
}

}  // namespace halyard
