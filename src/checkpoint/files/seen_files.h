// The undeclared files that the process has open for writing, as a flush leaves them.
#pragma once

#include <span>
#include <vector>

#include "checkpoint/files/file_notes.h"
#include "checkpoint/files/flush.h"

namespace halyard::checkpoint {

struct SeenFile {
  std::string name;
  int descriptor = -1;
  struct stat facts {};
  uint64_t offset = 0;
  FileNote note;
  bool is_only_synced = false;  // whoever started the process looks after it
};
// One for each file, however often it is open.
std::vector<SeenFile> see_files(std::span<const Output> outputs);
std::optional<SeenFile> see_closed_file(const std::string& name);
// The kernel's files, Python's compiled modules, the user's caches, and the folders that MPI's launcher has made for
// it.
bool is_no_output(const std::string& path);
// The database that SQLite keeps this file beside, and that it belongs to, or empty.
std::string database_of(const std::string& name);
// Where libraries keep shared memory. A job on a node with no disk may keep its output there too.
bool may_be_shared_memory(const std::string& path);

}  // namespace halyard::checkpoint
