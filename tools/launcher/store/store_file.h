// The files in --checkpoint-dir. Each is a whole part, a shard or a receipt, and says so itself:
//
//   | the part or shard | a sealed block with its label and the digest of each 16 KiB | that block's length, 8 bytes |
//
// journal/the-store.md has the format. Each function throws std::system_error if the system refuses.
#pragma once

#include "base/private_files.h"
#include "launcher/store/medium.h"

namespace halyard::launcher::store {

// Each launcher has a folder of its own, whose name begins so.
constexpr std::string_view kFolderPrefix = "store-";
// It keeps this file of its folder locked.
constexpr const char* kLockName = "lock";
// A file has this ending until it is whole and synced.
constexpr std::string_view kUnfinishedEnding = ".new";

// A new field goes at the end. A reader gives those that a file lacks their defaults, and ignores those it does not
// know.
struct Trailer {
  Label label;
  std::optional<record::Receipt> receipt;
  std::vector<uint64_t> digests;
  Token writer = kNoToken;
  HALYARD_FIELDS(label, receipt, digests, writer)
};

// All that follows the part or shard in its file.
Bytes encode_trailer(const Trailer& trailer);
// The bytes are empty if the file cannot have such a block.
struct LastBlock {
  size_t offset = 0;
  Bytes bytes;
};
LastBlock read_last_block(const Fd& file);
// Nothing if it is damaged.
std::optional<Trailer> read_trailer(const Fd& file);
// Reads all of the file's part or shard.
bool has_its_digests(const Fd& file, const Trailer& trailer);

// Where a launcher's files go, and what it writes in each.
struct StoreFolder {
  Folder folder;
  std::string directory;  // for messages
  Token writer = kNoToken;
};

// It holds a descriptor only while it is being written, since a large job's host has hundreds of files.
class StoreFile final : public Space {
 public:
  StoreFile(const StoreFolder& place, std::string name) : place_(place), name_(std::move(name)) {}
  StoreFile(const StoreFile&) = delete;
  ~StoreFile() override;

  const std::string& name() const { return name_; }
  // Begins the file, with room for so many bytes before its trailer. Unless it `stays_cached`, a large one leaves
  // the cache as it is written.
  void create(uint64_t bytes, bool stays_cached = true);
  void finish(const Trailer& trailer);

  bool on_disk() const override { return true; }
  ByteView read(uint64_t offset, size_t bytes, Bytes& buffer) const override;
  void write(uint64_t offset, ByteView bytes) override;
  void seal(const Label& label, const std::vector<uint64_t>& digests) override {
    finish({label, std::nullopt, digests, place_.writer});
  }
  void remove() override;
  void drop_cache() const override;
  Fd share() const override;

 private:
  [[noreturn]] void fail_to_write(const std::system_error& error) const;
  void read_trailer_back() const;

  const StoreFolder& place_;
  std::string name_;
  std::string unfinished_name_;
  Fd unfinished_;
  uint64_t bytes_ = 0;
  bool stays_cached_ = true;
  off_t written_out_ = 0;  // the disk has been asked to write all before this
};

}  // namespace halyard::launcher::store
