#include "checkpoint/snapshot_barrier.h"

#include <cstdio>

#include "checkpoint/thresholds.h"
#include "collective/deadlock.h"

namespace halyard::checkpoint {
namespace {

constexpr uint64_t kEverySnapshot = UINT64_MAX;

}  // namespace

void SnapshotBarrier::around(const std::shared_ptr<Session>& session, FunctionRef<void()> copy) {
  ++snapshots_;
  meet(session, Topic::kBeforeCopy, before_);
  copy();
  meet(session, Topic::kAfterCopy, after_);
}

// A standstill of the job proves that the wait is in vain. A program that polls never shows one, so the timeout ends it
// too. That may be a member which is only slow, so it counts for good only at two snapshots in a row.
void SnapshotBarrier::meet(const std::shared_ptr<Session>& session, Topic topic,
                           std::unique_ptr<BackgroundTask>& task) {
  if (task) task->wait();
  task = std::make_unique<BackgroundTask>(session, "halyard-copy", [topic](Messenger& messenger) {
    uint64_t nothing = 0;
    messenger.maximum(topic, nothing);
  });
  Group& group = session->group();
  Agent& agent = group.agent();
  const GossipTopic released(agent, Gossip::kSnapshotIsNotAwaited, session->tag(Topic::kBeforeCopy));
  const Time began = now();
  const Time deadline = is_being_debugged(agent) ? kNever : began + agent.settings().startup_timeout;
  for (;;) {
    const uint64_t latest = released.number();
    is_given_up_ |= latest == kEverySnapshot;
    if (is_given_up_) return released.raise_to(kEverySnapshot);  // a replacement has yet to learn it
    if (latest >= snapshots_) return;
    task->wait_for(kFailureCheckPeriod);
    if (task->is_done()) return task->wait();
    session->check();
    const bool is_proved = group.groups().standstill().includes(Standstill::Wait::kInCreation, began, deadline);
    if (!is_proved && now() < deadline) continue;
    if (released.number() != latest) continue;
    released.raise_to(is_proved || (latest != 0 && latest + 1 == snapshots_) ? kEverySnapshot : snapshots_);
    std::fprintf(stderr,
                 "halyard: warning: rank %d has waited in vain for the other members to come to a save, and goes on; "
                 "the checkpoint is whole only if no member writes to another's kept memory between their calls\n",
                 agent.self().rank);
  }
}

void SnapshotBarrier::reset() {
  for (std::unique_ptr<BackgroundTask>* task : {&before_, &after_}) {
    if (*task) capture_error([&] { (*task)->wait(); });
    task->reset();
  }
  snapshots_ = 0;
}

}  // namespace halyard::checkpoint
