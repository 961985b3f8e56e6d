// Finds out what became of a late fragment, spending as few bytes as it can. In order:
//
// 1. Ask the path. If the kernel says that everything was delivered, the peer is only busy.
// 2. Probe the same path. The probe is a later packet, which makes TCP notice a lost one without waiting for its timer.
//    Its echo also proves that any earlier fragment which is still missing was dropped.
// 3. Probe the other paths. If one of them answers first, the peer is awake and this path is at fault. Only then is the
//    fragment hedged: copied onto the other path, within a budget.
#pragma once

#include <array>

#include "base/function_ref.h"
#include "link/path_selector.h"
#include "link/send_window.h"

namespace halyard {

// The longest that a receiver holds an acknowledgement in the hope of a ride.
constexpr Duration kAckDelay = 40ms;

class LossRecovery {
 public:
  using Probe = FunctionRef<void(PathId)>;

  LossRecovery(SendWindow& window, PathSelector& selector, Transport& transport, LinkShared& shared)
      : window_(window), selector_(selector), transport_(transport), shared_(shared), awaited_end_(window.end()) {}

  // A path that is not `reliable` can lose a frame and stay up.
  void on_path_up(PathId path, bool reliable);
  void on_path_down(PathId path);
  void on_sent(const Fragment& fragment, bool first_time, Time now);
  // A probe that left on `path` at `asked` has been answered, and the window knows what the answer said.
  void on_probe_ack(PathId path, Time asked, Time now);
  // The peer has had some fragment twice.
  void on_needless_copy(Time now);
  // Someone is waiting for what has been sent so far.
  void start_flush(Time now, Probe probe);

  bool awaited() const { return window_.holds(awaited_end_ - 1); }
  // Whether a slow echo would hold anyone up.
  bool urgent(Time now) const { return awaited() || now < shared_.lossy_until; }

  Time due() const { return due_; }
  void on_timer(Time now, Probe probe);

  // Whether every path has had bytes stuck in the network since before `since`.
  bool all_stuck(Time since) const;
  // Whether a path has lost even its repair, and no other has answered. Only a new one can beat TCP's timer then.
  bool stalled() const { return stalled_; }

 private:
  struct LossTimer {
    bool reliable = true;
    Time check_at = kNever;
    Time delivered_before{};  // what was sent before this has reached the far machine
    bool asked = true;        // the last frame sent draws an acknowledgement at once
    int timeouts = 0;         // probes in a row with no echo and no progress
    Time first_timeout{};
    PathStats stats;
  };

  bool keeps_order(const LossTimer& timer, Time now) const { return timer.reliable || now >= shared_.reordering_until; }
  Duration probe_timeout(const LossTimer& timer, Time now) const;
  void check(PathId path, Time now, Probe probe);
  void on_timeout(PathId path, Time now, Probe probe);
  bool read_stats(PathId path, Time now);
  Time oldest_sent(PathId path, Time not_before) const;
  void resend(PathId path, Time sent_before, bool hedge, Time now);
  void schedule(LossTimer& timer, Time when);

  SendWindow& window_;
  PathSelector& selector_;
  Transport& transport_;
  LinkShared& shared_;
  std::array<LossTimer, kMaxPaths> timers_;
  Time due_ = kNever;
  Sequence awaited_end_;  // someone waits for the fragments before this
  Duration echo_time_{};  // smoothed, as TCP smooths its round trip
  Duration echo_deviation_{};
  Duration least_echo_{};
  size_t hedge_budget_ = kMaxPayload;
  bool stalled_ = false;
};

}  // namespace halyard
