// Contexts, and the ordering of their operations.
#include "shmem/context.h"

#include "shmem/pe.h"

namespace halyard::shmem {
namespace {

void fence(halyard_context context) {
  if (ok(halyard_fence(context))) this_pe().pointed_ranks.complete(context);
}

// The options only restrict how a context is used, and Halyard gains nothing from that, so they are ignored.
int create_context(shmem_team_t handle, shmem_ctx_t* ctx) {
  *ctx = SHMEM_CTX_INVALID;
  if (handle == SHMEM_TEAM_INVALID) return 1;
  Teams& teams = initialized_pe().teams;
  halyard_context context = nullptr;
  if (halyard_context_create(&context) != HALYARD_OK) return 1;
  *ctx = teams.add(context, handle).handle.as<shmem_ctx_t>();
  return 0;
}

halyard_context inner(shmem_ctx_t ctx) {
  return ctx == SHMEM_CTX_DEFAULT ? HALYARD_DEFAULT_CONTEXT : context_of(ctx).context;
}

}  // namespace
}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_CALL(int, shmem_ctx_create, (long, shmem_ctx_t* ctx)) { return create_context(SHMEM_TEAM_WORLD, ctx); }
SHMEMI_CALL(int, shmem_team_create_ctx, (shmem_team_t team, long, shmem_ctx_t* ctx)) {
  return create_context(team, ctx);
}

SHMEMI_CALL(void, shmem_ctx_destroy, (shmem_ctx_t ctx)) {
  if (ctx == SHMEM_CTX_DEFAULT) fatal("shmem_ctx_destroy was given the default context");
  if (ctx != SHMEM_CTX_INVALID) initialized_pe().teams.remove(&context_of(ctx));
}

SHMEMI_CALL(int, shmem_ctx_get_team, (shmem_ctx_t ctx, shmem_team_t* team)) {
  if (ctx == SHMEM_CTX_INVALID) {
    *team = SHMEM_TEAM_INVALID;
    return 1;
  }
  *team = ctx == SHMEM_CTX_DEFAULT ? SHMEM_TEAM_WORLD : context_of(ctx).team_handle;
  return 0;
}

// A session is a hint that may not change any result. Halyard has no batching for it to turn on.
SHMEMI_CALL(void, shmem_ctx_session_start, (shmem_ctx_t, long, const shmem_ctx_session_config_t*, long)) {}
SHMEMI_CALL(void, shmem_ctx_session_stop, (shmem_ctx_t)) {}

SHMEMI_CALL(void, shmem_fence, ()) { fence(HALYARD_DEFAULT_CONTEXT); }
SHMEMI_CALL(void, shmem_quiet, ()) { ok(halyard_quiet(HALYARD_DEFAULT_CONTEXT)); }

SHMEMI_CALL(void, shmem_ctx_fence, (shmem_ctx_t ctx)) {
  if (ctx != SHMEM_CTX_INVALID) fence(inner(ctx));
}

SHMEMI_CALL(void, shmem_ctx_quiet, (shmem_ctx_t ctx)) {
  if (ctx != SHMEM_CTX_INVALID) ok(halyard_quiet(inner(ctx)));
}

SHMEMI_CALL(void, shmem_pe_quiet, (const int* target_pes, size_t npes)) {
  if (npes > 0) ok(halyard_quiet_ranks(HALYARD_DEFAULT_CONTEXT, target_pes, npes));
}

SHMEMI_CALL(void, shmem_ctx_pe_quiet, (shmem_ctx_t ctx, const int* target_pes, size_t npes)) {
  if (ctx == SHMEM_CTX_INVALID || npes == 0) return;
  std::vector<int> ranks(npes);
  for (size_t i = 0; i < npes; ++i) ranks[i] = route(ctx, target_pes[i]).rank;
  ok(halyard_quiet_ranks(inner(ctx), ranks.data(), npes));
}
