// What the two halves of `list`, `verify` and `export` share.
#pragma once

#include <filesystem>
#include <functional>

#include "archive/part.h"

namespace halyard::files {

enum class Depth { kLabels, kEveryByte };

struct Tally {
  size_t sound = 0;
  size_t unusable = 0;
};

// Prints what the launchers' stores have left in a --checkpoint-dir. On a local disk that is only a share of each
// checkpoint, so it judges the files, and not whether they are enough.
void report_stores(const std::filesystem::path& directory, Depth depth, Tally& tally);

// One checkpoint. `read` gives a member's layout, and its state if that is wanted, unless the part is missing or
// damaged.
struct SavedParts {
  std::string name;  // of its object
  uint64_t step = 0;
  size_t members = 0;
  std::function<std::optional<archive::Layout>(size_t member, Bytes* state)> read;
};
// An object's latest comes first.
std::vector<SavedParts> saved_in_stores(const std::filesystem::path& directory);

}  // namespace halyard::files
