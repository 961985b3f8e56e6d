// Keeps two of a process's checkpoint objects from using the same files.
//
// A file does not say which object wrote it, so two objects with one directory, name and layout would restore each
// other's state. The default name is made from a group's first member, so that process sees every clash of defaults.
#pragma once

#include "checkpoint/store.h"

namespace halyard::checkpoint {

class NameClaim {
 public:
  // Throws if a living object has the same directory and name. An object with no directory claims nothing.
  explicit NameClaim(const Options& options);
  NameClaim(const NameClaim&) = delete;
  ~NameClaim();

 private:
  std::filesystem::path path_;
};

}  // namespace halyard::checkpoint
