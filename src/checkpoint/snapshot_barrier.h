// Keeps peers' writes on their own side of a snapshot, where they can write to the kept memory.
//
// The invariant: no member copies its state until all have come to that save, and none goes on until all have copied.
// So a write that was complete before its sender's call is in the snapshot, and one that was issued after it is not.
//
// A program may wait, before the call, for what another member does only after it. No barrier can be made there, and
// the program must keep its writes apart by itself. So the messages go by other threads, and the callers stop waiting
// for them, with a warning, once they are known to wait in vain.
#pragma once

#include "checkpoint/session.h"

namespace halyard::checkpoint {

class SnapshotBarrier {
 public:
  SnapshotBarrier() = default;
  SnapshotBarrier(const SnapshotBarrier&) = delete;
  ~SnapshotBarrier();

  // After each restore. If the barrier has been given up for one object of a `kind`, it is for the later ones too.
  void begin(const std::shared_ptr<Session>& session, uint64_t kind);
  // Collective. The previous save must have ended.
  void around(const std::shared_ptr<Session>& session, FunctionRef<void()> copy);
  // At the end of a session. It waits for the other members, which need this one's part, unless the session has broken.
  void reset();

  // For a wait that has timed out, and was no part of any standstill. Returns whether members are waiting for the
  // caller to come to a save, and so may be what it waited for. With `releases` they are let go, and count no more.
  static bool is_waiting_for_caller(bool releases);

 private:
  void meet(const std::shared_ptr<Session>& session, Topic topic, std::unique_ptr<BackgroundTask>& task);

  uint64_t kind_ = 0;
  uint64_t snapshots_ = 0;  // in this session
  std::unique_ptr<BackgroundTask> before_;
  std::unique_ptr<BackgroundTask> after_;
};

}  // namespace halyard::checkpoint
