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
  // Watches the step that starts now, from a state that has just been saved or restored.
  void begin_step(uint64_t step, bool is_restored, const KeptMemory& memory);
  // The step that was being watched, if there is one, is complete. Returns what it exchanged the first time, if known.
  Exchanged end_step(Session& session);
  // Learns what the step after `restored` exchanged in an earlier process. If that was of another job, a difference
  // only draws a warning, since this one may have been told to do something else from the same state.
  void recall(Rank self, const Generation& restored);
  // Stops watching a step that a failure has interrupted.
  void abandon_step() { watch_.reset(); }
  // Compares what has arrived from the neighbours. It does not wait.
  void receive(const Session& session);
  // The program is using its steps' numbers again, for other work.
  void forget() { records_.clear(); }

  std::optional<Error> take_mistake() { return std::exchange(mistake_, std::nullopt); }

 private:
  struct Record {
    uint64_t step = 0;
    uint64_t is_restored = 0;
    uint64_t is_by_role = 0;  // the state follows pointers
    // By field, modulo the size: a bit for each kept array that was exchanged.
    std::array<uint64_t, 8> arrays{};
  };

  static bool differ(const Record& first, const Record& record);
  void compare(Rank rank, const Record& record);
  const Record* find(Rank rank, uint64_t step);

  Record present_;
  std::optional<Record> of_earlier_job_;
  std::optional<ExchangeWatch> watch_;
  std::map<Rank, std::deque<Record>> records_;  // the first of each of the latest few steps
  uint64_t arrivals_ = 0;                       // of any message, at the latest look
  std::optional<Error> mistake_;
};

}  // namespace halyard::checkpoint
