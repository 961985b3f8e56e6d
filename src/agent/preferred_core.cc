#include "agent/preferred_core.h"

#include <sched.h>

#include <algorithm>
#include <utility>

#include "agent/thresholds.h"

namespace halyard {

std::optional<int> PreferredCore::seek(Time now) {
  if (std::this_thread::get_id() != thread_ || now < next_try_ || core_ == sched_getcpu()) return std::nullopt;
  core_ = move_there();
  next_try_ = now + (core_ ? thresholds::kBetweenCoreMoves : thresholds::kPreferredCoreRetry);
  return core_;
}

void PreferredCore::after_yield(Time began, Time ended) {
  if (ended - began < thresholds::kLongYield || std::this_thread::get_id() != thread_ || core_ != sched_getcpu())
    return;
  const bool again = began - std::exchange(last_long_yield_, ended) < thresholds::kLongYieldMemory + backoff_;
  backoff_ = again ? std::min(4 * backoff_, thresholds::kLongestCoreBackoff) : thresholds::kLongYield;
  next_try_ = ended + backoff_;
}

std::optional<int> PreferredCore::move_there() const {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0 || std::cmp_not_equal(CPU_COUNT(&allowed), ranks_))
    return std::nullopt;
  int core = 0;
  for (size_t passed = 0; !CPU_ISSET(core, &allowed) || passed++ != index_;) ++core;

  cpu_set_t preferred{};
  CPU_SET(core, &preferred);
  if (sched_setaffinity(0, sizeof preferred, &preferred) != 0) return std::nullopt;
  // The move can take a time slice, in which the program or its user may have chosen other cores.
  if (cpu_set_t held; sched_getaffinity(0, sizeof held, &held) == 0 && !CPU_EQUAL(&held, &preferred))
    return std::nullopt;
  sched_setaffinity(0, sizeof allowed, &allowed);
  return core;
}

}  // namespace halyard
