// Keeps two of a process's checkpoint objects from using the same files.
//
// A file does not say which of a group's objects wrote it, and the directory's lock is the group's. So two objects with
// one directory, name and layout would restore each other's state.
#pragma once

#include "checkpoint/store.h"

namespace halyard::checkpoint {

class NameClaim {
 public:
  // Throws if a living object has the same directory and name. An object with no directory claims nothing.
  explicit NameClaim(const Options& options);
  NameClaim(const NameClaim&) = delete;
  ~NameClaim();

  // How many objects had this name in other directories when this one was made.
  size_t namesakes() const { return namesakes_; }

 private:
  std::filesystem::path path_;
  size_t namesakes_ = 0;
};

}  // namespace halyard::checkpoint
