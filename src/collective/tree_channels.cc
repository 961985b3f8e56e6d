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

size_t most_equals(const Members& members) {
  return members.allows_flat_rounds() ? members.size() - 1 : members.butterfly().size();
}

constexpr size_t kMostFlatMembers = Tree::kFanOut + 1;
static_assert(2 * Tree::kFanOut <= Transfers::kMostPosts);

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
  const Way way;

  // Off the tree, every member folds the same operands in the same order. That is no use if one might still come to
  // other bits.
  bool carries_payload(uint32_t notes) const {
    const uint32_t on_tree_only = way == Way::kTree ? uint32_t{0} : ArgumentCheck::kFoldsItsOwnWay;
    return room != 0 && !(notes & (ArgumentCheck::kCallsDiffer | ArgumentCheck::kHasLongPayload | on_tree_only));
  }

  ByteSpan contents(const Tally& tally) const {
    return tally.message->contents(room,
                                   carries_payload(tally.message->first().notes) ? payload.bytes(tally.branch) : 0);
  }

  // The later members' message is always added to the earlier members', so two partners come to the same result.
  Tally merge(Tally earlier, Tally later) const {
    if (later.branch.begin < earlier.branch.begin) std::swap(earlier, later);
    const ArgumentCheck::Entry& first = earlier.message->first();
    const ArgumentCheck::Entry& theirs = later.message->first();
    if (first.notes != theirs.notes || first.call != theirs.call) [[unlikely]] {
      ArgumentCheck check = earlier.message->check();
      check.add(later.message->check());
      earlier.message->set_check(check);
    }
    if (carries_payload(first.notes) && first.call.kind == call.kind)  // two departures match too
      payload.merge(earlier.branch.begin, earlier.message->payload(room), later.branch, later.message->payload(room));
    return {{earlier.branch.begin, later.branch.end}, earlier.message};
  }

  // In pairs, and then pairs of those. So does a butterfly, which must give the same bits.
  Tally merge(std::span<Tally> tallies) const {
    for (size_t width = 1; width < tallies.size(); width *= 2)
      for (size_t first = 0; first + width < tallies.size(); first += 2 * width)
        tallies[first] = merge(tallies[first], tallies[first + width]);
    return tallies[0];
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
                            most_equals(members) * Channel::memory_bytes(Channel::kOfEquals))),
      outgoing_(arena.allocate((1 + members.allows_flat_rounds() * members.size() / 2) * sizeof(EagerMessage))),
      context_(agent.completion().create_context()),
      child_ranks_(members.children()) {
  channels_.reserve(child_ranks_.size() + 1 + most_equals(members));  // so that none ever moves
}

void TreeChannels::open(ControlExchange& control, bool has_flat_rounds) {
  const Tree& tree = members_.tree();
  std::byte* memory = block_.get();
  const auto add = [&](Channel::Kind kind, Member member) {
    std::byte* const own = std::exchange(memory, memory + Channel::memory_bytes(kind));
    return &channels_.emplace_back(agent_, context_, kind, members_.rank_of(member), own);
  };
  for (const Tree::Branch child : tree.children()) add(Channel::kOfTree, tree.top(child));
  children_ = channels_;
  if (const std::optional<Member> parent = tree.parent()) parent_ = add(Channel::kOfTree, *parent);
  for (const Member member : has_flat_rounds ? tree.order() : std::span<const Member>())
    if (member != members_.self()) other_ranks_.push_back(add(Channel::kOfEquals, member)->partner());
  everyone_ = std::span(channels_).last(other_ranks_.size());
  for (const ButterflyStep& step : members_.butterfly()) {
    const auto shared = std::ranges::find(everyone_, members_.rank_of(step.partner), &Channel::partner);
    butterfly_.push_back(has_flat_rounds ? &*shared : add(Channel::kOfEquals, step.partner));
  }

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
  if (rounds_ < thresholds::kFirstRoundsOnTree) return run_round(call, payload, Way::kTree, abort_check);
  // Members that make different calls must still meet, so the first round's way cannot depend on the call.
  uint32_t notes = 0;
  if (!everyone_.empty()) {
    const Outcome outcome = run_round(call, payload, Way::kFlat, abort_check);
    notes = outcome.notes;
    if (!(notes & (ArgumentCheck::kFoldsItsOwnWay | ArgumentCheck::kHasLongPayload))) return outcome;
  }
  if (!butterfly_.empty() && !(notes & ArgumentCheck::kFoldsItsOwnWay)) {
    const Outcome outcome = run_round(call, payload, Way::kButterfly, abort_check);
    if (!(outcome.notes & ArgumentCheck::kFoldsItsOwnWay)) return outcome;
  }
  return run_round(call, payload, Way::kTree, abort_check);
}

