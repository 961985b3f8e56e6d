#include "collective/group_state.h"

#include "collective/collective_call.h"
#include "collective/grace_period.h"

namespace halyard {
namespace {

// Gossip keeps the highest number, and it is the earliest refusal that matters.
constexpr uint64_t kNoRound = uint64_t{1} << 62;

constexpr auto kAnyRank = [](Rank) { return true; };

}  // namespace

bool GroupState::find_fault() const {
  const uint64_t generation = agent_.view().generation();  // first, so that a change from now on is seen next time
  for (const GroupState* state = this; state; state = state->parent_.get())
    if (state->members_->has_lost_any(agent_) || state->broken_.latest()) return true;
  // The launchers close the incarnation a moment after the verdict, and the view need not change again.
  if (const Launch& launch = agent_.bootstrap().launch(); launch.restarts && agent_.view().has_lost(kAnyRank))
    return launch.is_closed();
  verified_at_ = generation;
  return false;
}

void GroupState::throw_fault() const {
  for (const GroupState* state = this; state; state = state->parent_.get()) state->throw_own_fault();
  if (agent_.bootstrap().launch().is_closed()) agent_.view().check(kAnyRank);
}

void GroupState::throw_own_fault() const {
  members_->check(agent_);
  const std::optional<EpochBroadcast> broken = broken_.latest();
  if (!broken) return;
  if (broken->round == kOwnError) throw agent_.view().error_for({broken->author, HALYARD_CAUSE_OWN_ERROR});
  try {
    require_no_refusal(kNoRound);
  } catch (const Error& refusal) {
    throw MismatchElsewhere(HALYARD_MISMATCH, refusal.what(), refusal.verdict().process);
  }
  throw MismatchElsewhere(
      HALYARD_MISMATCH,
      fmt::format("rank {} has found members waiting for each other in different calls, or has had a call refused, "
                  "which has broken the group for good; its own error says more",
                  broken->author.rank),
      broken->author);
}

void GroupState::break_for(Reason reason) const {
  if (!is_broken()) broken_.raise_to(reason);
}

void GroupState::refuse_round(uint64_t round) const {
  if (members_->size() > 1 && !is_broken()) refused_.raise_to(kNoRound - round);
}

void GroupState::require_no_refusal(uint64_t round) const {
  const std::optional<EpochBroadcast> refusal = refused_.latest();
  if (refusal && kNoRound - refusal->round <= round) fail_after_refusal(refusal->author);
}

}  // namespace halyard
