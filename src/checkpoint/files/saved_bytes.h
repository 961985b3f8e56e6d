// What the undeclared files held at the save, as a restore finds them. If the program then writes one anew with just
// those bytes, it has taken the file back by itself.
#pragma once

#include <set>

#include "checkpoint/files/file_notes.h"

namespace halyard::checkpoint {

class SavedBytes {
 public:
  void remember(const std::string& name, const FileNote& note);
  std::map<std::string, FileNote> rewritten_among(const std::set<std::string>& names) const;

 private:
  std::map<std::string, std::pair<FileNote, uint64_t>> files_;  // with a digest
  uint64_t bytes_ = 0;
};

}  // namespace halyard::checkpoint
