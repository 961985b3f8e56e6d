// Moves the parts for which this host answers: those that its ranks are saving, those that they want back, and those of
// live checkpoints that it owns under a new layout.
#pragma once

#include <set>

#include "launcher/store/fetch.h"
#include "launcher/store/spread.h"

namespace halyard::launcher::store {

class Mover {
 public:
  Mover(Context& context, Holdings& holdings) : context_(context), holdings_(holdings), links_(context) {}

  // Spreads a new part, for as long as its checkpoint may be committed.
  void save(std::shared_ptr<Blob> part, bool is_first_step);
  void fail_save(const Checkpoint& checkpoint, Rank rank, std::string reason);
  bool is_saving(const PartId& part) const { return duties_.contains(part); }
  // A fetch goes on for as long as it is asked for before each `poll`.
  const Fetch& fetch(const PartId& part);

  // Acts on a new version of the record.
  void review();
  void handle(Token from, const Acknowledgement& acknowledgement);
  void handle(Token from, const Offer& offer);
  void handle(Token from, Blocks& blocks);
  void handle(Token from, const Working& /*working*/) { links_.note_progress(from), links_.note_taken(from); }
  // The answers of its sender may be queued behind it.
  void note_piece(Token from, const Piece& piece) {
    if (piece.changed > 0) links_.note_progress(from);
  }
  void note_slow_arrival(Token from) { links_.note_blocks(from); }
  // Returns when it should next be called.
  Time poll();

  std::vector<record::SpreadParts> report() const;
  // Says what stands still, in time for the leader to route round it before a save or a restore is given up.
  void add_complaints(record::StoreReport& report) const;

 private:
  // One part that is to be spread under one layout.
  struct Duty {
    Checkpoint checkpoint;
    record::Serial layout = record::kNoSerial;
    bool is_repair = false;
    std::shared_ptr<Blob> new_part;
    bool is_first_step = false;
    bool has_begun = false;  // under any layout
    std::unique_ptr<Spread> spread;
    std::string error;
    std::string drain_error;  // see StoreReport
    bool is_given_up = false;
    Time retry_at = kLongAgo;
  };

  std::vector<record::WorldId> moving_worlds() const;  // as in StoreReport
  void take_on_repair(const record::Saved& saved, record::Serial layout);
  void note_hand_over(const record::Saved& saved);
  bool awaits_other_parts(const Checkpoint& checkpoint) const;
  bool is_rebuilding(record::WorldId world) const;
  Time advance_save(const PartId& part, Duty& duty);
  bool must_stay_on_disk(const CheckpointId& id) const;
  Time advance_repair(const PartId& part, Duty& duty);

  Context& context_;
  Holdings& holdings_;
  Links links_;
  std::set<record::WorldId> handing_over_;  // their new saves wait
  std::set<record::WorldId> exposed_;       // a holder of one of their checkpoints has gone
  std::map<PartId, Duty> duties_;
  std::map<PartId, Fetch> fetches_;
  std::set<PartId> wanted_;
};

}  // namespace halyard::launcher::store
