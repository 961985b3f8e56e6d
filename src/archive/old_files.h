// Recognizes the checkpoint files of formats 1 and 2 by their names, so that no job starts afresh beside them:
//
//   DIRECTORY/NAME.MEMBER/SEQUENCE-...-step-STEP.ckpt
//
// Only `halyard checkpoint upgrade` reads them. It keeps them, and notes in the object's new folder which it has seen.
// Each function throws std::system_error if a folder cannot be read.
#pragma once

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

namespace halyard::archive {

struct OldFile {
  std::filesystem::path path;
  std::string object;  // its name
  int member = 0;

  // It is the same for every member's file of one checkpoint.
  std::string checkpoint() const { return path.stem(); }
  bool has_format_1() const { return std::ranges::count(checkpoint(), '-') == 3; }  // SEQUENCE-TOKEN-step-STEP
  // One that ends in .tmp may be torn, and the other members may not have written theirs.
  bool is_finished() const { return path.extension() != ".tmp"; }
  // An empty file, which says that the member then left this machine, and its group went on.
  bool is_farewell() const { return path.extension() == ".left"; }
  std::string name_of_note() const { return "upgraded-" + checkpoint(); }
  bool is_upgraded_in(const std::filesystem::path& directory) const;
};

// Of every object. A directory that is missing has none.
std::vector<OldFile> old_files_in(const std::filesystem::path& directory, bool skips_other_users = false);
std::vector<OldFile> old_files_of(const std::filesystem::path& directory, const std::string& object, int member);

// Throws HALYARD_MISMATCH, and names the cure, if that member of the object would start afresh beside its old files.
void refuse_old_files(const std::filesystem::path& directory, const std::string& object, int member);
// The same for a --checkpoint-dir, where not even upgraded ones are read.
void refuse_old_local_files(const std::filesystem::path& directory);

}  // namespace halyard::archive
