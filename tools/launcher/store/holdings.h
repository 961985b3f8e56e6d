// The shards and whole parts that one store holds. It takes them from other stores, hands them out, and lets them go
// when the record allows.
#pragma once

#include "archive/finish_marks.h"
#include "launcher/store/blob.h"
#include "launcher/store/context.h"
#include "launcher/store/receipts.h"

namespace halyard::launcher::store {

class Holdings {
 public:
  // `disk` may be null.
  Holdings(Context& context, Memory& memory, Disk* disk)
      : context_(context), memory_(memory), disk_(disk), receipts_(context) {}

  Memory& memory() const { return memory_; }
  bool has_disk() const { return disk_ != nullptr; }
  // Of the parts that it has whole, in the largest checkpoint of each object.
  uint64_t own_bytes() const;
  uint64_t shard_bytes() const;  // that have arrived

  // Acts on a new version of the record.
  void review();
  // Tries again the files that could not be read. Returns when it should next be called.
  Time poll();
  // Says what the disk held at the start.
  void add_to(record::StoreReport& report) const;

  // Null unless it is complete.
  std::shared_ptr<Blob> find(const ShardId& id) const;
  // Also null if it is damaged.
  std::shared_ptr<Blob> find_verified(const ShardId& id);
  // The same, for a rank. A file is checked as it is copied to memory, so that it is read only once. If the launcher
  // has no memory for that, the rank gets the file.
  std::shared_ptr<Blob> load(const PartId& part);
  // An empty blob, on the disk if that has room. It is not held yet.
  std::shared_ptr<Blob> allocate(const Label& label);
  // Returns false if the disk has not given back what was written. `blob` is then a new and empty one, in memory.
  bool append(std::shared_ptr<Blob>& blob, ByteView bytes, uint64_t count);
  // It takes the place of any copy but a complete one on the disk.
  void keep(std::shared_ptr<Blob> blob);

  // What follows is for Handover.
  const Receipts& receipts() const { return receipts_; }
  const std::set<Token>& tenants() const { return tenants_; }
  // Of the files on the disk, whether they can be read or not.
  std::vector<Label> files() const;
  // Those of which not even the label can be read.
  const std::map<CheckpointId, record::Finding>& unreadable() const { return unreadable_; }
  std::optional<ByteView> read_blocks(const ShardId& id, uint64_t first, uint64_t count, Bytes& buffer);
  // Throws if there is none.
  Disk& usable_disk() const;
  // For a file of another host's. Returns null if the disk has it already. These four throw if the disk refuses.
  std::shared_ptr<Blob> allocate_for_other(const Label& label);
  void adopt(std::shared_ptr<Blob> blob);
  void adopt(const Checkpoint& checkpoint, const record::Receipt& receipt, Token writer);
  void adopt_tenant(Token tenant);
  // Undoes the first of those, while the other host still has the file.
  void give_back(const ShardId& id);

  void handle(Token from, const Piece& piece);
  void handle(Token from, const Search& search);
  void handle(Token from, const ReadBlocks& read);

 private:
  struct Held {
    std::shared_ptr<Blob> blob;
    bool inherited = false;  // from an earlier launcher, or from a host that has left
    bool verified = true;
    bool is_unconfirmed = false;                // a repair has made it, and has not been committed on the disks
    record::Serial layout = record::kNoSerial;  // under which it was last taken
  };

  void open_disk();
  Time retry_unreadable();
  Held newly_held(std::shared_ptr<Blob> blob) const;
  std::optional<Removal> reason_to_drop(const Held& held) const;
  void drop(const Held& held, Removal why) const;
  bool is_wanted_of_latest(const Held& held, const record::Saved& saved) const;
  size_t bytes_on_disk(const CheckpointId& id) const;
  void remove_fallback(const CheckpointId& next);
  void remove_fallbacks_of_ended_loops(record::WorldId world);
  void remove_superseded(const CheckpointId& fallback);
  void make_room_for(const CheckpointId& id);
  void try_disk_again(const Blob& blob);
  Acknowledgement::Gap take(const Piece& piece, std::shared_ptr<Blob>& blob);
  void inherit(std::shared_ptr<Blob> blob);
  void set_aside(const ShardId& id, const std::runtime_error& error);

  Context& context_;
  Memory& memory_;
  Disk* disk_;
  bool opened_ = false;
  uint64_t least_run_ = 0;
  std::vector<Token> released_;        // the draining hosts on which no checkpoint counts any more
  archive::FinishMarks finish_marks_;  // among the notes that the disk had at first
  std::string open_error_;
  bool has_old_files_ = false;
  std::map<CheckpointId, record::Finding> unreadable_;
  std::set<Token> tenants_;
  std::set<CheckpointId> of_other_size_;  // see Finding::fits_other_size
  record::Serial serial_at_opening_ = record::kNoSerial;
  bool has_lacked_room_ = false;
  // The disk has not given back what was written of this one, so the rest of it is kept in memory.
  CheckpointId distrusted_;
  bool has_failed_a_read_ = false;  // so each new file is read back whole, and not only its label
  std::map<ShardId, Held> held_;
  std::map<ShardId, Held> aside_;  // files that could not be read
  Time retry_at_ = kLongAgo;
  Time retried_at_ = kNever;  // until the next poll has shown how long that took
  Receipts receipts_;
};

}  // namespace halyard::launcher::store
