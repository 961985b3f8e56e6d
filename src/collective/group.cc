#include "collective/group.h"

#include <thread>

#include "collective/deadlock.h"
#include "collective/peer_states.h"

namespace halyard {

Group::Group(Groups& groups, Arena& arena, const Members& members, bool is_world)
    : groups_(groups),
      agent_(groups.agent()),
      arena_(arena),
      members_(members),
      channels_(agent_, arena, members, is_world,
                [this](const CollectiveCall& call, Time began) { check_long_call(call, began); }) {}

Group::~Group() = default;

Group::UseGuard::UseGuard(Group& group) : users_(group.users_) {
  // Checking before counting keeps threads that retry on a broken group from holding `users_` above zero for ever.
  group.check();
  ++users_;
  try {
    group.check();
  } catch (...) {
    --users_;
    throw;
  }
}

void Group::wait_until_idle() const {
  while (users_ > 0 && state_->fault()) std::this_thread::sleep_for(thresholds::kIdleCheckPeriod);
}

void Group::collectively(CollectiveCall::Kind kind, FunctionRef<void(AbortCheck)> body) {
  const UseGuard use(*this);
  const std::unique_lock call_lock(call_mutex_, std::try_to_lock);
  if (!call_lock) {
    channels_.left_out().add_after_this_call(kind);
    fail(HALYARD_INVALID_ARGUMENT, "another thread is in a collective call on this group; make one at a time");
  }
  channels_.left_out().begin_call();
  try {
    body(abort_check());
    groups_.set_latest_call(state_->name_of_call(state_->completed_calls()));
    state_->note_completed_call();
  } catch (const Error& error) {
    if (error.status() != HALYARD_PEER_FAILED && error.status() != HALYARD_MISMATCH) state_->request_recovery();
    throw_if_broken_by_deadlock(*this, error);
    throw;
  } catch (const std::bad_alloc&) {
    state_->request_recovery();
    throw Error(out_of_memory_error());
  } catch (...) {
    state_->request_recovery();
    throw;
  }
}

void Group::agree(const CollectiveCall& call) {
  collectively(call.kind, [&](AbortCheck abort_check) { channels_.agree(call, abort_check); });
}

void Group::check_arguments(CollectiveCall::Kind kind, FunctionRef<void()> checks) {
  try {
    checks();
  } catch (const std::exception&) {
    note_left_out(kind);
    throw;
  }
}

// The gossip is for members that are in that call, in case this one makes no other.
void Group::note_left_out(CollectiveCall::Kind kind) {
  channels_.left_out().add(kind);
  if (members_.size() > 1 && may_pass_for_its_predecessor(kind) && !state_->fault())
    GossipTopic(agent_, Gossip::kLeftOut, state_->opening(), kind).raise_to(channels_.rounds() + 1);
}

// Whatever that member calls next, this round would fail.
void Group::require_not_left_out(CollectiveCall::Kind kind) const {
  const std::optional<EpochBroadcast> left_out =
      GossipTopic(agent_, Gossip::kLeftOut, state_->opening(), kind).latest();
  if (left_out && left_out->round == channels_.rounds() && !channels_.has_left_out_alike())
    fail_out_of_step(left_out->author.rank);
}

void Group::close() {
  for (auto& [block, neighbours] : attachments_.retired)
    release_after_notices(agent_, arena_, std::move(block), neighbours);
  const bool has_landed = state_ ? channels_.close(abort_check()) : channels_.close(kNoAbortCheck);
  if (!has_landed) return;
  for (const Attachments::Retired& retired : attachments_.retired)
    for (const ClosingNotices& notices : retired.neighbours) notices.send(agent_);
}

void Group::check_long_call(const CollectiveCall& call, Time began) {
  if (call.kind == CollectiveCall::kFinalize) {
    groups_.standstill().includes(Standstill::Wait::kInFinalize, began);
    return announce_that_someone_finalizes(agent_);
  }
  if (this != &groups_.world()) ask_who_finalizes(agent_, *state_);
  try {
    if (now() - began >= deadlock_timeout(agent_)) require_not_left_out(call.kind);
    require_no_deadlock(groups_, {state_->opening(), channels_.rounds()}, began);
  } catch (const Error& error) {
    if (error.status() == HALYARD_MISMATCH) break_for_deadlock(*this);
    throw;
  }
}

}  // namespace halyard
