// `halyard drain`: moves one host's ranks away, by way of any launcher of the job that runs on this machine.
#pragma once

#include <sys/types.h>

#include "base/ids.h"

namespace halyard {

struct DrainOptions {
  HostIndex host = 0;
  pid_t pid = 0;  // of a launcher, where several jobs run here
};

// Returns once the host has given up its index. Throws if it cannot.
void drain(const DrainOptions& options);

}  // namespace halyard
