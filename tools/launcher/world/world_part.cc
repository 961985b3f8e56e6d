#include "launcher/world/world_part.h"

#include <sys/socket.h>

#include <csignal>

#include "archive/durable_files.h"
#include "bootstrap/store_protocol.h"
#include "launcher/planner/room.h"
#include "launcher/process/thresholds.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher {
namespace {

using Stage = RankProcess::Stage;
using Rejoin = RankProcess::Rejoin;
using record::Duties;
using record::WorldReport;

// A world whose first incarnations have all lost large packets here ends. Two must have ended for that alone, and a
// host been set aside in vain. After so many, none can be.
constexpr size_t kMostMtuFailures = 4;

std::string_view name_of(Milestone milestone) {
  constexpr std::array kNames{"interrupted", "restored", "stepping", "saved"};
  const auto index = static_cast<size_t>(milestone);
  return index < kNames.size() ? kNames[index] : "unknown";
}

// A report comes without its descriptor if none is free.
std::string obstacle_in(const Fd& file) {
  std::array<char, 200> text{};
  const ssize_t bytes = file ? pread(file.get(), text.data(), text.size(), 0) : 0;
  return bytes > 0 ? std::string(text.data(), bytes) : "its state cannot be cut anew";
}

bool is_in_init(const RankProcess& process) {
  return process.stage() == Stage::kWaiting || process.stage() == Stage::kWelcomed;
}

// A task leaves the record when it ends, and its hosts may still have processes.
const record::World& world_in(const Record& record, record::WorldId id) {
  static const record::World done{.cause = {.kind = Cause::Kind::kAbort, .exit_status = 0, .text = "the task is done"}};
  static const record::World failed{.cause = {.kind = Cause::Kind::kAbort, .text = "the task has been given up"}};
  const auto found = record.worlds.find(id);
  return found != record.worlds.end() ? found->second : record.tasks.done.contains(id) ? done : failed;
}

// A task that waits for room keeps its slots here, unless the record has given them to another.
bool keeps_seats(const Record& record, record::WorldId task, Token host) {
  if (!record.has_tasks() || !record.member(host) || !record.member(host)->stays() ||
      world_in(record, task).former.empty())
    return false;
  Rank held = 0;
  for (const auto& [id, world] : record.worlds)
    for (const record::Share& share : world.waits() && id <= task ? world.former : world.placement)
      if (share.host == host) held += share.ranks.count;
  return held <= slots_of(record, record.member(host)->index) &&
         std::ranges::count(record.worlds.at(task).former, host, &record::Share::host) > 0;
}

// A verdict of an exit tells a rank that it need not fence the process, so it is given only where that is certain.
std::vector<Verdict> verdicts_for(const Start& start, const Cause& cause) {
  if (cause.kind == Cause::Kind::kNone || cause.is_final()) return {};
  if (cause.kind == Cause::Kind::kExit && start.is_rank(cause.rank)) return {{{cause.rank, 0}, HALYARD_CAUSE_EXITED}};
  std::vector<Rank> ranks = start.world.ranks_on(cause.host);
  if (start.is_rank(cause.rank) && (cause.kind != Cause::Kind::kHostLost || ranks.empty())) ranks = {cause.rank};
  if (ranks.empty()) ranks = {start.world.ranks - 1};
  const bool is_silent = cause.kind == Cause::Kind::kHostLost || cause.kind == Cause::Kind::kVerdict;
  std::vector<Verdict> verdicts;
  verdicts.reserve(ranks.size());
  for (const Rank rank : ranks)
    verdicts.push_back({{rank, 0}, is_silent ? HALYARD_CAUSE_SILENT : HALYARD_CAUSE_UNREACHABLE});
  return verdicts;
}

LocalTask local_task(record::WorldId id, const record::Tasks& tasks) {
  const uint64_t redone_at = tasks.redos.latest_date_of(id);
  return {.number = id, .redone_at = redone_at, .done_before = redone_at != 0 ? tasks.inherited.text() : ""};
}

}  // namespace

