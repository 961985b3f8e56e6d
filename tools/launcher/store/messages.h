// What stores say to each other. Each question is repeated until it is answered, and may be answered twice.
#pragma once

#include "launcher/store/medium.h"

namespace halyard::launcher::store {

// The most blocks that one message carries, unless it is a piece of a large shard.
constexpr uint64_t kMostBlocksInMessage = 16;

// Some blocks of a shard, for its holder. With none, it only asks how far the holder has come.
struct Piece {
  Label label;
  record::Serial layout = 0;
  uint32_t round = 0;  // how often the sender has gone back
  uint64_t first = 0;
  uint16_t unchanged = 0;  // so many blocks are as in the checkpoint `base`; they lie in one chunk
  std::optional<record::Stamp> base;
  uint16_t changed = 0;  // these follow them, in `bytes`
  ByteView bytes;
  std::shared_ptr<const Bytes> message;  // in which `bytes` lie, once it has arrived
  HALYARD_FIELDS(label, layout, round, first, unchanged, base, changed, bytes)
};

// A holder that has acknowledged every block keeps the shard for as long as it could be committed under `layout`.
struct Acknowledgement {
  enum class Gap : uint8_t { kNone, kLostPiece, kNoBase };

  ShardId id;
  record::Serial layout = 0;
  uint32_t round = 0;
  uint64_t blocks = 0;  // how many it has
  Gap gap = Gap::kNone;
  bool on_disk = false;
  std::string disk_error;
  std::string error;  // why it cannot hold the shard at all
  HALYARD_FIELDS(id, layout, round, blocks, gap, on_disk, disk_error, error)
};

struct Search {
  PartId part;
  HALYARD_FIELDS(part)
};

// Answers a search, once for each shard of the part that is here.
struct Offer {
  Label label;
  HALYARD_FIELDS(label)
};

// With a count of zero, it only asks for an answer behind those that are on their way.
struct ReadBlocks {
  ShardId id;
  uint64_t first = 0;
  uint32_t count = 0;
  uint64_t number = 0;  // it rises with each question of one store
  HALYARD_FIELDS(id, first, count, number)
};

struct Blocks {
  ShardId id;
  uint64_t first = 0;
  std::optional<Bytes> bytes;  // nothing if the shard has gone, or is damaged
  uint64_t number = 0;         // the question's
  HALYARD_FIELDS(id, first, bytes, number)
};

// From the launcher of a store that cannot answer yet, because it is busy with a disk that makes progress. Also from a
// store that is still receiving a piece, or blocks behind which pieces may be queued.
struct Working {
  HALYARD_FIELDS()
};

// Some blocks of a file that a leaving host hands on as it is, or a receipt, a note or a tenant. With no blocks, it
// only asks how far the heir has come.
struct HandedFile {
  uint32_t attempt = 0;  // an heir that fails drops all that it has of this one
  uint64_t number = 0;   // it rises with each answer
  Label label;
  std::optional<record::Receipt> receipt;
  Token writer = kNoToken;  // of the receipt; without one, a tenant of the disk
  std::string note;         // its name; `bytes` are all of it
  uint64_t first = 0;
  uint32_t count = 0;
  Bytes bytes;
  HALYARD_FIELDS(attempt, number, label, receipt, writer, note, first, count, bytes)
};

struct Taken {
  uint64_t number = 0;
  uint64_t blocks = 0;  // how many it has; with all of them, the file is synced
  std::string error;
  HALYARD_FIELDS(number, blocks, error)
};

using Body = std::variant<Piece, Acknowledgement, Search, Offer, ReadBlocks, Blocks, Working, HandedFile, Taken>;

}  // namespace halyard::launcher::store
