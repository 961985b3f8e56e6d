// Where a store keeps bytes. It is all the I/O that the bookkeeping needs, so a simulator can stand in for it. Whatever
// fails throws a std::runtime_error.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <stdexcept>

#include "base/handles.h"
#include "launcher/record/catalog/catalog.h"
#include "launcher/store/code.h"

namespace halyard::launcher::store {

using record::Checkpoint;
using record::CheckpointId;

struct PartId {
  CheckpointId checkpoint;
  Rank rank = 0;
  HALYARD_FIELDS(checkpoint, rank)
  auto operator<=>(const PartId&) const = default;
};

struct ShardId {
  PartId part;
  Shard shard;
  HALYARD_FIELDS(part, shard)
  auto operator<=>(const ShardId&) const = default;
};

// A shard's entry in the manifest, which travels and is stored with it.
struct Label {
  Checkpoint checkpoint;
  Rank rank = 0;
  Shard shard;
  uint64_t part_bytes = 0;
  uint64_t checksum = 0;  // of the part: the digest of its blocks' digests
  HALYARD_FIELDS(checkpoint, rank, shard, part_bytes, checksum)

  ShardId id() const { return {{checkpoint.id, rank}, shard}; }
  uint64_t blocks() const { return stripes_of(part_bytes, shard.data); }
  uint64_t bytes(uint64_t first_blocks = UINT64_MAX) const { return shard_bytes(part_bytes, shard, first_blocks); }
};

// A disk has not given back what was written to it.
struct Unreadable : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// A disk has files that only `halyard checkpoint upgrade` reads.
struct OldFormat : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Room for one shard.
class Space {
 public:
  virtual ~Space() = default;

  virtual bool on_disk() const = 0;
  // The result may lie in `buffer`.
  virtual ByteView read(uint64_t offset, size_t bytes, Bytes& buffer) const = 0;
  virtual void write(uint64_t offset, ByteView bytes) = 0;
  // In place of a write, takes that chunk of `other` with no copy. Returns false if it cannot.
  virtual bool share_chunk(uint64_t /*chunk*/, const Space& /*other*/) { return false; }
  // From now on the shard outlives this object, and a loss of power. Throws Unreadable if its label cannot be read
  // back.
  virtual void seal(const Label& /*label*/, const std::vector<uint64_t>& /*digests*/) {}
  // Undoes that. It does not throw.
  virtual void remove() {}
  // The next reads are to come from the disk itself.
  virtual void drop_cache() const {}
  // A file that begins with a whole part's bytes, for a rank.
  virtual Fd share() const = 0;
};

class Memory {
 public:
  virtual std::unique_ptr<Space> allocate(const Label& label) = 0;

 protected:
  ~Memory() = default;
};

class Disk {
 public:
  // A shard or a receipt that an earlier launcher has left. A receipt's label names only the checkpoint.
  struct Found {
    Label label;
    std::vector<uint64_t> digests;
    std::optional<record::Receipt> receipt;
    Token writer = kNoToken;
    std::unique_ptr<Space> file;
  };
  struct Contents {
    uint64_t least_run = 0;  // above that of any job that has begun earlier, as far as the calendar can tell
    std::vector<Found> found;
    std::map<CheckpointId, record::Finding> unreadable;
    std::set<Token> tenants;  // the earlier launchers that have held checkpoints here
    std::vector<std::string> warnings;
  };

  // It is called once, before the others.
  virtual Contents open(JobId job, HostIndex index) = 0;
  virtual std::unique_ptr<Space> allocate(const Label& label) = 0;
  // Makes this launcher one of the next one's `tenants`, though it has written no file. It does not throw.
  virtual void note_tenancy() = 0;
  // The same for one whose files have been handed on to this disk. It throws if the disk refuses.
  virtual void add_tenant(Token launcher) = 0;
  // It takes the place of the receipt `replaced`, if any, so that no crash leaves both. The result can only be removed.
  // `writer` is the launcher that vouches for it, and becomes one of the next one's `tenants`.
  virtual std::unique_ptr<Space> write_receipt(const Checkpoint& checkpoint, const record::Receipt& receipt,
                                               const Space* replaced, Token writer) = 0;

  // The small files that say more of its checkpoints, by their names: that a job has finished, that two commands are
  // the same work, what the user has chosen, and which tasks are done.
  virtual std::map<std::string, Bytes> notes(bool with_done_tasks) const = 0;
  // One that is there already stays.
  virtual void add_note(const std::string& name, ByteView bytes) = 0;

 protected:
  ~Disk() = default;
};

}  // namespace halyard::launcher::store
