// `halyard run --hostfile`. The front starts a launcher on each machine, passes on signals, input and output, and exits
// with the status on which the launchers have agreed. It is no member of the job, and decides nothing in it.
#pragma once

#include "launcher/hostfile/plan.h"

namespace halyard::launcher::hostfile {

// Returns the job's exit status. As with `launch_before_exit`, the process is then to exit.
int run_front(const Request& request, const JobOptions& options);

}  // namespace halyard::launcher::hostfile
