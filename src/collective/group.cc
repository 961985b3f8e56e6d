#include "collective/group.h"

#include <thread>

#include "collective/grace_period.h"

namespace halyard {

Group::Group(Agent& agent, Arena& arena, const Members& members)
    : agent_(agent), arena_(arena), members_(members), channels_(agent, arena, members) {}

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

void Group::collectively(FunctionRef<void(AbortCheck)> body) {
  const UseGuard use(*this);
  const std::unique_lock call_lock(call_mutex_, std::try_to_lock);
  if (!call_lock)
    fail(HALYARD_INVALID_ARGUMENT, "another thread is in a collective call on this group; make one at a time");
  try {
    body(abort_check());
  } catch (const Error& error) {
    if (error.status() != HALYARD_PEER_FAILED && error.status() != HALYARD_MISMATCH) state_->request_recovery();
    throw;
  } catch (...) {
    state_->request_recovery();
    throw;
  }
}

void Group::agree(const CollectiveCall& call) {
  collectively([&](AbortCheck abort_check) { channels_.agree(call, abort_check); });
}

void Group::close() {
  const auto flush = [&] { collectively([&](AbortCheck abort_check) { channels_.flush(abort_check); }); };
  if (state_)
    channels_.close(completes_without_failure(flush), abort_check());
  else
    channels_.close(false, kNoAbortCheck);
  for (Arena::Block& block : attachments_.retired) arena_.quarantine(std::move(block));
}

}  // namespace halyard
