// What a group was doing when a fault hit it. A series of fault runs counts these, to show which it has covered.
#pragma once

#include <string_view>

#include "check/record.h"

namespace halyard::check {

// One of "takeover" (the job was between incarnations), "restore", "rebuild" (from then until the next save, while the
// hosts repair the checkpoint), "save" and "steps". It is empty unless the fault hit a group that keeps checkpoints.
std::string_view phase_at(const Records& records, const Fault& fault);

}  // namespace halyard::check
