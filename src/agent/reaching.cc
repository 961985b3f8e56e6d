// Opening paths to peers, and mapping their heaps.
#include "agent/agent.h"

namespace halyard {

void Agent::on_granted(Identity owner, const Fd& heap, uint32_t writer_guard) {
  local_peers_.push_back(std::make_unique<LocalPeer>(owner, heap, writer_guard, view_.endpoint(owner.rank).token));
  peers_[owner.rank].local_peer = local_peers_.back().get();
}

void Agent::connect(std::span<const Rank> ranks, AbortCheck also) { reach(ranks, false, also); }

// Returns when each rank's heap is mapped or, unless `heaps_only`, a path to it is open.
void Agent::reach(std::span<const Rank> ranks, bool heaps_only, AbortCheck also) {
  const Time deadline = now() + settings_.startup_timeout;
  std::vector<Identity> missing;
  for (const Rank rank : ranks) {
    if (rank == self_.rank) continue;
    missing.push_back({rank, view_.peer_status(rank).incarnation});
    if (!heaps_only) detector_->engage(missing.back(), true, deadline);
  }
  const auto by_heap = [&](Identity peer) { return heaps_only || peers_[peer.rank].nearby; };
  const auto reached = [&](Identity peer) {
    view_.check(peer);
    if (by_heap(peer)) return peers_[peer.rank].local_peer != nullptr;
    const Connection* connection = network_->find(peer.rank);
    return connection && connection->path_count() != 0;
  };

  // Connections redial by themselves. Requests for heaps are repeated from here.
  for (Duration pause = 2ms; !missing.empty(); pause = std::min<Duration>(2 * pause, 100ms)) {
    const Time present = now();
    if (present >= deadline)
      fail(HALYARD_TIMED_OUT, "rank {} did not answer within HALYARD_STARTUP_TIMEOUT", missing.front().rank);
    {
      const std::lock_guard guard(loop_.lock());
      std::erase_if(missing, reached);
      if (missing.empty()) return;
      for (const Identity peer : missing) {
        if (by_heap(peer)) {
          network_->attach(peer);
          continue;
        }
        Connection& connection = network_->connection(peer.rank, deadline);
        connection.open();
        connection.service(present);
        network_->used(connection);
      }
      loop_.attend(present, network_->due());
    }
    const Rank first = missing.front().rank;
    await(
        {Activity::kConnect, {&first, 1}}, [&] { return std::erase_if(missing, reached), missing.empty(); },
        present + pause, also);
  }
}

std::byte* Agent::pointer_to(Rank rank, Address address) {
  const bool mappable = settings_.use_shm && segment_.holds(address) && host_of(rank) == listeners_.endpoint.host;
  if (rank != self_.rank && !mappable) return nullptr;
  check([&](Rank failed) { return failed == rank; });
  if (!peers_[rank].local_peer) reach({&rank, 1}, true);
  LocalPeer* local_peer = peers_[rank].local_peer;
  if (!local_peer) return nullptr;  // it has just failed
  if (local_peer->wait_queue().expose() && local_peer->wait_queue().wake([](const WakeCondition&) { return true; }))
    loop_.doorbell().ring(view_.endpoint(rank).token);
  return local_peer->locate(address, 0);
}

}  // namespace halyard
