#include "agent/routes.h"

#include <cstdio>

#include "agent/thresholds.h"

namespace halyard {

Routes::Routes(Core& core, const MembershipView& view, Progress& progress, Completion& completion)
    : core_(core), view_(view), progress_(progress), completion_(completion), routes_(core.job.size()) {
  for (Rank rank = 0; rank < core.job.size(); ++rank)
    if (allows_direct(core.job.endpoints[rank])) routes_[rank].direct.store(true, std::memory_order_relaxed);
  routes_[core.job.rank].mapped = &core.own_memory;
}

// HALYARD_IMPAIR acts on frames, so with it everything goes as frames.
bool Routes::allows_direct(const Endpoint& endpoint) const {
  return core_.settings.use_shm && !core_.settings.impairment.any() && same_machine(endpoint, core_.endpoint());
}

LocalPeer* Routes::route_slowly(Context& context, Rank rank) {
  if (rank == core_.self.rank) {
    view_.check_not_evicted();
    return &core_.own_memory;
  }
  Route& route = routes_[rank];
  view_.check_rank(rank);
  if (!route.mapped) reach({&rank, 1}, true);

  Progress::Guard guard(progress_);
  const Connection* connection = guard.network().find(rank);
  const Stream* stream = connection ? connection->link().send_queue().find(context.stream()) : nullptr;
  if (!connection || !connection->link().unfinished()) route.framed = false;
  const bool frames_before_fence = stream && stream->unfinished != 0 && stream->oldest_epoch != context.epoch();
  if (frames_before_fence) {
    guard.unlock();
    completion_.flush(context, rank);
    guard.lock();
  }
  view_.check_rank(rank);
  return route.direct ? route.mapped.load() : nullptr;
}

void Routes::note_frames(Progress::Locked& /*locked*/, Rank rank) {
  Route& route = routes_[rank];
  if (route.blocked.load(std::memory_order_relaxed)) view_.check_rank(rank);
  route.framed.store(true, std::memory_order_relaxed);
}

void Routes::connect(std::span<const Rank> ranks, AbortCheck abort_check) { reach(ranks, false, abort_check); }

// Returns when each rank's segment is mapped or, unless `segments_only`, a path to it is open.
void Routes::reach(std::span<const Rank> ranks, bool segments_only, AbortCheck abort_check) {
  const Time deadline = now() + core_.settings.startup_timeout;
  std::vector<Identity> missing;
  for (const Rank rank : ranks) {
    if (rank == core_.self.rank) continue;
    missing.push_back({rank, view_.peer_status(rank).incarnation});
    if (!segments_only) core_.detector->monitor_data_peer(missing.back(), true, deadline);
  }
  const auto needs_segment = [&](Identity peer) { return segments_only || routes_[peer.rank].direct; };
  const auto all_reached = [&](Progress::Locked& locked) {
    std::erase_if(missing, [&](Identity peer) {
      view_.check(peer);
      if (needs_segment(peer)) return routes_[peer.rank].mapped || routes_[peer.rank].unmappable;
      const Connection* connection = locked.network().find(peer.rank);
      return connection && connection->path_count() != 0;
    });
    return missing.empty();
  };

  // A connection retries by itself, but a request for a segment has to be repeated from here.
  for (Duration pause = thresholds::kFirstAttachRetry; !missing.empty();
       pause = std::min(2 * pause, thresholds::kLongestAttachRetry)) {
    const Time present = now();
    if (present >= deadline)
      fail(HALYARD_TIMED_OUT, "rank {} did not answer within HALYARD_STARTUP_TIMEOUT", missing.front().rank);
    {
      Progress::Guard guard(progress_);
      if (all_reached(guard)) return;
      Network& network = guard.network();
      for (const Identity peer : missing) {
        if (needs_segment(peer)) {
          network.attach(peer);
          continue;
        }
        Connection& connection = network.connection(peer.rank, deadline);
        connection.open();
        connection.service(present);
        network.used(connection);
      }
      guard.schedule(present);
    }
    const Rank first = missing.front().rank;
    progress_.await({Activity::kConnect, {&first, 1}}, all_reached, present + pause, abort_check);
  }
}

std::byte* Routes::pointer_to(Rank rank, Address address) {
  const bool mappable =
      core_.settings.use_shm && core_.segment.holds(address) && same_machine(view_.endpoint(rank), core_.endpoint());
  if (rank != core_.self.rank && !mappable) return nullptr;
  view_.check_rank(rank);
  if (!routes_[rank].mapped) reach({&rank, 1}, true);
  LocalPeer* peer = routes_[rank].mapped;
  if (!peer) return nullptr;  // it has just failed, or cannot be mapped
  // Stores through the pointer wake nobody, so the peer's sleeping threads must change to timed sleeps.
  if (peer->wait_queue().expose() && peer->wait_queue().wake([](const WakeCondition&) { return true; }))
    progress_.doorbell().ring(view_.endpoint(rank).token);
  return peer->locate(address, 0);
}

void Routes::map(Identity owner, const Fd& segment_file, uint32_t guard) {
  if (const std::optional<uint64_t> needed = Segment::address_limit_needed(segment_file))
    return fall_back_to_frames(owner.rank, "with the present sizes, ulimit -v would have to be " +
                                               std::to_string(*needed / kKiB + 1) + " KiB");
  try {
    local_peers_.push_back(std::make_unique<LocalPeer>(owner, segment_file, guard, view_.endpoint(owner.rank).token));
  } catch (const Error& error) {
    if (error.status() != HALYARD_NO_RESOURCES) throw;
    return fall_back_to_frames(owner.rank, "the address space is full");
  }
  routes_[owner.rank].mapped = local_peers_.back().get();
}

void Routes::fall_back_to_frames(Rank rank, const std::string& cause) {
  routes_[rank].direct = false;
  routes_[rank].unmappable = true;
  if (!std::exchange(warned_of_address_space_, true))
    std::fprintf(stderr,
                 "halyard: warning: rank %d has no address space for the heap of rank %d, and reaches it more slowly, "
                 "through a socket; lower HALYARD_HEAP_SIZE (%zu MiB) or HALYARD_ARENA_SIZE (%zu MiB): %s\n",
                 core_.self.rank, rank, core_.segment.region(Address::kHeap).size() / kMiB,
                 core_.segment.region(Address::kArena).size() / kMiB, cause.c_str());
}

LocalPeer* Routes::unmap(Progress::Locked& /*locked*/, Rank rank) {
  HALYARD_ASSERT(rank != core_.self.rank);
  LocalPeer* peer = routes_[rank].mapped.exchange(nullptr);
  if (peer) peer->detach();
  return peer;
}

void Routes::on_replaced(Progress::Locked& /*locked*/, Rank rank, const Endpoint& replacement) {
  routes_[rank].unmappable = false;
  routes_[rank].direct = allows_direct(replacement);
}

}  // namespace halyard
