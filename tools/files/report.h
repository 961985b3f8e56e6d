// What the two halves of `list`, `verify`, `export` and `remove` share.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "archive/part.h"
#include "files/standing.h"
#include "launcher/record/catalog/label.h"

namespace halyard::files {

enum class Depth { kLabels, kEveryByte };

struct Tally {
  size_t sound = 0;
  size_t unusable = 0;
};

// Prints what the launchers' stores have left in a --checkpoint-dir. On a local disk that is only a share of each
// checkpoint, so it judges the files, and not whether they are enough.
void report_stores(const std::filesystem::path& directory, Depth depth, Tally& tally);

// In a shared directory, by name.
std::vector<std::filesystem::path> object_folders_in(const std::filesystem::path& directory);
std::vector<Found> found_in_object(const std::filesystem::path& object, Depth depth);
// By the objects' names.
std::map<std::string, std::vector<Found>> found_in_stores(const std::filesystem::path& directory, Depth depth);

std::vector<std::filesystem::path> files_in_stores(const std::filesystem::path& directory);
std::string name_in_stores(const launcher::record::CheckpointId& id);  // of its object

// Throws if any file has format 3 or 4.
void require_upgraded(const std::filesystem::path& directory);
bool stores_wait_for_upgrade(const std::filesystem::path& directory);

// One checkpoint. `read` gives a member's layout, and its state if that is wanted, unless the part is missing or
// damaged.
struct SavedParts {
  std::string name;  // of its object
  uint64_t step = 0;
  size_t members = 0;
  std::function<std::optional<archive::Layout>(size_t member, Bytes* state)> read;
  bool is_rejected = false;  // as in Standing
};
// An object's best comes first.
std::vector<SavedParts> saved_in_stores(const std::filesystem::path& directory);

}  // namespace halyard::files
