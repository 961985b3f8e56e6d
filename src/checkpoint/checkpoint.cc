#include "checkpoint/checkpoint.h"

#include <unistd.h>

#include "base/digest.h"
#include "base/mpi_progress.h"
#include "base/threads.h"
#include "bootstrap/lone_mpi.h"
#include "checkpoint/declared_inputs.h"
#include "checkpoint/files/output.h"
#include "checkpoint/identity_vote.h"
#include "checkpoint/restore.h"
#include "checkpoint/saved_shape.h"
#include "checkpoint/session/agreement.h"
#include "checkpoint/session/own_work.h"
#include "checkpoint/state/initial_state.h"
#include "collective/operations.h"

namespace halyard::checkpoint {
namespace {

bool is_symmetric(const KeptMemory& memory, const Regions& regions) {
  for (uint32_t index = 0; index < regions.count(); ++index)
    if (index != Address::kArena && memory.overlaps(regions.region(index))) return true;
  return false;
}

[[noreturn]] void fail_different_options(Agreement& agreement, Rank self, bool has_greatest) {
  std::array<uint64_t, 2> complements{};  // of the lowest rank on each side
  complements.at(has_greatest) = ~static_cast<uint64_t>(self);
  agreement.maximum(complements);
  agreement.wait_until_all_know();
  const auto [one, other] = std::minmax({~complements[0], ~complements[1]});
  fail(HALYARD_MISMATCH,
       "ranks {} and {} differ in a checkpoint object's options, such as its name or description, or have made it at "
       "different steps of a loop",
       other, one);
}

std::string describe_skip(uint64_t step) {
  return fmt::format(
      "the checkpoint of step {} was skipped, since a member has waited in vain for the others to come "
      "to it; with symmetric memory in the state, no member may need another's next step before a save",
      step);
}

Duration guess_cost(uint64_t bytes) {
  return kGuessedCostOfSave + kGuessedCostPerMiB * static_cast<int64_t>(bytes / kKiB) / 1024;
}

Error error_of_flush(uint64_t step, int error) {
  return Error(HALYARD_NO_RESOURCES,
               fmt::format("step {} is not saved, since one of a member's own files cannot be flushed ({}), and a "
                           "restart would not write that output again",
                           step, std::generic_category().message(error)));
}

}  // namespace

Checkpoint::Checkpoint(Registry& registry, Group& group, Options options, DescribeBlocks describe_blocks)
    : registry_(registry),
      options_(std::move(options)),
      describe_blocks_(std::move(describe_blocks)),
      session_(group, options_.identity(group.members().digest())) {
  look_for_mpi();
  info_.failures = session_.launch().failures;
  info_.interval_seconds = in_seconds(kFirstInterval);
}

KeptMemory& Checkpoint::memory_to_add_to() {
  if (storage_) fail(HALYARD_INVALID_ARGUMENT, "add all of a checkpoint's memory before its loop or its first restore");
  return memory_;
}

uint64_t Checkpoint::restore(Use use) try {
  session_.check();
  if (is_open()) in_session([&] { finish_save(); });
  if (!options_.directory.empty()) await_end_of_former_ranks(session_.agent());
  const Start start = begin(use);
  memory_.end_choices();
  SideFiles::set_lasting_work(options_.lasting_work(session_.launch().disk));
  const OwnWork work(session_);
  Restore(*this, use, start).run();
  initial_state::note_left(stored_object());
  session_.agent().bootstrap().report_milestone(Milestone::kRestored, present_step_);
  return present_step_;
} catch (const Error& error) {
  if (error.status() == HALYARD_MISMATCH)
    session_.agent().bootstrap().report({.kind = Report::Kind::kRestoreRefused},
                                        storage_ && !session_.is_broken() ? shape_named_by(storage_->misfit()) : Fd());
  if (error.status() != HALYARD_NO_CHECKPOINT && error.status() != HALYARD_PEER_FAILED) {
    files_.put_back();
    if (storage_) storage_->withdraw_asks();
  }
  throw;
}

// Only the program knows: it may draw the state at random, or skip the work that makes it. A declared file's length is
// state too, unless a loop around this one takes it back.
bool Checkpoint::is_start_made_again() const {
  if (session_.agent().settings().will_rejoin || options_.interval_steps != 0) return false;
  return memory_.has_repeatable_start() &&
         (options_.place.names != 0 || !OutputFiles::of_process().declared().is_any_open());
}

// Collective.
Checkpoint::Start Checkpoint::begin(Use use) {
  Agent& agent = session_.agent();
  const uint64_t members = group().members().digest();
  agent.bootstrap().report({.kind = Report::Kind::kCheckpointing, .step = static_cast<uint64_t>(gettid())}, {});
  const bool follows_a_loop = use == Use::kInLoop && registry_.identities.begin_loop();
  may_never_save_ =
      use == Use::kInLoop && options_.interval_steps == 0 && (follows_a_loop || !options_.place.text.empty());
  struct {
    Unanimous options;
    IdentityVote identity;
    uint64_t follows_a_loop, will_rejoin, is_symmetric = 0, declares_inputs = 0;
    WishVote wish{};
    DeclaredInputs::Vote inputs{};
  } words{Unanimous(mix(options_.digest(), use)), IdentityVote(session_, options_),
          follows_a_loop && !is_start_made_again(), use == Use::kInLoop && agent.settings().will_rejoin};
  const uint64_t own_options = words.options.greatest;
  words.declares_inputs = options_.inputs->are_declared();

  std::unique_ptr<Storage> storage;
  Agreement agreement(group());
  agreement.attempt([&] {
    words.is_symmetric = group().members().size() > 1 && is_symmetric(memory_, agent.regions());
    if (storage_) return;
    memory_.require_whole_marks();
    words.wish = registry_.choices.wish_for(options_, session_);
    if (const std::optional<Error> error = error_of([&] { registry_.identities.claim(options_, members); })) {
      if (error->status() == HALYARD_INVALID_ARGUMENT)
        agent.bootstrap().report({.kind = Report::Kind::kMustNotRestart}, {});
      throw Error(*error);
    }
    // The blocks count as a part of the layout, since memory that is added by its address may be a grid's.
    std::vector<archive::Entry> entries = memory_.entries();
    if (!ignores_blocks_)
      for (const std::string& block : describe_blocks_()) entries.push_back({.name = block});
    add_shape_fact(session_, entries);
    const archive::Layout layout(std::move(entries), archive::Layout::Order::kAsPacked,
                                 registry_.placement.homes(agent));
    storage = std::make_unique<Storage>(messenger_, options_, layout);
    barrier_ = std::make_unique<SnapshotBarrier>(registry_.barriers, messenger_, mix(members, layout.digest()), [this] {
      const uint64_t interval = options_.interval_steps;
      return is_symmetric_ && is_open() &&
             (rehearsal_ || (interval == 0 ? pacer_->has_order_for_next_call() : (present_step_ + 1) % interval == 0));
    });
    words.inputs = options_.inputs->begin_to_read(session_);
  });
  agreement.maximum(words);
  if (!words.options.holds())
    fail_different_options(agreement, agent.self().rank, own_options == words.options.greatest);
  words.identity.combine_commands(agreement, session_, options_);
  if (storage) session_.set_stored(words.identity.result(session_, options_));
  if (storage && words.declares_inputs) options_.inputs->finish_reading(agreement, session_, words.inputs);
  if (storage) storage->set_provenance(options_.inputs->provenance(session_.launch().job));
  if (storage) registry_.choices.match_listed_name(words.wish, stored_object(), agent.settings());
  if (storage && words.wish.may_be_asked)
    words.wish.ask = registry_.choices.agree_on_ask(agreement, session_, options_);
  if (storage) storage->set_wish(words.wish, registry_.choices.own_asks(session_));
  if (storage) catch_up_ = std::make_unique<CatchUp>(registry_.catch_ups, session_, *storage, present_step_);
  if (storage) storage_ = std::move(storage);
  are_inputs_declared_ = words.declares_inputs != 0;
  is_symmetric_ = words.is_symmetric != 0;
  if (words.follows_a_loop) return Start::kAfterALoop;
  return words.will_rejoin ? Start::kBeforeARejoin : Start::kFromTheTop;
}

void Checkpoint::open(Use use) {
  if (is_open()) return;
  const Launch& launch = session_.launch();
  const Hazard hazard{options_.time_between_failures, launch.hosts, launch.failures, launch.began,
                      launch.restarts_in_a_row};
  const auto wishes = [this] {
    return Pacer::Wishes{options_.interval_steps == 0 && storage_->snapshots().is_ready(), seat_->leads(),
                         levels_.calls_per_turn(), levels_.is_each_call_a_step()};
  };
  if (const std::optional<Error> error = error_of([&] {
        seat_ = std::make_unique<Moves::Seat>(registry_.moves, session_, is_task_saving_, use == Use::kInLoop);
        auto [cost, save] = storage_->earlier_pace();
        if (cost == 0 && may_never_save_) cost = save = guess_cost(storage_->layout().state_bytes()).count();
        pacer_ = std::make_unique<Pacer>(session_, hazard, Timings{cost, save}, wishes);
      })) {
    session_.fail(*error);
    session_.check();
  }
}

void Checkpoint::step(uint64_t step, bool is_due) {
  // A program that goes on from any other step would repeat or skip steps, and give a wrong result with no sign of it.
  if (is_open() && restored_step_ && step != *restored_step_ && !session_.is_broken())
    fail(HALYARD_INVALID_ARGUMENT,
         "the state is that of step {0}, but the first step given is {1}; go on from step {0}, and tell the checkpoint "
         "before each step how many are complete",
         *restored_step_, step);
  restored_step_.reset();
  if (step < present_step_) step_in_hand_.reset();
  const uint64_t interval = options_.interval_steps;
  make_call(step, true, is_due || (interval != 0 && step % interval == 0 && step != step_in_hand_));
}

void Checkpoint::save(uint64_t step) { make_call(step, false, true); }

void Checkpoint::make_call(uint64_t step, bool is_step, bool is_due) {
  const bool is_new_step = step != present_step_;
  in_session([&] {
    present_step_ = step;
    files_.on_call(step, is_step);
    if (std::exchange(meets_at_point_, false) && !(rehearsal_ && is_symmetric_))
      start_save(step, Reason::kLook);  // so that none goes on until every file has gone back
    storage_->odometer().pass(step);
    memory_.end_choices();
    if (is_new_step || calls_ == 0) step_clock_.note_step(session_.agent().recorder(), step, calls_ == 0);
    if (calls_ == 0) collective_calls_before_ = group().count_calls().value_or(0);
    if (++calls_ == 2) session_.agent().bootstrap().report_milestone(Milestone::kStepping, step);
    const std::optional<Pacer::Order> order = pacer_->count_call();
    const uint64_t move = std::max(order ? order->move : 0, seat_->count_call(step, is_step));
    is_due |= order || move != 0 || (rehearsal_ && rehearsal_->stops_at({step}));
    if (rehearsal_) rehearsal_->before({step}, is_due, [&] { finish_save(); });
    if (rehearsal_ && !is_symmetric_) rehearsal_->look(), rehearsal_->note({step});
    if (!rehearsal_) levels_.on_call(step, is_due);  // a rehearsal says more about the same mistake
    if (move != 0)
      save_for_move(step, move);
    else if (is_due)
      start_save(step, Reason::kUsual, 0, is_step);
    else if (rehearsal_ && is_symmetric_)
      start_save(step, Reason::kLook);
    if (rehearsal_) rehearsal_->after({step}, [&] { finish_save(); });
    seat_->stand_if_due([&](uint64_t awaited) { return registry_.catch_ups.finish_for(awaited); });
  });
  if (is_new_step) session_.agent().waits().note_success();
  if (is_due) report_failed_save();
}

void Checkpoint::save_for_move(uint64_t step, uint64_t move) {
  start_save(step, Reason::kMove, move);
  const bool has_met = barrier_->has_met();  // otherwise the save may need this member's next steps
  if (has_met) finish_save();
  // The ranks may be ended now, before any call could report it.
  if (const Storage::Saved& saved = outcome_.saved; has_met && saved.is_saved)
    if (const std::optional<Error>& error = saved.error ? saved.error : saved.missed_disks)
      session_.warn(fmt::format("step {} is only in memory, and is lost if the job ends now: {}", step, error->what()));
  if (has_met && outcome_.saved.is_saved && !outcome_.has_missed_barrier)
    seat_->on_saved(move, outcome_.have_same_siblings);
  else
    pacer_->retry_move();
}

Duration Checkpoint::copy_state() {
  const OwnWork work(session_);
  const Duration began = thread_processor_time();
  for (const auto& check : checks_) check(memory_);
  if (pacer_ && copy_time_ > 0s &&
      Duration(pacer_->schedule().timings(now()).cost) > kCostInPausesForVolumes * copy_time_)
    memory_.compress_thoroughly();
  storage_->set_former_inputs(registry_.former_inputs.beside(options_.inputs->provenance(0).inputs));
  storage_->take_snapshot(memory_, levels_.turn_to_save(outcome_.reason == Reason::kMove), files_.notes_bytes());
  return thread_processor_time() - began;
}

// The members meet for a move whatever they keep, since none may stand still while another needs it to go on.
void Checkpoint::start_save(uint64_t step, Reason reason, uint64_t move, bool is_periodic) {
  const ScopedSpan span(session_.agent().recorder(), Span::Kind::kSave, step);
  finish_save();
  refuse_lone_mpi();  // whose state no later job may resume
  outcome_ = {.step = step,
              .distance = storage_->odometer().distance(),
              .choice = registry_.choices.latest(),
              .reason = reason,
              .is_periodic = is_periodic,
              .follows_cheap = outcome_.saved.has_skipped_directory};
  const bool is_of_a_call = reason == Reason::kUsual || reason == Reason::kMove;
  // Files that members remove for each other are noted only while all stand still.
  const bool meets_for_files = is_of_a_call && are_files_shared_;
  if (const std::optional<uint64_t> made = group().count_calls(); made && is_of_a_call)
    outcome_.collective_calls = *made - collective_calls_before_;
  if (reason != Reason::kLook) {
    const OwnWork work(session_);
    pacer_->on_save_began();
    seat_->note_save();
    if (is_of_a_call && !meets_for_files) files_.begin_save();  // before their copy
    if (!meets_for_files) outcome_.ranks_files = ranks_files_.look(recut_vote_.is_open());
    step_in_hand_ = step;
  }
  const bool meets =
      reason == Reason::kMove || reason == Reason::kLook || meets_for_files || (is_of_a_call && is_symmetric_);
  const bool awaits_vote = !meets && is_of_a_call && files_.save().has_removed_anothers;
  const auto voted = std::make_shared<Event>();
  if (meets) barrier_->prepare();
  if (!meets && reason == Reason::kUsual) copy_time_ = copy_state();
  const uint64_t position = mix(calls_, step);
  const uint64_t siblings = reason == Reason::kMove ? seat_->digest_of_siblings(move) : 0;
  const bool may_be_catching_up = catch_up_->decline();
  is_task_saving_ = true;
  task_ = std::make_unique<BackgroundTask>(messenger_, "halyard-save", [=, this] {
    const ScopedSpan whole(session_.agent().recorder(), Span::Kind::kSaveInBackground, step);
    if (may_be_catching_up) catch_up_->join();
    complete_save(position, siblings, meets, *voted);
    catch_up_->begin();
    is_task_saving_ = false;
  });
  is_saving_ = true;
  if (awaits_vote) barrier_->await_alone(*voted);
  if (!meets) return;
  barrier_->around(reason != Reason::kMove, [&](bool have_all_come) {
    if (meets_for_files) {
      const OwnWork work(session_);
      files_.begin_save(true);
      outcome_.ranks_files = ranks_files_.look(recut_vote_.is_open());
    }
    if (rehearsal_ && is_symmetric_ && have_all_come) rehearsal_->look();
    if (reason != Reason::kLook && (have_all_come || !is_symmetric_)) copy_time_ = copy_state();
  });
}

// On the background thread. Nothing leaves any member until all are known to have a good snapshot of one step.
void Checkpoint::complete_save(uint64_t position, uint64_t siblings, bool meets, Event& voted) {
  const SnapshotBarrier::Outcome met = meets ? barrier_->meet() : SnapshotBarrier::Outcome();
  catch_up_->join();
  FileSave& files = files_.save();
  if (const OwnWork work(session_); outcome_.reason != Reason::kLook) {
    const ProgramsWork syncing(session_);
    files.complete([&] { syncing.note_progress(); });
  }
  const uint64_t warner = files.warning.empty() ? 0 : ~static_cast<uint64_t>(group().members().self());
  struct {
    Unanimous position, siblings, collective_calls;
    uint64_t are_calls_uncounted;
    SnapshotBarrier::Outcome barrier;
    uint64_t distance, choice, flush_error, first_warner, is_asked, has_closed_any, has_written_anothers,
        has_removed_anothers;
    RanksFiles::Words ranks_files;
    RecutVote::Words recut;
  } vote{Unanimous(position),
         Unanimous(siblings),
         Unanimous(outcome_.collective_calls.value_or(0)),
         !outcome_.collective_calls,
         met,
         outcome_.distance,
         outcome_.choice,
         static_cast<uint64_t>(files.error),
         warner,
         !outcome_.is_periodic,
         files.has_closed_any,
         files.has_written_anothers,
         files.has_removed_anothers,
         outcome_.ranks_files,
         recut_vote_.cast(storage_->layout(), files.notes, files.declared.notes)};
  messenger_.maximum(vote);
  voted.set();
  are_files_shared_ |= vote.has_closed_any && vote.has_removed_anothers && group().members().size() > 1;
  files.declared.notes.are_shared = are_files_shared_;
  files.declared.notes.are_written_by_others |= vote.has_written_anothers && group().members().size() > 1;
  const OwnWork work(session_);
  if (!vote.position.holds())
    fail(HALYARD_MISMATCH, "the members are out of step: each must make the same checkpoint calls, for the same steps");
  // A restart would forget that the calls had been shifted, and keep what they had computed.
  if (vote.are_calls_uncounted == 0 && !vote.collective_calls.holds())
    fail(HALYARD_MISMATCH,
         "the members are out of step: they have made different numbers of collective calls before step {}",
         outcome_.step);
  if (meets && (is_symmetric_ || outcome_.reason == Reason::kUsual)) barrier_->learn(vote.barrier);
  outcome_.has_missed_barrier = vote.barrier.is_missed != 0;
  outcome_.have_same_siblings = vote.siblings.holds();
  if (rehearsal_ && meets && is_symmetric_) rehearsal_->note({outcome_.step}, outcome_.has_missed_barrier);
  if (outcome_.reason == Reason::kLook) return;
  registry_.choices.note(vote.choice);
  storage_->carry_choice(vote.choice);
  recut_vote_.judge_growth(vote.recut, outcome_.reason != Reason::kAgain);
  if (vote.ranks_files.have_others_any != 0)
    recut_vote_.add_own_file(messenger_, ranks_files_.judge(vote.ranks_files), vote.recut);
  recut_vote_.tell_launcher(vote.recut);

  // A commit needs every member's part, so each holds back only its own.
  await_delivery_of_output(session_, !options_.directory.empty(), files.notes);
  const Duration began = storage_->processor_time();
  using enum Storage::Occasion;
  const auto occasion = outcome_.reason == Reason::kInitialState ? kInitialState : vote.is_asked ? kAsked : kPeriodic;
  outcome_.flush_error = static_cast<int>(vote.flush_error);
  if (outcome_.flush_error != 0)
    outcome_.saved.error = error_of_flush(outcome_.step, outcome_.flush_error);
  else if (!outcome_.has_missed_barrier || !is_symmetric_)
    storage_->set_notes(files.encode_notes()), outcome_.saved = storage_->save(outcome_.step, vote.distance, occasion);
  else if (vote.barrier.wasted != 0 && vote.barrier.is_hopeless != 0 && outcome_.reason == Reason::kUsual &&
           vote.barrier.earlier_misses + 1 >= kMostMissedBarriers)
    outcome_.saved.error =
        Error(HALYARD_TIMED_OUT, fmt::format("{}; the {} tries before it failed likewise", describe_skip(outcome_.step),
                                             vote.barrier.earlier_misses));
  else if (vote.barrier.wasted != 0)
    session_.warn(describe_skip(outcome_.step) + "; while that goes on, saves are tried ever more seldom");
  if (warner != 0 && warner == vote.first_warner && (session_.launch().restarts || outcome_.saved.in_directory))
    std::fprintf(stderr, "halyard: warning: %s\n", files.warning.c_str());
  if (!outcome_.saved.is_saved) return pacer_->on_save_ended(std::nullopt);
  // A rare write to the directory says nothing about how often the hosts can afford a save.
  const bool is_typical = !outcome_.follows_cheap || outcome_.saved.has_skipped_directory;
  pacer_->on_save_ended(is_typical ? std::optional(copy_time_ + storage_->processor_time() - began) : std::nullopt);
  if (const Timings timings = pacer_->schedule().timings(now()); options_.interval_steps == 0)
    storage_->note_pace({timings.cost, timings.save});
  if (!outcome_.saved.is_where_wanted()) return;
  session_.agent().counters().saved_step.set(outcome_.step);
  session_.agent().counters().saved_ns.set(now().time_since_epoch().count());
  if (group().members().self() == 0 && outcome_.reason != Reason::kInitialState)
    session_.agent().bootstrap().report_milestone(Milestone::kSaved, outcome_.step);
}

void Checkpoint::finish_save() {
  if (!is_saving_) return;
  task_->wait([&] { storage_->watch_directory(); });
  is_saving_ = false;
  const Storage::Saved& saved = outcome_.saved;
  if (saved.error) save_error_ = saved.error, is_error_of_flush_ = outcome_.flush_error != 0;
  if (!saved.is_saved || outcome_.reason == Reason::kInitialState) return;
  ++info_.saves;
  info_.saved_step = outcome_.step;
  info_.hosts_lost = saved.hosts_lost;
  info_.ranks_lost = saved.in_store ? group().members().size() : 0;
  info_.in_directory = saved.in_directory;
}

void Checkpoint::wait() {
  const ScopedSpan span(session_.agent().recorder(), Span::Kind::kSave, present_step_);
  in_session([&] { finish_save(); });
  if (!save_error_) save_error_ = outcome_.saved.error;  // it is no more saved for having been reported
  report_failed_save();
  if (outcome_.has_missed_barrier && is_symmetric_ && outcome_.reason != Reason::kLook)
    throw Error(HALYARD_TIMED_OUT, describe_skip(outcome_.step));
  if (outcome_.saved.is_too_late)
    fail(HALYARD_TIMED_OUT, "the checkpoint of step {} was skipped, since a rank outside this group has failed",
         outcome_.step);
}

void Checkpoint::report_failed_save() {
  const std::optional<Error> error = std::exchange(save_error_, std::nullopt);
  if (!error) return;
  call_of_report_ = calls_;
  if (std::exchange(is_error_of_flush_, false)) forget_failed_flush();
  throw Error(*error);
}

halyard_checkpoint_info Checkpoint::info() {
  if (is_saving_ && task_->has_succeeded()) finish_save();
  if (!is_open()) return info_;
  const Schedule schedule = pacer_->schedule();
  const Timings timings = schedule.timings(now());
  info_.cost_seconds = in_seconds(Duration(timings.cost));
  info_.save_seconds = in_seconds(Duration(timings.save));
  info_.interval_seconds = in_seconds(schedule.interval(timings));
  return info_;
}

// A program that has gone on after one failed save has chosen to do without them.
void Checkpoint::finish() {
  static constexpr archive::Moment kEnd{.is_end = true};
  in_session([&] {
    levels_.finish();
    pacer_->end_calls();
    group().agree({CollectiveCall::kCheckpointLoopEnd});
    finish_save();
    stop();
    files_.finish(options_.place.names == 0);
    ranks_files_.finish();
    if (rehearsal_) rehearsal_->look(), rehearsal_->note(kEnd);
    barrier(group());
    catch_up_->ask();
    if (rehearsal_) rehearsal_->before(kEnd, false, [] {}), rehearsal_->after(kEnd, [] {});
  });
  registry_.identities.finish_loop();
  if (!call_of_report_) report_failed_save();
}

// Members that all have the error wait for each other's threads, or the first to exit would take it from the rest.
void Checkpoint::abandon() {
  if (!is_open()) return;
  if (call_of_report_ == calls_) error_of([&] { finish_save(); });
  if (call_of_report_ != calls_ && !session_.is_broken()) group().state().break_after_own_error();
  stop();
}

void Checkpoint::stop() {
  info();
  if (pacer_) pacer_->leave();
  if (seat_) session_.agent().recorder().note_end_of_steps();
  seat_.reset();
  files_.leave();
}

// After a failure the next incarnation needs the checkpoint and the directory, whatever this one does on its way out.
void Checkpoint::close(Work work) {
  if (!storage_) return;
  const bool was_broken = session_.is_broken();
  const std::optional<Error> error = error_of([&] {
    if (is_open()) finish_save();
    if (work == Work::kUnfinished || was_broken) return;
    if (std::optional<Error> missed = catch_up_->finish()) save_error_ = std::move(missed);
  });
  stop();
  if (!is_incarnation_over(session_.agent())) {
    const OwnWork own_work(session_);
    task_.reset();
    catch_up_.reset();
    const bool is_done = work != Work::kUnfinished && !was_broken && !error;
    if (is_done && work == Work::kDoneAndDestroyed) storage_->forget();
    if (is_done || !session_.launch().restarts) storage_->release_directory();
  }
  if (error && error->status() != HALYARD_PEER_FAILED && !has_reported_break_) throw Error(*error);
  if (!call_of_report_) report_failed_save();
  // No later job wants the last checkpoint of an inner loop or of a task that has ended.
  if (!error && !was_broken && options_.place.text.empty() && outcome_.saved.missed_disks)
    throw Error(*outcome_.saved.missed_disks);
}

void Checkpoint::in_session(FunctionRef<void()> body) {
  if (!is_open()) {
    session_.check();
    fail(HALYARD_INVALID_ARGUMENT,
         "make this call inside halyard_checkpoint_loop, or after halyard_checkpoint_restore");
  }
  const SavingTime saving(session_.agent().counters());
  const std::optional<Error> error = error_of([&] { session_.check(), body(); });
  if (!error) return;
  has_reported_break_ = true;
  session_.fail(*error);
  // A background thread may have broken the group, and its error says why.
  if (error->status() == HALYARD_PEER_FAILED || session_.has_own_error()) session_.check();
  throw Error(*error);
}

}  // namespace halyard::checkpoint
