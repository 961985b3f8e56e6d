// Keeps a member's snapshots from taking its machine or its container past the limit, where the kernel would kill a
// process and say nothing. journal/knowing-the-memory.md has the reasons.
#pragma once

#include "checkpoint/session/session.h"

namespace halyard::checkpoint {

class MemoryBudget {
 public:
  // It is made before any member has a snapshot of this object, so all those of a host see the same room.
  MemoryBudget(const Session& session, uint64_t snapshot_bytes);

  uint64_t snapshot_bytes() const { return snapshot_bytes_; }
  // They may prove to be compressed.
  void set_snapshot_bytes(uint64_t bytes) { snapshot_bytes_ = bytes; }
  // Whether the host has room for so many more of each of its members, if their states are alike, and for the
  // shards that its store is to take. If not, this warns.
  bool expects_room_for(int snapshots, uint64_t shard_bytes) const;
  // Throws unless there is room now for so many more of this member's.
  void require(int snapshots) const;
  // How many bytes of pages may be made before asking again, while the other processes do the same, or else zero.
  // Any thread may ask.
  uint64_t allowance() const;
  // For so many of them, which need so many `bytes` more in all.
  [[noreturn]] void refuse(uint64_t bytes, int snapshots = 1) const;

 private:
  std::string describe_need(uint64_t own, int snapshots, uint64_t free, uint64_t shard_bytes = 0) const;

  const Session& session_;
  uint64_t snapshot_bytes_;
  uint64_t members_here_ = 0;
  uint64_t free_at_first_ = UINT64_MAX;
};

}  // namespace halyard::checkpoint
