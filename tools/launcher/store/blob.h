// One shard or whole part in a store, with a checksum for each block. It is filled in order, and then never changes.
#pragma once

#include "launcher/store/medium.h"

namespace halyard::launcher::store {

// How many steps the store has made with its blobs and files. Any thread may ask.
uint64_t operations_so_far();
void count_operation();

class Blob {
 public:
  // `digests` are those of the blocks that `space` already has.
  Blob(const Label& label, std::unique_ptr<Space> space, std::vector<uint64_t> digests = {})
      : label_(label), space_(std::move(space)), digests_(std::move(digests)) {}
  // Takes a part that a rank has written, and works out its checksum.
  static std::shared_ptr<Blob> of_part(const Label& label, std::unique_ptr<Space> space);

  const Label& label() const { return label_; }
  Space& space() const { return *space_; }
  const std::vector<uint64_t>& digests() const { return digests_; }
  uint64_t blocks() const { return digests_.size(); }
  bool is_complete() const { return blocks() == label_.blocks(); }
  // Why it is in memory, though the store has a disk.
  const std::string& disk_error() const { return disk_error_; }
  void set_disk_error(std::string error) { disk_error_ = std::move(error); }

  // If the disk refuses, the blob moves to `memory`. If this throws, the blob is of no more use.
  void append(ByteView bytes, uint64_t count, Memory& memory);
  // Appends the next blocks of `base` if that needs no copy, and returns whether it has.
  bool append_shared(const Blob& base, uint64_t count);
  // These two throw Unreadable if a block is damaged. The second begins where a read has last failed.
  ByteView read(uint64_t first, uint64_t count, Bytes& buffer) const;
  void verify() const;
  // Throws Unreadable likewise, and another error if there is no memory.
  std::shared_ptr<Blob> copy_in(Memory& memory) const;
  // For a blob that has just been verified: only what comes from a disk is checked again.
  ByteView read_again(uint64_t first, uint64_t count, Bytes& buffer) const;

 private:
  ByteView read_unchecked(uint64_t first, uint64_t count, Bytes& buffer) const;
  void add_digests(ByteView bytes, uint64_t count);
  void check_if_complete() const;
  std::unique_ptr<Space> copy_blocks(Memory& memory, uint64_t count) const;

  Label label_;
  std::unique_ptr<Space> space_;
  std::vector<uint64_t> digests_;
  std::string disk_error_;
  mutable std::pair<uint64_t, uint64_t> failed_read_{};  // its first block, and its count
};

}  // namespace halyard::launcher::store
