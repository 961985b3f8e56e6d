// The collective calls that move data. Short data travels in the round that checks the arguments, and long data is
// streamed after it.
#pragma once

#include "collective/group.h"
#include "halyard/group.h"

namespace halyard {

void barrier(Group& group);
void broadcast(Group& group, ByteSpan data, Member root);
// `all` has room for every member's share, and may overlap `mine`.
void allgather(Group& group, ByteView mine, ByteSpan all);

struct Reduction {
  size_t element_bytes;
  halyard_combine combine;
  void* argument;
};
// `mine` and `result` are equally long, and are either the same memory or apart.
void allreduce(Group& group, const CollectiveCall& call, const Reduction& reduction, ByteView mine, ByteSpan result);

// Throws unless they are a halyard_datatype and a halyard_reduction.
Reduction built_in_reduction(unsigned type, unsigned kind);

}  // namespace halyard
