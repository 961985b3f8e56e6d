#include "agent/fencing.h"

#include <algorithm>
#include <utility>

namespace halyard {

void Fencing::on_verdict(const Verdict& verdict) {
  core_.recorder.note_verdict(verdict, false);
  core_.bootstrap->report_verdict(verdict);
  if (verdict.process.rank == core_.job.rank) return;  // a job of one rank has ended
  if (verdict.cause == HALYARD_CAUSE_UNCONFIRMED) {
    if (!unconfirmed_.insert(verdict.process).second) return;  // it is fenced already
  } else if (verdict.cause != HALYARD_CAUSE_LEFT && unconfirmed_.erase(verdict.process) > 0) {
    std::ranges::replace(revoked_, Verdict{verdict.process, HALYARD_CAUSE_UNCONFIRMED}, verdict);
    return view_.confirm(verdict);
  }
  guard_table_.close(verdict.process);
  revoked_.push_back(verdict);
}

// The verdicts on a host's ranks come together, and take the lock once. On an overloaded core, each time that it is
// given up another thread may take it and be preempted.
void Fencing::after_verdicts() {
  try {
    for (const Verdict& verdict : revoked_)
      guard_table_.revoke(verdict.process,
                          verdict.cause == HALYARD_CAUSE_EXITED || verdict.cause == HALYARD_CAUSE_LEFT);
  } catch (const Error& error) {
    revoked_.clear();
    Progress::Guard guard(progress_);
    return resign(guard, error);
  }
  const FairLock::Priority priority(FailureDetector::carry_on);
  Progress::Guard guard(progress_);
  guard.complete_or_resign([&] {
    for (const Verdict& verdict : std::exchange(revoked_, {})) record(guard, verdict);
  });
  progress_.wake_everyone();
}

void Fencing::record(Progress::Locked& locked, const Verdict& verdict) {
  const Rank rank = verdict.process.rank;
  completion_.note_lost(locked, rank);
  LocalPeer* peer = disconnect(locked, rank);
  if (peer && verdict.cause != HALYARD_CAUSE_LEFT) peer->release_in_background();
  view_.record(verdict);
  routes_.block(locked, rank);
  core_.counters.verdicts.add();
}

void Fencing::on_excluded(const Verdict& reason) {
  core_.recorder.note_verdict(reason, true);
  core_.bootstrap->report_evicted(reason);
  guard_table_.revoke_all(reason.process);
  // A later verdict may be on a rank of this side, which has left because of the same cut.
  if (reason.cause == HALYARD_CAUSE_NO_MAJORITY)
    view_.keep_cause_from_before(now() - core_.settings.failure_timeout / 2);
  const FairLock::Priority priority(FailureDetector::carry_on);
  Progress::Guard guard(progress_);
  stop(guard, view_.error_for(reason));
}

void Fencing::on_epoch_broadcast(const EpochBroadcast& broadcast) {
  view_.record(broadcast);
  progress_.wake_everyone();
}

void Fencing::broadcast_epoch(uint64_t topic, uint64_t round) {
  const EpochBroadcast broadcast{topic, round, core_.self};
  // The others may be waiting for this process until they hear of it.
  resign_if_out_of_memory([&] {
    core_.detector->broadcast_epoch(broadcast);
    on_epoch_broadcast(broadcast);
  });
}

void Fencing::resign_if_out_of_memory(FunctionRef<void()> duty) {
  try {
    duty();
  } catch (const std::bad_alloc&) {
    on_out_of_memory();
  }
}

void Fencing::on_out_of_memory() {
  Progress::Guard guard(progress_);
  resign(guard, out_of_memory_error());
}

void Fencing::resign(Progress::Locked& locked, const Error& reason) {
  stop(locked, reason);
  core_.detector->resign();
}

// Dropping the connection also drops whatever was half received, held behind a fence or waiting to be sent. Returns the
// rank's local peer, if its segment was mapped.
LocalPeer* Fencing::disconnect(Progress::Locked& locked, Rank rank) {
  LocalPeer* peer = routes_.unmap(locked, rank);
  if (locked.has_network()) locked.network().drop(rank);
  return peer;
}

void Fencing::stop(Progress::Locked& locked, const Error& reason) {
  for (Rank rank = 0; rank < core_.job.size(); ++rank) {
    routes_.block(locked, rank);
    LocalPeer* peer = rank != core_.job.rank ? disconnect(locked, rank) : nullptr;
    if (peer && peer->is_in_use()) peer->release_in_background();  // which frees a thread that the peer has blocked
  }
  view_.stop(reason);
  progress_.wake_everyone();
}

}  // namespace halyard
