#include "checkpoint/state/level_watch.h"

#include "checkpoint/session/store_call.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// A step of several sweeps exchanges every level, but not each as often. Fields that share a note also share its tally,
// in which those that have kept their arrays cancel out.
bool are_swapped(const ExchangeNote& one, const ExchangeNote& other, size_t field) {
  if (have_traded_places(one.tallies[field], other.tallies[field])) return true;
  return one.arrays[field] != 0 && other.arrays[field] != 0 && (one.arrays[field] & other.arrays[field]) == 0;
}

}  // namespace

void LevelWatch::on_restored(const ExchangeNotes& earlier, uint64_t step, uint64_t turn, bool is_of_earlier_job) {
  watch_.reset();
  latest_call_.reset();
  notes_ = earlier;
  rotation_.stop();
  calls_per_turn_ = 0;
  restored_step_ = step;
  doubted_turn_ = session_.agent().settings().trust_levels ? 0 : turn & ~kHasNoNote;
  if (std::exchange(turning_step_, std::nullopt)) is_each_call_a_step_ = false;
  const bool is_on_new_host = earlier[0].arrays == ExchangeNote().arrays && earlier[1].arrays == ExchangeNote().arrays;
  const bool has_no_note = is_of_earlier_job || is_on_new_host || (turn & kHasNoNote) != 0;
  refused_turn_ = has_no_note ? doubted_turn_ : 0;
}

uint64_t LevelWatch::turn_to_save(bool is_for_move) const {
  if (refused_turn_ != 0) return refused_turn_ | kHasNoNote;
  const uint64_t turn = rotation_.wrong_turn();
  return turn != 0 && is_for_move ? turn | kHasNoNote : turn;
}

void LevelWatch::follow_turns(uint64_t step) {
  if (!turning_step_ && step != restored_step_) refused_turn_ = 0;  // a loop that only saves has made steps unseen
  if (!turning_step_)
    rotation_.start(memory_);
  else if (step < *turning_step_)
    rotation_.stop(), refused_turn_ = 0;
  else if (step == *turning_step_)
    is_each_call_a_step_ = false;
  else
    end_turn();
  turning_step_ = step;
  const bool may_wait = is_each_call_a_step_ && rotation_.longest_wait_for_turn() <= kLongestWaitForTurn;
  calls_per_turn_ = may_wait ? rotation_.period() : 0;
}

// A note of a step that did not end has only its first exchange.
bool LevelWatch::has_begun_otherwise() const {
  for (const ExchangeNote& note : notes_)
    for (size_t field = 0; note.step == restored_step_ && note.step == seen_.step && field < note.tallies.size();
         ++field)
      if (have_traded_places(note.tallies[field], first_terms_[field])) return true;
  return false;
}

void LevelWatch::end_turn() {
  if (const uint64_t turn = std::exchange(doubted_turn_, 0); rotation_.has_exchanged(turn) && has_begun_otherwise())
    refused_turn_ = turn;
  if (rotation_.has_exchanged(std::exchange(refused_turn_, 0)))
    refuse(turning_step_.value_or(0),
           "other arrays than were next in turn when it was saved, so the time levels have changed places; choose each "
           "by the step's number, or, if the program means to break their turns there, set HALYARD_TRUST_LEVELS=on");
  rotation_.end_step();
}

void LevelWatch::on_call(uint64_t step, bool saves) {
  follow_turns(step);
  if (!session_.launch().restarts || !session_.launch().has_store() || do_steps_repeat_) return;
  const std::optional<uint64_t> before = std::exchange(latest_call_, step);
  if (step < before) {
    do_steps_repeat_ = true;
    watch_.reset();
    return tell_store(notes_ = {});
  }
  // A later step may have other values this time.
  for (ExchangeNote& note : notes_)
    if (!before && note.step != step && std::exchange(note.carried, 0) != 0) tell_store(notes_);
  if (step != before) end_step();
  if (saves || !before || (step != before && steps_learnt_ < kMostTimeLevels)) watch(step, saves || !before);
}

void LevelWatch::watch(uint64_t step, bool is_noted) {
  watch_.reset();
  seen_ = {step};
  first_terms_ = {};
  is_noted_ = is_noted;
  is_untold_ = is_noted && std::ranges::count(notes_, step, &ExchangeNote::step) == 0;
  has_carried_again_.reset();
  if (is_noted) unkept_.look();
  watch_.emplace([this, kept = memory_.fixed_arrays()](size_t index, const Field& field) {
    const uint64_t bits = bits_of_array(kept, field);
    seen_.arrays[index % seen_.arrays.size()] |= bits;
    if (uint64_t& first = first_terms_[index % first_terms_.size()]; first == 0) first = term_of_tally(bits);
    seen_.tallies[index % seen_.tallies.size()] += term_of_tally(bits);
    if (steps_learnt_ < kMostTimeLevels) unkept_.learn(field, bits);
    if (bits == 0 && is_noted_) on_unkept(index, field);
    // A failure may come before the step ends.
    if (bits != 0 && is_untold_ && unkept_.has_other_levels(field, bits)) {
      is_untold_ = false;
      ExchangeNotes notes = with_seen();
      notes[0].carried = 0;
      tell_store(notes);
    }
  });
}

void LevelWatch::on_unkept(size_t index, const Field& field) {
  if (const auto carried = seen_.carried == 0 ? unkept_.carried_by(field) : std::nullopt)
    seen_.carrier = index, seen_.carried = carried->digest, partners_ = carried->partners;
  for (const ExchangeNote& note : notes_) {
    if (note.step != seen_.step || note.carried == 0 || note.carrier != index || has_carried_again_ == true) continue;
    if (const uint64_t cells = digest_of_cells(field)) has_carried_again_ = cells == note.carried;
    seen_.carrier = index, seen_.carried = note.carried, partners_ = 0;
  }
}

void LevelWatch::end_step() {
  if (!watch_) return;
  watch_.reset();
  ++steps_learnt_;
  // A program that exchanges all its levels at each step need not read them all.
  if (std::ranges::any_of(seen_.arrays, [&](uint64_t bits) { return (bits & partners_) != 0; })) seen_.carried = 0;
  if (!is_noted_ || (seen_.arrays == ExchangeNote().arrays && seen_.carried == 0)) return;
  if (has_carried_again_ == false)
    refuse(seen_.step,
           "an array that the checkpoint does not keep, and that has lost what the step before "
           "wrote there; add every time level");
  for (const ExchangeNote& note : notes_)
    for (size_t field = 0; note.step == seen_.step && field < note.arrays.size(); ++field)
      if (are_swapped(note, seen_, field))
        refuse(seen_.step,
               "other arrays than it did before the restart, so the time levels have changed "
               "places; choose each by the step's number, or add it with halyard_checkpoint_add_pointer");
  tell_store(notes_ = with_seen());
}

// The next restart might be on a host that has no notes.
void LevelWatch::refuse(uint64_t step, std::string_view what) const {
  session_.agent().bootstrap().report({.kind = Report::Kind::kWrongLevels}, {});
  fail(HALYARD_INVALID_ARGUMENT, "step {} has exchanged {}", step, what);
}

void LevelWatch::tell_store(const ExchangeNotes& notes) const {
  error_of([&] { const StoreCall unawaited(session_, {.kind = StoreRequest::Kind::kExchanges, .exchanges = notes}); });
}

}  // namespace halyard::checkpoint
