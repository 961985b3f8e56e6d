// An object that is built on a group and that each recovery of the group must reopen, such as a halo object.
#pragma once

#include "collective/control_exchange.h"

namespace halyard {

class Attachment {
 public:
  virtual ~Attachment() = default;

  // Resets the object and exchanges addresses with the other members. Every member opens the group's attachments in
  // the order of their creation. No earlier write to the object can still land.
  virtual void open(ControlExchange& control) = 0;
  // Called as this process enters halyard_finalize. It must not wait for the other members' programs.
  virtual void on_finalize() {}
  // Throws HALYARD_MISMATCH if another member has begun a step that this one has not. It is for a member that has made
  // its last step, and waits for the others to have made theirs.
  virtual void require_no_member_ahead() const {}

  // How far this member has got, for finding deadlocks. A neighbour cannot finish a step that this one has not started.
  struct Steps {
    uint64_t sequence = 0;  // the same at every member, and new at each `open`
    uint64_t started = 0;
    std::span<const Rank> neighbours;
    bool is_behind = false;  // a neighbour has started a step that this member has not
  };
  virtual Steps steps() const { return {}; }
};

}  // namespace halyard
