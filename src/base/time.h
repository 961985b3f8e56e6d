// Time. The protocol layers take a `Time` as an argument and never call `now`.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <ctime>

namespace halyard {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

constexpr Time kNever = Time::max();
// Far enough from the limit to subtract from. `Time{}` is not long ago on a machine that has just booted.
constexpr Time kLongAgo = Time(Duration::min() / 2);

inline Time now() { return std::chrono::steady_clock::now(); }

// As `now`, but cheaper, and up to a scheduler tick behind.
inline Time coarse_now() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &time);
  return Time(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

// How far the calendar is ahead of `coarse_time`, which has just been read. It changes when the calendar is set, and by
// the time that the machine sleeps, which `now` does not count.
inline Duration calendar_lead(Time coarse_time) {
  timespec time{};
  clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec) - coarse_time.time_since_epoch();
}

// A time between half of `gap` and one and a half times it, chosen by `random`. A full queue drops all but the head of
// a burst, so periodic probes must not become synchronized with each other.
inline Duration jittered(Duration gap, uint64_t random) { return gap / 2 + Duration(random % (gap.count() + 1)); }

inline double in_seconds(Duration span) { return std::chrono::duration<double>(span).count(); }

// Seconds since 1970: the one clock that separate machines share.
inline double unix_now() { return in_seconds(std::chrono::system_clock::now().time_since_epoch()); }

inline timespec to_timespec(Duration span) {
  const auto nanoseconds = std::max(span, Duration::zero()).count();
  return {nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
}

}  // namespace halyard
