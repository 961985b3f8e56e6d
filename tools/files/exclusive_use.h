// Keeps jobs away from files that a command changes, by the means that keep one job from another.
#pragma once

#include <filesystem>
#include <vector>

#include "archive/claim.h"
#include "base/limits.h"

namespace halyard::files {

// Each constructor throws HALYARD_NO_RESOURCES if a job or another command is there first, or else std::system_error.

// An object's folder in a shared directory.
class ObjectUse {
 public:
  explicit ObjectUse(const std::filesystem::path& folder);
  ObjectUse(const ObjectUse&) = delete;
  ~ObjectUse() { claim_.release(); }

  uint64_t holder() const { return holder_; }

 private:
  const uint64_t holder_;
  archive::Claim claim_;
};

// The launchers' folders in a --checkpoint-dir.
class DiskUse {
 public:
  explicit DiskUse(const std::filesystem::path& directory);

 private:
  BorrowedDescriptors descriptors_;  // thousands of hosts may share the directory
  std::vector<Fd> locks_;
};

}  // namespace halyard::files
