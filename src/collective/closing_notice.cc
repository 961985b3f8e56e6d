#include "collective/closing_notice.h"

#include "base/digest.h"
#include "collective/collective_call.h"
#include "collective/grace_period.h"

namespace halyard {
namespace {

uint64_t new_notice_tag() {
  static std::atomic<uint64_t> made = 0;
  return mix(CollectiveCall::kGroupDestroy, ++made);
}

}  // namespace

ClosingNotices::ClosingNotices(Rank peer) : peer_(peer), own_tag_(new_notice_tag()) {}

void ClosingNotices::offer(ControlExchange& control) const { control.send_value(peer_, own_tag_); }

void ClosingNotices::accept(ControlExchange& control) {
  peers_tag_ = control.receive_value<uint64_t>(peer_);
  owed_to_ = Identity{peer_};
  control.send_value(peer_, peers_tag_);
}

void ClosingNotices::confirm(ControlExchange& control) {
  control.receive_value<uint64_t>(peer_);
  awaited_from_ = Identity{peer_};
}

void ClosingNotices::send(Agent& agent) const {
  if (owed_to_) completes_without_failure([&] { agent.messages().send(*owed_to_, peers_tag_, {}); });
}

bool ClosingNotices::take(Agent& agent) {
  if (!awaited_from_ || !agent.messages().take(*awaited_from_, own_tag_)) return false;
  awaited_from_.reset();
  return true;
}

bool ClosingNotices::is_settled(Agent& agent) {
  take(agent);
  return !awaited_from_ || !agent.view().is_current(*awaited_from_);
}

void release_after_notices(Agent& agent, Arena& arena, Arena::Block block, std::vector<ClosingNotices> notices) {
  arena.quarantine(std::move(block), [&agent, notices = std::move(notices)]() mutable {
    return std::ranges::all_of(notices, [&](ClosingNotices& each) { return each.is_settled(agent); });
  });
}

}  // namespace halyard
