#include "base/home_core.h"

#include <sched.h>

#include <utility>

namespace halyard {
namespace {

constexpr Duration kBetweenMoves = 2ms;
constexpr Duration kWhileCrowded = 1s;

}  // namespace

std::optional<int> HomeCore::after_yield(bool shared, Time now) {
  if (std::this_thread::get_id() != resident_) return std::nullopt;
  // Once may have been an interrupt, or a heartbeat.
  if (!std::exchange(was_shared_, shared) || !shared || now < next_try_) return std::nullopt;
  const std::optional<int> core = go();
  next_try_ = now + (core ? kBetweenMoves : kWhileCrowded);
  return core;
}

// A rank that has been bound, or that has fewer cores than there are ranks, has no core of its own to go to.
std::optional<int> HomeCore::go() const {
  cpu_set_t allowed;
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0 || std::cmp_less(CPU_COUNT(&allowed), ranks_))
    return std::nullopt;
  int core = 0;
  for (size_t passed = 0; !CPU_ISSET(core, &allowed) || passed++ != index_;) ++core;

  cpu_set_t home{};
  CPU_SET(core, &home);
  if (sched_setaffinity(0, sizeof home, &home) != 0) return std::nullopt;
  sched_setaffinity(0, sizeof allowed, &allowed);
  return core;
}

}  // namespace halyard
