#include "checkpoint/checkpoint.h"

#include <algorithm>
#include <system_error>

#include "base/digest.h"
#include "base/threads.h"

namespace halyard::checkpoint {

Checkpoint::Poll::Poll(std::shared_ptr<Session> session, const Words& mine)
    : words(mine), task(std::move(session), "halyard-poll", [this](Messenger& messenger) {
        messenger.maximum(Topic::kPoll, words);
        took = now() - began;
      }) {}

Checkpoint::Checkpoint(Group& group, Options options)
    : name_claim_(options),
      group_(group),
      context_(group.agent().completion().create_context()),
      store_(std::move(options), group.arena()),
      schedule_(store_.options.time_between_failures),
      recovery_round_(group.state().round()) {
  store_.history.knows_past = !group.is_unjoined();
}

Checkpoint::~Checkpoint() {
  stop();
  interrupted_saves_.clear();
  if (is_interrupted()) store_.receive_pool.quarantine_at_end();
  capture_error([&] { group_.agent().completion().destroy_context(context_, group_.abort_check()); });
}

KeptMemory& Checkpoint::memory_to_add_to() {
  if (has_begun_)
    fail(HALYARD_INVALID_ARGUMENT, "add all of a checkpoint's memory before its loop or its first restore");
  return store_.memory;
}

void Checkpoint::begin_loop(uint64_t earlier_loops) {
  store_.earlier_loops = earlier_loops;
  if (!std::exchange(has_begun_, true)) initial_.emplace(store_.memory);
}

std::optional<uint64_t> Checkpoint::restore() {
  group_.check();
  has_begun_ = true;
  if (const std::optional<uint64_t> step = std::exchange(present_step_, std::nullopt))
    report(Milestone::kInterrupted, *step);
  if (const Options& options = store_.options; !store_.directory && !options.directory.empty())
    store_.directory.emplace(options.directory, options.name,
                             Provenance{options.program, options.description, store_.memory.layout(),
                                        group_.members().size(), group_.members().self()});
  // A replacement learns the count from the survivors, which know whether its predecessor failed or was drained.
  const uint64_t round = group_.state().round();
  const bool is_survivor = session_ || group_.agent().self().incarnation == 0;
  if (std::exchange(recovery_round_, round) != round && is_survivor && !is_moving_) schedule_.on_failure();
  end_session();

  auto session = std::make_shared<Session>(group_, context_);
  std::optional<Error> earlier_error;
  if (const std::shared_ptr<Session> earlier = std::exchange(session_, session)) {
    earlier->discard_messages();
    earlier_error = earlier->take_error();
  }
  bool is_restored = false;
  const Restored restored = checkpoint::restore(store_, *session, schedule_.timings(now()), earlier_error,
                                                [&](halyard_origin found) { is_restored = apply(found); });
  schedule_.start(restored.timings, now());
  info_.origin = restored.origin;
  is_open_ = true;
  is_moving_ = false;
  // Launchers move a slow host by themselves if its ranks save checkpoints. They must not if that would lose them all.
  const std::span<const uint64_t> machines = session->machines();
  set_checkpointing(store_.directory || std::ranges::count(machines, machines[0]) != std::ssize(machines));
  disk_error_ = reported_disk_error_ = {};
  steps_at_report_.reset();
  if (store_.history.has_saved && !store_.options.start_again_if_lost) initial_.reset();

  latest_step_ = store_.stable ? store_.stable->label.step : 0;
  // The replacements hold no shards yet, and ranks may have changed machine. Saving the same snapshot again cures both.
  // Members that are being drained may have reported that they are ready already, and so can be killed at any moment.
  if (store_.stable) {
    schedule_.on_save_began(now());
    snapshot_time_ = {};
    in_session([&] {
      start_save({store_.stable->label, store_.stable->snapshot, {}}, restored.leaving);
      save_->wait_for(kRebuildHeadStart);
    });
  }
  if (is_restored) report(Milestone::kRestored, latest_step_);
  restored_step_ = is_restored ? std::optional(latest_step_) : std::nullopt;
  return restored_step_;
}

bool Checkpoint::apply(halyard_origin origin) {
  if (store_.stable) {
    store_.memory.copy_from(store_.stable->state());
    return true;
  }
  if (!initial_ || (origin == HALYARD_ORIGIN_LOST && !store_.options.start_again_if_lost)) return false;
  initial_->restore(store_.memory);
  return true;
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
    const bool polls = schedule_.on_step();
    present_step_ = step;
    if (schedule_.steps() == 2) report(Milestone::kStepping, step);
    drain_.on_step(*session_, schedule_.steps());
    if (save_ && save_->is_done()) finish_save();
    const uint64_t interval = store_.options.interval_steps;
    bool is_due = interval != 0 && step % interval == 0 && step != latest_step_;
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
    if (polls) start_poll(step);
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
    finish_poll();
    start_poll(UINT64_MAX);
    await_last_steps();
    finish_poll();
    finish_save();
  });
  // A program that has gone on after one such error has chosen to do without the directory.
  if (reported_disk_error_.word == 0) report_disk_error(disk_error_);
}

