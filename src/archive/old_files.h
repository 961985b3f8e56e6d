// Recognizes the files of earlier formats, so that no job starts afresh beside them, or takes them for damaged. Only
// `halyard checkpoint upgrade` reads them. Formats 3 and 4 differ from today's in their manifests, which it replaces.
// Formats 1 and 2 are known by their names:
//
//   DIRECTORY/NAME.MEMBER/SEQUENCE-...-step-STEP.ckpt
//
// It keeps those, and notes in the object's new folder which it has seen.
// Each function throws std::system_error if a folder cannot be read.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "archive/sealed_block.h"

namespace halyard::archive {

constexpr Magic kOldManifestMagic{'H', 'A', 'L', 'Y', 'M', 'A', 'N', '3'};
// One that is damaged is as any other damaged manifest.
bool is_old_manifest(ByteView bytes);
bool has_old_manifests(const std::filesystem::path& object);

constexpr std::string_view kUpgradedPrefix = "upgraded-";

struct OldFile {
  std::filesystem::path path;
  std::string object;  // its name
  int member = 0;

  // It is the same for every member's file of one checkpoint.
  std::string checkpoint() const { return path.stem(); }
  // One that ends in .tmp may be torn, and the other members may not have written theirs.
  bool is_finished() const { return path.extension() != ".tmp"; }
  // An empty file, which says that the member then left this machine, and its group went on.
  bool is_farewell() const { return path.extension() == ".left"; }
  std::string name_of_note() const { return std::string(kUpgradedPrefix) + checkpoint(); }
  bool is_upgraded_in(const std::filesystem::path& directory) const;
};

// Of every object. A directory that is missing has none.
std::vector<OldFile> old_files_in(const std::filesystem::path& directory, bool skips_other_users = false);
std::vector<OldFile> old_files_of(const std::filesystem::path& directory, const std::string& object, int member);

// Throws HALYARD_MISMATCH, and names the cure, if that member of the object would start afresh beside its old files.
// An inner loop's name once lacked the steps of the loops around it. From some time in format 2 on it had them, so
// there the files of the bare name may be those of an outer loop that is called the same.
void refuse_old_files(const std::filesystem::path& directory, const std::string& object, int member,
                      bool has_name_of_outer = true);
// The same for a --checkpoint-dir, where not even upgraded ones are read.
void refuse_old_local_files(const std::filesystem::path& directory);

}  // namespace halyard::archive
