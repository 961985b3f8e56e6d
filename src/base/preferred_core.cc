#include "base/preferred_core.h"

#include <sched.h>

#include <algorithm>
#include <utility>

namespace halyard {
namespace {

constexpr Duration kBetweenMoves = 500us;
constexpr Duration kWhileHomeless = 1s;
constexpr Duration kStall = 500us;
constexpr Duration kOften = 50ms;
constexpr Duration kLongestExile = 30s;

}  // namespace

std::optional<int> PreferredCore::seek(Time now) {
  if (std::this_thread::get_id() != resident_ || now < next_try_ || core_ == sched_getcpu()) return std::nullopt;
  core_ = go();
  next_try_ = now + (core_ ? kBetweenMoves : kWhileHomeless);
  return core_;
}

void PreferredCore::after_yield(Time began, Time ended) {
  if (ended - began < kStall || std::this_thread::get_id() != resident_ || core_ != sched_getcpu()) return;
  const bool again = began - std::exchange(stalled_at_, ended) < kOften + exile_;
  exile_ = again ? std::min(4 * exile_, kLongestExile) : kStall;
  next_try_ = ended + exile_;
}

std::optional<int> PreferredCore::go() const {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0 || std::cmp_not_equal(CPU_COUNT(&allowed), ranks_))
    return std::nullopt;
  int core = 0;
  for (size_t passed = 0; !CPU_ISSET(core, &allowed) || passed++ != index_;) ++core;

  cpu_set_t home{};
  CPU_SET(core, &home);
  if (sched_setaffinity(0, sizeof home, &home) != 0) return std::nullopt;
  // The move can take a time slice, in which the program or its user may have chosen other cores.
  if (cpu_set_t held; sched_getaffinity(0, sizeof held, &held) == 0 && !CPU_EQUAL(&held, &home)) return std::nullopt;
  sched_setaffinity(0, sizeof allowed, &allowed);
  return core;
}

}  // namespace halyard
