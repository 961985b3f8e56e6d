// Finds time levels that a restart has put into each other's roles.
//
// A restore gives back arrays, and not the program's variables that point to them. So the step after each save is
// watched, and the host's store is told which kept arrays the grids exchanged in it. When a restart repeats that step,
// a field must not exchange only other ones. None of the state's values are compared, so a program may be random.
//
// That step may instead exchange a level that is not kept, with what the step before wrote there. When it is repeated,
// the program must have made those cells again.
//
// Nobody has such a note after a move, or in a new job. So saves that the library chooses wait until the levels are in
// turn, and any other says in its parts what the next step is not to exchange. See rotation.h.
#pragma once

#include "bootstrap/store_protocol.h"
#include "checkpoint/session/session.h"
#include "checkpoint/state/kept_memory.h"
#include "checkpoint/state/rotation.h"
#include "checkpoint/state/unkept_levels.h"
#include "halo/exchange_watch.h"

namespace halyard::checkpoint {

class LevelWatch {
 public:
  LevelWatch(const Session& session, const KeptMemory& memory) : session_(session), memory_(memory) {}

  // `turn` is what `turn_to_save` gave for the restored part.
  void on_restored(const ExchangeNotes& earlier, uint64_t step, uint64_t turn, bool is_of_earlier_job);
  // At each step or save, before its snapshot. Throws if the step before has shown the mistake.
  void on_call(uint64_t step, bool saves);
  // After the last step. It throws likewise.
  void finish() { end_turn(), end_step(); }

  uint64_t turn_to_save(bool is_for_move) const;
  // The levels are in turn at the first call, and after each so many. It is 0 if no save is to wait for that. Any
  // thread may ask.
  uint64_t calls_per_turn() const { return calls_per_turn_; }
  bool is_each_call_a_step() const { return is_each_call_a_step_; }

 private:
  static constexpr uint64_t kHasNoNote = 1;  // a bit of a saved turn

  void follow_turns(uint64_t step);
  bool has_begun_otherwise() const;
  void end_turn();
  void end_step();
  void watch(uint64_t step, bool is_noted);
  [[noreturn]] void refuse(uint64_t step, std::string_view what) const;
  void on_unkept(size_t index, const Field& field);
  ExchangeNotes with_seen() const { return {seen_, notes_[notes_[0].step == seen_.step ? 1 : 0]}; }
  void tell_store(const ExchangeNotes& notes) const;

  const Session& session_;
  const KeptMemory& memory_;
  ExchangeNotes notes_{};
  std::optional<uint64_t> latest_call_;
  bool do_steps_repeat_ = false;           // a number then stands for no one state
  ExchangeNote seen_;                      // the watch's, while there is one
  std::array<uint64_t, 8> first_terms_{};  // of its tallies
  bool is_noted_ = false;                  // that step follows a save or a restore
  bool is_untold_ = false;                 // the store has no note of it
  size_t steps_learnt_ = 0;
  UnkeptLevels unkept_;
  uint64_t partners_ = 0;                  // of the array that `seen_` has as carried
  std::optional<bool> has_carried_again_;  // nothing until the carrier of an earlier note has exchanged such an array
  std::optional<ExchangeWatch> watch_;

  Rotation rotation_;
  std::optional<uint64_t> turning_step_;
  uint64_t restored_step_ = 0;
  uint64_t doubted_turn_ = 0;  // as the next, but it needs a note's word too
  uint64_t refused_turn_ = 0;  // until the restored step has ended
  std::atomic<bool> is_each_call_a_step_ = true;
  std::atomic<uint64_t> calls_per_turn_ = 0;
};

}  // namespace halyard::checkpoint
