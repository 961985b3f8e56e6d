// How long this layer waits for a file system to show something. journal/shared-directory.md has the reasons.
#pragma once

#include <thread>

#include "base/function_ref.h"
#include "base/time.h"

namespace halyard::archive {

constexpr Duration kTouchPeriod = 500ms;
// A claim that is not touched for so long is dead. That allows for a pause of 2 s, and times in whole seconds.
constexpr Duration kClaimWatch = 4s;
// One that was last touched so long ago is not even watched. Some file systems take a file's time from its writer.
constexpr Duration kMostClockSkew = 5min;
// No job takes so long from one incarnation's end to the next one's restore.
constexpr Duration kClaimLifetime = 24h;
// Until another machine's new name shows. By default NFS remembers what a folder held for up to 60 s.
constexpr Duration kLateNameOnANetwork = 70s;
// The same where this machine's file system is of a local kind, which it may yet export.
constexpr Duration kLateNameOnADisk = 10s;

inline bool comes_true(Duration patience, FunctionRef<bool()> condition) {
  const Time deadline = now() + patience;
  for (Duration pause = 1ms;; pause = std::min<Duration>(2 * pause, 200ms)) {
    const bool is_last = now() >= deadline;
    if (condition()) return true;
    if (is_last) return false;
    std::this_thread::sleep_for(pause);
  }
}

// For tidying, which is tried again later. Returns whether the work was done.
inline bool if_possible(FunctionRef<void()> work) try {
  work();
  return true;
} catch (const std::exception&) {
  return false;
}

}  // namespace halyard::archive
