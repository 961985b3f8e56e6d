// Keeps two jobs of one launch out of one directory. Machines that come back empty behind a cut may found a *twin* of
// their own job. A claim stops it only at an object that the first is using just then, and two pools need never meet at
// one.
//
// Member 0 of each open object locks a byte of one file, in a range that stands for the launch.
#pragma once

#include <filesystem>

#include "base/handles.h"

namespace halyard::archive {

class TwinGuard {
 public:
  // With a `launch` of 0, or on a file system that has no locks, it never sees a twin. A job that `has_right_of_way`
  // has used its object before a restart, and gives way only to another such.
  TwinGuard(const std::filesystem::path& directory, uint64_t launch, uint64_t job, bool has_right_of_way);

  bool must_give_way() const;

 private:
  Fd file_;
  off_t start_;  // of the launch's two ranges, the second of which is for those with the right of way
  off_t own_;    // within each
  bool has_right_of_way_;
};

}  // namespace halyard::archive
