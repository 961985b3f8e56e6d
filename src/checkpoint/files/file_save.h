// One save's work on the program's files. The program's thread has flushed them and taken their lengths. What takes
// time is left for the background: reading their new bytes, and syncing.
#pragma once

#include <vector>

#include "checkpoint/files/declared/declared_save.h"
#include "checkpoint/files/seen_files.h"

namespace halyard::checkpoint {

struct FileSave {
  FileNotes notes;
  size_t notes_bytes = 0;
  DeclaredSave declared;
  std::vector<SeenFile> others;
  bool has_closed_any = false;  // of the declared files
  bool has_written_anothers = false;
  bool has_removed_anothers = false;  // in a step; that may be one which another member has closed
  int error = 0;                      // an errno
  std::string warning;                // of what a restart would do

  // Fills in the digests. When it returns with no `error`, the files and their names survive a loss of power. It
  // throws only what `check` does.
  void complete(FunctionRef<void()> check);
  // The declared files' notes, and then the others'.
  Bytes encode_notes() const;
};

}  // namespace halyard::checkpoint