WorldPart::WorldPart(const Host& host, record::WorldId id, const record::Tasks& tasks, Time now)
    : host_(host),
      id_(id),
      duties_(host.token, id),
      vigil_(host.settings.failure_timeout, host.options.tasks > 0),
      ranks_(host.loop, host.processes, host.settings, *this,
             host.options.tasks > 0 ? std::optional(local_task(id, tasks)) : std::nullopt),
      began_(now),
      inputs_{.redone_at = tasks.redos.latest_date_of(id)} {}

WorldPart::Run::Run(WorldPart& part, Start its_start, Time now)
    : start(std::move(its_start)),
      admission(part.host_, start, part.ranks_, part.began_, std::move(part.baseline_)),
      fault_finder(part.host_, start, part.ranks_, admission, part.duties_),
      output_rounds(part.host_, start, part.ranks_, admission.page()),
      step_watch(part.host_, part.ranks_, admission.page()),
      shortages(part.host_.store.count_shortages()),
      rejoining(part.host_.loop),
      time_limit(part.host_.loop),
      times(part.host_.settings.failure_timeout, part.host_.settings.grace, now),
      contacts(now),
      disturbances(part.host_.input_watch.findings().disturbances) {}

void WorldPart::update(const Record& record, const Circumstances& circumstances, Time now) {
  const record::World& world = world_in(record, id_);
  keeps_seats_ = keeps_seats(record, id_, host_.token);
  is_reshaped_ = run_ && run_->start.resizings != record.resizing.count;
  if (run_ && run_->has_timed_out) run_->times.note_aborted(now);  // so its ranks get no grace, wherever it was found
  if (run_ && host_.store.count_shortages() != run_->shortages) duties_.note_lack_of_memory();
  if (circumstances.stop) ranks_.cancel_starts();
  follow_orders(record, circumstances, now);
  if (is_running()) {
    advance(world, now);
    tell_of_cut(record, circumstances, now);
    follow_orders(record, circumstances, now);
  }
  if (world.is_aborted_with_0() && world.uses(host_.token)) settle_abort_with_0(world);
  if (run_ && record.failure) run_->admission.page().move = record.ending ? 0 : world.move;
  if (run_ && !run_->start.can_restart && record.ending && record.ending->kind == Cause::Kind::kMove)
    run_->admission.page().ended_by_move = 1;
  if (run_) run_->output_rounds.update();  // groups that have lost nobody still save
  if (run_) watch_mpi(record);
  if (run_ && (!is_running() || circumstances.stop)) limit_processes(record, world, circumstances, now);
  const KillDeadline kill_deadline =
      run_ ? run_->times.kill_deadline(record, world, circumstances, state_of_ranks()) : KillDeadline();
  for (const auto& [rank, process] : ranks_.processes())
    host_.processes.children.set_kill_deadline(process, kill_deadline);
}

void WorldPart::follow_orders(const Record& record, const Circumstances& circumstances, Time now) {
  const record::World& world = world_in(record, id_);
  for (;;) {
    Duties::Facts known = facts(record, circumstances, now);
    known.outwaited = keep_vigil(world, now);
    const Duties::Order order = duties_.review(record, known);
    if (order == Duties::Order::kNone) return;
    if (order == Duties::Order::kStart) start(record, now);
    if (order == Duties::Order::kEnd) close(record.ending.value_or(world.cause), now);
    if (order != Duties::Order::kKill) continue;
    for (auto& [rank, process] : ranks_.processes()) process.kill();
    close({.kind = Cause::Kind::kConsequence, .host = host_.token}, now);
  }
}

std::map<Incarnation, record::Outwaited> WorldPart::keep_vigil(const record::World& world, Time now) {
  if (run_ && !has_processes() && !vigil_.knows_end_of(run_->start.world.incarnation))
    vigil_.note_end(run_->start.world, run_->contacts.read(run_->admission.tables_given()), now);
  std::map<Incarnation, record::Outwaited> outwaited = vigil_.review(world, now);
  if (vigil_.due() != kNever) vigil_check_.set(vigil_.due() - now, [] {});
  return outwaited;
}

void WorldPart::tell_of_cut(const Record& record, const Circumstances& circumstances, Time now) {
  const bool is_near = record.outlives_failures() && circumstances.lease_end != kLongAgo &&
                       now + kWarningOfCut + kDeadlineCheck > circumstances.lease_end;
  run_->admission.page().cut_off =
      is_near && run_->times.is_cut_off(record, world_in(record, id_), circumstances, state_of_ranks(), now);
  if (is_near) cut_check_.set(kDeadlineCheckInInit, [] {});
}

