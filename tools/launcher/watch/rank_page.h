#pragma once

#include <optional>

#include "inspect/reader.h"

namespace halyard::launcher {

// The status page of a process that has joined a job.
std::optional<inspect::Reader> page_of(pid_t rank);

}  // namespace halyard::launcher
