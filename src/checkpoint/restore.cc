#include "checkpoint/restore.h"

#include "checkpoint/session/own_work.h"
#include "checkpoint/state/initial_state.h"

namespace halyard::checkpoint {
namespace {

bool has_other_homes(const archive::Layout& found, const Storage& storage) {
  return !found.homes().empty() && found.homes() != storage.layout().homes();
}

// Of what this member's store has given it, before the members choose. A directory may have a better checkpoint, and a
// process that rejoins must look at its memory.
Storage::Concerns concerns_of(const Storage::Loaded& found, const Storage& storage, const Options& options,
                              const Settings& settings, const FormerInputs& former) {
  const bool is_routine = found.state && found.layout && !found.needs_recut && options.directory.empty() &&
                          !settings.will_rejoin && !has_other_homes(*found.layout, storage) &&
                          Resumption::is_beyond_doubt(found, storage.layout().provenance(), former);
  if (!is_routine) return {};
  return {.may_be_refused = false, .has_files = LoopFiles::names_any(found.notes)};
}

}  // namespace

Checkpoint::Restore::Restore(Checkpoint& object, Use use, Start start)
    : object_(object),
      use_(use),
      start_(start),
      resumption_(session_, object.options_, storage_.layout().provenance(), object.are_inputs_declared_) {}

void Checkpoint::Restore::run() {
  load();
  await_end_of_former_ranks(session_.agent());  // they can change nothing that the hosts keep, but any file
  if (loaded_.concerns.may_be_refused) agree_on_origin();
  object_.may_never_save_ &= !saves_start();
  if (takes_state()) refusing_for_good(session_.agent(), [&] { judge(); });
  take_over();
  accept();
  save_again();
}

// Collective. The thread may outlive this restore, so it uses only what the object has.
void Checkpoint::Restore::load() {
  const auto work = [&object = object_] {
    Storage& storage = *object.storage_;
    object.catch_up_->decline();
    object.catch_up_->join();
    object.loaded_ = storage.load([&](const Storage::Loaded& found) {
      return concerns_of(found, storage, object.options_, object.session_.agent().settings(),
                         object.registry_.former_inputs);
    });
  };
  memory_.note_change_of_all();  // a restore writes to the state, and may read a file into the spare snapshot
  if (const std::optional<Error> error = error_of([&] {
        if (!object_.rehearsal_ && !session_.agent().settings().rehearsal.empty())
          object_.rehearsal_ = std::make_unique<Rehearsal>(session_, memory_, object_.options_.full_name());
        object_.task_ = std::make_unique<BackgroundTask>(object_.messenger_, "halyard-disk", work);
        object_.task_->wait([&] { storage_.watch_directory(); });
      }))
    session_.fail(*error);
  session_.check();

  loaded_ = std::exchange(object_.loaded_, {});
  starts_ = !loaded_.state && use_ == Use::kInLoop && (!is_lost() || object_.options_.start_again_if_lost);
  if (loaded_.error) agreement_.attempt([&] { throw Error(*loaded_.error); });
}

// Collective. The members ask all that they can in one round.
void Checkpoint::Restore::agree_on_origin() {
  const archive::Layout& found =
      loaded_.state && loaded_.layout && !loaded_.recut ? *loaded_.layout : storage_.layout();
  struct {
    uint64_t has_other_homes, has_unmarked_bytes;
    Resumption::Vote saver;
    uint64_t has_left_initial_state = 0;
  } words{has_other_homes(found, storage_), found.has_unmarked_bytes() && !object_.ignores_blocks_,
          Resumption::Vote::of(loaded_)};
  // A saved initial state may be of an earlier job's input.
  const bool may_renew = start_ == Start::kBeforeARejoin && loaded_.origin == HALYARD_ORIGIN_START;
  if (starts_ || may_renew) agreement_.attempt([&] { memory_.clear_empty_entries(); });
  if (start_ != Start::kFromTheTop)
    agreement_.attempt([&] { words.has_left_initial_state = has_left_initial_state(); });
  agreement_.maximum(words);
  if (words.has_other_homes && words.has_unmarked_bytes) follow_placement(found);
  saver_ = words.saver;
  renews_ = may_renew && !words.has_left_initial_state;
}

// Whether this member's memory is no longer as its set-up has made it. Throws if the loop starts from memory that is
// not the initial state. An inner loop's is made anew by the loop around it.
bool Checkpoint::Restore::has_left_initial_state() {
  const Options& options = object_.options_;
  const uint64_t stored = object_.stored_object();
  const bool is_inner = options.place.names != 0;
  if (!session_.agent().settings().will_rejoin || (is_inner && !options.start_again_if_lost)) return false;
  const bool was_left = initial_state::was_left(stored);
  if (!was_left)
    initial_state::note(stored, memory_);
  else if (starts_ && (is_lost() || !is_inner) && !initial_state::is_in(stored, memory_))
    fail(HALYARD_NO_CHECKPOINT,
         "the checkpoint {}, and the memory no longer holds the initial state; to start again, set that "
         "state anew after halyard_rejoin",
         is_lost() ? "has been lost" : "was destroyed or never saved");
  return was_left;
}

// Collective.
void Checkpoint::Restore::follow_placement(const archive::Layout& found) {
  Placement& placement = object_.registry_.placement;
  agreement_.attempt([&] {
    placement.follow(session_.group(), found.homes());
    storage_.set_homes(placement.homes(session_.agent()));
  });
  agreement_.maximum_of_each({});
}

// Collective. It throws at every member if one has another input or other files than the checkpoint.
void Checkpoint::Restore::judge() {
  const auto [may_be_refused, has_files] = loaded_.concerns;
  if (may_be_refused) agreement_.attempt([&] { resumption_.judge(loaded_, saver_); });
  if (may_be_refused)
    loaded_.former_inputs =
        resumption_.judge_former_inputs(loaded_, saver_, object_.registry_.former_inputs, agreement_);
  object_.files_.compare(agreement_, loaded_.notes, loaded_.recut.has_value(),
                         loaded_.label && loaded_.label->job == session_.launch().job);
  if (may_be_refused || has_files) agreement_.maximum_of_each({});
}

// Collective. The memory and the files go back.
void Checkpoint::Restore::take_over() {
  has_grown_from_one_ = takes_state() && loaded_.origin == HALYARD_ORIGIN_MEMORY && loaded_.members == 1 &&
                        session_.group().members().size() > 1 && loaded_.label &&
                        loaded_.label->job == session_.launch().job;
  if (has_grown_from_one_) object_.recut_vote_.note_growth_from_one(loaded_.notes), loaded_.is_unwritten = true;
  if (takes_state() && loaded_.recut) object_.ranks_files_.note_recut(loaded_.notes);
  object_.levels_.on_restored(storage_.earlier_exchanges(), loaded_.step,
                              loaded_.state && loaded_.layout ? loaded_.layout->turn() : 0,
                              world_incarnation == 0 && loaded_.origin == HALYARD_ORIGIN_DIRECTORY);
  object_.is_from_earlier_job_ = saver_.exists && resumption_.is_of_earlier_run(loaded_, saver_);
  FormerInputs& former = object_.registry_.former_inputs;
  if (takes_state()) former.add_restored(loaded_.former_inputs, session_);
  former.add_declared(storage_.layout().provenance().inputs, session_);
  LoopFiles& files = object_.files_;
  agreement_.attempt([&] {
    if (takes_state())
      take_state(), files.restore(loaded_.step, use_ == Use::kInLoop);
    else if (renews_ || starts_ || use_ == Use::kByHand)
      files.start();
    if (!object_.may_never_save_) storage_.prepare_spare();
    if (saves_start() || loaded_.is_unwritten) files.begin_save(), object_.copy_time_ = object_.copy_state();
  });
  uint64_t are_files_shared = files.were_shared();
  agreement_.maximum(are_files_shared);
  object_.are_files_shared_ |= are_files_shared != 0;
  object_.meets_at_point_ = are_files_shared != 0;
}

// What held the state is freed before the spare snapshot is made.
void Checkpoint::Restore::take_state() {
  initial_state::note_left(object_.stored_object());
  if (loaded_.recut) memory_.fill_gaps(*loaded_.recut, storage_.layout(), loaded_.gaps);
  const auto check = [&] { session_.check(); };
  ByteView& state = loaded_.state.value();
  const ByteView tail = loaded_.tail.empty() ? memory_.functions().split_from(state) : loaded_.tail;
  if (!loaded_.recut && loaded_.layout && loaded_.layout->order() == archive::Layout::Order::kAsPacked)
    memory_.copy_from(state, *loaded_.layout, check);
  else
    memory_.copy_from(state, check);
  const ProgramsWork calling(session_);
  memory_.functions().restore(tail);
  loaded_.state = ByteView();
  loaded_.recut.reset();
  loaded_.tail = Bytes();
  loaded_.part = {};
  loaded_.buffer = {};
}

// Every member has what it goes on from by now, or knows that there is nothing.
void Checkpoint::Restore::accept() {
  const bool goes_on = loaded_.state || starts_;
  if (goes_on) storage_.accept(loaded_);
  object_.registry_.choices.note(storage_.choice());
  storage_.pass_on(object_.registry_.choices.learn(storage_.asks_in_directory()));
  if (loaded_.state && session_.stored().is_same_work) {
    object_.task_ = std::make_unique<BackgroundTask>(object_.messenger_, "halyard-disk",
                                                     [&storage = storage_] { storage.note_same_work(); });
    object_.task_->wait([] {});
  }
  resumption_.accept();
  object_.info_.origin = loaded_.origin;
  object_.is_from_format_3_ = loaded_.is_of_format_3;
  object_.step_in_hand_ = object_.present_step_ = loaded_.state ? loaded_.step : 0;
  object_.restored_step_ = goes_on ? object_.step_in_hand_ : std::nullopt;
  if (is_lost() && !starts_) agreement_.wait_until_all_know();
  if (goes_on || use_ == Use::kByHand) object_.open(use_);
  if (is_lost() && !starts_)
    fail(HALYARD_NO_CHECKPOINT, "{}; to go back to the initial state instead, set start_again_if_lost", loaded_.loss);
  if (!goes_on) fail(HALYARD_NO_CHECKPOINT, "no checkpoint has been saved yet");
  if (is_lost()) session_.warn(loaded_.loss + "; starting again from the initial state");
}

// Collective, if the state is not yet kept where a restart or a later job would look for it.
void Checkpoint::Restore::save_again() {
  Checkpoint& object = object_;
  if (!saves_start() && !loaded_.is_unwritten) return object.in_session([&] { object.catch_up_->begin(); });
  const bool is_initial = saves_start() || loaded_.origin == HALYARD_ORIGIN_START;
  object.in_session([&] {
    object.start_save(is_initial ? 0 : loaded_.step, is_initial ? Reason::kInitialState : Reason::kAgain);
    if (is_initial || has_grown_from_one_ || loaded_.records_choice) object.finish_save();
    if (loaded_.records_choice) require_recorded_choice();
  });
}

// Collective. A job that went on would seem to have left the other branch, which the next one would then take.
void Checkpoint::Restore::require_recorded_choice() {
  const Storage::Saved& saved = object_.outcome_.saved;
  if (saved.is_where_wanted() && !saved.lacks_disks) return;
  session_.agent().bootstrap().report({.kind = Report::Kind::kMustNotRestart}, {});
  agreement_.wait_until_all_know();
  fail(HALYARD_NO_RESOURCES,
       "--resume-step cannot record that step {} is chosen: {}; put that right, as with 'halyard checkpoint remove' if "
       "a disk is full, and give the option again",
       loaded_.step, saved.error ? saved.error->what() : "it could not be written to --checkpoint-dir");
}

}  // namespace halyard::checkpoint
