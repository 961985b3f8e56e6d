#include "collective/tree_channels.h"

#include <algorithm>

#include "collective/grace_period.h"

namespace halyard {
namespace {

Activity activity_of(const CollectiveCall& call) {
  switch (call.kind) {
    case CollectiveCall::kSync:
      return Activity::kBarrier;
    case CollectiveCall::kAlloc:
    case CollectiveCall::kFree:
    case CollectiveCall::kRegister:
      return Activity::kAllocation;
    case CollectiveCall::kInit:
    case CollectiveCall::kHaloCreate:
    case CollectiveCall::kHaloDestroy:
      return Activity::kSetUp;
    case CollectiveCall::kFinalize:
      return Activity::kFinalize;
    default:
      return Activity::kCollective;
  }
}

}  // namespace

TreeChannels::TreeChannels(Agent& agent, Arena& arena, const Members& members)
    : agent_(agent),
      arena_(arena),
      block_(arena.allocate(sizeof(MessageCounters) +
                            (members.tree().children().size() + 1) * sizeof(Channel::ReceiveRing))),
      outgoing_(arena.allocate(sizeof(EagerMessage))),
      context_(agent.completion().create_context()),
      child_ranks_(members.children()) {
  auto* ring = reinterpret_cast<Channel::ReceiveRing*>(block_.get() + sizeof(MessageCounters));
  if (const std::optional<Rank> parent = members.parent()) parent_.emplace(agent, context_, *parent, *ring++);
  for (const Rank child : child_ranks_) children_.emplace_back(agent, context_, child, *ring++);
}

void TreeChannels::open(ControlExchange& control) {
  rounds_ = 0;
  addresses_sent_ = true;
  agent_.recorder().note_progress(posted_down());
  counters().from_children.reset();
  counters().from_parent.reset();
  if (parent_) parent_->send_addresses(control, arena_, counters().from_parent);
  for (Channel& child : children_) child.send_addresses(control, arena_, counters().from_children);
  for (Channel& child : children_) child.receive_addresses(control);
  if (parent_) parent_->receive_addresses(control);
}

void TreeChannels::agree(const CollectiveCall& call, AbortCheck abort_check) {
  const auto nothing = [](size_t, ByteSpan, ByteView) {};
  agree(call, {}, nothing, abort_check);
}

ByteView TreeChannels::agree(const CollectiveCall& call, const Payload& payload, Merge merge, AbortCheck abort_check) {
  HALYARD_ASSERT(std::max({payload.own.size(), payload.up_bytes, payload.down_bytes}) <= EagerMessage::kMaxPayload);
  HALYARD_ASSERT(addresses_sent_);  // a group is broken until its channels have been opened
  EagerMessage& mine = *reinterpret_cast<EagerMessage*>(outgoing_.get());
  mine.argument_check = ArgumentCheck(agent_.self().rank, call);
  copy_bytes(payload.own, mine.payload);
  ++rounds_;

  if (!children_.empty()) {
    const halyard_condition arrived = counters().from_children.at_least(rounds_ * children_.size());
    agent_.waits().wait_any({&arrived, 1}, abort_check, {activity_of(call), child_ranks_, posted_up()});
  }
  for (size_t child = 0; child < children_.size(); ++child) {
    const EagerMessage& theirs = children_[child].eager_message();
    mine.argument_check.add(theirs.argument_check);
    if (mine.argument_check.all_match() && payload.up_bytes != 0) merge(child, mine.payload, theirs.payload);
  }

  const EagerMessage* decision = &mine;
  if (parent_) {
    parent_->post(mine, payload.up_bytes);
    agent_.recorder().note_progress(posted_up());
    const WaitReason reason{activity_of(call), {&parent_->partner(), 1}, posted_down()};
    const halyard_condition answered = counters().from_parent.at_least(rounds_);
    wait_with_grace(
        [&](AbortCheck about, Time deadline) {
          agent_.waits().wait_any({&answered, 1}, about, reason, deadline);
        },
        abort_check);
    decision = &parent_->eager_message();
  }
  // The children on other hosts are answered first, since their messages take longest.
  for (auto child = children_.rbegin(); child != children_.rend(); ++child)
    completes_without_failure([&] { child->post(*decision, payload.down_bytes); });
  agent_.recorder().note_progress(posted_down());

  decision->argument_check.require_match();
  return std::span(decision->payload).first(payload.down_bytes);
}

void TreeChannels::flush(AbortCheck abort_check) {
  if (parent_) parent_->flush(abort_check);
  for (Channel& child : children_) child.flush(abort_check);
}

void TreeChannels::close(bool flushed, AbortCheck abort_check) {
  completes_without_failure([&] { agent_.completion().destroy_context(context_, abort_check); });
  if (addresses_sent_ && !flushed) arena_.quarantine(std::move(block_));
}

}  // namespace halyard
