// The processes that the owner has been told are lost to it, though they have no verdict.
//
// A second fault can hold a verdict up for longer than a call may wait. So the owner fences such a process by itself,
// and its calls fail with HALYARD_CAUSE_UNCONFIRMED. That cannot be undone, and nobody else knows of it. So either the
// verdict follows, or this process leaves the job.
#pragma once

#include <map>
#include <optional>

#include "membership/peer_table.h"

namespace halyard {

class EarlyAnswers {
 public:
  EarlyAnswers(const Timing& timing, const View& view, PeerTable& peers)
      : timing_(timing), view_(view), peers_(peers) {}

  bool empty() const { return told_at_.empty(); }
  // Returns false if the owner has been told already.
  bool add(Identity process, Time now) { return told_at_.try_emplace(process, now).second; }

  // Forgets those that have a verdict. Returns whether one of the rest has turned out to stay in the job.
  bool any_refuted(Time now) {
    std::erase_if(told_at_, [&](const auto& entry) { return !view_.living(entry.first); });
    return std::ranges::any_of(told_at_, [&](const auto& entry) {
      const auto [process, told_at] = entry;
      const PeerState* peer = peers_.find(process);
      return (peer && peer->heard_at > told_at) || now >= told_at + timing_.no_quorum_after;
    });
  }

 private:
  const Timing& timing_;
  const View& view_;
  PeerTable& peers_;
  std::map<Identity, Time> told_at_;
};

}  // namespace halyard
