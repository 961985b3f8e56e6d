// What HALYARD_SAME_WORK has said is kept in the directory, for the loops and tasks that have not saved since. Each
// pair of commands is the name of an empty file. Both functions may throw std::system_error.
#pragma once

#include <filesystem>

#include "base/command.h"

namespace halyard::archive {

std::vector<SameWork> read_same_work(const std::filesystem::path& directory);
void note_same_work(const std::filesystem::path& directory, const SameWork& commands);

}  // namespace halyard::archive
