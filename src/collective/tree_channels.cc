#include "collective/tree_channels.h"

#include <algorithm>

#include "collective/grace_period.h"

namespace halyard {
namespace {

Activity activity_of(const CollectiveCall& call) {
  switch (call.kind) {
    case CollectiveCall::kSync:
    case CollectiveCall::kBarrier:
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

TreeChannels::TreeChannels(Agent& agent, Arena& arena, const Members& members, bool is_world,
                           LongCallCheck long_call_check)
    : agent_(agent),
      arena_(arena),
      is_world_(is_world),
      long_call_check_(std::move(long_call_check)),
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
  is_open_ = true;
  rounds_ = due_from_children_ = 0;
  left_out_.clear();
  out_of_step_.reset();
  agent_.recorder().note_progress(posted_down());
  counters().from_children.reset();
  counters().from_parent.reset();
  if (parent_) parent_->send_addresses(control, arena_, counters().from_parent);
  for (Channel& child : children_) child.send_addresses(control, arena_, counters().from_children);
  for (Channel& child : children_) child.receive_addresses(control);
  if (parent_) parent_->receive_addresses(control);
  for (Channel* channel : all_channels()) channel->notices().confirm(control);
}

void TreeChannels::agree(const CollectiveCall& call, AbortCheck abort_check) {
  const auto nothing = [](size_t, ByteSpan, ByteView) {};
  agree(call, {}, nothing, abort_check);
}

ByteView TreeChannels::agree(const CollectiveCall& call, const Payload& payload, Merge merge, AbortCheck abort_check) {
  HALYARD_ASSERT(std::max({payload.own.size(), payload.up_bytes, payload.down_bytes}) <= EagerMessage::kMaxPayload);
  HALYARD_ASSERT(is_open_);  // a group is broken until its channels have been opened
  if (out_of_step_ && call.kind != CollectiveCall::kFinalize) fail_out_of_step(*out_of_step_);
  const LeftOut left_out = left_out_.take(call.kind);
  has_left_out_alike_ = left_out.alike != 0;
  EagerMessage& mine = *reinterpret_cast<EagerMessage*>(outgoing_.get());
  mine.argument_check = ArgumentCheck(agent_.self().rank, call, left_out);
  copy_bytes(payload.own, mine.payload);
  ++rounds_;

  await_children(call, abort_check);
  for (size_t child = 0; child < children_.size(); ++child) {
    const Channel& channel = children_[child];
    const EagerMessage& theirs = channel.eager_message();
    if (const std::optional<CollectiveCall>& departure = channel.departure())
      mine.argument_check.add_departure(channel.partner(), *departure);
    else
      mine.argument_check.add(theirs.argument_check);
    if (mine.argument_check.all_match() && payload.up_bytes != 0) merge(child, mine.payload, theirs.payload);
  }

  const EagerMessage* decision = &mine;
  if (parent_) {
    parent_->post(mine, payload.up_bytes);
    agent_.recorder().note_progress(posted_up());
    if (await_parent(call, abort_check))
      decision = &parent_->eager_message();
    else
      mine.argument_check.add_departure(parent_->partner(), parent_->departure().value_or(CollectiveCall()));
  }
  // The children on other hosts are answered first, since their messages take longest.
  for (auto child = children_.rbegin(); child != children_.rend(); ++child)
    completes_without_failure([&] { child->post(*decision, payload.down_bytes); });
  agent_.recorder().note_progress(posted_down());

  if (!out_of_step_) out_of_step_ = decision->argument_check.out_of_step();
  decision->argument_check.require_match();
  return std::span(decision->payload).first(payload.down_bytes);
}

void TreeChannels::await_children(const CollectiveCall& call, AbortCheck abort_check) {
  if (children_.empty()) return;
  due_from_children_ += std::ranges::count_if(children_, [](const Channel& child) { return !child.departure(); });
  const auto wait = [&](Time until) {
    const halyard_condition arrived = counters().from_children.at_least(due_from_children_);
    agent_.waits().wait_any({&arrived, 1}, abort_check, {activity_of(call), child_ranks_, posted_up()}, until);
  };
  // A child cannot have finished this round, so one that has departed never entered it.
  wait_with_checks(wait, [&](Time began) {
    for (Channel& child : children_) due_from_children_ -= child.find_departure(!is_world_) ? 1 : 0;
    long_call_check_(call, began);
  });
}

bool TreeChannels::await_parent(const CollectiveCall& call, AbortCheck abort_check) {
  Channel& channel = *parent();
  if (channel.departure()) return false;
  const WaitReason reason{activity_of(call), {&channel.partner(), 1}, posted_down()};
  const halyard_condition answered = counters().from_parent.at_least(rounds_);
  const auto check = [&](Time began) {
    if (!channel.find_departure(!is_world_)) long_call_check_(call, began);
  };
  bool has_answer = false;
  const auto wait = [&](AbortCheck about, Time deadline) {
    const auto wait_until = [&](Time until) {
      has_answer = channel.departure() ? agent_.waits().test_any({&answered, 1}, about, reason).has_value()
                                       : (agent_.waits().wait_any({&answered, 1}, about, reason, until), true);
    };
    wait_with_checks(wait_until, check, deadline);
  };
  wait_with_grace(agent_.view(), wait, abort_check);
  return has_answer;
}

std::vector<Channel*> TreeChannels::all_channels() {
  std::vector<Channel*> channels;
  if (parent_) channels.push_back(&*parent_);
  for (Channel& child : children_) channels.push_back(&child);
  return channels;
}

// A partner that has not destroyed the group may call on it at any time, so the block stays out of use until it has.
bool TreeChannels::close(AbortCheck abort_check) {
  std::vector<ClosingNotices> notices;
  for (Channel* channel : all_channels()) notices.push_back(channel->notices());
  release_after_notices(agent_, arena_, std::move(block_), std::move(notices));

  Completion& completion = agent_.completion();
  completion.free_buffers(context_, abort_check);
  const bool has_landed = completion.is_complete(context_);
  completes_without_failure([&] { completion.destroy_context(context_, abort_check); });
  if (has_landed)
    for (Channel* channel : all_channels()) channel->notices().send(agent_);
  return has_landed;
}

}  // namespace halyard
