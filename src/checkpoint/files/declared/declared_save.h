// One save's work on the declared files. The program's thread has flushed them and taken their lengths. What takes
// time is left for the background: reading their new bytes, and syncing.
#pragma once

#include <memory>
#include <vector>

#include "checkpoint/files/declared/contents.h"

namespace halyard::checkpoint {

// A file that a save only syncs. The descriptor is as old as the writes, so that it learns of every one that fails.
class SyncedFile {
 public:
  SyncedFile(Fd file, std::string folder) : file_(std::move(file)), folder_(std::move(folder)) {}

  const Fd& file() const { return file_; }
  // Returns 0 or an errno, which stays until `forget_error`.
  int sync();
  void forget_error() { error_ = 0; }

 private:
  const Fd file_;
  const std::string folder_;
  std::atomic<int> error_ = 0;
  std::mutex mutex_;  // so that none relies on another's sync that is about to fail
  bool is_name_synced_ = false;
};

struct DeclaredSave {
  struct Open {
    std::string name;
    std::shared_ptr<Contents> contents;
    bool is_in_doubt = false;
  };

  DeclaredNotes notes;
  std::vector<Open> open;
  std::vector<std::shared_ptr<SyncedFile>> others;
  std::set<std::string> folders;  // in which the program has renamed or removed a closed file
  int error = 0;                  // an errno
  std::string warning;            // of what a restart would do

  // Fills in the digests. When it returns with no `error`, the files and their names survive a loss of power. It
  // throws only what `progress` does.
  void complete(Progress progress);
};

}  // namespace halyard::checkpoint
