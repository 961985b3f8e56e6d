// One member's access to a checkpoint directory:
//
//   DIRECTORY/NAME.lock                            locked by every member of the one group that may write
//   DIRECTORY/NAME.MEMBER/FILE                     see bootstrap/checkpoint_file_name.h
//   DIRECTORY/NAME.MEMBER/writer-GROUP-INCARNATION an empty folder, the *gate*
//
// Each member has a folder of its own, so that none ever lists the files of thousands of others. A process creates,
// renames and removes files only by paths that lead through its gate, as in GATE/../FILE, and its replacement takes the
// gate away. So the file system itself refuses a superseded incarnation, wherever that was paused.
//
// Any thread may call these methods.
#pragma once

#include <filesystem>
#include <mutex>

#include "base/function_ref.h"
#include "base/private_files.h"
#include "bootstrap/checkpoint_file_name.h"
#include "checkpoint/checkpoint_file.h"
#include "checkpoint/exchange_note.h"

namespace halyard::checkpoint {

class Directory {
 public:
  struct Writer {
    uint64_t group;  // a digest of the job's id and the group's ranks
    Incarnation incarnation;
  };

  Directory(std::filesystem::path root, std::string name, Provenance provenance, Writer writer);
  Directory(const Directory&) = delete;
  ~Directory();

  const Provenance& provenance() const { return provenance_; }
  std::filesystem::path folder_of(Member member) const;

  // Makes the member's folder, takes the lock, and fences the folder's earlier writers. It returns 0 or an errno:
  // EBUSY if another job or group has the lock, ESTALE if this process has been superseded, and ENODEV if the path no
  // longer leads to the file system that had the gate.
  int claim();
  // How many parts the path of the mount point has that the member's folder lies under. It throws std::system_error.
  int mount_depth() const;

  // The members whose folders this one looks after, itself first. Where each host has its own directory, a machine may
  // have folders of members that now run elsewhere, and its members share those out. `machines` has each member's, or
  // is empty for a shared directory. This and the next throw HALYARD_NO_RESOURCES if the directory cannot be read.
  std::vector<Member> members_in_care(std::span<const uint64_t> machines) const;
  std::vector<std::string> list(Member member) const;
  // Returns nothing if the file is damaged, and throws std::system_error if it cannot be read.
  std::optional<CheckpointFile> open(Member member, std::string_view file) const;

  // Returns 0 once the file is durable. Otherwise it returns an errno, and has changed no other file.
  int write(const FileName& name, const Generation& generation, std::span<const Shard> shards);
  // None of the rest throws. A failure to mark a file leaves one that a restore can still use.
  void mark_saved(const FileName& name) const;
  void note_departure(const FileName& name) const;
  void note_exchanges(const ExchangeNote& note) const;
  // Removes those of the lineage's files that `is_obsolete` picks, and their notes. `machines` is as above.
  void remove(uint64_t lineage, std::span<const uint64_t> machines,
              FunctionRef<bool(const FileName&)> is_obsolete) const;

  // Member 0 leaves a marker, and the directory is shared if every member then sees it.
  void leave_marker(uint32_t token) const;
  bool sees_marker(uint32_t token) const;
  void remove_marker() const;

 private:
  Fd take_lock() const;
  void take_gate(const Folder& folder);
  bool supersedes_this_writer(std::string_view name) const;
  std::filesystem::path through_gate(Member member, std::string_view file) const;
  [[noreturn]] void fail_unusable(Member member, const std::system_error& error) const;

  const std::filesystem::path root_;
  const std::string name_;
  const Provenance provenance_;
  const Writer writer_;
  const std::filesystem::path folder_ = folder_of(provenance_.member);
  const std::filesystem::path gate_;  // relative to `folder_`, as are the paths through it
  const std::filesystem::path path_of_gate_;

  std::mutex claim_mutex_;
  Fd lock_;
  bool had_gate_ = false;
  dev_t device_ = 0;  // on which the gate was last seen
};

}  // namespace halyard::checkpoint
