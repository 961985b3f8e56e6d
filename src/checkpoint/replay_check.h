// Catches time levels that swap through variables which a restore does not put back.
//
// The step that follows a save is made again after a restore, from the same state. Which of the kept arrays it
// exchanges must follow from that state and the step's number, so they must be the same both times. Their values need
// not be. A replacement was not there the first time, so each member also tells its neighbours in the group's tree, and
// they compare. For a group with no survivor, the record goes with the checkpoint: as a note beside its file, or with a
// part that is handed over.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "checkpoint/generation.h"
#include "checkpoint/kept_memory.h"
#include "checkpoint/session.h"
#include "halo/exchange_watch.h"

namespace halyard::checkpoint {

class ReplayCheck {
 public:
  // Watches the step that starts now, from the state of `checkpoint`, which has just been saved or restored.
  void begin_step(GenerationId checkpoint, uint64_t step, bool is_restored, const KeptMemory& memory);
  // The step that was being watched, if there is one, is complete. Returns what it exchanged the first time, if known.
  Exchanged end_step(Session& session);
  // Learns what the step after `restored` exchanged in an earlier process. If that was of another job, a difference
  // only draws a warning, since this one may have been told to do something else from the same state.
  void recall(Rank self, const Generation& restored);
  // The two checkpoints hold the same step's state.
  void on_saved_again(GenerationId earlier, GenerationId later);
  // Stops watching a step that a failure has interrupted.
  void abandon_step() { watch_.reset(); }
  // Compares what has arrived from the neighbours. It does not wait.
  void receive(const Session& session);
  // The program is using its steps' numbers again, for other work.
  void forget() { records_.clear(); }

  std::optional<Error> take_mistake() { return std::exchange(mistake_, std::nullopt); }

 private:
  struct Record {
    GenerationId checkpoint = kNoGeneration;  // this names the step, whose number the program may use again
    uint64_t step = 0;
    uint64_t is_restored = 0;
    uint64_t is_by_role = 0;  // the state follows pointers
    // By field, modulo the size: a bit for each kept array that was exchanged.
    std::array<uint64_t, 8> arrays{};
  };

  static bool differ(const Record& first, const Record& record);
  GenerationId first_save_of(GenerationId checkpoint) const;
  void compare(Rank rank, Record record);
  Record* find(Rank rank, GenerationId checkpoint);

  Record present_;
  std::optional<Record> of_earlier_job_;
  std::optional<ExchangeWatch> watch_;
  std::map<Rank, std::deque<Record>> records_;  // the first of each of the latest few steps
  // The latest two checkpoints that repeat a snapshot, each with the one that saved it first.
  std::map<GenerationId, GenerationId> first_saves_;
  uint64_t arrivals_ = 0;  // of any message, at the latest look
  std::optional<Error> mistake_;
};

}  // namespace halyard::checkpoint
