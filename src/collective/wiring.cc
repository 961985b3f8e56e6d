#include "collective/wiring.h"

#include <algorithm>

#include "collective/grace.h"

namespace halyard {
namespace {

Activity activity_of(const Call& call) {
  switch (call.kind) {
    case Call::kSync:
      return Activity::kBarrier;
    case Call::kAlloc:
    case Call::kFree:
    case Call::kRegister:
      return Activity::kAllocation;
    case Call::kInit:
    case Call::kHaloCreate:
    case Call::kHaloDestroy:
      return Activity::kSetUp;
    case Call::kFinalize:
      return Activity::kFinalize;
    default:
      return Activity::kCollective;
  }
}

}  // namespace

Wiring::Wiring(Agent& agent, Arena& arena, const Members& members)
    : agent_(agent),
      arena_(arena),
      block_(arena.allocate(sizeof(Tallies) + (members.tree().children().size() + 1) * sizeof(Lane::Dock))),
      context_(agent.create_context()),
      child_ranks_(members.children()) {
  auto* dock = reinterpret_cast<Lane::Dock*>(block_.get() + sizeof(Tallies));
  if (const std::optional<Rank> parent = members.parent()) parent_.emplace(agent, context_, *parent, *dock++);
  for (const Rank child : child_ranks_) children_.emplace_back(agent, context_, child, *dock++);
}

void Wiring::open(Meeting& meeting) {
  rounds_ = 0;
  offered_ = true;
  agent_.recorder().reach(posted_down());
  tallies().from_children.reset();
  tallies().from_parent.reset();
  if (parent_) parent_->offer(meeting, arena_, tallies().from_parent);
  for (Lane& child : children_) child.offer(meeting, arena_, tallies().from_children);
  for (Lane& child : children_) child.accept(meeting);
  if (parent_) parent_->accept(meeting);
}

void Wiring::agree(const Call& call, Concern concern) {
  const auto nothing = [](ByteSpan, ByteView) {};
  agree(call, {}, {}, nothing, concern);
}

void Wiring::agree(const Call& call, ByteView payload, ByteSpan result, Fold fold, Concern concern) {
  Letter mine;
  mine.ballot = Ballot(agent_.self().rank, call);
  const ByteSpan folded = std::span(mine.payload).first(payload.size());
  std::ranges::copy(payload, folded.begin());
  ++rounds_;

  if (!children_.empty()) {
    const halyard_condition arrived = tallies().from_children.reaching(rounds_ * children_.size());
    agent_.wait_any({&arrived, 1}, concern, {activity_of(call), child_ranks_, posted_up()});
  }
  for (const Lane& child : children_) {
    mine.ballot.add(child.letter().ballot);
    if (mine.ballot.unanimous() && !payload.empty())
      fold(folded, std::span(child.letter().payload).first(folded.size()));
  }

  const Letter* decision = &mine;
  if (parent_) {
    parent_->post(mine, payload.size());
    agent_.recorder().reach(posted_up());
    const Reason reason{activity_of(call), {&parent_->partner(), 1}, posted_down()};
    const halyard_condition answered = tallies().from_parent.reaching(rounds_);
    wait_with_grace(
        [&](Concern about, Time deadline) {
          agent_.wait_any({&answered, 1}, about, reason, deadline);
        },
        concern);
    decision = &parent_->letter();
  }
  // Those on other hosts first, since their letters have the furthest to go.
  for (auto child = children_.rbegin(); child != children_.rend(); ++child)
    despite_failure([&] { child->post(*decision, payload.size()); });
  agent_.recorder().reach(posted_down());

  decision->ballot.require_unanimous();
  std::copy_n(decision->payload.begin(), result.size(), result.begin());
}

void Wiring::flush(Concern concern) {
  if (parent_) parent_->flush(concern);
  for (Lane& child : children_) child.flush(concern);
}

void Wiring::close(bool flushed, Concern concern) {
  despite_failure([&] { agent_.destroy_context(context_, concern); });
  if (offered_ && !flushed) arena_.abandon(std::move(block_));
}

}  // namespace halyard
