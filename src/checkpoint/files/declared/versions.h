// Finds the bytes that a checkpoint has noted, in a file or in any of its side files.
#pragma once

#include <tuple>

#include "checkpoint/files/declared/side_files.h"

namespace halyard::checkpoint {

struct Version {
  std::string name;
  Fd file;
  Prefix bytes;  // as noted, and with a digest
};

class Versions {
 public:
  // A side file that begins with the noted bytes, other than a second name of `besides`.
  std::optional<Version> find(const SideFiles& sides, const DeclaredNote& note, const FileFacts& besides,
                              Progress progress);
  std::optional<Version> in(const std::string& name, Prefix bytes, Progress progress);
  // Side files have been made since the last search.
  void list_anew() { listing_ = {}; }

 private:
  SideListing listing_;
  // So that a restore reads a version once, though it first judges it and later copies it.
  std::map<std::tuple<std::string, uint64_t, uint64_t>, FileFacts> proven_;
};

}  // namespace halyard::checkpoint