bool WorldPart::is_watched() const {
  return is_running() && run_->fault_finder.is_calm() && ranks_.count([](const RankProcess& each) {
    return each.stage() == Stage::kWorking;
  }) == run_->start.ranks.size();
}

// One that waits to rejoin belongs to no incarnation.
bool WorldPart::has_processes() const {
  return ranks_.is_starting() ||
         ranks_.count([](const RankProcess& each) { return each.rejoin() != Rejoin::kBetween; }) > 0;
}

RunTimes::Ranks WorldPart::state_of_ranks() const {
  const bool are_whole = ranks_.processes().size() + run_->ended_well() == run_->start.ranks.size();
  // Survivors count on each rank's own lease, which only its log shows.
  const bool show_leases = run_->start.ranks.size() == size_t(run_->start.world.ranks) ||
                           run_->contacts.has_all(run_->admission.tables_given());
  return {.are_running = is_running(),
          .are_calm = run_->fault_finder.is_calm(),
          .are_watched = is_watched() && show_leases && !run_->fault_finder.has_any_resigned(),
          .have_finalized = run_->has_finalized && are_whole,
          .hear_of_cut = host_.options.tasks > 0 && run_->admission.page().cut_off != 0};
}

// A rank that has finalized is about to finish, and one that has been signalled may be saving in its own way.
WorldReport::Readiness WorldPart::readiness(record::Version move, Time now) const {
  const bool may_be_saving = notice_ && notice_->passed_on_at != kNever && notice_->signal == SIGTERM &&
                             now - notice_->passed_on_at < host_.settings.grace;
  const auto is_busy = [&](const RankProcess& each) {
    return each.has_finalized() || (may_be_saving && !each.is_resilient()) ||
           (each.keeps_checkpoints() && (move == 0 || each.stands_for() != move));
  };
  const bool is_writing_last_output = run_ && run_->ended_well() == run_->start.ranks.size() && report() &&
                                      report()->phase != WorldReport::Phase::kFinished;
  const auto is_held_up = [&](const RankProcess& each) { return move != 0 && each.held_up_by() == move; };
  if (is_writing_last_output || ranks_.count(is_busy) > 0)
    return ranks_.count(is_held_up) > 0 ? WorldReport::Readiness::kHeldUp : WorldReport::Readiness::kBusy;
  if (ranks_.count(is_held_up) > 0) return WorldReport::Readiness::kStanding;
  const bool has_worked = keeps_checkpoints() || (run_ && now - run_->times.started_at() > kWorkWorthKeeping);
  return has_worked ? WorldReport::Readiness::kUnsaved : WorldReport::Readiness::kIdle;
}

Duties::Facts WorldPart::facts(const Record& record, const Circumstances& circumstances, Time now) const {
  const record::World& world = world_in(record, id_);
  const size_t ready = ranks_.count(
      [&](const RankProcess& each) { return each.rejoin() == Rejoin::kBetween && may_rejoin(each, world); });
  const size_t all = ranks_.processes().size();
  const bool has_slots = is_running() || ranks_.can_seat(world.ranks_on(host_.token).size());
  const auto works_apart = [&](const RankProcess& each) {
    return each.stage() == Stage::kWorking && !each.killed() && each.core_signal() == 0 &&
           run_->apart.contains(each.rank());
  };
  return {.has_lease = circumstances.has_lease,
          .is_out_of_time =
              run_ && now >= run_->times.kill_deadline(record, world, circumstances, state_of_ranks()).watched,
          .has_processes = has_processes(),
          .watched = is_watched(),
          .congested = is_running() && run_->times.is_congested(now),
          .waits_in_init = ranks_.count(is_in_init) > 0,
          .can_start = ready == all && circumstances.has_input && !circumstances.awaits_vote && !circumstances.stop &&
                       !notice_ && has_slots && !circumstances.lacks_ports,
          .readiness = readiness(world.move, now),
          .works_apart = ranks_.count(works_apart) > 0,
          .computes = run_ && run_->work_watch.computes(),
          .keeps_local_file = keeps_local_file_,
          .standstill = run_ ? run_->step_watch.standstill() : std::nullopt,
          .still_groups = run_ ? run_->step_watch.still_groups() : StepWatch::StillGroups(),
          .is_in_doubt = !doubt_.empty(),
          .has_own_inputs = has_own_inputs_};
}

