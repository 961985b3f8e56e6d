// The inputs that a task's own program has declared. Its ranks tell their launcher, which notes them once the task is
// done, so that a later job can tell whether it still is.
#pragma once

#include <map>

#include "archive/inputs.h"

namespace halyard::archive {

struct TaskInput {
  uint64_t bytes = 0;
  InputSum sum{};
  uint64_t outline = 0;  // while InputListing gives the same, it need not be read; 0 if it must
};

struct TaskInputs {
  std::map<std::string, TaskInput> by_path;
  uint64_t redone_at = 0;  // the date of the task's latest redo

  Bytes encode() const;
  // Nothing if it is damaged.
  static std::optional<TaskInputs> decode(ByteView bytes);
};

}  // namespace halyard::archive
