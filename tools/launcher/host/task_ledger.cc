#include "launcher/host/task_ledger.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include "archive/names.h"
#include "base/digest.h"
#include "launcher/host/hidden_links.h"
#include "launcher/host/narrator.h"
#include "launcher/process/thresholds.h"

namespace halyard::launcher {

inspect::TaskProgress count_tasks(const Record& record) {
  inspect::TaskProgress counts{.done = record.tasks.done.size(), .failed = record.tasks.failed.size()};
  counts.running = std::ranges::count_if(record.worlds, [](const auto& each) { return !each.second.waits(); });
  counts.waiting = record.tasks.count - counts.done - counts.failed - counts.running;
  return counts;
}

namespace {

// A program may go by the name or the place of the link that it was called by, as Python does in a virtual environment.
std::string name_of_program(const std::filesystem::path& found) {
  const std::filesystem::path called = weakly_canonical(absolute(found).parent_path()) / found.filename();
  const std::filesystem::path file = weakly_canonical(called);
  return called == file ? file.string() : fmt::format("{} -> {}", called.c_str(), file.c_str());
}

// Where the programs and scripts among the arguments lie, if a link leads there. The words and the working directory
// tell the rest. A link to data may well change from job to job, as one to a scratch disk does.
std::string linked_programs(const std::vector<std::string>& command) {
  namespace fs = std::filesystem;
  std::vector<std::string> links;
  bool awaits_script = false;
  for (const std::string& word : command) {
    if (word.starts_with('-')) continue;
    const fs::path called(word);
    const std::string name = called.filename();
    const bool is_script = awaits_script || name.ends_with(".py") || name.ends_with(".sh");
    awaits_script = name == "sh" || name == "bash" || name == "python" || name.starts_with("python3");
    std::error_code error;
    const fs::path file = fs::canonical(called, error);
    if (&word == command.data() || error || !fs::is_regular_file(file, error)) continue;
    if ((is_script || access(file.c_str(), X_OK) == 0) && file != fs::absolute(called, error).lexically_normal())
      links.push_back(fmt::format("{} -> {}", word, file.c_str()));
  }
  return fmt::format("{}", fmt::join(links, ", "));
}

// As in "shot.task-3.step-17", or in what `halyard checkpoint list` shows of a local disk.
std::optional<record::WorldId> task_named_in(std::string_view object) {
  constexpr std::string_view kBeforeTask = ".task-";
  if (const size_t place = object.rfind(kBeforeTask); place != std::string_view::npos)
    return archive::number_in(object.substr(place + kBeforeTask.size()), 0);
  const uint64_t task = archive::number_in(object, 0);
  if (object != archive::name_on_local_disks(task, archive::number_in(object, 1, 16))) return std::nullopt;
  return task;
}

}  // namespace

TaskLedger::TaskLedger(const Host& host, const std::vector<std::string>& command) : host_(host) {
  board().secret_digest = digest(std::as_bytes(std::span(host.settings.secret)));
  for (const auto& [first, last] : host.options.redo) redone_.add(first, last + 1);
  if (host.options.checkpoint_dir.empty()) return;
  const std::string program = name_of_program(host.processes.spawner.program());
  store::TaskLedger::Survey survey{host.options.ranks_per_task, command,
                                   CommandIdentity::of(program, std::span(command).subspan(1)), host.settings.same_work,
                                   host.options.hosts > 1 && !host.options.spare};
  survey.command.has_disk_in_folder = host.has_disk_in_folder;
  survey.links = linked_programs(command);
  survey.hidden_links = links_named_in_scripts(command);
  survey.inputs = host.options.surveyed_inputs;
  survey.has_no_input = survey.inputs.empty() && !host.settings.inputs.empty();
  survey.redone = redone_;
  ledger_.emplace(host.options.checkpoint_dir, host.token, survey);
  if (host.options.hosts == 1 && !host.options.spare) refuse_step_of_done_task();
}

// No rank would meet the option, so the job would end with 0, and the result that the user has rejected would stand.
void TaskLedger::refuse_step_of_done_task() const {
  for (const auto& [name, step] : host_.settings.resume_steps)
    if (const auto task = task_named_in(name); task && ledger_.value().found().done.contains(*task))
      fail(HALYARD_MISMATCH, "--resume-step names task {0}, which is done; to take it up at step {1}, add --redo {0}",
           *task, step);
}

record::DoneTasks TaskLedger::done_earlier(const Record& record) const {
  return ledger_ ? record.tasks.news_in(ledger_->found()) : record::DoneTasks();
}

record::TaskSet TaskLedger::synced() const {
  const record::DoneTasks list = ledger_.value().synced();
  return began_ == 0 || list.began == began_ ? list.since(redos_) : record::TaskSet();
}

bool TaskLedger::has_other_start(const Record& record) const {
  return ledger_ && record.tasks.has_begun_here && !ledger_->found().is_blank() &&
         ledger_->found().began != record.tasks.began;
}

// Before this host's list is written over.
void TaskLedger::follow_start(const Record& record) {
  if (std::exchange(began_, record.tasks.began) == record.tasks.began) return;
  next_write_ = {};
  if (!ledger_ || has_other_start(record) || !done_earlier(record).empty()) return;
  if (const record::DoneTasks& found = ledger_->found(); found.began != began_ && !found.done.empty())
    host_.output.say(
        fmt::format("warning: the survey has been started afresh since {} noted {} tasks as done, so that "
                    "list no longer counts",
                    host_.options.checkpoint_dir, found.done.size()));
}

record::Redos TaskLedger::own_redo(const Record& record) const {
  record::Redos own;
  if (!redone_.empty() && !record.tasks.has_own_redo) own.by_date.emplace(host_.options.redone_at, redone_);
  return own;
}

std::optional<record::LedgerReport> TaskLedger::ledger_report() const {
  if (!ledger_) return std::nullopt;
  const record::Redos noted = ledger_->synced().redos;
  return record::LedgerReport{has_drain_ ? synced() : record::TaskSet(), to_hand_on_,
                              noted.by_date.empty() ? 0 : noted.by_date.rbegin()->first, ledger_->error()};
}

// A host that joins a running job may have noted a task that this very job has done.
void TaskLedger::settle_doubts(const Record& record, bool is_newcomer) {
  const bool settles = ledger_ && ledger_->has_doubts() && record.catalog.surveyed;
  if (settles) ledger_->settle(record.catalog.same_work);
  if (ledger_ && !is_newcomer && (settles || followed_ == 0)) refuse_step_of_done_task();
}

void TaskLedger::follow(const Record& record) {
  if (followed_ == 0) failed_ = record.tasks.failed;
  if (redos_ != record.tasks.redos) redos_ = record.tasks.redos, next_write_ = {};
  follow_start(record);
  follow_members(record);
  note_unchecked_inputs(record);
  follow_endings(record);
  follow_drains(record);
  for (const auto& [id, world] : record.worlds) follow_task(record, id, world);
  followed_ = record.version;
  if (record.ending) next_post_ = next_write_ = next_line_ = {};
  if (!record.ending) tell_store(record);
}

// Every first host has said what its disk knows before any task begins.
void TaskLedger::note_unchecked_inputs(const Record& record) {
  if (!speaks_ || (record.worlds.empty() && !record.ending) || std::exchange(has_noted_inputs_, true)) return;
  const record::TaskMarks marks = record.tasks.marks.of(record.tasks.inherited);
  if (!marks.without_inputs.empty())
    host_.output.say(
        "note: the input has not been checked against that of the done tasks; to have that done, declare it from the "
        "first job on, with --input");
  if (const record::TaskSet tasks = marks.with_own_inputs.without(marks.checked).without(marks.changed); !tasks.empty())
    host_.output.say(fmt::format(
        "note: the inputs that these done tasks had declared themselves have not been checked, since those were "
        "copies or are gone, or the disks that had noted them are: {}",
        tasks.text()));
}

// The keepers, who are few, write out of turn for a drain that may be waiting for nothing else.
void TaskLedger::follow_drains(const Record& record) {
  const auto is_emptied = [&](const record::Member& each) {
    return each.leaving == record::Member::Leaving::kDrain && !record.is_placed(each.token());
  };
  has_drain_ = record.has_drain();
  const record::Member* self = record.member(host_.token);
  if (!self || !is_emptied(*self))
    to_hand_on_.reset();
  else if (!to_hand_on_ && !doubts_ledger() && done_earlier(record).empty())
    to_hand_on_ = record.tasks.ever_done();
  if (ledger_ && has_drain_ && record.is_keeper(host_.token) &&
      std::ranges::any_of(record.members, [&](const auto& each) { return is_emptied(each.second); }) &&
      !synced().includes(record.tasks.ever_done()))
    next_write_ = {};
}

// The store removes the files of a task that is done. If the ledger did not say so yet, a later job would run the task
// again, and find its checkpoint damaged.
void TaskLedger::tell_store(const Record& record) {
  told_store_ = record.version;
  if (!ledger_) return host_.store.set_record(record);
  Record as_on_disk = record;
  as_on_disk.tasks.done = synced();
  host_.store.set_record(as_on_disk);
}

void TaskLedger::follow_members(const Record& record) {
  const auto first = std::ranges::min_element(
      record.members, {}, [](const auto& each) { return std::pair(each.second.silent, each.second.index); });
  speaks_ = first != record.members.end() && first->first == host_.token;
  for (const record::Departure& each : record.departures)
    if (speaks_ && followed_ != 0 && each.version > followed_ && each.index != kNoHost)
      host_.output.say(fmt::format("host {} {}", each.index, each.lost ? "is lost" : "has left the job"));
  const record::Member* self = record.member(host_.token);
  if (!std::exchange(is_leaving_, self && !self->stays()) && self && is_leaving_)
    host_.output.say(name_of_host(self->index) + " is leaving, and is given no more tasks");
  if (std::exchange(blames_, self ? self->blames : 0) < record::kBlamesBeforeRest &&
      blames_ >= record::kBlamesBeforeRest)
    host_.output.say(
        fmt::format("{} tasks in a row have failed on this host; it gets fewer until one succeeds", blames_));
}

void TaskLedger::follow_endings(const Record& record) {
  for (const record::TaskEnding& each : record.tasks.failures)
    if (!failed_.contains(each.task) && (speaks_ || each.cause.host == host_.token))
      host_.output.say(fmt::format("task {} is given up: {}", each.task, each.cause.text));
  failed_ = record.tasks.failed;
  const record::Departure* departure = record.departure_of(host_.token);
  const bool was_lost = departure ? departure->lost : !record.member(host_.token);  // so others have done its tasks
  std::erase_if(known_, [&](const auto& each) {
    const auto& [id, known] = each;
    if (record.worlds.contains(id)) return false;
    if (!record.tasks.done.contains(id)) return true;
    if (known.is_timed) time_taken_ += now() - known.began, ++timed_;
    if (known.has_rank_0_here && !was_lost) unannounced_.push_back(id), next_write_ = {};
    return true;
  });
}

void TaskLedger::follow_task(const Record& record, record::WorldId id, const record::World& world) {
  Known& known = known_.try_emplace(id, Known{now(), followed_ != 0, world.incarnation}).first->second;
  known.has_rank_0_here = (!world.closed || world.is_aborted_with_0()) && world.runs_on(0, host_.token);
  if (std::exchange(known.incarnation, world.incarnation) != world.incarnation &&
      (speaks_ || world.cause.host == host_.token))
    host_.output.say(fmt::format("task {}: {}", id, describe_restart(record, world)));
}

// Until the store has searched the directory, it may be another job's. A task that is done cannot wait for that.
bool TaskLedger::may_write() const {
  const record::StoreReport store = host_.store.report();
  return !doubts_ledger() && store.search_error.empty() && (!store.searching || !unannounced_.empty());
}

void TaskLedger::update(const Record& record) {
  if (ledger_ && now() >= next_write_ && may_write() && own_redo(record).by_date.empty() && !has_other_start(record) &&
      done_earlier(record).began <= record.tasks.began) {
    next_write_ = now() + std::max(kLedgerInterval, record.hosts * kLedgerIntervalPerHost);
    ledger_->write(record.tasks.list());
  }
  announce_done();
  if (told_store_ != record.version && !(ledger_ && ledger_->is_writing())) tell_store(record);
  if (record.ending || has_drain_ || record.awaits_note_of_redo() ? is_writing() : !unannounced_.empty())
    ledger_check_.set(kLedgerCheck, [] {});
  if (now() >= next_post_) post(record);
}

// Whoever has been told that a task is done must not see it run again.
void TaskLedger::announce_done() {
  if (!unannounced_.empty()) {
    const bool may_come = ledger_ && ledger_->is_writing();
    const std::optional<record::TaskSet> on_disk = ledger_ ? std::optional(synced()) : std::nullopt;
    std::erase_if(unannounced_, [&](record::WorldId task) {
      if (on_disk && !on_disk->contains(task)) return !may_come;
      host_.output.events().record("task-done {}", task);
      return true;
    });
  }
  if (ledger_)
    for (const std::string& warning : ledger_->take_warnings()) host_.output.say(warning);
}

// Each task that is left is taken to need the mean time of those so far.
inspect::TaskProgress TaskLedger::progress(const Record& record) const {
  inspect::TaskProgress progress = count_tasks(record);
  const Duration mean = time_taken_ / std::max(timed_, 1u);
  Duration sum{};
  Duration longest{};
  for (const auto& [id, world] : record.worlds) {
    if (world.waits()) continue;
    const Duration left = std::max<Duration>(mean - (now() - known_.at(id).began), 0s);
    sum += left;
    longest = std::max(longest, left);
  }
  if (timed_ > 0 && progress.running > 0)
    progress.left = std::max(progress.waiting > 0 ? mean : longest,
                             sum / progress.running + mean / progress.running * progress.waiting);
  return progress;
}

void TaskLedger::post(const Record& record) {
  next_post_ = now() + kBoardInterval;
  const inspect::TaskProgress counts = board().progress = progress(record);
  uint32_t rows = 0;
  for (const auto& [id, world] : record.worlds) {
    const std::vector<Rank> ranks = world.ranks_on(host_.token);
    if (ranks.empty() || rows == board().rows.size()) continue;
    board().rows[rows++] = {.job = job_id_of(record, id),
                            .age = now() - known_.at(id).began,
                            .task = id,
                            .failures = world.failures,
                            .host = world.share_of(ranks.front()).index,
                            .ranks = static_cast<Rank>(ranks.size())};
  }
  board().row_count = rows;
  board().version = record.version;
  board().job = record.job;

  const std::array said{counts.done, counts.running, counts.failed};
  if (!speaks_ || now() < next_line_ || std::exchange(counts_said_, said) == said) return;
  next_line_ = now() + kProgressInterval;
  host_.output.say(counts.text());
}

}  // namespace halyard::launcher