void WorldPart::start(const Record& record, Time now) {
  const record::World& world = record.worlds.at(id_);
  std::vector<Rank> ranks = world.ranks_on(host_.token);
  const HostIndex index = world.share_of(ranks.front()).index;
  if (run_) baseline_ = run_->admission.baseline();
  run_.reset();
  host_.output.forget_task(id_);
  run_ = std::make_unique<Run>(
      *this,
      Start{world, record.job, job_id_of(record, id_), index, std::move(ranks), record.outlives_failures(),
            record.restarts > 0 && record.hosts > 1 && !record.has_tasks(),
            std::ranges::any_of(record.cuts, [&](const record::Cut& cut) { return cut.divides(world); }), record.shape,
            record.resizing.count},
      now);
  is_reshaped_ = false;
  if (host_.options.task_timeout != 0s) count_time(now);
  host_.processes.spawner.set_size(world.ranks);
  if (run_->start.keeps_ports) host_.processes.spawner.reserve_ports(run_->start.ranks, host_.settings.ports);
  ranks_.seat(run_->start.ranks);
  for (const Rank rank : run_->start.ranks) {
    RankProcess* survivor = ranks_.find(rank);
    if (survivor) survivor->kill_at(kNever);
    survivor ? survivor->set_rejoin(Rejoin::kEntering) : ranks_.start(rank);
  }
}

void WorldPart::advance(const record::World& world, Time now) {
  run_->admission.page().move = world.move;
  run_->admission.update(duties_.may_admit());
  if (run_->admission.have_arrived()) duties_.note_phase(WorldReport::Phase::kArrived);
  if (run_->admission.have_met()) duties_.note_phase(WorldReport::Phase::kMet);
  if (const std::optional<Rank> absent = run_->admission.awaited_in_vain())
    run_->fault_finder.on_awaited_in_vain(*absent);
  run_->work_watch.update(ranks_, world.move);
  if (is_watched()) run_->times.note_watched(now);
  time_rejoining(world);
  const std::optional<Cause> ending = conclude();
  if (!ending) return;
  ending->exit_status == 0 ? duties_.note_phase(WorldReport::Phase::kFinished) : duties_.note_failure(*ending);
}

// A launcher that was suspended finds its timer overdue, and its ranks have not run meanwhile either.
void WorldPart::count_time(Time counted_until) {
  const Duration left = host_.options.task_timeout - run_->time_run;
  if (left <= 0s) {
    if (is_running() && run_->ended_well() < run_->start.ranks.size()) run_->fault_finder.on_task_timeout();
    run_->has_timed_out = true;
    return;
  }
  run_->time_limit.set(std::min(left, kTaskTimeCheck), [this, counted_until] {
    const Time present = now();
    // The wait for what its ranks have left has limits of its own.
    if (ranks_.is_starting() || ranks_.count(&RankProcess::has_ended) < ranks_.processes().size())
      run_->time_run += std::min(present - counted_until, 2 * kTaskTimeCheck);
    count_time(present);
  });
}

// A plain job's other hosts hear of a loss as a flaw. A task that is done never runs again, in any later job.
Tally::Check WorldPart::check_output() {
  // Under --hostfile it is the command that gives the status, and it limits its own wait for the output.
  if (host_.options.tethered && host_.options.tasks == 0 && run_->cause.is_abort_with_0()) return Tally::Check::kPassed;
  Output& output = host_.output;
  if (!run_->end_of_output)
    run_->end_of_output = run_->admission.page().holds_output != 0 ? output.secure() : output.mark();
  if (!output.has_delivered(*run_->end_of_output)) {
    output_check_.set(1ms, [] {});
    return Tally::Check::kPending;
  }
  if (output.error() == EPIPE) return Tally::Check::kPending;
  return host_.options.tasks > 0 && output.has_lost_lines_of(id_) ? Tally::Check::kFailed : Tally::Check::kPassed;
}

