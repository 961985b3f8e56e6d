// A small process that kills the ranks when the launcher cannot: when it has died, however it died, or when it does not
// run as its lease ends. At a death the kernel would kill the ranks themselves, but not the children of a script.
#pragma once

#include <atomic>
#include <span>

#include "base/handles.h"
#include "base/time.h"
#include "launcher/process/family.h"

namespace halyard::launcher {

// How long a rank may live if its launcher does no more.
struct KillDeadline {
  Time watched = kNever;    // while its own detector would notice a failure
  Time unwatched = kNever;  // once it has reported that this is over; never the later of the two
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
  // The launcher's end of the socket on which the rank reports.
  void set_reports(size_t slot, const Fd& control) const { send({slot, Gift::kReports}, control); }

 private:
  struct Slot {
    std::atomic<pid_t> group;
    std::atomic<rlim_t> mark;
    std::atomic<Time> watched;
    std::atomic<Time> unwatched;
    std::atomic<bool> is_killed;  // for its deadline
  };
  struct Gift {
    enum Kind : size_t { kMember, kReports, kEarlierDeadline };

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
