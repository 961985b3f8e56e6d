// Finding another process's status page, which has no name, among its descriptors.
#pragma once

#include <sys/types.h>

#include <string>

#include "base/function_ref.h"
#include "base/handles.h"

namespace halyard {

// Calls `take` for each page that the process has open, with its path in /proc, until it returns true. It may hold
// several: a launcher has its ranks'. Those that this user may not read are left out.
void search_for_page(pid_t pid, FunctionRef<bool(const std::string& path, const Fd& file)> take);

}  // namespace halyard