Tally::Check WorldPart::check_inputs() {
  if (!run_->input_question) run_->input_question = host_.input_watch.ask();
  const InputWatch::Findings found = host_.input_watch.findings();
  if (found.answered < *run_->input_question) {
    output_check_.set(1ms, [] {});
    return Tally::Check::kPending;
  }
  return found.change.empty() && found.disturbances == run_->disturbances ? Tally::Check::kPassed
                                                                          : Tally::Check::kFailed;
}

Cause WorldPart::blame_inputs() const {
  const InputWatch::Findings found = host_.input_watch.findings();
  if (!found.change.empty()) return {.kind = Cause::Kind::kFatal, .text = found.change};
  return {
      .kind = Cause::Kind::kExit, .rank = run_->start.ranks.front(), .host = host_.token, .text = found.disturbance};
}

// A report comes without its descriptor if none is free. A later job then says that it has not checked.
void WorldPart::add_inputs(const Fd& file) {
  has_own_inputs_ = true;
  if (const auto more = file ? archive::TaskInputs::decode(archive::read_whole(file)) : std::nullopt)
    for (const auto& [path, input] : more->by_path) {
      const bool is_staged = more->changed_at.contains(path) && more->changed_at.at(path) >= made_at_;
      inputs_.by_path.emplace(path, is_staged ? archive::TaskInput{archive::TaskInput::kStaged} : input);
    }
}

store::TaskInputNote WorldPart::take_inputs() {
  return {id_, run_ ? run_->start.ranks.front() : 0, {std::exchange(inputs_.by_path, {}), inputs_.redone_at}};
}

// Nothing while it is too soon to say, or if the fault finder has said it.
std::optional<Cause> WorldPart::conclude() {
  const Tally& tally = run_->fault_finder.tally();
  const bool is_any_left = !ranks_.processes().empty();
  const bool are_done = tally.are_ranks_done(is_any_left);
  const Tally::Check output = are_done ? check_output() : Tally::Check::kPending;
  const Tally::Check inputs = are_done ? check_inputs() : Tally::Check::kPending;
  switch (tally.result(is_any_left, output, inputs)) {
    case Tally::Result::kDone:
      return Cause{.exit_status = 0};
    case Tally::Result::kOutputLost:
      return Cause{.kind = Cause::Kind::kFatal, .host = host_.token, .text = host_.output.loss()};
    case Tally::Result::kInputChanged:
      return blame_inputs();
    default:
      return std::nullopt;
  }
}

void WorldPart::settle_abort_with_0(const record::World& world) {
  if (!run_ || run_->start.world.incarnation != world.incarnation) return duties_.note_settlement({.exit_status = 0});
  if (!run_->cause.is_abort_with_0())
    return duties_.note_settlement(
        {.kind = Cause::Kind::kFatal, .text = name_of_host(run_->start.index) + " lost touch with the job"});
  if (run_->fault_finder.tally().spoiler()) return duties_.note_settlement(run_->fault_finder.spoilt_abort());
  if (const std::optional<Cause> ending = conclude()) duties_.note_settlement(*ending);
}

// The caller has its grace to run its exit handlers, and a script has as long as it would have after any success.
Time WorldPart::end_after_abort_with_0(RankProcess& process, Time usual) {
  if (!run_->fault_finder.facts_of(process).must_finish_after_abort()) return usual;
  if (!process.is_aborter_running()) return kNever;
  const Duration grace = process.is_aborter_inside_mpi() ? 0s : host_.settings.grace;
  const Time end = run_->times.closed_at() + std::max(grace, kAfterAbort);
  if (!process.is_wrapped() || !ranks_.is_in_mpi(process.rank())) return end;
  process.kill_aborter_at(end);
  return kNever;
}

// Until the last survivor has called halyard_rejoin, its host cannot begin to start any rank. A new process then
// repeats the set-up, which did not count against the timeout at the first start either.
void WorldPart::time_rejoining(const record::World& world) {
  if (!world.stragglers.empty() || std::exchange(run_->times_rejoining, true)) return;
  run_->rejoining.set(set_up_.value_or(0s) + host_.settings.startup_timeout, [this] {
    for (auto& [rank, process] : ranks_.processes())
      if (process.rejoin() == Rejoin::kEntering) run_->admission.refuse_as_overdue(process);
  });
}

