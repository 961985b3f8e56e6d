#include "checkpoint/snapshot_barrier.h"

#include <cstdio>
#include <map>
#include <set>

#include "checkpoint/thresholds.h"
#include "collective/deadlock.h"

namespace halyard::checkpoint {
namespace {

constexpr uint64_t kEverySnapshot = UINT64_MAX;

struct Barriers {
  struct Open {
    std::shared_ptr<const Session> session;
    std::thread::id caller;  // of the latest restore or snapshot
    uint64_t snapshots = 0;
    uint64_t waited_again_for = 0;  // that snapshot, which only one wait may do
  };

  std::mutex mutex;
  std::map<const SnapshotBarrier*, Open> open;
  std::set<uint64_t> kinds_given_up;
};

// It is never destroyed, since a program may finalize in an exit handler.
Barriers& barriers() {
  static auto* const all = new Barriers;
  return *all;
}

GossipTopic topic_of(const Session& session, Gossip subject) {
  return {session.group().agent(), subject, session.tag(Topic::kBeforeCopy)};
}

// Without a proof it may be a member which is only slow, so it counts for good only at two snapshots in a row.
void release(const Session& session, uint64_t snapshot, bool is_proved) {
  const GossipTopic released = topic_of(session, Gossip::kSnapshotIsNotAwaited);
  const uint64_t latest = released.number();
  if (latest >= snapshot) return;
  released.raise_to(is_proved || (latest != 0 && latest + 1 == snapshot) ? kEverySnapshot : snapshot);
  std::fprintf(stderr,
               "halyard: warning: at rank %d, a save has waited in vain for every member to come to it, and goes on; "
               "the checkpoint is whole only if no member writes to another's kept memory between their calls\n",
               session.group().agent().self().rank);
}

bool is_given_up(uint64_t kind, bool is_so_now) {
  const std::lock_guard lock(barriers().mutex);
  if (is_so_now) barriers().kinds_given_up.insert(kind);
  return barriers().kinds_given_up.contains(kind);
}

}  // namespace

SnapshotBarrier::~SnapshotBarrier() { reset(); }

void SnapshotBarrier::begin(const std::shared_ptr<Session>& session, uint64_t kind) {
  kind_ = kind | 1;  // 0 stands for none
  const std::lock_guard lock(barriers().mutex);
  barriers().open[this] = {session, std::this_thread::get_id(), snapshots_};
}

void SnapshotBarrier::around(const std::shared_ptr<Session>& session, FunctionRef<void()> copy) {
  ++snapshots_;
  begin(session, kind_);
  meet(session, Topic::kBeforeCopy, before_);
  copy();
  meet(session, Topic::kAfterCopy, after_);
}

// A standstill of the job proves that the wait is in vain. A program that polls never shows one, so the timeout ends it
// too.
void SnapshotBarrier::meet(const std::shared_ptr<Session>& session, Topic topic,
                           std::unique_ptr<BackgroundTask>& task) {
  if (task) task->wait();
  task = std::make_unique<BackgroundTask>(session, "halyard-copy", [topic](Messenger& messenger) {
    uint64_t nothing = 0;
    messenger.maximum(topic, nothing);
  });
  Group& group = session->group();
  const GossipTopic released = topic_of(*session, Gossip::kSnapshotIsNotAwaited);
  const Time began = now();
  const Time deadline = began + group.agent().settings().startup_timeout;
  for (;;) {
    const uint64_t latest = released.number();
    if (is_given_up(kind_, latest == kEverySnapshot)) return released.raise_to(kEverySnapshot);  // for a replacement
    if (latest >= snapshots_) return;
    task->wait_for(kFailureCheckPeriod);
    if (task->is_done()) return task->wait();
    session->check();
    if (now() - began >= kLongSnapshotWait) topic_of(*session, Gossip::kSnapshotIsAwaited).raise_to(snapshots_);
    const bool is_proved = group.groups().standstill().includes(Standstill::Wait::kInCreation, began, deadline);
    if (is_proved || now() >= deadline) release(*session, snapshots_, is_proved);
  }
}

bool SnapshotBarrier::is_waiting_for_caller(bool releases) {
  bool has_released = false;
  const std::lock_guard lock(barriers().mutex);
  for (auto& [barrier, open] : barriers().open) {
    if (open.caller != std::this_thread::get_id() || open.session->is_broken()) continue;
    const uint64_t awaited = topic_of(*open.session, Gossip::kSnapshotIsAwaited).number();
    if (awaited <= std::max(open.snapshots, open.waited_again_for)) continue;
    if (!releases) return true;
    open.waited_again_for = awaited;
    release(*open.session, awaited, false);
    has_released = true;
  }
  return has_released;
}

void SnapshotBarrier::reset() {
  for (std::unique_ptr<BackgroundTask>* task : {&before_, &after_}) {
    if (*task) capture_error([&] { (*task)->wait(); });
    task->reset();
  }
  if (std::exchange(kind_, 0) != 0) {
    const std::lock_guard lock(barriers().mutex);
    barriers().open.erase(this);
  }
  snapshots_ = 0;
}

}  // namespace halyard::checkpoint
