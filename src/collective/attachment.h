// An object that is built on a group and has steps of its own, such as a halo object.
#pragma once

#include <span>

#include "base/ids.h"

namespace halyard {

class Attachment {
 public:
  virtual ~Attachment() = default;

  // Called as this process enters halyard_finalize. It must not wait for the other members' programs.
  virtual void on_finalize() {}
  // Throws HALYARD_MISMATCH if another member has begun a step that this one has not. It is for a member that has made
  // its last step, and waits for the others to have made theirs.
  virtual void require_no_member_ahead() const {}

  // How far this member has got, for finding deadlocks. A neighbour cannot finish a step that this one has not started.
  struct Steps {
    uint64_t sequence = 0;  // the same at every member
    uint64_t started = 0;
    std::span<const Rank> neighbours;
    bool is_behind = false;  // a neighbour has started a step that this member has not
  };
  virtual Steps steps() const { return {}; }
};

}  // namespace halyard