void WorldPart::watch_mpi(const Record& record) {
  if (!is_running()) return run_->mpi_watch.reset();
  if (!run_->mpi_watch && !run_->admission.addresses().empty() && host_.settings.failure_timeout != 0s)
    run_->mpi_watch.emplace(host_, run_->start, ranks_, record, run_->admission.addresses(),
                            run_->admission.mpi_ports(), run_->broken_calls,
                            std::bind_front(&FaultFinder::on_mpi_cut, &run_->fault_finder));
  if (run_->mpi_watch) run_->mpi_watch->set_finished_hosts(world_in(record, id_).finished);
}

// A rank that has not been let in has no error to see.
void WorldPart::close(const Cause& cause, Time now) {
  if (run_->times.closed_at() != kNever) return;
  run_->times.note_closed(now);
  run_->cause = cause;
  if (run_->has_mtu_mismatch && cause.kind <= Cause::Kind::kCut && cause.kind != Cause::Kind::kHostLost)
    mtu_failures_.push_back(run_->start.world.hosts());
  ranks_.cancel_starts();
  run_->fault_finder.on_closed(cause);
  run_->admission.page().closed = 1;
  run_->admission.tell_ranks(verdicts_for(run_->start, cause));
  pass_notice_on(now);
  for (auto& [rank, process] : ranks_.processes()) {
    if (process.rejoin() == Rejoin::kEntering) process.set_rejoin(Rejoin::kBetween);
    const bool has_begun = process.stage() >= Stage::kWelcomed || process.has_finalized() || process.member_failure();
    if (run_->start.can_restart && !cause.is_final() && !has_begun && process.rejoin() == Rejoin::kNever)
      process.kill();
  }
}

// Nothing can wind back what a process has read, since its own buffers hold some of that.
bool WorldPart::needs_input_again(const RankProcess& process) const {
  return process.rank() == 0 && host_.options.tasks == 0 && host_.processes.input.has_rank_0_read();
}

// Until the next placement is known, its rank is taken to stay.
bool WorldPart::may_rejoin(const RankProcess& process, const record::World& world) const {
  return process.rejoin() != Rejoin::kNever && !process.killed() && !run_->fault_finder.must_go(process) && !notice_ &&
         !is_reshaped_ && !world.is_aborted_with_0() && !needs_input_again(process) &&
         (world.closed || world.runs_on(process.rank(), host_.token) || keeps_seats_);
}

// Sets each process's time to be killed, and answers those that wait for what will not come.
void WorldPart::limit_processes(const Record& record, const record::World& world, const Circumstances& circumstances,
                                Time now) {
  const std::optional<Circumstances::Stop>& stop = circumstances.stop;
  if (run_->fault_finder.was_aborted() || world.is_aborted_with_0()) run_->times.note_aborted(now);
  const bool may_finish =
      world.is_aborted_with_0() && !record.ending && !run_->has_timed_out && !(stop && stop->cause.is_final());
  const RunTimes::Ranks ranks = state_of_ranks();
  const Cause& cause = stop ? stop->cause : run_->cause;
  for (auto& [rank, process] : ranks_.processes()) {
    // A rank that aborts is held until now, or the news of its exit would get to the other hosts first.
    if (!is_running() && run_->aborting.erase(rank) > 0)
      process.refuse(Error(HALYARD_LAUNCH_FAILED, "the job has been aborted"));
    if (!stop && circumstances.has_lease && may_rejoin(process, world)) {
      const bool is_ready = process.rejoin() == Rejoin::kBetween;
      process.kill_at(is_ready ? kNever : run_->times.closed_at() + host_.settings.startup_timeout);
      continue;
    }
    if ((is_reshaped_ || needs_input_again(process)) && process.rejoin() == Rejoin::kBetween) {
      process.kill();
      continue;
    }
    if (world.move != 0 && !record.ending && process.held_up_by() == world.move) run_->times.note_going_on(rank, now);
    const Time deadline = run_->times.end_of_grace(rank, record, stop, ranks);
    process.kill_at(may_finish ? end_after_abort_with_0(process, deadline) : deadline);
    if (process.stage() != Stage::kWaiting) continue;
    const halyard_cause why = cause.kind == Cause::Kind::kHostLost ? HALYARD_CAUSE_SILENT : HALYARD_CAUSE_EXITED;
    // After a peer's failure, halyard_rejoin would only try again.
    const bool names_peer = cause.rank != kNoRank && process.rejoin() == Rejoin::kNever;
    process.refuse(!names_peer ? Error(HALYARD_LAUNCH_FAILED, cause.text) : Error(Verdict{{cause.rank, 0}, why}));
  }
}

