// One rank may make a file that others add to or read. So the ranks pool what they have done to the files of which some
// rank cannot be sure alone. Most files are one rank's, and cost nothing.
#pragma once

#include <vector>

#include "checkpoint/files/file_history.h"
#include "collective/group.h"

namespace halyard::checkpoint {

struct FileCase {
  std::string name;
  Story story;
};

// These are collective, unless `group` is null.
FileHistory::Habits pool_habits(Group* group, FileHistory::Habits own);
// Each member gets the doubts about the files that it was not sure of.
FileDoubts joint_verdict(Group* group, std::span<const FileCase> cases, const Circumstances& circumstances);

}  // namespace halyard::checkpoint
