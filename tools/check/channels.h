// Who sends to whom within a group, and the symmetric memory that they write to.
//
// Channel c of every member leads a fixed number of places on, around the group. So each member also has exactly one
// incoming channel c, and its memory does not grow with the group.
#pragma once

#include <vector>

#include "check/batch.h"
#include "check/call_recorder.h"
#include "check/workload.h"

namespace halyard::check {

// The words that belong to one channel. Batches alternate between two sides: the side that was read last lies wiped
// while the other is in use, so that a late write into it shows.
struct ChannelWords {
  // Written by the sender, at the receiver.
  uint64_t signals[2][Batch::kMaxPieces];
  uint64_t fetch_counter;  // fetching atomics count here
  uint64_t closed;         // the latest round in which the sender has nothing more to send
  // Written by the receiver, at the sender: how many batches it has finished with.
  uint64_t released;
};

// The words that all of a member's senders share.
struct SharedWords {
  uint64_t pools[2];        // by round
  uint64_t zombie_counter;  // only evicted processes try to add to it
};

class Channels {
 public:
  // Collective over the job.
  Channels(const Workload& workload, CallRecorder& recorder);

  int self() const { return self_; }
  Range members() const { return members_; }
  halyard_group group() const { return group_; }
  size_t count() const { return steps_.size(); }

  int receiver(size_t channel) const { return around(steps_[channel]); }
  int sender(size_t channel) const { return around(-steps_[channel]); }
  // The third rank, which holds the relayed batches of this member's outgoing or incoming channel.
  int outgoing_relay(size_t channel) const { return around(relay_step(channel)); }
  int incoming_relay(size_t channel) const { return around(relay_step(channel) - steps_[channel]); }
  // Every rank that this one exchanges anything with.
  std::vector<int> peers() const;

  ChannelWords& words(size_t channel) const { return *reinterpret_cast<ChannelWords*>(base(channel)); }
  std::byte* side(size_t channel, uint64_t batch) const { return area(channel, batch % 2); }
  std::byte* spill(size_t channel) const { return area(channel, 2); }  // floods go here, and nobody reads them
  std::byte* relay_area(size_t channel) const { return area(channel, 3); }
  SharedWords& shared() const { return *reinterpret_cast<SharedWords*>(base(count())); }

  // A digest of all the memory here that `rank` alone writes to.
  uint64_t digest_writes_of(int rank) const;

 private:
  static constexpr size_t kWordBytes = round_up(sizeof(ChannelWords), kCacheLine);

  int around(int step) const;
  int relay_step(size_t channel) const { return steps_[(channel + 1) % count()]; }
  size_t channel_bytes() const { return kWordBytes + 3 * area_bytes_ + Batch::kMaxRelayedBytes; }
  std::byte* base(size_t channel) const { return memory_ + channel * channel_bytes(); }
  std::byte* area(size_t channel, size_t index) const { return base(channel) + kWordBytes + index * area_bytes_; }

  int self_ = 0;
  Range members_;
  halyard_group group_ = HALYARD_WORLD;
  std::vector<int> steps_;
  size_t area_bytes_;
  std::byte* memory_ = nullptr;
};

}  // namespace halyard::check
