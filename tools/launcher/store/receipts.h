// A store's notes that checkpoints were committed, and on which disks. Without those a later job could not
// tell a checkpoint that it misses from one whose writing was cut short.
#pragma once

#include "launcher/store/context.h"

namespace halyard::launcher::store {

// The ranks must come in order.
void add_shard(std::vector<record::HeldShards>& held, Rank rank, Shard shard);

class Receipts {
 public:
  explicit Receipts(Context& context) : context_(context) {}

  void inherit(const Checkpoint& checkpoint, bool same_command, const record::Receipt& receipt,
               std::unique_ptr<Space> file);
  // The inherited ones that the leader may still need.
  std::vector<record::Finding> findings() const;

  // These follow each new version of the record.
  void write_new(Disk& disk);
  void drop_old();
  void remove(const CheckpointId& id);

  // When `write_new` is to be called again, since it has failed.
  Time retry_at() const { return retry_at_; }
  // Why it has.
  const std::string& error() const { return error_; }
  bool has_any_of_lineage(const Checkpoint& checkpoint) const;

 private:
  struct Filed {
    Checkpoint checkpoint;
    record::Receipt receipt;
    std::unique_ptr<Space> file;
    bool inherited = false;
    bool same_command = true;
    bool judged = false;         // whether the job has passed it over
    std::vector<Token> keepers;  // when it was written

    bool is_of_own_copy() const { return receipt.is_of_copy && !inherited; }
  };

  record::Receipt receipt_for(const record::Saved& saved) const;
  void write(Disk& disk, const record::Saved& saved, uint64_t run, bool is_of_copy);
  void warn_if_passed_over(Filed& filed);

  Context& context_;
  std::multimap<std::pair<record::WorldId, record::ObjectId>, Filed> filed_;
  Time retry_at_ = kNever;
  std::string error_;
};

}  // namespace halyard::launcher::store
