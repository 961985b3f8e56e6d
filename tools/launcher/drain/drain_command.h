// `halyard drain` and `halyard resize`. They work by way of any launcher of the job that runs on this machine.
#pragma once

#include <sys/types.h>

#include "launcher/record/shape.h"

namespace halyard {

struct DrainOptions {
  HostIndex host = 0;
  pid_t pid = 0;  // of a launcher, where several jobs run here
};

// Returns once the host has given up its index. Throws if it cannot.
void drain(const DrainOptions& options);
// Returns once the job steps in that shape. Throws if it cannot. `pid` is as above.
void resize(launcher::record::ResizeRequest request, pid_t pid);

}  // namespace halyard
