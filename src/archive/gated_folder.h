// A folder that only its latest writer can change.
//
// A writer makes an empty folder in it, its *gate*, and removes those of earlier writers. It makes and removes files
// only by paths that lead through its gate, as in GATE/../FILE. So the file system itself refuses a writer that has
// been superseded, wherever that was paused. The last gate stays when its job ends, for the sake of writers that wake
// later.
//
// The folder is found by its path at each call, so it may be moved. Each call may throw std::system_error.
#pragma once

#include "archive/durable_files.h"
#include "archive/ticket.h"

namespace halyard::archive {

constexpr std::string_view kGate = "writer";  // a Ticket's kind; its number is the run
// An empty file, which needs no block, stands for a gate that a full disk has refused. So no later job takes a lower
// run.
constexpr std::string_view kNoGate = "gateless";

// Throws the std::system_error of a process whose place a later one has taken.
[[noreturn]] void throw_superseded();

// Names the mount on which the folder is, or would be made.
uint64_t nearest_mount(std::filesystem::path folder);

class GatedFolder {
 public:
  explicit GatedFolder(std::filesystem::path path) : path_(std::move(path)) {}

  const std::filesystem::path& path() const { return path_; }

  // Makes the folder if it is missing, and fences its earlier writers. On a full disk it does that without a gate of
  // its own, so that a job can still resume there.
  void enter(const Ticket& writer);
  // False if it may `enter` again: the disk was full, or the folder has been removed. It throws if it has been
  // superseded, or the folder's file system is no longer mounted.
  bool has_gate();

  void write(const std::string& name, ByteView contents) const;
  // Syncs a file whose writer may have failed before it could.
  void sync(const std::string& name) const;
  void remove(const std::string& name) const;

 private:
  void require_no_successor(std::span<const std::string> names) const;
  std::filesystem::path through_gate(const std::string& name) const { return writer_.name(kGate) + "/../" + name; }

  std::filesystem::path path_;
  Ticket writer_;
  uint64_t mount_ = 0;  // on which the folder was last seen
};

}  // namespace halyard::archive
