#include "collective/group.h"

#include <thread>

#include "collective/grace.h"

namespace halyard {

Group::Group(Agent& agent, Arena& arena, const Members& members)
    : agent_(agent), arena_(arena), members_(members), wiring_(agent, arena, members) {}

Group::~Group() = default;

Group::Use::Use(Group& group) : users_(group.users_) {
  group.check();  // so that threads which keep trying a broken group cannot keep it from settling
  ++users_;
  try {
    group.check();
  } catch (...) {
    --users_;
    throw;
  }
}

void Group::settle() const {
  while (users_ > 0 && health_->trouble()) std::this_thread::sleep_for(200us);
}

void Group::collectively(FunctionRef<void(Concern)> body) {
  const Use use(*this);
  const std::unique_lock turn(turn_, std::try_to_lock);
  if (!turn) fail(HALYARD_INVALID_ARGUMENT, "another thread is in a collective call on this group; make one at a time");
  try {
    body(concern());
  } catch (const Error& error) {
    if (error.status() != HALYARD_PEER_FAILED && error.status() != HALYARD_MISMATCH) health_->call_to_recover();
    throw;
  } catch (...) {
    health_->call_to_recover();
    throw;
  }
}

void Group::agree(const Call& call) {
  collectively([&](Concern concern) { wiring_.agree(call, concern); });
}

void Group::close() {
  const auto flush = [&] { collectively([&](Concern concern) { wiring_.flush(concern); }); };
  if (health_)
    wiring_.close(despite_failure(flush), concern());
  else
    wiring_.close(false, kNoConcern);
  for (Arena::Block& block : attachments_.retired) arena_.abandon(std::move(block));
}

}  // namespace halyard
