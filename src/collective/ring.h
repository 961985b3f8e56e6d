// Long data goes round the members in the tree's order, so each host sends and receives it once, and no member carries
// more than another. That takes two more partners, so the ring is opened by the first call that needs it.
#pragma once

#include "collective/pipe.h"
#include "collective/tree.h"

namespace halyard {

class Group;
struct Reduction;

class Ring {
 public:
  explicit Ring(Group& group) : group_(group) {}

  // Call this before the round that opens such a call. A member that has passed the round writes here, even if it fails
  // at this one.
  void expect_writes() { is_settled_ = false; }
  // Each is the rest of a call that the members have agreed on.
  void broadcast(ByteSpan data, Member root, AbortCheck abort_check);
  void allgather(ByteView mine, ByteSpan all, AbortCheck abort_check);
  void allreduce(const Reduction& reduction, ByteView mine, ByteSpan result, AbortCheck abort_check);

  // Only destruction may follow.
  void close(AbortCheck abort_check);

 private:
  void run(AbortCheck abort_check, FunctionRef<void(Pipe&)> body);
  void open(AbortCheck abort_check);
  // The position in the tree's order that is so many steps before this member's.
  size_t behind(size_t steps) const;

  Group& group_;
  // Its puts borrow the caller's buffers. They are apart from the rest, so that the end of a call waits only for
  // acknowledgements that have come already.
  Context* lender_ = nullptr;
  Arena::Block block_;
  std::optional<Pipe> pipe_;
  bool is_settled_ = true;  // false after a call that has failed, whose writes may land at any time
};

}  // namespace halyard
