// Keeps a file system full for a time, from a thread of its own. Checkpoints free space as they go, so it keeps topping
// up.
#pragma once

#include <filesystem>

#include "base/handles.h"
#include "base/threads.h"
#include "check/record.h"

namespace halyard::check {

class DiskFiller {
 public:
  // Throws unless `directory` is on a file system so small that it must have been made for the purpose.
  static void check_is_small(const std::filesystem::path& directory);

  DiskFiller(const std::filesystem::path& directory, UnixTime until);

 private:
  Thread thread_;
};

}  // namespace halyard::check
