#include "collective/group.h"

#include "collective/deadlock.h"
#include "collective/peer_states.h"

namespace halyard {

Group::Group(Groups& groups, Arena& arena, std::shared_ptr<const Members> members, bool is_world)
    : groups_(groups),
      agent_(groups.agent()),
      arena_(arena),
      members_(std::move(members)),
      channels_(agent_, arena, *members_, is_world,
                [this](const CollectiveCall& call, Time began) { check_long_call(call, began); }) {}

Group::~Group() = default;

void Group::read_from(Rank rank, Address address, ByteSpan into) const {
  agent_.transfers().get(context(), rank, address, into, Buffer::kReleased);
  check();
}

void Group::collectively(FunctionRef<void(AbortCheck)> body) {
  check();
  const std::unique_lock call_lock(call_mutex_, std::try_to_lock);
  if (!call_lock) {
    state_->break_for_mistake();
    fail(HALYARD_INVALID_ARGUMENT, "another thread is in a collective call on this group; make one at a time");
  }
  const uint64_t earlier = calls_.load(std::memory_order_relaxed);  // the lock orders the writers
  calls_.store(earlier + 1, std::memory_order_relaxed);
  const std::thread::id self = std::this_thread::get_id();
  if (std::exchange(caller_, self) != self && earlier > 0) has_several_callers_ = true;
  try {
    body(abort_check());
    agent().waits().note_success();
  } catch (const Error& error) {
    if (error.status() != HALYARD_PEER_FAILED && error.status() != HALYARD_MISMATCH) state_->break_after_own_error();
    throw;
  } catch (const std::bad_alloc&) {
    state_->break_after_own_error();
    throw Error(out_of_memory_error());
  } catch (...) {
    state_->break_after_own_error();
    throw;
  }
}

void Group::agree(const CollectiveCall& call) {
  collectively([&](AbortCheck abort_check) { channels_.agree(call, abort_check); });
}

void Group::check_arguments(FunctionRef<void()> checks) {
  try {
    checks();
  } catch (const std::exception&) {
    note_refusal();
    throw;
  }
}

void Group::note_refusal() {
  channels_.stop_rounds();
  state_->refuse_round(channels_.rounds() + 1);
}

void Group::close() {
  for (auto& [block, neighbours] : attachments_.retired)
    release_after_notices(agent_, arena_, std::move(block), neighbours);
  if (state_) ring_.close(abort_check());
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
  if (this != &groups_.world()) ask_who_finalizes(agent_, *members_);
  try {
    state_->require_no_refusal(channels_.rounds());
    require_no_deadlock(groups_, {state_->id(), channels_.rounds()}, began);
  } catch (const Error& error) {
    if (error.status() == HALYARD_MISMATCH) state_->break_for_mistake();
    throw;
  }
}

}  // namespace halyard
