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

void destroy_despite_failure(Completion& completion, Context& context, AbortCheck abort_check) try {
  completion.destroy_context(context, abort_check);
} catch (const Error& error) {
  if (error.status() != HALYARD_PEER_FAILED && error.status() != HALYARD_MISMATCH) throw;
}

struct TreeChannels::Round {
  const CollectiveCall& call;
  const Payload& payload;
  const size_t room;
  const bool is_butterfly;

  // In a butterfly every member folds the same operands in the same order. That is no use if one might still come to
  // other bits.
  bool carries_payload(const ArgumentCheck& check) const {
    return check.all_match() && !(is_butterfly && check.first.notes & ArgumentCheck::kFoldsItsOwnWay);
  }

  void post(Channel& channel, const Tally& tally) const {
    const size_t bytes = carries_payload(tally.message->check()) ? payload.bytes(tally.branch) : 0;
    channel.post(*tally.message, tally.message->payload(room).first(bytes));
  }

  // The later members' message is always added to the earlier members', so two partners come to the same result.
  Tally merge(Tally earlier, Tally later) const {
    if (later.branch.begin < earlier.branch.begin) std::swap(earlier, later);
    ArgumentCheck check = earlier.message->check();
    const ArgumentCheck::Entry before = check.first;
    check.add(later.message->check());
    // A store would take the line from its writer.
    if (check.first.notes != before.notes || check.first.call.type != before.call.type)
      earlier.message->set_check(check);
    if (carries_payload(check) && check.first.call.kind == call.kind)  // two departures match too
      payload.merge(earlier.branch.begin, earlier.message->payload(room), later.branch, later.message->payload(room));
    return {{earlier.branch.begin, later.branch.end}, earlier.message};
  }
};

TreeChannels::TreeChannels(Agent& agent, Arena& arena, const Members& members, bool is_world,
                           LongCallCheck long_call_check)
    : agent_(agent),
      arena_(arena),
      members_(members),
      is_world_(is_world),
      long_call_check_(std::move(long_call_check)),
      block_(arena.allocate((members.tree().children().size() + 1) * Channel::memory_bytes(Channel::kOfTree) +
                            members.butterfly().size() * Channel::memory_bytes(Channel::kOfButterfly))),
      outgoing_(arena.allocate(sizeof(EagerMessage))),
      context_(agent.completion().create_context()),
      child_ranks_(members.children()) {
  const Tree& tree = members.tree();
  std::byte* memory = block_.get();
  const auto add = [&](Channel::Kind kind, Member member, Tree::Branch branch) {
    channels_.emplace_back(agent, context_, kind, members.rank_of(member), branch, memory);
    memory += Channel::memory_bytes(kind);
  };
  for (const Tree::Branch child : tree.children()) add(Channel::kOfTree, tree.top(child), child);
  if (const std::optional<Member> parent = tree.parent()) add(Channel::kOfTree, *parent, tree.whole());
  for (const auto& [partner, branch] : members.butterfly()) add(Channel::kOfButterfly, partner, branch);
  children_ = std::span(channels_).first(tree.children().size());
  if (tree.parent()) parent_ = &channels_[children_.size()];
  butterfly_ = std::span(channels_).last(members.butterfly().size());
}

void TreeChannels::open(ControlExchange& control) {
  for (Channel& channel : channels_) channel.send_address(control, arena_);
  for (Channel& channel : channels_) channel.receive_address(control);
  for (Channel& channel : channels_) channel.notices().confirm(control);
  for (Channel& child : children_) child_pipes_.push_back(&child.pipe());
}

uint32_t TreeChannels::agree(const CollectiveCall& call, AbortCheck abort_check, uint32_t notes) {
  const auto no_bytes = [](Tree::Branch) { return size_t{0}; };
  const auto nothing = [](size_t, ByteSpan, Tree::Branch, ByteView) {};
  return agree(call, {{}, no_bytes, nothing, notes}, abort_check).notes;
}

TreeChannels::Outcome TreeChannels::agree(const CollectiveCall& call, const Payload& payload, AbortCheck abort_check) {
  if (!butterfly_.empty() && rounds_ >= thresholds::kRoundsBeforeButterfly) {
    const Outcome outcome = run_round(call, payload, true, abort_check);
    if (!(outcome.notes & ArgumentCheck::kFoldsItsOwnWay)) return outcome;
  }
  return run_round(call, payload, false, abort_check);
}

