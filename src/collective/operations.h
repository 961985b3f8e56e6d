// The collective calls that move data. Short data travels in the round that checks the arguments, and long data is
// streamed after it.
#pragma once

#include "collective/group.h"
#include "halyard/group.h"

namespace halyard {

void barrier(Group& group);
// `type` is as in CollectiveCall.
void broadcast(Group& group, ByteSpan data, Member root, uint64_t type = 0);
// `all` has room for every member's share, and may overlap `mine`.
void allgather(Group& group, ByteView mine, ByteSpan all, uint64_t type = 0);

struct Reduction {
  size_t element_bytes;
  halyard_combine combine;
  void* argument = nullptr;
  uint32_t notes = 0;  // this member's, as in ArgumentCheck
  bool rounds = true;  // so the result may depend on the brackets

  void fold(ByteSpan into, ByteView from) const {
    combine(into.data(), from.data(), into.size() / element_bytes, argument);
  }
};
// `mine` and `result` are equally long, and are either the same memory or apart. If a member notes kSumMayOverflow,
// it reduces nothing and returns false.
bool allreduce(Group& group, const CollectiveCall& call, const Reduction& reduction, ByteView mine, ByteSpan result);

// For a sum of integers that `allreduce` has declined. It returns whether every total fits. If one does not, `result`
// is written only if it `may_wrap`.
bool sum_in_halves(Group& group, unsigned type, ByteView mine, ByteSpan result, bool may_wrap);

// Throws unless they are a halyard_datatype and a halyard_reduction.
Reduction built_in_reduction(unsigned type, unsigned kind);
// False if the sum cannot overflow when no member's integers are any larger than these.
bool sum_may_overflow(unsigned type, ByteView integers, Member members);

}  // namespace halyard
