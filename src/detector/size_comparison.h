// Tells a network that drops large packets from a full queue that is limited in bytes, which drops them too. A trial
// sends one full-size packet, and straight after it as many bytes in smaller ones. A queue that has no room for the
// first has none for all of the rest. So if those arrive and the first does not, time after time, the cause is its
// size.
//
// Each packet has a connection of its own, since TCP would hold the later ones back. Trials load a link that is full,
// so they go to one machine at a time, and are rare until one has shown a difference.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/handles.h"
#include "detector/backlog.h"
#include "membership/stall.h"

namespace halyard {

class SizeComparison {
 public:
  SizeComparison(const Endpoint& mine, Duration failure_timeout, size_t max_sockets)
      : mine_(mine), timeout_(failure_timeout), max_sockets_(max_sockets) {}

  // Called at each review. Unless the network is known to be congested, only a peer to which TCP is overdue is
  // compared.
  void choose(std::span<const Backlog> backlogs, bool congested, Time now);
  Stall stall_of(const Backlog& backlog, Time now) const;

  Time due() const { return due_; }
  void on_timer(Time now);

 private:
  struct Call {
    Fd socket;
    Time began;
  };
  struct Trial {
    Call large;
    std::vector<Call> small;  // empty once the trial has counted, or if it cannot
  };

  static bool is_connected(const Call& call);
  bool differs() const { return differences_ != 0; }
  void stop(Time now);
  bool judge_trials(Time now);
  bool start_trial();
  void call(Time now);

  Endpoint mine_;
  Duration timeout_;
  size_t max_sockets_;
  std::map<Identity, Time> compared_at_;  // for the peers that have a backlog
  Time due_ = kNever;
  Time next_trial_{};  // unless one has shown a difference

  // The state of the present comparison.
  std::optional<Backlog> target_;
  std::deque<Call> calls_;  // that have sent nothing yet
  std::deque<Trial> trials_;
  Time ends_at_{};  // unless a trial shows a difference
  Time next_call_{};
  int differences_ = 0;
  Time differs_since_{};
};

}  // namespace halyard
