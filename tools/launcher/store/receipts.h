// A store's notes that checkpoints were committed, and on which disks. Without those a later job could not
// tell a checkpoint that it misses from one whose writing was cut short.
#pragma once

#include "launcher/store/choice_notes.h"
#include "launcher/store/retention.h"

namespace halyard::launcher::store {

// The ranks must come in order.
void add_shard(std::vector<record::HeldShards>& held, Rank rank, Shard shard);

class Receipts {
 public:
  struct Filed {
    Checkpoint checkpoint;
    record::Receipt receipt;
    Token writer = kNoToken;
    std::unique_ptr<Space> file;
    bool inherited = false;      // from an earlier launcher, or from a host that has left
    bool judged = false;         // whether the job has passed it over
    std::vector<Token> keepers;  // when it was written

    bool is_intent() const { return receipt.kind == record::Receipt::Kind::kIntent; }
    // It is this launcher's, and stands beside the one that counts.
    bool is_own_extra() const { return receipt.kind != record::Receipt::Kind::kCommit && !inherited; }
  };
  using All = std::multimap<std::pair<record::WorldId, record::ObjectId>, Filed>;

  explicit Receipts(Context& context) : context_(context) {}

  void inherit(const Checkpoint& checkpoint, const record::Receipt& receipt, Token writer, std::unique_ptr<Space> file);
  void inherit_choices(const Disk& disk) { choices_.read(disk); }
  // Writes another host's, unless it is here already. Throws if the disk refuses.
  void adopt(Disk& disk, const Checkpoint& checkpoint, const record::Receipt& receipt, Token writer);
  // The inherited ones that the leader may still need.
  std::vector<record::Finding> findings() const;
  const All& all() const { return filed_; }

  // These follow each new version of the record.
  void write_new(Disk& disk);
  void drop_old();
  void remove(const CheckpointId& id, Removal why);

  // When `write_new` is to be called again, since it has failed.
  Time retry_at() const { return retry_at_; }
  // Why it has.
  const std::string& error() const { return error_; }
  // Of that checkpoint, or of an ancestor or a descendant of it that is no ancestor of the job's own.
  bool has_any_of_branch(const Checkpoint& checkpoint) const;

 private:
  record::Receipt receipt_for(const record::Saved& saved, record::Serial serial) const;
  void write(Disk& disk, const record::Saved& saved, record::Serial layout, uint64_t run, record::Receipt::Kind kind);
  void replace(Disk& disk, Filed filed);
  void warn_if_passed_over(Filed& filed);

  Context& context_;
  All filed_;
  ChoiceNotes choices_{context_};
  Time retry_at_ = kNever;
  std::string error_;
};

}  // namespace halyard::launcher::store
