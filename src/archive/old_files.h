// Recognizes the checkpoint files of formats 1 and 2 by their names, so that no job starts afresh beside them:
//
//   DIRECTORY/NAME.MEMBER/SEQUENCE-...-step-STEP.ckpt
//
// Only `halyard checkpoint upgrade` reads them. It keeps them, and notes in the object's new folder which it has seen.
// Each function throws std::system_error if a folder cannot be read.
#pragma once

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
  // One that ends in .tmp may be torn, and the other members may not have written theirs.
  bool is_finished() const { return path.extension() != ".tmp"; }
  // An empty file, which says that the member then left this machine, and its group went on.
  bool is_farewell() const { return path.extension() == ".left"; }
  std::string name_of_note() const { return "upgraded-" + checkpoint(); }
  bool is_upgraded_in(const std::filesystem::path& directory) const;
};

// Of every object. A directory that is missing has none.
std::vector<OldFile> old_files_in(const std::filesystem::path& directory);
std::vector<OldFile> old_files_of(const std::filesystem::path& directory, const std::string& object, int member);

// Throws HALYARD_MISMATCH, and names the command, if one of them is finished and has not been upgraded.
void refuse_old_files(const std::filesystem::path& directory, const std::vector<OldFile>& files);

}  // namespace halyard::archive