// A member that makes more steps than this one may never reach its next poll. If it is in a collective call, that meets
// the one made here. If it is in a halo exchange, only the arrival of its strips shows it, which wakes nobody. So the
// collective call waits on another thread, while this one looks for strips.
void Checkpoint::await_last_steps() {
  BackgroundTask meeting(session_, "halyard-poll",
                         [&](Messenger&) { group_.agree({CollectiveCall::kCheckpointLoopEnd}); });
  try {
    for (meeting.wait_for(kFailureCheckPeriod); !meeting.is_done(); meeting.wait_for(kFailureCheckPeriod)) {
      session_->check();
      const std::lock_guard lock(group_.attachments().mutex);
      for (const auto& attachment : group_.attachments().living) attachment->require_no_member_ahead();
    }
  } catch (const std::exception&) {
    session_->fail(current_error());  // which ends the other thread's wait
    throw;
  }
  meeting.wait();
}

void Checkpoint::abandon() {
  if (is_open_ && steps_at_report_ != schedule_.steps() && !is_interrupted()) group_.state().request_recovery();
  stop();
}

void Checkpoint::stop() {
  end_session();
  set_checkpointing(false);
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
    if (const std::optional<Error> error = session_->take_error()) throw Error(*error);
    throw;
  }
}

void Checkpoint::end_session() {
  is_open_ = false;
  drain_.reset();
  if (poll_) capture_error([&] { poll_->task.wait(); });
  poll_.reset();
  if (capture_error([&] { finish_save(); })) interrupted_saves_.push_back(std::move(save_));
  std::erase_if(interrupted_saves_, [](const std::unique_ptr<Save>& save) { return save->is_done(); });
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

void Checkpoint::take_snapshot(uint64_t step, std::vector<bool> leaving) {
  finish_save();
  schedule_.on_save_began(now());
  const Duration began = thread_processor_time();
  const KeptMemory& memory = store_.memory;
  for (const auto& check : checks_) check(memory);
  const Label label{.step = step, .bytes = memory.bytes(), .layout = digest(std::as_bytes(std::span(memory.layout())))};
  Generation generation = Generation::with_snapshot(label, store_.private_pool);
  memory.copy_to(generation.state());
  snapshot_time_ = thread_processor_time() - began;
  latest_step_ = step;
  start_save(std::move(generation), std::move(leaving));
}

void Checkpoint::start_save(Generation generation, std::vector<bool> leaving) {
  HALYARD_ASSERT(!save_ && !store_.pending);
  generation.label.id = generation_id(++store_.history.sequence, session_->token());
  store_.pending = std::make_shared<Generation>(std::move(generation));
  save_ = std::make_unique<Save>(store_, session_, std::move(leaving));
}

void Checkpoint::finish_save() {
  if (!save_) return;
  const Save::Outcome outcome = save_->wait();
  save_.reset();
  HALYARD_ASSERT(store_.pending && store_.pending->is_complete);
  store_.stable = std::exchange(store_.pending, nullptr);
  store_.history.has_saved = 1;
  if (!store_.options.start_again_if_lost) initial_.reset();
  schedule_.on_saved(snapshot_time_ + outcome.processor_time, now());

  const bool in_directory = store_.directory && outcome.disk_error.word == 0;
  if (in_directory) store_.history.in_directory = store_.stable->label.id;
  if (outcome.disk_error.word != 0) disk_error_ = outcome.disk_error;
  ++info_.saves;
  info_.saved_step = store_.stable->label.step;
  info_.hosts_lost = outcome.tolerance.hosts;
  info_.ranks_lost = outcome.tolerance.ranks;
  info_.in_directory = in_directory;
  if (group_.members().self() == 0) report(Milestone::kSaved, info_.saved_step);
}

void Checkpoint::move(uint64_t step, Drain::Action action) {
  is_moving_ = true;
  take_snapshot(step, drain_.leaving());
  finish_save();
  if (action == Drain::Action::kSaveAndStandStill)
    wait_for_leavers(*session_, drain_.leaving()[group_.members().self()]);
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
                  std::generic_category().message(error.error_number())),
      session_->identity(error.member()));
}

void Checkpoint::report(Milestone milestone, uint64_t step) {
  group_.agent().bootstrap().report_milestone(milestone, step);
}

void Checkpoint::set_checkpointing(bool is_checkpointing) {
  if (std::exchange(is_checkpointing_, is_checkpointing) != is_checkpointing)
    count_checkpointing(group_.agent().bootstrap(), is_checkpointing);
}

}  // namespace halyard::checkpoint
