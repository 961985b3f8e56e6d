// The files that the process's descendants have open for writing. No save can flush those, and a restart ends them.
#pragma once

#include <span>
#include <vector>

#include "checkpoint/files/seen_files.h"

namespace halyard::checkpoint {

// `own` are this process's outputs, of which a child may just have a copy. So may a child that has not called exec of
// any file, which therefore counts only if it has been written `since`.
std::vector<SeenFile> see_files_of_children(std::span<const Output> own, int64_t since);

}  // namespace halyard::checkpoint
