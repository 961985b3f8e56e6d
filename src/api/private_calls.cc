// The calls of shmem/private_calls.h.
#include "api/boundary.h"
#include "api/process.h"
#include "checkpoint/loop.h"

using namespace halyard;

HALYARD_BEGIN

HALYARD_API halyard_status halyard_private_break_world() {
  return guarded([] { process().groups().world().state().break_after_own_error(); });
}

HALYARD_API halyard_status halyard_private_exit_if_restarting() {
  return guarded([] { checkpoint::exit_if_restarting(process().agent()); });
}

HALYARD_END
