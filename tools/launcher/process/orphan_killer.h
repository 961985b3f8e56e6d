// A small process that kills the ranks when the launcher cannot: when it has died, however it died, or when it does not
// run as its lease ends. At a death the kernel would kill the ranks themselves, but not the children of a script. Past
// the lease it also kills each rank whose detector has ceased to vouch for it, which no report may show.
#pragma once

#include <algorithm>
#include <atomic>
#include <span>

#include "base/handles.h"
#include "base/time.h"
#include "launcher/process/family.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {

// How long a rank may live if its launcher does no more.
struct KillDeadline {
  Time watched = kNever;    // while its own detector would notice a failure
  Time unwatched = kNever;  // otherwise; never the later of the two

  // For a rank whose ContactLog has these times.
  Time by_log(Time vouched_until, Time finalized_at) const {
    return std::clamp(std::max(vouched_until, finalized_at + kUnleasedAfterFinalize), unwatched, watched);
  }
};

class OrphanKiller {
 public:
  explicit OrphanKiller(size_t slots);
  ~OrphanKiller();

  // An empty family frees the slot.
  void set(size_t slot, const Family& family);
  void set_kill_deadline(size_t slot, const KillDeadline& kill_deadline);
  bool has_killed(size_t slot) const { return slots()[slot].is_killed; }
  // The process that joins the job from inside a wrapper, which may have put it in another group.
  void set_member(size_t slot, const Fd& pidfd) const { send({slot, Gift::kMember}, pidfd); }
  // The rank's ContactLog. One that has none lives until its later deadline.
  void set_log(size_t slot, const Fd& file);

 private:
  struct Slot {
    std::atomic<pid_t> group;
    std::atomic<rlim_t> mark;
    std::atomic<Time> watched;
    std::atomic<Time> unwatched;
    std::atomic<bool> has_log;
    std::atomic<bool> is_killed;  // for its deadline
  };
  struct Gift {
    enum Kind : size_t { kMember, kLog, kEarlierDeadline };

    size_t slot = 0;
    Kind kind = kMember;
  };
  class Guard;

  std::span<Slot> slots() const { return {reinterpret_cast<Slot*>(shared_.data()), shared_.size() / sizeof(Slot)}; }
  void send(const Gift& gift, const Fd& descriptor) const;

  Mapping shared_;
  Fd lifeline_;
  pid_t pid_;
};

}  // namespace halyard::launcher
