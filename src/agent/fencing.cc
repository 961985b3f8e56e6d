#include "agent/fencing.h"

#include <utility>

namespace halyard {

void Fencing::on_admitted(Incarnation incarnation) {
  const Progress::Guard guard(progress_);
  core_.listeners.endpoint.incarnation = core_.self.incarnation = incarnation;
  if (core_.job.replacement) view_.record(core_.self.rank, core_.endpoint());
}

void Fencing::on_verdict(const Verdict& verdict) {
  core_.recorder.note_verdict(verdict, false);
  core_.bootstrap->report_verdict(verdict);
  if (verdict.process.rank == core_.job.rank) return;  // the verdict is about this process's predecessor
  try {
    guard_table_.revoke(verdict.process);
  } catch (const Error& error) {
    Progress::Guard guard(progress_);
    return resign(guard, error);
  }
  revoked_.push_back(verdict);
}

// The verdicts on a host's ranks come together, and take the lock once. On an overloaded core, each time that it is
// given up another thread may take it and be preempted.
void Fencing::after_verdicts() {
  const FairLock::Priority priority;
  Progress::Guard guard(progress_);
  for (const Verdict& verdict : std::exchange(revoked_, {})) {
    const Rank rank = verdict.process.rank;
    if (view_.peer_status(rank).incarnation <= verdict.process.incarnation) {
      LocalPeer* peer = disconnect(guard, rank);
      if (peer && verdict.cause != HALYARD_CAUSE_LEFT) peer->release_in_background();
    }
    view_.record(verdict);
    if (view_.peer_status(rank).failure) routes_.set_blocked(guard, rank, true);
    core_.counters.verdicts.add();
  }
  progress_.wake_everyone();
}

void Fencing::on_joined(Rank rank, const Endpoint& endpoint) {
  core_.bootstrap->report_joined(rank, endpoint);
  const FairLock::Priority priority;
  Progress::Guard guard(progress_);
  if (rank == core_.job.rank) return;
  core_.recorder.note_host(endpoint);
  if (view_.endpoint(rank) != endpoint) disconnect(guard, rank);
  view_.record(rank, endpoint);
  routes_.on_replaced(guard, rank, endpoint);
  progress_.wake_everyone();
}

void Fencing::on_excluded(const Verdict& reason) {
  core_.recorder.note_verdict(reason, true);
  core_.bootstrap->report_evicted(reason);
  guard_table_.revoke_all();
  const FairLock::Priority priority;
  Progress::Guard guard(progress_);
  stop(guard, view_.error_for(reason));
}

void Fencing::on_epoch_broadcast(const EpochBroadcast& broadcast) {
  view_.record(broadcast);
  progress_.wake_everyone();
}

void Fencing::broadcast_epoch(uint64_t topic, uint64_t round) {
  const EpochBroadcast broadcast{topic, round, core_.self};
  core_.detector->broadcast_epoch(broadcast);
  on_epoch_broadcast(broadcast);
}

void Fencing::acknowledge_failure(Identity replacement) {
  Progress::Guard guard(progress_);
  if (!view_.peer_status(replacement.rank).failure || !view_.acknowledge_failure(replacement)) return;
  completion_.forget_failure(guard, replacement.rank);
  routes_.set_blocked(guard, replacement.rank, false);
}

void Fencing::resign(Progress::Locked& locked, const Error& reason) {
  stop(locked, reason);
  core_.detector->resign();
}

// Dropping the connection also drops whatever was half received, held behind a fence or waiting to be sent. Returns the
// rank's local peer, if its segment was mapped.
LocalPeer* Fencing::disconnect(Progress::Locked& locked, Rank rank) {
  LocalPeer* peer = routes_.unmap(locked, rank);
  if (locked.has_network()) {
    completion_.note_lost(locked, rank);
    locked.network().drop(rank);
  }
  return peer;
}

void Fencing::stop(Progress::Locked& locked, const Error& reason) {
  for (Rank rank = 0; rank < core_.job.size(); ++rank) {
    routes_.set_blocked(locked, rank, true);
    if (rank != core_.job.rank) disconnect(locked, rank);
  }
  view_.stop(reason);
  progress_.wake_everyone();
}

}  // namespace halyard
