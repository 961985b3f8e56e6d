// The inputs that a task's own program has declared. Its ranks tell their launcher, which notes them once the task is
// done, so that a later job can tell whether it still is.
#pragma once

#include <map>

#include "archive/inputs.h"

namespace halyard::archive {

struct TaskInput {
  // In place of the size of one that was made after the task had begun. The next task may well make it anew.
  static constexpr uint64_t kStaged = UINT64_MAX;

  uint64_t bytes = 0;
  InputSum sum{};
  uint64_t outline = 0;  // while InputListing gives the same, it need not be read; 0 if it must
};

struct TaskInputs {
  std::map<std::string, TaskInput> by_path;
  uint64_t redone_at = 0;                       // the date of the task's latest redo
  std::map<std::string, int64_t> changed_at{};  // by path, as a rank has found it

  // Now, in nanoseconds, by the clock that dates files.
  static int64_t time_of_files();

  Bytes encode() const;
  // Nothing if it is damaged.
  static std::optional<TaskInputs> decode(ByteView bytes);
};

}  // namespace halyard::archive