TreeChannels::Outcome TreeChannels::run_round(const CollectiveCall& call, const Payload& payload, bool is_butterfly,
                                              AbortCheck abort_check) {
  if (call.kind != CollectiveCall::kFinalize) {
    mismatch_.require_match();
    if (is_stopped_) fail_after_refusal(agent_.self());
  }
  const Tree& tree = members_.tree();
  const Round round{call, payload, std::max(payload.most_bytes, payload.bytes(tree.whole())), is_butterfly};
  HALYARD_ASSERT(payload.own.size() <= round.room && round.room <= EagerMessage::kMaxPayload);
  Tally own{{tree.own().begin, tree.own().begin + 1}, reinterpret_cast<EagerMessage*>(outgoing_.get())};
  own.message->set_check({{agent_.self().rank, payload.notes, call}});
  copy_bytes(payload.own, own.message->payload(round.room));
  ++rounds_;

  if (is_butterfly) {
    run_butterfly(round, own, abort_check);
  } else {
    hear_children(round, own, abort_check);
    if (parent_) ask_parent(round, own, abort_check);
    // The children on other hosts are answered first, since their messages take longest.
    for (auto child = children_.rbegin(); child != children_.rend(); ++child)
      completes_without_failure([&] { round.post(*child, own); });
  }
  agent_.recorder().note_progress(after_post(kLastPost));

  const ArgumentCheck check = own.message->check();
  if (!check.all_match()) {
    mismatch_ = check;
    check.require_same_types();
    check.require_match();
  }
  return {own.message->payload(round.room), check.first.notes};
}

// It merges in pairs, and then pairs of those. So does a butterfly, which must give the same bits.
void TreeChannels::hear_children(const Round& round, Tally& own, AbortCheck abort_check) {
  std::array<Tally, 2 * Tree::kFanOut + 1> tallies;
  size_t count = 0;
  tallies[count++] = own;
  for (Channel& child : children_) {
    child.begin_round();
    await(child, round.call, {activity_of(round.call), child_ranks_, after_post(1)}, abort_check);
    tallies[count++] = {child.branch(), &child.inbox()};
  }
  for (size_t width = 1; width < count; width *= 2)
    for (size_t first = 0; first + width < count; first += 2 * width)
      tallies[first] = round.merge(tallies[first], tallies[first + width]);
  own = tallies[0];
}

void TreeChannels::ask_parent(const Round& round, Tally& own, AbortCheck abort_check) {
  parent_->begin_round();
  round.post(*parent_, own);
  agent_.recorder().note_progress(after_post(1));
  const WaitReason reason{activity_of(round.call), {&parent_->partner(), 1}, after_post(kLastPost)};
  bool has_answer = false;
  const auto wait = [&](AbortCheck check, Time end) { has_answer = await(*parent_, round.call, reason, check, end); };
  wait_with_grace(agent_.view(), wait, abort_check);
  own = has_answer ? Tally{parent_->branch(), &parent_->inbox()} : round.merge(own, {own.branch, &parent_->inbox()});
}

// The steps share one grace period, and go on in it from where the failure found them.
void TreeChannels::run_butterfly(const Round& round, Tally& own, AbortCheck abort_check) {
  size_t posted = 0;
  size_t merged = 0;
  const auto exchange = [&](AbortCheck check, Time end) {
    for (; merged < butterfly_.size(); ++merged) {
      Channel& channel = butterfly_[merged];
      if (posted == merged) {
        channel.begin_round();
        completes_without_failure([&] { round.post(channel, own); });
        agent_.recorder().note_progress(after_post(++posted));
      }
      await(channel, round.call, {activity_of(round.call), {&channel.partner(), 1}, after_post(posted)}, check, end);
      own = round.merge(own, {channel.branch(), &channel.inbox()});
    }
  };
  wait_with_grace(agent_.view(), exchange, abort_check);
}

bool TreeChannels::await(Channel& channel, const CollectiveCall& call, const WaitReason& reason, AbortCheck abort_check,
                         Time deadline) {
  const halyard_condition arrival = channel.arrival();
  const auto wait = [&](Time until) {
    const std::optional<CollectiveCall>& departure = channel.departure();
    if (!departure) return agent_.waits().wait_any({&arrival, 1}, abort_check, reason, until), true;
    if (agent_.waits().test_any({&arrival, 1}, abort_check, reason)) return true;
    channel.inbox().set_check({{channel.partner(), 0, *departure}});
    return false;
  };
  const auto check = [&](Time began) {
    for (Channel& each : channels_) each.find_departure(!is_world_);
    if (!channel.departure()) long_call_check_(call, began);
  };
  return wait_with_checks(wait, check, deadline);
}

// A partner that has not destroyed the group may call on it at any time, so the block stays out of use until it has.
bool TreeChannels::close(AbortCheck abort_check) {
  std::vector<ClosingNotices> notices;
  for (Channel& channel : channels_) notices.push_back(channel.notices());
  release_after_notices(agent_, arena_, std::move(block_), std::move(notices));

  Completion& completion = agent_.completion();
  completion.free_buffers(context_, abort_check);
  const bool has_landed = completion.is_complete(context_);
  destroy_despite_failure(completion, context_, abort_check);
  if (has_landed)
    for (Channel& channel : channels_) channel.notices().send(agent_);
  return has_landed;
}

}  // namespace halyard
