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
    gatehouse_.shut_out(verdict.process);
  } catch (const Error& error) {
    const std::lock_guard guard(loop_.lock());
    stop(error);
    return watch_->resign();
  }
  const std::lock_guard guard(loop_.lock());
  if (bulletin_.standing(rank).incarnation <= verdict.process.incarnation) {
    Neighbour* neighbour = peers_[rank].neighbour;
    cut_off(rank);
    if (neighbour && verdict.cause != HALYARD_CAUSE_LEFT) neighbour->bury();
  }
  bulletin_.record(verdict);
  if (bulletin_.standing(rank).failure) peers_[rank].barred = true;
  counters_.verdicts.add();
  wake_everyone();
}

void Agent::on_joined(Rank rank, const Card& card) {
  bootstrap_->report_joined(rank, card);
  const std::lock_guard guard(loop_.lock());
  if (rank == job_.rank) return;
  recorder_.note_host(card);
  if (bulletin_.card(rank) != card) cut_off(rank);
  bulletin_.record(rank, card);
  peers_[rank].nearby = is_nearby(card);
  wake_everyone();
}

void Agent::on_out(const Verdict& reason) {
  recorder_.note_verdict(reason, true);
  bootstrap_->report_out(reason);
  gatehouse_.shut_out_everyone();
  const std::lock_guard guard(loop_.lock());
  stop(Error(reason));
}

void Agent::on_notice(const Notice& notice) {
  bulletin_.record(notice);
  wake_everyone();
}

void Agent::proclaim(uint64_t topic, uint64_t round) {
  const Notice notice{topic, round, self_};
  watch_->proclaim(notice);
  on_notice(notice);
}

void Agent::forgive(Identity replacement) {
  const std::lock_guard guard(loop_.lock());
  if (!bulletin_.standing(replacement.rank).failure || !bulletin_.forgive(replacement)) return;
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
  if (Neighbour* neighbour = peers_[rank].neighbour.exchange(nullptr)) neighbour->abandon();
  if (!network_) return;  // a replacement hears old news before it has one
  if (const Connection* connection = network_->find(rank)) {
    for (const auto& stream : connection->link().outbox().streams()) {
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
  bulletin_.stop(reason);
  wake_everyone();
}

void Agent::wake_everyone() {
  ++turns_;
  if (segment_.sleepers().rouse()) loop_.doorbell().ring(listeners_.card.token);
}

// The neighbour's gate is closed to us: either it has failed or we have, and the verdict is on its way.
void Agent::await_failure_of(Identity neighbour) {
  for (;;) await({Activity::kVerdict, {&neighbour.rank, 1}}, [&] { return bulletin_.check(neighbour), false; });
}

}  // namespace halyard
