// What a group was doing when a fault hit it. A series of fault runs counts these, to show which it has covered.
#pragma once

#include <string_view>

#include "check/record.h"

namespace halyard::check {

// One of "takeover" (a member was missing), "restore", "rebuild" (of a restored checkpoint's redundancy), "save" and
// "steps". It is empty unless the fault hit a group that keeps checkpoints.
std::string_view phase_at(const Records& records, const Fault& fault);

}  // namespace halyard::check
