// From an OpenSHMEM context and PE number to Halyard's context and rank. For the default context it compiles to
// nothing.
#pragma once

#include "shmem/team.h"

namespace halyard::shmem {

struct Route {
  halyard_context context;
  int rank;
};

inline const Context& context_of(shmem_ctx_t ctx) { return Handle<Context>::find(ctx); }

[[gnu::always_inline]] inline Route route(shmem_ctx_t ctx, int pe) {
  if (ctx == SHMEM_CTX_DEFAULT) return {HALYARD_DEFAULT_CONTEXT, pe};
  if (ctx == SHMEM_CTX_INVALID) fatal("an operation was issued on SHMEM_CTX_INVALID");
  const Context& context = context_of(ctx);
  const int rank = context.team->rank_of(pe);
  if (rank < 0) fatal("PE %d is not in the context's team, which has %d", pe, context.team->size());
  return {context.context, rank};
}

}  // namespace halyard::shmem
