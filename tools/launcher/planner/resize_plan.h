// The planner's rules for a job's shape: which one it should have, and when one has failed. A shape changes only as an
// incarnation is opened, when no save can be committed any more. So what the record then knows of the saves is all.
#pragma once

#include "launcher/planner/situation.h"
#include "launcher/record/change.h"

namespace halyard::launcher::record {

// This comes before every other rule, so that it is in the record no later than the save that it tells of.
Entry plan_recut_facts(const Situation& situation);
// Accepts, refuses and answers the requests, and ends a trial.
Entry plan_resizing(const Situation& situation);

// Why the ranks should save and start again in another shape. They may be closed only once `recut.is_possible()`.
std::optional<Cause> reason_to_resize(const Situation& situation);
// Whether the job's range has a shape for the hosts that stay.
bool may_shrink(const Situation& situation);
// Until a smaller shape has stepped, if there would be no way back without them.
bool trial_needs_drained_hosts(const Situation& situation);
// The account of an incarnation, as it counts while a new shape is on trial. A program may refuse a size by any
// means, even by exiting with 0, and that must not end the job.
Cause account_on_trial(const Situation& situation, Cause account);

// These two are for an incarnation that has been closed for `cause`, and change the record as the next is to have it.
// The first returns whether it has. With `is_last`, the job would otherwise end.
bool go_back_if_failed(const Situation& situation, const Cause& cause, bool is_last, Record& next);
void take_wanted_shape(const Situation& situation, const Cause& cause, Record& next);

}  // namespace halyard::launcher::record
