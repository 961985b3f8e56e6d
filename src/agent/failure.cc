// What the agent does with the watch's news. It fences first and tells afterwards, so that once any call has reported
// a failure, nothing more from that incarnation can land.
#include "agent/agent.h"

namespace halyard {

void Agent::on_verdict(const Verdict& verdict) {
  recorder_.note_verdict(verdict, false);
  bootstrap_->report_verdict(verdict);
  const Rank rank = verdict.process.rank;
  if (rank == job_.rank) return;  // about a predecessor
  try {
    guard_table_.revoke(verdict.process);
  } catch (const Error& error) {
    const std::lock_guard guard(loop_.lock());
    stop(error);
    return detector_->resign();
  }
  const std::lock_guard guard(loop_.lock());
  if (view_.peer_status(rank).incarnation <= verdict.process.incarnation) {
    LocalPeer* local_peer = peers_[rank].local_peer;
    cut_off(rank);
    if (local_peer && verdict.cause != HALYARD_CAUSE_LEFT) local_peer->release_in_background();
  }
  view_.record(verdict);
  if (view_.peer_status(rank).failure) peers_[rank].barred = true;
  counters_.verdicts.add();
  wake_everyone();
}

void Agent::on_joined(Rank rank, const Endpoint& endpoint) {
  bootstrap_->report_joined(rank, endpoint);
  const std::lock_guard guard(loop_.lock());
  if (rank == job_.rank) return;
  recorder_.note_host(endpoint);
  if (view_.endpoint(rank) != endpoint) cut_off(rank);
  view_.record(rank, endpoint);
  peers_[rank].nearby = is_nearby(endpoint);
  wake_everyone();
}

void Agent::on_excluded(const Verdict& reason) {
  recorder_.note_verdict(reason, true);
  bootstrap_->report_evicted(reason);
  guard_table_.revoke_all();
  const std::lock_guard guard(loop_.lock());
  stop(Error(reason));
}

void Agent::on_epoch_broadcast(const EpochBroadcast& notice) {
  view_.record(notice);
  wake_everyone();
}

void Agent::broadcast_epoch(uint64_t topic, uint64_t round) {
  const EpochBroadcast notice{topic, round, self_};
  detector_->broadcast_epoch(notice);
  on_epoch_broadcast(notice);
}

void Agent::acknowledge_failure(Identity replacement) {
  const std::lock_guard guard(loop_.lock());
  if (!view_.peer_status(replacement.rank).failure || !view_.acknowledge_failure(replacement)) return;
  const auto forget = [&](Context& context) {
    context.untouch(replacement.rank);
    std::erase(context.lost, replacement.rank);
  };
  forget(default_context_);
  for (const auto& context : contexts_)
    if (context) forget(*context);
  peers_[replacement.rank].barred = false;
}

// With the lock held. Whatever was half received, parked or waiting to be sent goes with the connection.
void Agent::cut_off(Rank rank) {
  if (LocalPeer* local_peer = peers_[rank].local_peer.exchange(nullptr)) local_peer->detach();
  if (!network_) return;  // a replacement hears old news before it has one
  if (const Connection* connection = network_->find(rank)) {
    for (const auto& stream : connection->link().send_queue().streams()) {
      if (stream->id < kFirstContextStream || stream->unfinished == 0) continue;
      (stream->id == kFirstContextStream ? default_context_ : *contexts_[stream->id - kFirstContextStream - 1])
          .lost.push_back(rank);
    }
  }
  network_->drop(rank);
}

// With the lock held.
void Agent::stop(const Error& reason) {
  for (Rank rank = 0; rank < size(); ++rank) {
    peers_[rank].barred = true;
    if (rank != job_.rank) cut_off(rank);
  }
  view_.stop(reason);
  wake_everyone();
}

void Agent::wake_everyone() {
  ++turns_;
  if (segment_.wait_queue().wake_all()) loop_.doorbell().ring(listeners_.endpoint.token);
}

// The neighbour's gate is closed to us: either it has failed or we have, and the verdict is on its way.
void Agent::await_failure_of(Identity local_peer) {
  for (;;) await({Activity::kVerdict, {&local_peer.rank, 1}}, [&] { return view_.check(local_peer), false; });
}

}  // namespace halyard
