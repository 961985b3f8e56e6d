// Who may store straight into this process's heap, and how one of them is shut out for good.
#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>
#include <optional>

#include "base/handles.h"
#include "base/ids.h"
#include "memory/segment.h"

namespace halyard {

// It has a lock of its own, since shutting a writer out can take a while.
class GuardTable {
 public:
  // `file` is what `own` maps.
  GuardTable(Segment& own, const Fd& file) : own_(own), file_(file) {}

  // The index of the writer's gate, unless it has been shut out.
  std::optional<uint32_t> admit(Identity writer, pid_t pid);

  // Returns once `writer`, and every earlier incarnation of its rank, will never store here again. One that is caught
  // in the middle of a write is killed.
  void revoke(Identity writer);
  // The same for everyone, killing nobody: for a process that is out.
  void revoke_all();

 private:
  struct Writer {
    uint32_t writer_guard;
    pid_t pid;
    uint64_t start_ticks;  // tells it from a later process with the same pid
  };

  bool empties_by(const Writer& writer, Time deadline) const;
  void make_private();

  Segment& own_;
  const Fd& file_;
  std::mutex lock_;
  std::map<Identity, Writer> writers_;
  std::map<Rank, Incarnation> revoked_;  // up to and including
  uint32_t guards_used_ = 0;
  bool all_revoked_ = false;
  bool made_private_ = false;
};

}  // namespace halyard