void WorldPart::give_notice(const Cause& notice, int signal, Time now) {
  notice_ = {notice, signal};
  if (run_) run_->fault_finder.on_notice(notice);
  for (auto& [rank, process] : ranks_.processes()) process.expect_sigterm();
  const bool are_finishing = ranks_.count(&RankProcess::has_finalized) > 0;
  if (signal != SIGTERM || !(keeps_checkpoints() || are_finishing)) pass_notice_on(now);
}

void WorldPart::pass_notice_on(Time now) {
  if (!notice_ || notice_->passed_on_at != kNever || !run_) return;
  notice_->passed_on_at = now;
  run_->fault_finder.on_signalled();
  ranks_.signal_all(notice_->signal);
  ranks_.signal_all(SIGCONT);
}

// A process that the job has given up cannot end it.
void WorldPart::on_abort_notice(const AbortNotice& notice) {
  if (is_running() && notice.job == run_->admission.job() && run_->start.is_rank(notice.caller.rank))
    run_->fault_finder.on_abort(notice.caller.rank, notice.exit_status);
}

void WorldPart::on_report(RankProcess& process, const Report& report, Fd attachment, Time now) {
  if (ranks_.is_set_aside(process)) return;
  const Rank rank = process.rank();
  run_->fault_finder.on_report(process, report);
  switch (report.kind) {
    case Report::Kind::kStarting:
      if (!set_up_) set_up_ = now - run_->times.started_at();
      [[fallthrough]];
    case Report::Kind::kFinalized:
      run_->has_finalized |= report.kind == Report::Kind::kFinalized;
      // Without MPI, one that has finalized holds up only the job's end.
      process.excuse_stops_after_finalize(ranks_.use_mpi() ? 0s : host_.settings.startup_timeout);
      if (run_->start.can_restart)
        process.time_stops_until_joined(process.longest_stop(host_.settings.failure_timeout));
      return;
    case Report::Kind::kEndpoint:
      run_->output_rounds.on_joining(process);
      run_->times.note_failure_timeout(report.failure_timeout_ms * 1ms);
      return on_endpoint(process, attachment);
    case Report::Kind::kOverdue:
      duties_.note_overdue();
      return run_->admission.refuse_as_overdue(process);
    case Report::Kind::kInitialized:
      return host_.output.events().record("joined {} {}", rank, run_->start.world.shown);
    case Report::Kind::kPage:
      run_->step_watch.on_page(rank, attachment);
      return host_.trace.keep(attachment);
    case Report::Kind::kApart:
      run_->apart.insert(rank);
      return;
    case Report::Kind::kGoingOn:
      run_->times.note_going_on(rank, now);
      return;
    case Report::Kind::kContactLog:
      if (run_->contacts.add(rank, attachment, now)) host_.processes.children.show_log(process, attachment);
      return;
    case Report::Kind::kCongested:
      run_->times.note_congested(now);
      return;
    case Report::Kind::kMtuMismatch:
      if (std::exchange(run_->has_mtu_mismatch, true)) return;
      ++mtu_mismatches_;
      return run_->fault_finder.on_mtu_mismatch(report.rank, is_mtu_hopeless());
    case Report::Kind::kAbort:
      run_->aborting.insert(rank);
      return;
    default:
      return on_checkpoint_report(process, report, std::move(attachment));
  }
}

bool WorldPart::is_mtu_hopeless() const {
  const record::World& world = run_->start.world;
  if (mtu_mismatches_ <= world.incarnation || mtu_failures_.size() < 2) return false;
  return mtu_failures_.size() >= kMostMtuFailures || mtu_failures_.front() != world.hosts();
}

