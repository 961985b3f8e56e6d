// One member's files in a checkpoint directory:
//
//   DIRECTORY/NAME.MEMBER/SEQUENCE-TOKEN-step-STEP.ckpt
//
// Each member has a folder of its own, so that none ever lists the files of thousands of others. A file is written
// under a temporary name, synced, and renamed. There is no commit record: a checkpoint is whole if every member's state
// can be read from it. Any thread may call these methods.
#pragma once

#include <filesystem>

#include "base/function_ref.h"
#include "checkpoint/checkpoint_file.h"

namespace halyard::checkpoint {

class Directory {
 public:
  Directory(std::filesystem::path root, std::string name, Provenance provenance);

  struct Entry {
    GenerationId id;
    std::filesystem::path path;
    bool is_temporary;
  };
  // The member's files, in no order. It makes the folder if that is missing.
  std::vector<Entry> list() const;

  // Throws HALYARD_MISMATCH if one of the files belongs to another program, size or model. Otherwise returns whether
  // they show that some checkpoint was once whole.
  bool inspect(std::span<const Entry> entries) const;
  // Returns null if the file is missing, damaged or another job's.
  std::shared_ptr<Generation> load(const Entry& entry, BufferPool& pool) const;

  // Returns 0 once the file is durable. Otherwise it returns an errno, and has changed no other file.
  int write(const Generation& generation, std::span<const Shard> shards, bool has_predecessor) const;
  // Removes this job's files that `is_obsolete` picks, and never throws.
  void remove(FunctionRef<bool(GenerationId)> is_obsolete) const;

  // Member 0 leaves a marker, and the directory is shared if every member then sees it. None of these throws.
  void leave_marker(uint32_t token) const;
  bool sees_marker(uint32_t token) const;
  void remove_marker() const;

  std::filesystem::path folder_of(Member member) const;
  Member member() const { return provenance_.member; }

  // Where each host has its own directory, a machine may have folders of members that now run elsewhere, since spares
  // change which machine has which index. This machine's members share those out, and it returns this one's share.
  // `machines` has each member's.
  std::vector<Directory> orphans(std::span<const uint64_t> machines) const;

 private:
  bool is_ours(const Provenance& found) const;

  std::filesystem::path root_;
  std::string name_;
  Provenance provenance_;
  std::filesystem::path folder_ = folder_of(provenance_.member);
  bool is_orphan_ = false;  // then the layout of its member's memory is not known here
};

}  // namespace halyard::checkpoint