TreeChannels::Outcome TreeChannels::run_round(const CollectiveCall& call, const Payload& payload, Way way,
                                              AbortCheck abort_check) {
  if (call.kind != CollectiveCall::kFinalize) {
    mismatch_.require_match();
    if (is_stopped_) fail_after_refusal(agent_.self());
  }
  const Tree& tree = members_.tree();
  const Round round{call, payload, std::max(payload.most_bytes, payload.bytes(tree.whole())), way};
  HALYARD_ASSERT(payload.own.size() <= round.room && round.room <= EagerMessage::kMaxPayload);
  Tally own{{tree.own().begin, tree.own().begin + 1}, reinterpret_cast<EagerMessage*>(outgoing_.get())};
  const bool is_long = way == Way::kFlat && round.room > thresholds::kFlatPayloadBytes;
  const uint32_t notes = payload.notes | (is_long ? ArgumentCheck::kHasLongPayload : uint32_t{0});
  own.message->set_check({{agent_.self().rank, notes, call}});
  if (round.carries_payload(notes)) copy_bytes(payload.own, own.message->payload(round.room));
  rounds_.store(rounds_ + 1, std::memory_order_release);  // pairs with the load in `rounds`

  if (way == Way::kFlat) {
    run_flat(round, own, abort_check);
  } else if (way == Way::kButterfly) {
    run_butterfly(round, own, abort_check);
  } else {
    hear_children(round, own, abort_check);
    if (parent_) ask_parent(round, own, abort_check);
    if (!children_.empty()) completes_without_failure([&] { post(children_, round.contents(own)); });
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

void TreeChannels::hear_children(const Round& round, Tally& own, AbortCheck abort_check) {
  if (children_.empty()) return;
  std::array<Tally, 2 * Tree::kFanOut + 1> tallies;
  size_t count = 0;
  tallies[count++] = own;
  for (Channel& child : children_) {
    child.begin_round();
    tallies[count] = {members_.tree().children()[count - 1], &child.inbox()};
    ++count;
  }
  await(children_, round.call, {activity_of(round.call), child_ranks_, after_post(1)}, abort_check);
  own = round.merge(std::span(tallies).first(count));
}

void TreeChannels::ask_parent(const Round& round, Tally& own, AbortCheck abort_check) {
  const std::span parent(parent_, 1);
  parent_->begin_round();
  post(parent, round.contents(own));
  agent_.recorder().note_progress(after_post(1));
  const WaitReason reason{activity_of(round.call), {&parent_->partner(), 1}, after_post(kLastPost)};
  bool has_answer = false;
  const auto wait = [&](AbortCheck check, Time end) { has_answer = await(parent, round.call, reason, check, end); };
  wait_with_grace(agent_.view(), wait, abort_check);
  own = has_answer ? Tally{members_.tree().whole(), &parent_->inbox()}
                   : round.merge(own, {own.branch, &parent_->inbox()});
}

// The steps share one grace period, and go on in it from where the failure found them.
void TreeChannels::run_butterfly(const Round& round, Tally& own, AbortCheck abort_check) {
  size_t posted = 0;
  size_t merged = 0;
  const auto exchange = [&](AbortCheck check, Time end) {
    for (; merged < butterfly_.size(); ++merged) {
      Channel& channel = *butterfly_[merged];
      if (posted == merged) {
        channel.begin_round();
        completes_without_failure([&] { post({&channel, 1}, round.contents(own)); });
        agent_.recorder().note_progress(after_post(++posted));
      }
      await({&channel, 1}, round.call, {activity_of(round.call), {&channel.partner(), 1}, after_post(posted)}, check,
            end);
      own = round.merge(own, {members_.butterfly()[merged].branch, &channel.inbox()});
    }
  };
  wait_with_grace(agent_.view(), exchange, abort_check);
}

void TreeChannels::run_flat(const Round& round, Tally& own, AbortCheck abort_check) {
  for (Channel& channel : everyone_) channel.begin_round();
  completes_without_failure([&] { post(everyone_, round.contents(own)); });
  agent_.recorder().note_progress(after_post(1));
  const WaitReason reason{activity_of(round.call), other_ranks_, after_post(1)};
  const auto wait = [&](AbortCheck check, Time end) { await(everyone_, round.call, reason, check, end); };
  wait_with_grace(agent_.view(), wait, abort_check);

  const size_t self = own.branch.begin;
  const bool folds = round.carries_payload(own.message->first().notes);
  std::array<Tally, kMostFlatMembers> tallies;
  for (size_t at = 0; at <= everyone_.size(); ++at) {
    Tally& tally = tallies[at] = at == self ? own : Tally{{at, at + 1}, &everyone_[at - (at > self)].inbox()};
    if (!folds || at == self || at % 2 != 0 || at == everyone_.size()) continue;
    // The next is merged into this one, and a store to an inbox would wait for its cache line.
    const ByteView contents = round.contents(tally);
    tally.message = own.message + 1 + at / 2;
    copy_bytes(contents, {tally.message->contents(0, 0).data(), contents.size()});
  }
  own = round.merge(std::span(tallies).first(everyone_.size() + 1));
}

// The last are on other hosts. Their messages take longest, and so go first.
void TreeChannels::post(std::span<Channel> channels, ByteView message) {
  std::array<Post, Transfers::kMostPosts> posts;
  std::transform(channels.rbegin(), channels.rend(), posts.begin(), std::mem_fn(&Channel::post));
  agent_.transfers().post(context_, std::span(posts).first(channels.size()), message);
}

bool TreeChannels::await(std::span<Channel> channels, const CollectiveCall& call, const WaitReason& reason,
                         AbortCheck abort_check, Time deadline) {
  const auto is_missing = [](const Channel& each) { return !each.has_message(); };
  const auto wait = [&](Time until) {
    std::array<halyard_condition, Transfers::kMostPosts> arrivals;
    size_t count = 0;
    bool have_all_come = true;
    for (Channel& channel : channels) {
      if (channel.departure() && is_missing(channel)) [[unlikely]] {
        channel.inbox().set_check({{channel.partner(), 0, *channel.departure()}});
        have_all_come = false;
      } else {
        arrivals[count++] = channel.arrival();
      }
    }
    agent_.waits().wait_all(std::span(arrivals).first(count), members_.allows_flat_rounds(), abort_check, reason,
                            until);
    return have_all_come;
  };
  const auto check = [&](Time began) {
    for (Channel& each : channels_) each.find_departure(!is_world_);
    const auto may_yet_come = [&](const Channel& each) { return is_missing(each) && !each.departure(); };
    if (std::ranges::any_of(channels, may_yet_come)) long_call_check_(call, began);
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
