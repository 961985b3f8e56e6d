// A process that must go while it still runs leaves its part of the checkpoints with its launcher, which keeps that
// until a later incarnation has saved. A restore that finds too few shards asks for those parts. So neither an eviction
// nor a move uses up any of the losses that a checkpoint survives.
//
// The invariant: once a process has handed over, it votes for no save whose part it has not handed over too. A group
// cannot save without a member, so no checkpoint is newer than the newest that a member's last incarnation has left.
#pragma once

#include "bootstrap/left_part.h"
#include "checkpoint/session.h"
#include "checkpoint/store.h"

namespace halyard::checkpoint {

// What one checkpoint object would leave. Any thread may call it.
class HandOver {
 public:
  HandOver(const Group& group, const Options& options);
  HandOver(const HandOver&) = delete;
  ~HandOver();

  // Whether it has a directory, and its group ran on this machine alone when it was made.
  bool has_only_folder() const { return !only_folder_.empty(); }
  void on_restored(const Store& store, const Session& session, halyard_origin origin);
  // Before the vote. The generation's snapshot and shards no longer change. It throws if it should leave them, and
  // cannot.
  void on_spread(const std::shared_ptr<const Generation>& generation);
  // `lineage` is 0 unless it has been saved in a directory.
  void on_saved(const std::shared_ptr<const Generation>& generation, uint64_t lineage);
  void on_next_step_made(const ExchangeNote& note);
  void on_loop_ended();
  // Leaves what it has not left yet, if this process has been evicted or is about to be moved. It never throws.
  void leave_if_going();
  // Has the launcher stay if an object that is yet to be restored has its only files on this machine. It never throws.
  static void leave_unrestored(Bootstrap& bootstrap);

 private:
  enum class Medium { kNone, kMemory, kLocalDisk };
  struct Part {
    std::weak_ptr<const Generation> generation;
    bool is_tried = false;
  };

  bool is_going() const;
  void leave();
  LeftPart name_part(GenerationId id) const;
  void note_taken_over(GenerationId saved = kNoGeneration, uint64_t lineage = 0);
  void stop_needing_files(GenerationId saved = kNoGeneration, uint64_t lineage = 0);

  Agent& agent_;
  std::string name_;                   // of its files; empty if it has no directory
  std::filesystem::path only_folder_;  // the member's, if its group runs on this machine alone
  std::mutex mutex_;                   // guards the rest
  const Twins* twins_ = nullptr;
  uint32_t twin_ = 0;
  Medium medium_ = Medium::kNone;
  std::array<Part, 2> parts_;          // the one that is being saved, and the latest that has been
  std::array<ExchangeNote, 2> notes_;  // the latest first
  bool has_taken_over_ = false;
  bool rests_on_old_files_ = false;       // a replacement needs what is on local disks, and has yet to save to them
  std::optional<uint64_t> saves_at_end_;  // of all the process's objects
};

// Twins, as in twins.h, have the same.
uint64_t kind_of_object(const Store& store, const Group& group);

// Those that this process's predecessors have left with any launcher, of the object and its twins. The oldest
// incarnation's come first.
std::vector<OfferedPart> find_left_parts(const Session& session, const Store& store);
// Whether this process's predecessor was the rank's first, and was moved before it had kept any checkpoint.
inline bool was_moved_in_set_up(Agent& agent) {
  return agent.self().incarnation == 1 && agent.bootstrap().left_before_checkpoints();
}
// Whether the launcher that this rank left before its first restore still serves that machine's files.
bool is_first_machine_in_reach(const Session& session);
// Returns null if none of `offers` is of that generation and can be had.
std::shared_ptr<Generation> take_over(const Session& session, Store& store, std::span<const OfferedPart> offers,
                                      GenerationId id);

}  // namespace halyard::checkpoint
