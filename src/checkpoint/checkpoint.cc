#include "checkpoint/checkpoint.h"

#include <algorithm>
#include <cstdio>
#include <system_error>

#include "base/digest.h"
#include "base/threads.h"
#include "checkpoint/directory_restore.h"
#include "checkpoint/remote_files.h"
#include "checkpoint/shard_exchange.h"

namespace halyard::checkpoint {
namespace {

std::atomic<bool> has_any_loop_ended;  // in this process; it orders nothing

}  // namespace

Checkpoint::Poll::Poll(std::shared_ptr<Session> session, const Words& mine)
    : words(mine), task(std::move(session), "halyard-poll", [this](Messenger& messenger) {
        messenger.maximum(Topic::kPoll, words);
        took = now() - began;
      }) {}

Checkpoint::Checkpoint(Group& group, Options options, DescribeBlocks describe_blocks, bool has_caught_up)
    : name_claim_(options),
      describe_blocks_(std::move(describe_blocks)),
      group_(group),
      context_(group.agent().completion().create_context()),
      store_(std::move(options), group.arena(), mix(group.agent().job_id(), group.members().digest())),
      schedule_(store_.options.time_between_failures),
      recovery_round_(group.state().round()),
      redundancy_(store_.options.redundancy),
      consent_(group, store_.options),
      drain_(consent_, [this] { in_session([&] { save_for_move([&] { start_to_save_again(drain_.leaving()); }); }); }) {
  store_.history.knows_past = has_caught_up && !group.is_unjoined();
  store_.namesakes = name_claim_.namesakes();
  // With a directory, the machine that it left may have had an earlier job's files.
  store_.history.knows_past |= store_.options.directory.empty() && was_moved_in_set_up(group.agent());
  announce_directory(group, store_.options, consent_.hand_over().has_only_folder());
}

Checkpoint::~Checkpoint() {
  close();
  consent_.hand_over().leave_if_going();
}

void Checkpoint::close() {
  if (std::exchange(is_closed_, true)) return;
  const GenerationId unawaited = save_ ? latest_generation_ : kNoGeneration;
  stop();
  if (unawaited != kNoGeneration && !(store_.stable && store_.stable->label.id == unawaited))
    last_save_error_ = session_->take_error();
  interrupted_saves_.clear();
  store_.disk.await([] {});
  note_writer_.reset();
  if (session_) announce_finished_files(*session_, store_);
  if (session_ && capture_error([&] { store_.receive_pool.quarantine_at_end(watch_last_writes(*session_)); }))
    store_.receive_pool.quarantine_at_end([] { return false; });
  Completion& completion = group_.agent().completion();
  capture_error([&] {
    if (session_ && completion.is_complete(context_)) abandon_exchange(*session_);
  });
  capture_error([&] { completion.destroy_context(context_, group_.abort_check()); });
}

KeptMemory& Checkpoint::memory_to_add_to() {
  if (has_begun_)
    fail(HALYARD_INVALID_ARGUMENT, "add all of a checkpoint's memory before its loop or its first restore");
  return store_.memory;
}

void Checkpoint::begin_loop(uint64_t earlier_loops, bool repeats_a_title) {
  store_.repeats_a_title = repeats_a_title;
  store_.earlier_loops = earlier_loops;
  store_.is_in_loop = true;
  if (std::exchange(has_begun_, true)) return;
  store_.history.follows_a_loop =
      has_any_loop_ended && group_.agent().bootstrap().replaces_ranks() && group_.members().size() > 1;
  is_initial_due_ = true;
  pointers_have_overlapped_ = store_.memory.pointers_overlap();
  if (group_.is_unjoined()) initial_.emplace(store_.memory);
}

std::optional<uint64_t> Checkpoint::restore() {
  group_.check();
  if (!std::exchange(has_begun_, true)) pointers_have_overlapped_ = store_.memory.pointers_overlap();
  if (const std::optional<uint64_t> step = std::exchange(present_step_, std::nullopt))
    report(Milestone::kInterrupted, *step);
  if (!store_.directory && !store_.options.directory.empty()) open_directory();
  store_.twins.set_kind(kind_of_object(store_, group_), store_.memory);
  // A replacement learns the count from the survivors, which know whether its predecessor failed or was drained.
  const uint64_t round = group_.state().round();
  const bool is_survivor = session_ || group_.agent().self().incarnation == 0;
  if (std::exchange(recovery_round_, round) != round && is_survivor && !drain_.has_begun()) schedule_.on_failure();
  end_session();
  await_interrupted_writes();
  store_.disk.await([&] { group_.check(); });
  // Until its restore has ended, a replacement holds nothing that its predecessor's failure has not cost already.
  if (group_.agent().self().incarnation == 0) consent_.enrol(group_.agent().bootstrap());

  auto session = std::make_shared<Session>(group_, context_);
  std::optional<Error> earlier_error;
  if (const std::shared_ptr<Session> earlier = std::exchange(session_, session)) {
    if (const std::optional<Error> mistake = replay_.take_mistake()) lasting_error_ = mistake;
    earlier->discard_messages();
    earlier_error = earlier->take_error();
  }
  if (lasting_error_) earlier_error = std::exchange(lasting_error_, std::nullopt);
  bool is_restored = false;
  const Restored restored =
      checkpoint::restore(store_, *session, schedule_.timings(now()), earlier_error, [&](halyard_origin found) {
        is_restored = apply(found);
        if (is_restored && restore_observer_) restore_observer_();
      });
  schedule_.start(restored.timings, now());
  info_.origin = restored.origin;
  progress_at_restore_.reset();
  if (store_.directory && group_.members().self() == 0) {
    record_run(*session_, store_);
    progress_at_restore_ = store_.history.progress;
  }
  is_open_ = true;
  hosts_survived_.reset();
  redundancy_.most_held = restored.most_held;
  is_symmetric_ = restored.is_symmetric && group_.members().size() > 1;
  if (is_symmetric_) snapshot_barrier_.begin(session, mix(group_.members().digest(), store_.memory.layout_digest()));
  usual_shard_map_ = std::make_shared<ShardMap>(session->machines(), redundancy_);
  consent_.hand_over().on_restored(store_, *session, restored.origin);
  consent_.on_restored(
      {.session = session,
       .redundancy = redundancy_,
       .usual = usual_shard_map_,
       .restored = store_.stable ? store_.stable->label.id : kNoGeneration,
       .has_shared_directory = store_.directory && store_.directory_is_shared,
       .has_local_directory = store_.directory && !store_.directory_is_shared,
       .is_seen_elsewhere = [session, &options = store_.options] { return is_seen_elsewhere(*session, options); },
       .is_in_directory = store_.stable && store_.stable->label.id == store_.history.in_directory,
       .is_stepped = store_.history.is_stepped != 0,
       .is_in_loop = store_.is_in_loop});
  consent_.enrol(group_.agent().bootstrap());
  disk_error_ = reported_disk_error_ = {};
  steps_at_report_.reset();
  if (store_.history.has_saved && !store_.options.start_again_if_lost) initial_.reset();

  latest_step_ = store_.stable ? store_.stable->label.step : 0;
  is_at_latest_ = true;
  has_gone_back_ = false;
  // The replacements hold no shards yet, and ranks may have changed machine. Saving the same snapshot again cures both.
  // Members that are being drained may have consented already, and so can be killed at any moment.
  if (store_.stable) {
    in_session([&] {
      replay_.recall(group_.agent().self().rank, *store_.stable);
      start_to_save_again(restored.leaving);
      save_->wait_for(kRebuildHeadStart);
    });
  }
  if (!store_.shares_start) store_.start.reset();
  if (store_.start) {
    in_session([&] {
      Messenger messenger(*session_, true);
      spread(messenger, store_, *usual_shard_map_, *store_.start, nullptr);
    });
  }
  if (is_restored) report(Milestone::kRestored, latest_step_);
  restored_step_ = is_restored ? std::optional(latest_step_) : std::nullopt;
  return restored_step_;
}

// The blocks count as a part of the layout, since memory that is added by its address or by a pointer may be a grid's.
void Checkpoint::open_directory() {
  const Options& options = store_.options;
  const Members& members = group_.members();
  const Agent& agent = group_.agent();
  std::string layout = store_.memory.layout();
  for (const std::string& block : describe_blocks_()) layout += ", " + block;
  store_.directory.emplace(
      options.directory, options.name,
      Provenance{options.program, options.description, layout, members.size(), members.self(), members.digest()},
      Directory::Writer{mix(agent.job_id(), members.digest()), agent.self().incarnation});
}

void Checkpoint::fail_no_checkpoint() const {
  if (info_.origin != HALYARD_ORIGIN_LOST) fail(HALYARD_NO_CHECKPOINT, "no checkpoint has been saved yet");
  if (store_.is_unknown_twin)
    fail(HALYARD_NO_CHECKPOINT,
         "every member has been replaced, and nothing shows which of several checkpoint objects with the same options "
         "and memory this one is; give each its own name, or make them all before restoring any");
  const std::string newest = store_.missing_step ? fmt::format(", up to that of step {} in {}", *store_.missing_step,
                                                               store_.options.directory.c_str())
                                                 : "";
  fail(HALYARD_NO_CHECKPOINT,
       "too much of every checkpoint has been lost or damaged{}; start again with an empty directory, on any spares "
       "too, or set "
       "start_again_if_lost",
       newest);
}

// The initial state is copied here, when every member has come and none has gone on. What they had written to this
// one's memory before they came is a part of it. But survivors that come from the loop's body may have written a lost
// step's data, so a replacement then keeps the copy that it made at its first call.
bool Checkpoint::apply(halyard_origin origin) {
  if (initial_ && store_.history.has_restored) is_initial_due_ = false;
  if (is_initial_due_ && start_observer_) start_observer_();
  if (is_initial_due_) initial_.emplace(store_.memory);
  const bool is_as_initial = std::exchange(is_initial_due_, false);
  const bool may_start = initial_ && (origin != HALYARD_ORIGIN_LOST || store_.options.start_again_if_lost);
  if (!store_.stable && !may_start) return false;
  const KeptMemory& memory = store_.memory;
  const bool overlap = !binding_keeps_levels() && memory.pointers_overlap();
  if (overlap && !pointers_have_overlapped_) fail_overlapping_pointers();
  if (!store_.stable) return apply_initial_state(is_as_initial), true;
  memory.copy_from(store_.stable->state(), [&] { session_->check(); });
  if (overlap && !memory.pointers_hold(store_.stable->state())) fail_overlapping_pointers();
  return true;
}

// The snapshot is taken here, since peers may write to the memory as soon as the restore has ended.
void Checkpoint::apply_initial_state(bool is_as_initial) {
  const KeptMemory& memory = store_.memory;
  if (store_.start) return memory.copy_from(store_.start->state(), [&] { session_->check(); });
  if (initial_ && !is_as_initial) initial_->restore(memory);
  if (const Identity self = group_.agent().self();
      self.incarnation > 0 && store_.history.follows_a_loop && !has_any_loop_ended)
    std::fprintf(stderr,
                 "halyard: warning: the replacement of rank %d begins a loop from its own memory, and has run no "
                 "earlier one; if this loop goes on from an earlier one's results, it must have loaded those\n",
                 self.rank);
  if (!store_.shares_start) return;
  const Label label{.id = kStartGeneration, .bytes = memory.bytes(), .layout = memory.layout_digest()};
  store_.start = std::make_shared<Generation>(Generation::with_snapshot(label, store_.private_pool));
  memory.copy_to(store_.start->state(), [] {});  // it must be whole, since the next restore may use it
}

void Checkpoint::add_pointer(std::string_view name, const void* pointer, size_t bytes) {
  memory_to_add_to().add_pointer(name, pointer, bytes);
  if (!binding_keeps_levels()) store_.symmetric_levels.add(group_.agent().regions(), pointer, bytes);
}

// The Python package gives the pointers other arrays for each restore, and then puts each level in its place itself.
// An object that C or Fortran has made in such a process has no observer.
bool Checkpoint::binding_keeps_levels() const {
  constexpr int kPython = 1;
  return restore_observer_ != nullptr && group_.agent().settings().compares_types == kPython;
}

void Checkpoint::step(uint64_t step) {
  // A program that goes on from any other step would repeat or skip steps, and give a wrong result with no sign of it.
  if (is_open_ && schedule_.steps() == 0 && step != restored_step_.value_or(step) && !is_interrupted())
    fail(HALYARD_INVALID_ARGUMENT,
         "the state is that of step {0}, but the first step given is {1}; go on from step {0}, and tell the checkpoint "
         "before each step how many are complete",
         *restored_step_, step);
  DiskError agreed_error;
  in_session([&] {
    for (const StepObserver& observer : step_observers_) observer(step, schedule_.steps());
    const bool is_first = schedule_.steps() == 0;
    if (present_step_ && step < *present_step_) {
      replay_.forget();
      has_gone_back_ = true;
    }
    end_watched_step();
    const bool polls = count_step();
    present_step_ = step;
    if (schedule_.steps() == 2) report(Milestone::kStepping, step);
    store_.history.is_stepped = 1;
    drain_.on_step(*session_, schedule_.steps());
    if (save_ && save_->is_done()) finish_save();
    const uint64_t interval = store_.options.interval_steps;
    bool is_due = interval != 0 && step % interval == 0 && (step != latest_step_ || has_gone_back_);
    if (polls) {
      const std::optional<Poll::Words> result = finish_poll();
      const bool is_time = schedule_.on_poll(result ? &result->timings : nullptr, now());
      if (result && result->wants_to_move && !drain_.has_begun()) drain_.begin(*session_);
      if (result) agreed_error = result->disk_error;
      is_due |= interval == 0 && is_time && !result->is_saving;
    }
    if (const Drain::Action action = drain_.next_action(); action != Drain::Action::kNone)
      move(step, action);
    else if (is_due)
      take_snapshot(step);
    if (polls) start_poll(step), start_deadline();
    check_replay();
    if (std::exchange(is_at_latest_, false) && step == latest_step_) begin_watched_step(step, is_first);
  });
  report_disk_error(agreed_error);
}

void Checkpoint::save(uint64_t step) {
  in_session([&] { take_snapshot(step); });
  report_disk_error(disk_error_);
}

void Checkpoint::wait() {
  in_session([&] { finish_save(); });
  report_disk_error(disk_error_);
}

void Checkpoint::finish() {
  in_session([&] {
    replay_.end_step(*session_);  // with no note, since what came after the last step may have been no step
    finish_poll();
    start_poll(UINT64_MAX);
    if (deadline_) deadline_->expire();
    await_last_steps();
    finish_poll();
    check_replay();  // the neighbours' records came before their parts of that poll
    finish_save();
  });
  report_first_disk_error();
}

// The failure of a member is for the group's recovery to report, and a program may destroy the object before that.
void Checkpoint::report_last_save() {
  if (last_save_error_ && last_save_error_->status() != HALYARD_PEER_FAILED) throw Error(*last_save_error_);
  report_first_disk_error();
}

void Checkpoint::report_first_disk_error() {
  if (reported_disk_error_.word == 0) report_disk_error(disk_error_);
}

// A member that makes more steps than this one may be waiting for it in any call. If that is a collective one, it meets
// the one made here. Nothing else wakes anybody, so the collective call waits on another thread while this one looks.
void Checkpoint::await_last_steps() {
  BackgroundTask meeting(session_, "halyard-poll",
                         [&](Messenger&) { group_.agree({CollectiveCall::kCheckpointLoopEnd}); });
  try {
    for (meeting.wait_for(kFailureCheckPeriod); !meeting.is_done(); meeting.wait_for(kFailureCheckPeriod)) {
      session_->check();
      require_no_member_ahead();
    }
  } catch (const std::exception&) {
    session_->fail(current_error());  // which ends the other thread's wait
    throw;
  }
  meeting.wait();
}

// Such a member has sent a strip, or has come to a poll, or its thread has given its count at the poll's deadline.
void Checkpoint::require_no_member_ahead() {
  {
    const std::lock_guard lock(group_.attachments().mutex);
    for (const auto& attachment : group_.attachments().living) attachment->require_no_member_ahead();
  }
  if ((poll_->task.is_done() && (poll_->task.wait(), !poll_->words.position.holds())) ||
      (deadline_ && deadline_->is_done() && deadline_->most_steps() > schedule_.steps()))
    fail(HALYARD_MISMATCH,
         "halyard_checkpoint_loop at the end of its steps has found a member that is at another step; every member "
         "must make the same number of steps");
}

void Checkpoint::end_loop() {
  if (restored_step_) has_any_loop_ended = true;  // a replacement that came after the end has no results
  store_.start.reset();
  note_finished_loop(store_, group_);
  consent_.hand_over().on_loop_ended();
  stop();
}

void Checkpoint::abandon() {
  if (is_open_ && steps_at_report_ != schedule_.steps() && !is_interrupted()) group_.state().request_recovery();
  stop();
}

void Checkpoint::stop() {
  end_session();
  consent_.set_phase(MoveConsent::Phase::kStopped);
  consent_.hand_over().leave_if_going();
}

halyard_checkpoint_info Checkpoint::info() {
  if (save_ && save_->is_done()) capture_error([&] { finish_save(); });  // the next call reports a failure
  const Timings timings = schedule_.timings(now());
  halyard_checkpoint_info info = info_;
  info.failures = timings.failures;
  info.cost_seconds = in_seconds(Duration(timings.cost));
  info.save_seconds = in_seconds(Duration(timings.save));
  info.interval_seconds = in_seconds(schedule_.interval(now()));
  return info;
}

void Checkpoint::in_session(FunctionRef<void()> body) {
  if (!is_open_) {
    group_.check();
    fail(HALYARD_INVALID_ARGUMENT,
         "make this call inside halyard_checkpoint_loop, or after halyard_checkpoint_restore");
  }
  try {
    session_->check();
    body();
  } catch (const std::exception&) {
    session_->fail(current_error());
    // An error of this member's own comes first, since it is what broke the group.
    const std::optional<Error> error = session_->take_error();
    if (!error) throw;
    // A program may take this status for a full disk's, and go on. It would then recover and fail again for ever.
    const uint64_t saved = store_.stable ? store_.stable->label.step : 0;
    if (error->status() == HALYARD_NO_RESOURCES && std::exchange(step_at_shortage_, saved) == saved)
      lasting_error_ = error;
    throw Error(*error);
  }
}

void Checkpoint::prepare_for_recovery() {
  if (session_) replay_.receive(*session_);
}

void Checkpoint::begin_watched_step(uint64_t step, bool is_first) {
  watched_after_ = store_.pending || store_.stable ? latest_generation_ : kNoGeneration;
  replay_.begin_step(watched_after_, step, is_first, store_.memory);
}

// A step must not wait for the disk, so the note is left out if the one before is still being written.
void Checkpoint::end_watched_step() {
  const ExchangeNote note{watched_after_, replay_.end_step(*session_)};
  if (note.id == kNoGeneration || note.exchanged == Exchanged{}) return;
  consent_.hand_over().on_next_step_made(note);
  if (!store_.directory || (note_writer_ && !note_writer_->is_done())) return;
  capture_error([&] {
    note_writer_ = std::make_unique<BackgroundTask>(
        session_, "halyard-note",
        [&directory = *store_.directory, note](Messenger&) { directory.note_exchanges(note); });
  });
}

// The restore gives the error to every member. If only this one ended, it would be replaced, and its records lost.
void Checkpoint::check_replay() {
  replay_.receive(*session_);
  const std::optional<Error> mistake = replay_.take_mistake();
  if (!mistake) return;
  lasting_error_ = mistake;
  group_.state().request_recovery();
  session_->check();
}

void Checkpoint::end_session() {
  is_open_ = false;
  replay_.abandon_step();
  drain_.reset();
  if (deadline_) deadline_->expire();
  if (poll_) capture_error([&] { poll_->task.wait(); });
  earlier_deadline_.reset();
  deadline_.reset();
  is_odd_poll_ = false;
  poll_.reset();
  snapshot_barrier_.reset();
  if (capture_error([&] { finish_save(); }) && save_) interrupted_saves_.push_back(std::move(save_));
  std::erase_if(interrupted_saves_, [](const std::unique_ptr<Save>& save) { return save->is_done(); });
}

// A file that is written after the restore has tidied the directory would take the room of the next checkpoint.
void Checkpoint::await_interrupted_writes() {
  const Time end = now() + kInterruptedWriteTimeout;
  const auto await = [&](const auto& writer) {
    for (; store_.directory && writer && !writer->is_done() && now() < end; group_.check())
      std::this_thread::sleep_for(kShortestPause);
  };
  std::ranges::for_each(interrupted_saves_, await);
  await(note_writer_);
}

// Returns whether a poll is to begin at this step.
bool Checkpoint::count_step() {
  if (deadline_ && deadline_->begin_step()) schedule_.poll_after(deadline_->most_steps());
  const bool polls = schedule_.on_step();
  if (polls && deadline_) deadline_->expire();
  return polls;
}

void Checkpoint::start_deadline() {
  earlier_deadline_ = std::move(deadline_);
  is_odd_poll_ = !is_odd_poll_;
  if (const std::optional<Duration> time = schedule_.poll_deadline())
    deadline_ = std::make_unique<PollDeadline>(session_, is_odd_poll_ ? Topic::kOddDeadline : Topic::kEvenDeadline,
                                               schedule_.steps(), *time);
}

void Checkpoint::start_poll(uint64_t step) {
  poll_ = std::make_unique<Poll>(session_, Poll::Words{.timings = schedule_.timings(now()),
                                                       .position = Unanimous(mix(schedule_.steps(), step)),
                                                       .is_saving = save_ != nullptr,
                                                       .wants_to_move = group_.agent().bootstrap().move_requested(),
                                                       .disk_error = disk_error_});
}

std::optional<Checkpoint::Poll::Words> Checkpoint::finish_poll() {
  if (!poll_) return std::nullopt;
  poll_->task.wait();
  schedule_.on_poll_ended(poll_->took);
  const Poll::Words words = std::exchange(poll_, nullptr)->words;
  if (!words.position.holds())
    fail(HALYARD_MISMATCH, "the members are out of step: each must call halyard_checkpoint_step for the same steps");
  return words;
}

void Checkpoint::take_snapshot(uint64_t step, const std::vector<bool>& leaving) {
  finish_save();
  schedule_.on_save_began(now());
  const Duration began = thread_processor_time();
  const KeptMemory& memory = store_.memory;
  for (const auto& check : checks_) check(memory);
  const Label label{.step = step, .bytes = memory.bytes(), .layout = memory.layout_digest()};
  Generation generation = Generation::with_snapshot(label, store_.private_pool);
  const auto copy = [&] { memory.copy_to(generation.state(), [&] { session_->check(); }); };
  is_symmetric_ ? snapshot_barrier_.around(session_, copy) : copy();
  pointers_have_overlapped_ = pointers_have_overlapped_ || memory.pointers_overlap();
  snapshot_time_ = thread_processor_time() - began;
  const bool is_repeated = std::exchange(is_at_latest_, true) && step == latest_step_;
  latest_step_ = step;
  has_gone_back_ = false;
  start_save(std::move(generation), leaving);
  if (is_repeated) replay_.on_saved_again(store_.stable ? store_.stable->label.id : kNoGeneration, latest_generation_);
}

void Checkpoint::start_to_save_again(const std::vector<bool>& leaving) {
  schedule_.on_save_began(now());
  snapshot_time_ = {};
  start_save({store_.stable->label, store_.stable->snapshot, {}}, leaving);
  replay_.on_saved_again(store_.stable->label.id, latest_generation_);
}

// The leavers' shards go to the members that stay, unless those have no room for them. They then do not consent.
void Checkpoint::start_save(Generation generation, const std::vector<bool>& leaving) {
  HALYARD_ASSERT(!save_ && !store_.pending);
  latest_generation_ = generation.label.id = generation_id(++store_.history.sequence, session_->token());
  std::shared_ptr<const ShardMap> shard_map = usual_shard_map_;
  if (!leaving.empty())
    if (auto avoiding = std::make_shared<ShardMap>(session_->machines(), redundancy_, leaving); avoiding->fits())
      shard_map = std::move(avoiding);
  const bool leaves_others =
      std::ranges::count(leaving, false) > 0 && leaving[group_.members().self()] && !drain_.are_all_due();
  const int hosts_survived = hosts_that_job_survives();
  consent_.on_save_began(generation.label.id, shard_map);
  store_.pending = std::make_shared<Generation>(std::move(generation));
  interrupted_saves_.reserve(interrupted_saves_.size() + 1);  // the destructor may have to move it there
  save_ = std::make_unique<Save>(store_, session_, std::move(shard_map), leaves_others, hosts_survived, consent_);
}

void Checkpoint::finish_save() {
  if (!save_) return;
  const Save::Outcome outcome = save_->wait();
  save_.reset();
  HALYARD_ASSERT(store_.pending && store_.pending->is_complete);
  store_.stable = std::exchange(store_.pending, nullptr);
  store_.history.has_saved = 1;
  store_.start.reset();
  if (!store_.options.start_again_if_lost) initial_.reset();
  schedule_.on_saved(snapshot_time_ + outcome.processor_time, now());

  const bool in_directory = store_.directory && outcome.disk_error.word == 0;
  if (in_directory) store_.history.note_in_directory(store_.stable->label.id, outcome.progress);
  // The disks that the group has left are now out of date, which its replacements must know even if all are new.
  if (progress_at_restore_ && store_.history.progress > *progress_at_restore_) {
    record_run(*session_, store_);
    progress_at_restore_.reset();
  }
  if (outcome.disk_error.word != 0) disk_error_ = outcome.disk_error;
  ++info_.saves;
  info_.saved_step = store_.stable->label.step;
  info_.hosts_lost = outcome.tolerance.hosts;
  info_.ranks_lost = outcome.tolerance.ranks;
  info_.in_directory = in_directory;
  if (group_.members().self() == 0) report(Milestone::kSaved, info_.saved_step);
}

// A rank that has failed counts for the machine that it ran on, where it is normally replaced. One that has been
// given up counts for nobody.
int Checkpoint::hosts_that_job_survives() {
  Agent& agent = group_.agent();
  uint64_t changes = agent.view().generation() << 32;
  for (Rank rank = 0; rank < agent.size(); ++rank) changes += agent.bootstrap().given_up(rank);
  if (!hosts_survived_ || hosts_survived_->first != changes) {
    std::map<uint64_t, int> ranks_by_machine;
    for (Rank rank = 0; rank < agent.size(); ++rank)
      if (!agent.bootstrap().given_up(rank)) ++ranks_by_machine[machine_of(agent.view().endpoint(rank))];
    hosts_survived_ = {changes, hosts_that_leave_majority(session_->machines(), ranks_by_machine)};
  }
  return hosts_survived_->second;
}

void Checkpoint::move(uint64_t step, Drain::Action action) {
  // If the whole job may be ending, the step must get to the disks. The few members that go last are about to hold all
  // the shards, for which theirs may have no room, so it is first saved as usual.
  const bool may_be_last = drain_.are_all_due() && std::ranges::count(drain_.leaving(), false) > 0 &&
                           store_.directory && !store_.directory_is_shared;
  save_for_move([&] {
    if (!may_be_last) return take_snapshot(step, drain_.leaving());
    take_snapshot(step);
    finish_save();
    start_to_save_again(drain_.leaving());
  });
  if (action == Drain::Action::kSaveAndStandStill) drain_.stand_still(*session_);
}

void Checkpoint::save_for_move(FunctionRef<void()> start) {
  consent_.set_phase(MoveConsent::Phase::kSavingForMove);
  start();
  finish_save();
  consent_.set_phase(MoveConsent::Phase::kStandingStill);
}

void Checkpoint::report_disk_error(DiskError error) {
  if (error.word <= reported_disk_error_.word || !store_.directory) return;
  reported_disk_error_ = error;
  steps_at_report_ = schedule_.steps();
  const Rank rank = group_.members().rank_of(error.member());
  throw Error(
      HALYARD_NO_RESOURCES,
      fmt::format("rank {} on host {} cannot write a checkpoint to {}: {}; the older checkpoints there are whole", rank,
                  group_.agent().host_of(rank), store_.directory->folder_of(error.member()).c_str(),
                  error.error_number() == ENODEV ? "its file system has been unmounted or replaced"
                                                 : std::generic_category().message(error.error_number())),
      session_->identity(error.member()));
}

void Checkpoint::report(Milestone milestone, uint64_t step) {
  group_.agent().bootstrap().report_milestone(milestone, step);
}

}  // namespace halyard::checkpoint