void WorldPart::on_checkpoint_report(RankProcess& process, const Report& report, Fd attachment) {
  const Rank rank = process.rank();
  switch (report.kind) {
    case Report::Kind::kRestoreRefused:
      if (attachment) recut_.needed = record::Shape::read(attachment);
      return duties_.note_progress(WorldReport::Progress::kRefused);
    case Report::Kind::kGridTakesCuts:
      return recut_.add_grid(report.step);
    case Report::Kind::kRecut:
      recut_.has_saved = true;
      if (recut_.obstacle.empty() && report.step != 0) recut_.obstacle = obstacle_in(attachment);
      return;
    case Report::Kind::kMilestone:
      if (report.milestone == Milestone::kRestored) duties_.note_progress(WorldReport::Progress::kRestored);
      if (report.milestone == Milestone::kStepping) duties_.note_progress(WorldReport::Progress::kStepping);
      return host_.output.events().record("{} {} {}", name_of(report.milestone), rank, report.step);
    case Report::Kind::kStoreRequest:
      if (attachment && !ranks_.pmi().has_aborted(rank)) on_store_request(process, std::move(attachment));
      return;
    case Report::Kind::kAwaitsOutput:
      return run_->output_rounds.on_wanted();
    case Report::Kind::kShortOfMemory:
      return duties_.note_lack_of_memory();
    case Report::Kind::kFileInDoubt:
      doubt_ = fmt::format(
          "the work is done, but a restart may have spoilt a file of rank {}{}; that rank has named the file and the "
          "cure",
          rank, host_.options.tasks > 0 ? fmt::format(" of task {}", id_) : "");
      return;
    case Report::Kind::kInputsOfTask:
      return add_inputs(attachment);
    case Report::Kind::kKeepsLocalFile:
      keeps_local_file_ = true;
      return;
    default:
      return;
  }
}

// The store outlives a job, so the next job of a script must not be given its checkpoints. Counting the jobs tells them
// apart only if the script runs once, since a second run may skip some.
void WorldPart::on_store_request(const RankProcess& process, Fd socket) {
  const uint32_t job = run_->admission.jobs_begun() - 1;
  const bool runs_once = !run_->start.can_restart && host_.options.checkpoint_dir.empty();
  StoreRequest request;
  const bool is_read = recv(socket.get(), &request, sizeof request, MSG_PEEK | MSG_DONTWAIT) == sizeof request;
  if (is_read) run_->admission.note_choices(request);
  if (!runs_once && is_read && request.object != 0 &&
      run_->job_of_object.emplace(request.object, job).first->second != job)
    return run_->fault_finder.on_reused_identity(process);
  host_.store.serve(std::move(socket), id_, run_->start.world.incarnation, process.rank(), runs_once ? job : 0);
}

void WorldPart::on_endpoint(RankProcess& process, const Fd& pidfd) {
  if (pidfd) host_.processes.children.add_member(process, pidfd);
  if (!run_->start.can_restart) return;
  if (process.begins_second_job())
    return process.refuse(Error(HALYARD_LAUNCH_FAILED,
                                "with --restarts a process cannot call halyard_init again after halyard_finalize; keep "
                                "one job to the end, or give each job a halyard run of its own"));
  // The wrapper has gone on to its next command, after one that failed, or that left its checkpoints with status 0.
  const bool has_deserted = process.keeps_checkpoints() && !process.has_finalized();
  if (process.member_failure() || has_deserted) process.kill();
}

void WorldPart::on_member_exit(RankProcess& process) {
  if (ranks_.is_set_aside(process)) return;
  run_->admission.announce_exit(process, run_->fault_finder.heard_by(process.rank()));
  run_->fault_finder.on_member_exit(process);
}

void WorldPart::on_core_dump(RankProcess& process) {
  run_->fault_finder.on_core_dump(process);
  run_->admission.announce_exit(process, run_->fault_finder.heard_by(process.rank()));
}

void WorldPart::on_exit(RankProcess& process, int wait_status, PmiServer::Use pmi) {
  if (run_->fault_finder.on_exit(process, wait_status, pmi)) run_->admission.excuse(process.rank());
}

}  // namespace halyard::launcher
