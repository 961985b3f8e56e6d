// Finds out what became of a late fragment, and sends as few bytes as it can to do so. In order:
//
// 1. Ask the transport. If the kernel has delivered everything or is still making progress, nothing has been lost.
// 2. Probe the same path. The probe is a later packet, so TCP notices a lost one without waiting for its own timer.
//    The probe's acknowledgement also proves that any earlier fragment which is still missing was dropped.
// 3. Probe the other paths. If one of them answers first, the peer is running and this path is at fault. Only then is
//    the fragment hedged: copied onto the other path, within a budget.
// 4. If no path answers and this one cannot deliver, ask for a new path.
//
// Under congestion the last two steps wait for seconds. Whatever is sent again begins where the peer's copy ends.
//
// The strips of an exchange take two paths in turn, so a lost one is overtaken by the next. That proves as much as
// step 3, with no timer and no packet until then.
//
// timeouts.h says when each step is taken.
#pragma once

#include <array>
#include <optional>

#include "base/function_ref.h"
#include "link/congestion.h"
#include "link/loss_sampler.h"
#include "link/path_selector.h"
#include "link/send_window.h"
#include "link/step_pace.h"
#include "link/timeouts.h"

namespace halyard {

class LossRecovery {
 public:
  using SendProbe = FunctionRef<void(PathId)>;

  LossRecovery(SendWindow& window, PathSelector& selector, const Congestion& congestion, Transport& transport,
               LinkShared& shared)
      : window_(window),
        selector_(selector),
        congestion_(congestion),
        transport_(transport),
        shared_(shared),
        quiet_end_(window.end()) {}

  // A path that is not `reliable` can drop or reorder frames and stay up.
  void on_path_up(PathId path, bool reliable);
  void on_path_down(PathId path);
  void on_sent(const Fragment& fragment, Time now);
  void on_probe_sent(PathId path) { paths_[path].is_probed = true; }
  void on_round_trip(Duration sample) { rtt_.add(std::min(sample, timeouts().longest_sample())); }
  // The probe that left on `path` at `probed_at` has been answered, and the window has taken in that answer.
  void on_probe_ack(PathId path, Time probed_at, Time now);
  // The window has taken in an acknowledgement that shows a gap.
  void on_gap(Time now);
  // A quiet has begun to wait for everything that has been sent so far.
  void on_quiet(Time now, SendProbe send_probe);

  // Whether a quiet is waiting for a fragment that is still in the window.
  bool quiet_pending() const { return window_.holds(quiet_end_ - 1); }
  // Whether some path cannot deliver and no other answers. Only a new connection can then beat TCP's own timer.
  bool needs_new_path() const { return needs_new_path_; }
  // Whether the path holds much that has been copied to another, where it is now getting through. It should be closed.
  bool is_superseded(PathId path) const {
    return paths_[path].copied_at && *paths_[path].copied_at != window_.progress();
  }
  bool has_been_copied(PathId path) const { return paths_[path].copied_at.has_value(); }
  bool has_long_fragments() const { return packets_per_fragment_ >= kPacketsForPromptAck; }
  const RttEstimator& rtt() const { return rtt_; }
  // How long after it is sent an ordinary fragment counts as late.
  Duration first_timeout() const { return timeouts().probe(false); }
  // Whether strips go to a far peer at a slow pace, and none is being lost.
  bool has_slow_steps(Time now) const;
  // Whether even two usual ones outlast TCP's held acknowledgement. Where only stalls do, the lead keeps changing, and
  // one path would draw more of TCP's packets than two.
  bool keeps_to_one_path(Time now) const {
    return pace_.without_stalls() > kShortestStepOnOnePath && has_slow_steps(now);
  }
  // How long an acknowledgement may wait for data to travel with.
  Duration ack_delay(Time now) const { return has_slow_steps(now) ? pace_.slow_ack_delay() : kMaxAckDelay; }

  Time due() const { return due_; }
  void on_timer(Time now, SendProbe send_probe);
  // Of healthy paths that carry nothing. Such a timer would wake the process only to find that out.
  void cancel_idle_timers();

 private:
  struct PathState {
    bool reliable = true;
    bool ack_requested = true;  // the last frame sent draws an acknowledgement at once
    bool in_turn = false;       // the last fragment sent was a strip
    bool is_probed = false;     // and has not answered since
    int timeouts = 0;           // in a row, with no answer and no progress
    Time check_at = kNever;
    Time sample_at{};
    Time last_sent{};
    Time first_timeout{};      // of the present run of timeouts
    Time delivered_before{};   // what was sent before this has reached the peer's kernel
    Time recheck_at = kNever;  // a probe has overtaken a fragment, and another must follow by then
    Time checked_at{};
    uint64_t bytes_acked = 0;           // as of `checked_at`
    std::optional<uint64_t> copied_at;  // the window's progress when its fragments were hedged beyond the budget
    LossSampler sampler;
    uint64_t fragments_since_sample = 0;
  };

  Timeouts timeouts() const { return {rtt_, shared_.loss, packets_per_fragment_, reliable_}; }
  Duration probe_timeout(const PathState& state, Time now) const;
  Duration extra_patience(const PathState& state, Time now) const;
  Duration patience(Time now) const;
  bool has_moved(PathId path);
  bool is_worth_probing(PathId path, bool is_late, Time now);
  PathStats delivery_on(PathId path);
  void sample(PathId path, Time now);
  void check(PathId path, Time now, SendProbe send_probe);
  void on_timeout(PathId path, const PathStats& stats, Time now, SendProbe send_probe);
  Time oldest_sent(PathId path, Time not_before) const;
  size_t resend(PathId path, Time sent_before);
  // Returns whether it went beyond the budget.
  bool hedge(PathId path, Time sent_before, bool within_budget);
  void schedule(PathState& state, Time when);

  SendWindow& window_;
  PathSelector& selector_;
  const Congestion& congestion_;
  Transport& transport_;
  LinkShared& shared_;
  RttEstimator rtt_;
  double packets_per_fragment_ = 1;  // as of the latest sample
  bool reliable_ = true;             // of the newest path
  StepPace pace_;
  Time due_ = kNever;
  Sequence quiet_end_;             // a quiet waits for the fragments before this
  int64_t hedge_budget_ = 0;       // in bytes; it may be overdrawn by one fragment
  bool all_paths_silent_ = false;  // every path has been probed, and since then none has answered or come up
  bool needs_new_path_ = false;
  std::array<PathState, kMaxPaths> paths_;
};

}  // namespace halyard
