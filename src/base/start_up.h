// The waits of halyard_init, which halyard_resign must be able to end before there is a job to resign from.
#pragma once

#include "base/function_ref.h"
#include "base/time.h"

namespace halyard {

// From any thread. It cannot be taken back.
void abandon_start_up();
bool is_start_up_abandoned();

// Calls `wait_until` for one short slice after another, until it returns true, or the slices add up to the time that
// was left until `deadline`, which gives false. So, as in one long poll, a stop by Ctrl-Z does not count. Throws soon
// after the start-up has been abandoned.
bool wait_in_start_up(Time deadline, FunctionRef<bool(Time)> wait_until);

}  // namespace halyard
