// Gives each local peer a writer guard in this process's segment, and revokes a failed peer's access for good.
#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>

#include "base/handles.h"
#include "base/ids.h"
#include "memory/segment.h"

namespace halyard {

// It has a lock of its own, since revoking a writer can take a while.
class GuardTable {
 public:
  // `file` is what `own` maps.
  GuardTable(Segment& own, const Fd& file) : own_(own), file_(file) {}

  // The index of the writer's guard, unless that writer has been revoked.
  std::optional<uint32_t> admit(Identity writer, pid_t pid);
  // Keeps an admitted writer's handle, unless `most` are kept already: each costs a descriptor.
  void keep_handle(Identity writer, MappingHandle handle, size_t most);

  // Begins the time that `revoke` gives a writer to finish, so that many writers' times can run together.
  void close(Identity writer);
  // Returns once `writer`, and every earlier incarnation of its rank, will never store here again. One that is caught
  // in the middle of a write has its mapping cut off, or failing that is killed. So has one with a plain pointer,
  // unless its program is known to have `ended`.
  void revoke(Identity writer, bool ended = false);
  // The same for everyone, killing nobody: for a process that has been evicted. Plain pointers stay valid, except those
  // of the process that its error has `named`.
  void revoke_all(std::optional<Identity> named = {});

 private:
  struct Writer {
    uint32_t writer_guard;
    pid_t pid;
    uint64_t start_ticks;  // its start time, which tells it from a later process with the same pid
    MappingHandle handle;
    Time closed_at = kNever;
  };

  bool empties_by(const Writer& writer, Time deadline) const;
  bool gives_up_pointers_by(const Writer& writer, Time deadline) const;
  void make_private();

  Segment& own_;
  const Fd& file_;
  std::mutex lock_;
  std::map<Identity, Writer> writers_;
  std::map<Rank, Incarnation> revoked_;  // each rank's incarnations up to and including this one
  uint32_t guards_used_ = 0;
  bool all_revoked_ = false;
  bool made_private_ = false;
};

}  // namespace halyard
