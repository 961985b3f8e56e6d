// Applies what the failure detector reports, and is the only writer of the membership view. It fences a failed process
// first and records the verdict afterwards, so once any call has reported a failure, nothing more from that process
// can land here.
#pragma once

#include <set>
#include <vector>

#include "agent/routes.h"
#include "memory/guard_table.h"

namespace halyard {

class Fencing final : public FailureDetector::Listener {
 public:
  Fencing(Core& core, MembershipView& view, Progress& progress, Completion& completion, Routes& routes)
      : core_(core),
        view_(view),
        progress_(progress),
        completion_(completion),
        routes_(routes),
        guard_table_(core.segment, core.segment_file) {}

  // Tells every process, this one included, that `topic` has reached `round`.
  void broadcast_epoch(uint64_t topic, uint64_t round);
  // No local peer's direct store lands here after this.
  void revoke_all() { guard_table_.revoke_all(); }

  // For the network, which gives each local peer a writer guard.
  GuardTable& guard_table() { return guard_table_; }
  // This process cannot go on. Every call throws `reason` from now on, and the other ranks are told that it has failed.
  void resign(Progress::Locked& locked, const Error& reason);
  // Resigns, with no need for memory. The lock must not be held.
  void on_out_of_memory() override;
  // For something without which the other ranks would wait for ever.
  void resign_if_out_of_memory(FunctionRef<void()> duty);

 private:
  void on_verdict(const Verdict& verdict) override;
  void after_verdicts() override;
  LockHold lock_hold() override { return progress_.lock_hold(); }
  uint64_t loop_turns() override { return progress_.loop_turns(); }
  void on_excluded(const Verdict& reason) override;
  void on_epoch_broadcast(const EpochBroadcast& broadcast) override;
  void on_eviction(const Eviction& eviction) override { core_.bootstrap->report_eviction(eviction); }
  void on_congestion() override { core_.bootstrap->report({.kind = Report::Kind::kCongested}, {}); }
  void on_mtu_mismatch(Rank peer) override {
    core_.bootstrap->report({.kind = Report::Kind::kMtuMismatch, .rank = peer}, {});
  }

  void record(Progress::Locked& locked, const Verdict& verdict);
  LocalPeer* disconnect(Progress::Locked& locked, Rank rank);
  void stop(Progress::Locked& locked, const Error& reason);

  Core& core_;
  MembershipView& view_;
  Progress& progress_;
  Completion& completion_;
  Routes& routes_;
  GuardTable guard_table_;
  std::vector<Verdict> revoked_;    // and not yet recorded; only the detector's thread uses it
  std::set<Identity> unconfirmed_;  // fenced ahead of their verdicts; only the detector's thread uses it
};

}  // namespace halyard
