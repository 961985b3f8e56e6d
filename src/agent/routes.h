// Decides whether an operation is done directly in a local peer's memory or sent as frames, and connects to peers.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "agent/completion.h"
#include "agent/sparse_array.h"
#include "agent/warnings.h"

namespace halyard {

// How long a peer that has never been reached may stay silent.
enum class ContactGrace {
  kPrompt,   // until Routes::first_contact_deadlines. Then one of the two is evicted.
  kPatient,  // the start-up timeout, and then the call times out; but as kPrompt once the route is seen to be open
};

// Why a peer is connected. One that only the world's tree needs is released in a process that is in a smaller group.
enum class Need { kWorldTree, kOwn };

class Routes {
 public:
  Routes(Core& core, const MembershipView& view, Progress& progress, Completion& completion);

  // Opens a path to each rank, or maps its segment, within the start-up timeout, and has the failure detector observe
  // it from then on. It throws if one of the ranks fails, or if it has to wait and `abort_check` throws.
  void connect(std::span<const Rank> ranks, AbortCheck abort_check = kNoAbortCheck,
               ContactGrace grace = ContactGrace::kPatient, Need need = Need::kOwn);
  // Until this, other ranks may still be starting, and every first contact is patient.
  void end_start_up();
  bool is_large_network() const;
  // Until when a peer that this process first turns to now, in a set-up call or with a message, may stay silent.
  ContactDeadlines first_contact_deadlines() const;
  // Undoes `connect` as far as the failure detector is concerned, for those of the ranks that only the world's tree
  // needs. See FailureDetector::release.
  void release(std::span<const Rank> ranks);
  void forget_own_needs(std::span<const Rank> ranks);
  // A group, a halo object or halyard_connect has these ranks as its partners, until `drop`. `release_dropped` releases
  // those that nothing holds any more. A lack of memory only changes which cuts evict, so none of them throws.
  void hold(std::span<const Rank> ranks) noexcept;
  void drop(std::span<const Rank> ranks) noexcept;
  void release_dropped() noexcept;
  // A pointer to the rank's memory. Null if the rank is on another host, or the address is outside its segment.
  std::byte* pointer_to(Rank rank, Address address);
  bool can_point_to(Rank rank, Address address);

  // The local peer that holds both addresses, or null if the operation must go as frames. `signal` may be null. It
  // takes no lock in the usual case.
  LocalPeer* route(Context& context, Rank rank, Address target, const Address* signal = nullptr);
  // The same for an address in the arena, but null unless the peer can be written to at once. It never throws.
  LocalPeer* ready_peer(Rank rank) const { return ready_peer(routes_[rank]); }
  // Whether puts to the rank's segment are direct stores.
  bool is_direct(Rank rank) const { return rank == core_.self.rank || routes_[rank].direct; }
  // If a local buffer for frames lies in a local peer's segment, notes that in its writer guard and returns that peer.
  [[gnu::noinline]] LocalPeer* note_buffer(const void* buffer);
  // Call this before sending frames to `rank`. It throws if the rank has failed.
  void note_frames(Progress::Locked& locked, Rank rank);

  // With the lock held: `owner` has sent its segment's file, and the index of this process's writer guard in it. If
  // there is no address space for the segment, that rank is reached by frames instead.
  void map(Identity owner, const Fd& segment_file, uint32_t guard);
  // Detaches from the rank's segment, if it is mapped. Returns the local peer, which stays valid, or null.
  LocalPeer* unmap(Progress::Locked& locked, Rank rank);
  // From now on, every operation on the rank checks the membership view first.
  void block(Progress::Locked& /*locked*/, Rank rank) { routes_[rank].blocked = true; }

 private:
  // These are written with the lock held, and read without it.
  struct Route {
    std::atomic<LocalPeer*> mapped{nullptr};
    std::atomic<bool> direct{false};      // the rank shares this host, and the settings allow direct stores
    std::atomic<bool> unmappable{false};  // there was no address space for its segment, so it is reached by frames
    std::atomic<bool> blocked{false};     // it has failed, or this process has stopped
    std::atomic<bool> framed{false};      // frames to it may be in flight, which a direct store must not overtake
  };

  // Stale flags do no harm. The writer guard stops a store to a rank that is just being blocked, and frames that
  // another thread is just sending are not ordered with this operation.
  static LocalPeer* ready_peer(const Route& route) {
    const bool is_ready = route.direct.load(std::memory_order_relaxed) &&
                          !route.blocked.load(std::memory_order_relaxed) &&
                          !route.framed.load(std::memory_order_relaxed);
    return is_ready ? route.mapped.load(std::memory_order_acquire) : nullptr;  // pairs with the store in `map`
  }
  void fall_back_to_frames(Rank rank, const std::string& cause);
  LocalPeer* mapped_with(Rank rank, Address address);
  bool allows_direct(const Endpoint& endpoint) const;
  [[gnu::noinline]] LocalPeer* route_slowly(Context& context, Rank rank);
  void reach(std::span<const Rank> ranks, bool segments_only, AbortCheck abort_check = kNoAbortCheck,
             bool patient = true);

  Core& core_;
  const MembershipView& view_;
  Progress& progress_;
  Completion& completion_;
  // These two are set before the program can make a call.
  bool starting_up_ = true;
  Time cold_until_{};

  std::set<Rank> own_needs_;     // under the lock
  std::map<Rank, int> holders_;  // likewise; zero for a rank that has been dropped, and not yet released
  std::atomic<bool> has_given_pointers_{false};
  bool warned_of_address_space_ = false;
  Warnings warnings_;
  SparseArray<Route> routes_;  // by rank
  // None is freed before the agent ends, since a thread may have chosen a peer just before it failed.
  std::vector<std::unique_ptr<LocalPeer>> local_peers_;
};

inline LocalPeer* Routes::route(Context& context, Rank rank, Address target, const Address* signal) {
  const auto is_in = [&](const auto& memory) { return memory.holds(target) && (!signal || memory.holds(*signal)); };
  const Route& route = routes_[rank];
  LocalPeer* peer = ready_peer(route);
  if (!peer || !is_in(core_.segment)) [[unlikely]] {
    const bool direct = route.direct.load(std::memory_order_relaxed) && is_in(core_.segment);
    peer = direct || rank == core_.self.rank ? route_slowly(context, rank) : nullptr;
  }
  return peer && is_in(*peer) ? peer : nullptr;  // this process may share its variables though the peer does not
}

}  // namespace halyard
