// Memory that peers write to is used again only when each of them has failed, or has said that it will write no more.
// A member says so when it destroys the group, in a control message, which needs no memory at its receiver.
#pragma once

#include "agent/agent.h"
#include "collective/arena.h"
#include "collective/control_exchange.h"

namespace halyard {

// The notices between this process and one peer, for memory that each has at the other. A set-up can be interrupted at
// any point, so a notice is awaited only once the peer is known to owe it.
class ClosingNotices {
 public:
  explicit ClosingNotices(Rank peer);

  // The three steps of the opening, in this order. The peer must not write before this end has confirmed.
  void offer(ControlExchange& control) const;
  void accept(ControlExchange& control);
  void confirm(ControlExchange& control);

  // Call this only when all of this process's writes to the peer have landed. It does nothing if the peer has failed.
  void send(Agent& agent) const;
  // Whether the peer's notice has come. It is true only once.
  bool take(Agent& agent);
  // Whether the peer can write no more, or never could.
  bool is_settled(Agent& agent);

 private:
  Rank peer_;
  uint64_t own_tag_;  // no other memory of this process ever has it
  uint64_t peers_tag_ = 0;
  std::optional<Identity> owed_to_;
  std::optional<Identity> awaited_from_;
};

void release_after_notices(Agent& agent, Arena& arena, Arena::Block block, std::vector<ClosingNotices> notices);

}  // namespace halyard
