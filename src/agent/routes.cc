#include "agent/routes.h"

#include "agent/thresholds.h"
#include "membership/thresholds.h"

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

void Routes::connect(std::span<const Rank> ranks, AbortCheck abort_check, ContactGrace grace, Need need) {
  if (need == Need::kOwn) {
    const Progress::Guard guard(progress_);
    own_needs_.insert(ranks.begin(), ranks.end());
  }
  reach(ranks, false, abort_check, starting_up_ || grace == ContactGrace::kPatient);
}

void Routes::release(std::span<const Rank> ranks) {
  const Progress::Guard guard(progress_);
  for (const Rank rank : ranks)
    if (!own_needs_.contains(rank)) core_.detector->release(rank);
}

void Routes::forget_own_needs(std::span<const Rank> ranks) {
  const Progress::Guard guard(progress_);
  for (const Rank rank : ranks) own_needs_.erase(rank);
}

void Routes::hold(std::span<const Rank> ranks) noexcept try {
  const Progress::Guard guard(progress_);
  for (const Rank rank : ranks) ++holders_[rank];
} catch (const std::exception&) {
  return;
}

void Routes::drop(std::span<const Rank> ranks) noexcept try {
  const Progress::Guard guard(progress_);
  for (const Rank rank : ranks)
    if (const auto held = holders_.find(rank); held != holders_.end() && held->second > 0) --held->second;
} catch (const std::exception&) {
  return;
}

void Routes::release_dropped() noexcept try {
  const Progress::Guard guard(progress_);
  std::erase_if(holders_, [&](const auto& held) {
    if (held.second > 0) return false;
    own_needs_.erase(held.first);
    core_.detector->release(held.first);
    return true;
  });
} catch (const std::exception&) {
  return;
}

// A large job opens thousands of routes in its first set-up calls and saves, and a few of those take seconds.
void Routes::end_start_up() {
  starting_up_ = false;
  Progress::Guard(progress_).network().end_start_up();
  if (is_large_network()) cold_until_ = now() + core_.settings.startup_timeout;
}

bool Routes::is_large_network() const {
  return std::ranges::any_of(core_.job.endpoints,
                             [](const Endpoint& each) { return each.home() >= thresholds::kLargeNetworkHosts; });
}

ContactDeadlines Routes::first_contact_deadlines() const {
  const Time soon = now() + core_.settings.first_contact_timeout;
  if (!starting_up_) return {soon, cold_until_};
  // The cut that caused a restart may still stand, and the launchers can move one end only once it has been named.
  const Time late = now() + core_.settings.startup_timeout;
  return {core_.job.is_restart ? soon : late, late};
}

// Returns when each rank's segment is mapped or, unless `segments_only`, a path to it is open.
void Routes::reach(std::span<const Rank> ranks, bool segments_only, AbortCheck abort_check, bool patient) {
  // A transfer needs only the segment. With no failure timeout it waits for a stopped rank, as any later one would.
  const bool is_endless = segments_only && core_.settings.failure_timeout == 0s;
  const Time deadline = is_endless ? kNever : now() + core_.settings.startup_timeout;
  ContactDeadlines grace = first_contact_deadlines();
  if (patient) grace.on_a_slow_route = deadline;
  std::vector<Identity> missing;
  for (const Rank rank : ranks) {
    if (rank == core_.self.rank) continue;
    missing.push_back({rank});
    if (!segments_only) core_.detector->monitor_data_peer(missing.back(), true, grace.latest());
  }
  const auto needs_segment = [&](Identity peer) { return segments_only || routes_[peer.rank].direct; };
  const auto all_reached = [&](Progress::Locked& locked) {
    std::erase_if(missing, [&](Identity peer) {
      view_.check_rank(peer.rank);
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
          guard.complete_or_resign([&] { network.attach(peer); });
          continue;
        }
        Connection& connection = network.connection(peer.rank, grace);
        guard.complete_or_resign([&] {
          patient ? network.await_path(connection, present) : connection.require_answer(present);
          connection.service(present);
          network.used(connection);
        });
      }
      guard.schedule(present);
    }
    const Rank first = missing.front().rank;
    progress_.await({Activity::kConnect, {&first, 1}}, all_reached, present + pause, abort_check);
  }
}

bool Routes::can_point_to(Rank rank, Address address) { return mapped_with(rank, address) != nullptr; }

// Null if the rank cannot be mapped, or has just failed, or the address is outside its segment.
LocalPeer* Routes::mapped_with(Rank rank, Address address) {
  const bool mappable =
      core_.settings.use_shm && core_.segment.holds(address) && same_machine(view_.endpoint(rank), core_.endpoint());
  if (rank != core_.self.rank && !mappable) return nullptr;
  view_.check_rank(rank);
  if (!routes_[rank].mapped) reach({&rank, 1}, true);
  LocalPeer* peer = routes_[rank].mapped;
  return peer && peer->locate(address, 0) ? peer : nullptr;
}

std::byte* Routes::pointer_to(Rank rank, Address address) {
  LocalPeer* peer = mapped_with(rank, address);
  if (const Progress::Guard guard(progress_); !peer || routes_[rank].mapped != peer || !peer->allow_pointers())
    return nullptr;

  if (rank != core_.self.rank) has_given_pointers_ = true;
  // Stores through the pointer wake nobody, so the peer's sleeping threads must change to timed sleeps.
  if (peer->wait_queue().expose() && peer->wait_queue().wake([](const WakeCondition&) { return true; }))
    progress_.doorbell().ring(view_.endpoint(rank).token);
  progress_.confirm_membership();
  return peer->locate(address, 0);
}

LocalPeer* Routes::note_buffer(const void* buffer) {
  if (!has_given_pointers_.load(std::memory_order_relaxed)) return nullptr;  // the program orders it after the pointer
  const Progress::Guard guard(progress_);
  for (const auto& peer : local_peers_) {
    if (routes_[peer->identity().rank].mapped != peer.get() || !peer->contains(buffer)) continue;
    peer->writer_guard().note_pointer_as_buffer();
    return peer.get();
  }
  return nullptr;
}

void Routes::map(Identity owner, const Fd& segment_file, uint32_t guard) {
  if (const std::optional<uint64_t> needed = Segment::address_limit_needed(segment_file))
    return fall_back_to_frames(owner.rank, "with the present sizes, ulimit -v would have to be " +
                                               std::to_string(*needed / kKiB + 1) + " KiB");
  try {
    local_peers_.push_back(std::make_unique<LocalPeer>(owner, segment_file, guard, view_.endpoint(owner.rank).token,
                                                       core_.mapping_handle));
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
    warnings_.give(
        fmt::format("rank {} has no address space for the heap of rank {}, and reaches it more slowly, "
                    "through a socket; lower HALYARD_HEAP_SIZE ({} MiB) or HALYARD_ARENA_SIZE ({} MiB): {}",
                    core_.self.rank, rank, core_.segment.region(Address::kHeap).size() / kMiB,
                    core_.segment.region(Address::kArena).size() / kMiB, cause));
}

LocalPeer* Routes::unmap(Progress::Locked& /*locked*/, Rank rank) {
  HALYARD_ASSERT(rank != core_.self.rank);
  LocalPeer* peer = routes_[rank].mapped.exchange(nullptr);
  if (peer) peer->detach();
  return peer;
}

}  // namespace halyard
