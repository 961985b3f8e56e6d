// Reads one checkpoint of format 1 or 2. Each member wrote a file:
//
//   | header | program | description | layout | each shard's label and checksum | the state | the shards |
//
// On local disks the shards are those that it held of other members' states, so a missing file may be made up for.
#pragma once

#include <map>

#include "archive/manifest.h"
#include "archive/old_files.h"
#include "files/old_layout.h"

namespace halyard::files {

class OldCheckpoint {
 public:
  // It passes over files that are damaged. This and `state_of` throw an Error for one that cannot be read.
  explicit OldCheckpoint(const std::vector<archive::OldFile>& files);

  // It has no ranks if every file is damaged.
  const archive::Owner& owner() const { return owner_; }

  bool has_file_of(int member) const;
  // A shard has only the digest of its state's layout. So it makes up for a missing file only if another member's
  // layout is the same.
  std::optional<OldState> state_of(int member) const;

  // These are laid out as in the files.
  struct Label {
    uint64_t id;
    uint64_t step;
    uint64_t bytes;
    uint64_t layout;    // the digest of its text, without the grids' blocks
    uint64_t checksum;  // of the state
    int32_t data_shards;
    int32_t parity_shards;

    size_t shard_bytes() const { return (bytes / (data_shards * kCacheLine) + 1) * kCacheLine; }
  };
  struct ShardLabel {
    Label state;
    int32_t owner;
    int32_t index;
    uint64_t checksum;
  };

 private:
  struct Extent {
    std::filesystem::path file;
    size_t offset;
    size_t bytes;
    uint64_t checksum;

    std::optional<Bytes> read() const;
  };
  struct Sources {
    Label label{};
    std::optional<std::string> layout;
    std::vector<Extent> states;
    std::multimap<int, Extent> shards;  // by index

    std::optional<Bytes> read() const;
  };

  void add(const std::filesystem::path& path);

  int format_ = 0;
  archive::Owner owner_;
  std::map<int, Sources> members_;
  std::map<uint64_t, std::string> layouts_;  // by Label::layout
};

}  // namespace halyard::files
