// Where an object's files are. journal/shared-directory.md explains each.
//
//   DIRECTORY/NAME.checkpoints/ID.manifest
//   DIRECTORY/NAME.checkpoints/choice-...    see rejection.h
//   DIRECTORY/NAME.checkpoints/members/MEMBER/ID.part
//   DIRECTORY/NAME.checkpoints/members/0/ID.saved
//
// Each member has a folder of its own, so that none ever lists the files of thousands of others, or waits for them.
#pragma once

#include <filesystem>

#include "archive/manifest.h"

namespace halyard::archive {

constexpr std::string_view kObjectSuffix = ".checkpoints";
constexpr std::string_view kManifestSuffix = ".manifest";
constexpr std::string_view kPartSuffix = ".part";
// The *mark* is a small file that is made after the manifest has been synced. A manifest that is not whole was
// therefore damaged if it has a mark, and otherwise torn by a crash. The two lie apart, so that no one mishap takes
// both.
constexpr std::string_view kMarkSuffix = ".saved";

inline std::filesystem::path object_folder(const std::filesystem::path& directory, std::string name) {
  return directory / name.append(kObjectSuffix);
}
inline std::filesystem::path member_folder(const std::filesystem::path& object, size_t member) {
  return object / "members" / std::to_string(member);
}
inline std::string file_name(const CheckpointId& id, std::string_view suffix) { return id.text().append(suffix); }
inline std::filesystem::path part_path(const std::filesystem::path& object, const CheckpointId& id, size_t member) {
  return member_folder(object, member) / file_name(id, kPartSuffix);
}

// What the user is shown of an object whose checkpoints are in --checkpoint-dir.
std::string name_on_local_disks(uint64_t task, uint64_t object);

// Of those among `names` that `file_name` makes with that suffix, the latest first.
std::vector<CheckpointId> ids_among(std::span<const std::string> names, std::string_view suffix);

// The number with which the field at `index` begins, in a name whose fields are parted by '-'. Otherwise 0. So a caller
// makes the name again from the numbers, and compares.
uint64_t number_in(std::string_view name, size_t index, int base = 10);

}  // namespace halyard::archive
