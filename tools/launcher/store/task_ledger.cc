#include "launcher/store/task_ledger.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "archive/durable_files.h"
#include "archive/same_work.h"
#include "base/digest.h"
#include "launcher/store/store_file.h"

namespace halyard::launcher::store {

// A file is this, and then its digest.
struct LedgerPage {
  static constexpr uint32_t kFormat = 2;

  uint32_t format = kFormat;
  std::string work;
  record::TaskSet done;
  CommandIdentity command{};  // it follows the fields; an upgraded file may name none
  // As in Survey. It comes next, unless the file has been upgraded; a reader ignores whatever comes after it.
  std::optional<std::string> links{};
  record::Redos redos{};        // they follow the links, unless the file is too old
  archive::Inputs inputs{};     // and so do these
  record::TaskMarks marks{};    // the two that are kept come next, unless the file is too old
  uint64_t began = 0;           // and then this
  ProgramLinks hidden_links{};  // and these
  bool began_empty = false;     // and this
  HALYARD_FIELDS(format, work, done)

  record::DoneTasks tasks() const { return {done, redos, marks, began, began_empty}; }
  void add(const record::DoneTasks& more) {
    record::DoneTasks all = tasks();
    all.add(more);
    set(std::move(all));
  }
  void set(record::DoneTasks all) {
    began = all.began;
    began_empty = all.began_empty;
    done = std::move(all.done);
    redos = std::move(all.redos);
    marks = std::move(all.marks);
  }

  // For notes of the same work.
  CommandIdentity with_links() const {
    CommandIdentity whole = command;
    if (links && !links->empty()) whole.program = mix(whole.program, digest(std::as_bytes(std::span(*links))));
    return whole;
  }
  CommandIdentity with_inputs() const {
    CommandIdentity whole = with_links();
    if (!inputs.empty()) whole.program = mix(whole.program, archive::digest_of_inputs(inputs));
    return whole;
  }
};

namespace {

constexpr std::string_view kLedgerPrefix = "done-tasks-";

std::optional<LedgerPage> parse_page(ByteView bytes) {
  if (bytes.size() < sizeof(uint64_t)) return std::nullopt;
  ByteView body = bytes.first(bytes.size() - sizeof(uint64_t));
  if (digest(body) != encoding::decode<uint64_t>(bytes.last(sizeof(uint64_t)))) return std::nullopt;
  auto page = encoding::taken<LedgerPage>(body);
  if (page.format < LedgerPage::kFormat) return LedgerPage{.format = page.format};
  encoding::take(body, page.command);
  if (!body.empty()) encoding::take(body, page.links.emplace());
  if (!body.empty()) encoding::take(body, page.redos);
  page.inputs = archive::decode_inputs(body);
  body = body.subspan(std::min(body.size(), archive::encode_inputs(page.inputs).size()));
  if (!body.empty()) encoding::take(body, page.marks.in_doubt);
  if (!body.empty()) encoding::take(body, page.marks.with_own_inputs);
  if (!body.empty()) encoding::take(body, page.began);
  if (!body.empty()) encoding::take(body, page.hidden_links);
  if (!body.empty()) encoding::take(body, page.began_empty);
  return page;
}

bool is_ledger(const std::string& name) {
  return name.starts_with(kLedgerPrefix) && !name.ends_with(kUnfinishedEnding);
}

std::string options_of(const TaskLedger::Survey& survey) {
  return fmt::format("--ranks-per-task {} -- ", survey.ranks_per_task);
}

std::string of_other_links(const std::string& earlier, const std::string& present) {
  return fmt::format(
      "was saved by another program: with {}, and this has {}. Give this work a directory of its own. If it is the "
      "same work, run it with HALYARD_SAME_WORK=on",
      earlier, present);
}

bool has_checkpoints(const std::filesystem::path& directory) {
  namespace fs = std::filesystem;
  std::error_code error;  // another launcher may be moving the files
  for (fs::recursive_directory_iterator each(directory, fs::directory_options::skip_permission_denied, error), end;
       !error && each != end; each.increment(error))
    if (each->path().filename().native().find("step-") != std::string::npos) return true;
  return static_cast<bool>(error);
}

std::vector<std::filesystem::path> ledgers_in(const std::filesystem::path& directory, auto is_wanted) {
  std::vector<std::filesystem::path> found;
  for (const std::string& name : names_in(directory)) {
    const Fd file = is_ledger(name) ? archive::open_if_there(directory / name) : Fd();
    if (file && is_wanted(parse_page(archive::read_whole(file)))) found.push_back(directory / name);
  }
  return found;
}

}  // namespace

std::vector<std::filesystem::path> damaged_ledgers_in(const std::filesystem::path& directory) {
  return ledgers_in(directory, [](const auto& page) { return !page; });
}

std::vector<std::filesystem::path> old_ledgers_in(const std::filesystem::path& directory) {
  return ledgers_in(directory, [](const auto& page) { return page && page->format < LedgerPage::kFormat; });
}

// A launcher removes its file once it has written the next, so a look that misses one is repeated.
record::TaskSet done_tasks_in(const std::filesystem::path& directory) {
  for (;;) {
    const auto names = names_in(directory);
    record::DoneTasks found;
    bool has_missed = false;
    for (const std::string& name : names) {
      if (!is_ledger(name)) continue;
      const Fd file = archive::open_if_there(directory / name);
      has_missed |= !file;
      if (const std::optional<LedgerPage> page = file ? parse_page(archive::read_whole(file)) : std::nullopt)
        found.add(page->tasks());
    }
    if (!has_missed || names == names_in(directory)) return found.done;
  }
}

struct TaskLedger::State {
  std::filesystem::path directory;
  Token self = kNoToken;
  Survey survey;
  LedgerPage page;
  std::vector<std::string> covered;           // the files that say no more than `page`
  std::map<std::string, LedgerPage> doubted;  // by their files' names
  std::vector<SameWork> followed;             // to be noted for the machines that are away
  uint64_t serial = 0;

  std::mutex mutex;  // for the rest
  std::condition_variable changed;
  std::optional<record::DoneTasks> wanted;
  std::optional<record::DoneTasks> written;  // or the write has failed
  record::DoneTasks synced;
  std::vector<TaskInputNote> input_notes;  // yet to be written
  std::vector<std::string> warnings;
  std::string last_error;
  bool closing = false;

  // An upgraded file may have only the words that were typed.
  void require_same_survey(const LedgerPage& earlier) const {
    const bool goes_by_words = !earlier.command.is_known() && !survey.is_same_work;
    if (goes_by_words ? earlier.work != page.work : !earlier.work.starts_with(options_of(survey)))
      fail(HALYARD_MISMATCH,
           "{} records the tasks of another command; give each its own --checkpoint-dir, or empty it to start afresh. "
           "That command was: {}",
           directory.string(), earlier.work);
  }

  void take_up(const std::string& name, const LedgerPage& earlier) {
    record::TaskMarks marks = earlier.marks;
    if (earlier.inputs.empty() && !survey.has_no_input) marks.without_inputs = earlier.done;
    page.add({earlier.done.without(survey.redone), earlier.redos, marks.without(survey.redone), earlier.began,
              earlier.began_empty});
    covered.push_back(name);
  }

  std::optional<std::string> difference_from(const LedgerPage& earlier) const {
    if (auto words = difference(earlier.command, page.command)) return words;
    if (const auto words = earlier.inputs.empty() ? std::nullopt : archive::difference(earlier.inputs, page.inputs))
      return fmt::format("{}. {}", *words, archive::kCureForOtherInput);
    for (const auto& [name, file] : earlier.hidden_links)
      if (const auto present = survey.hidden_links.find(name);
          present != survey.hidden_links.end() && present->second != file)
        return of_other_links(fmt::format("{} -> {}", name, file), fmt::format("{} -> {}", name, present->second));
    if (!earlier.links || *earlier.links == survey.links) return std::nullopt;
    const auto named = [](const std::string& links) { return links.empty() ? "no link" : links; };
    return of_other_links(named(*earlier.links), named(survey.links));
  }

  bool has_followed(const LedgerPage& earlier, std::span<const SameWork> known) const {
    const auto leads_to = [&](const CommandIdentity& own) {
      return std::ranges::count(former_commands(own, known), earlier.with_inputs().key()) > 0;
    };
    if (leads_to(page.with_inputs())) return true;
    if (!earlier.inputs.empty() && archive::difference(earlier.inputs, page.inputs)) return false;
    return leads_to(page.with_links()) || (!earlier.links && leads_to(page.command));
  }

  void settle(std::span<const SameWork> known) {
    for (const auto& [name, earlier] : doubted)
      if (const auto words = difference_from(earlier); words && !survey.is_same_work && !has_followed(earlier, known))
        fail(HALYARD_MISMATCH, "{} records the tasks of another command. It {}", directory.string(),
             words->substr(0, words->rfind(kCureOfDescribing)));
    for (const auto& [name, earlier] : std::exchange(doubted, {})) take_up(name, earlier);
  }

  void check_inputs_of_tasks() try {
    TaskInputFindings findings = check_task_inputs(directory, page.tasks());
    page.marks.checked.add(findings.checked);
    (survey.is_same_work ? page.marks.checked : page.marks.changed).add(findings.changed);
    if (survey.is_same_work) input_notes = std::move(findings.renewed);
    if (!findings.first_change.empty())
      warnings.push_back(survey.is_same_work
                             ? fmt::format("warning: {}; HALYARD_SAME_WORK lets it stand", findings.first_change)
                             : findings.first_change);
  } catch (const std::system_error& error) {
    fail(HALYARD_NO_RESOURCES, "cannot read from {} what inputs the done tasks had: {}", directory.string(),
         error.what());
  }

  void read(const std::string& name) {
    const Fd file = archive::open_if_there(directory / name);
    if (!file) return;
    std::optional<LedgerPage> earlier = parse_page(archive::read_whole(file));
    if (!earlier)
      return warnings.push_back(
          fmt::format("{} is damaged, so any task that only it records will run again", (directory / name).string()));
    // A command that has left nothing, as a mistyped one does, has no claim on the directory.
    if (earlier->done == record::TaskSet() && !has_checkpoints(directory)) {
      earlier->began = 0;
      return take_up(name, *earlier);
    }
    require_same_survey(*earlier);
    if (!difference_from(*earlier)) return take_up(name, *earlier);
    doubted.emplace(name, *earlier);
    if (!survey.is_same_work) return;
    const SameWork of_tasks{earlier->command.key(), page.command.key()};  // their checkpoints know of no links
    const SameWork of_survey{earlier->with_inputs().key(), page.with_inputs().key()};
    followed.push_back(of_survey);
    if (of_tasks != of_survey && of_tasks.earlier != of_tasks.later) followed.push_back(of_tasks);
  }

  // Returns what went wrong, if anything.
  std::string write_page(const std::vector<TaskInputNote>& notes) try {
    for (const TaskInputNote& note : notes) write_task_input_note(directory, note);
    const Folder folder = Folder::reach(directory);
    const std::string name = fmt::format("{}{:016x}-{}", kLedgerPrefix, self, ++serial);
    const std::string unfinished = name + std::string(kUnfinishedEnding);
    Bytes body = encoding::encode(page);
    encoding::put(body, page.command);
    encoding::put(body, survey.links);
    encoding::put(body, page.redos);
    std::ranges::copy(archive::encode_inputs(page.inputs), std::back_inserter(body));
    encoding::put(body, page.marks.in_doubt);
    encoding::put(body, page.marks.with_own_inputs);
    encoding::put(body, page.began);
    encoding::put(body, survey.hidden_links);
    encoding::put(body, page.began_empty);
    const uint64_t checksum = digest(body);
    archive::write_new_file(folder, unfinished, {body, bytes_of(checksum)});
    require_success(renameat(folder.get(), unfinished.c_str(), folder.get(), name.c_str()));
    folder.sync();
    // Only now, since the user may have vouched for the earlier tasks only together with a --redo.
    covered.push_back(name);
    for (; !followed.empty(); followed.pop_back()) archive::note_same_work(directory, followed.back());
    for (const std::string& older : std::exchange(covered, {name}))
      if (older != name) archive::remove_file(folder, older);
    return {};
  } catch (const std::system_error& error) {
    return error.code().message();
  }

  void run() {
    std::unique_lock lock(mutex);
    for (;;) {
      changed.wait(lock, [&] { return closing || wanted != written; });
      if (closing) return;
      const record::DoneTasks taken = wanted.value_or(record::DoneTasks());
      const std::vector<TaskInputNote> notes = std::exchange(input_notes, {});
      lock.unlock();
      taken.is_of_other_start(page.tasks()) ? page.set(taken) : page.add(taken);
      const std::string error = write_page(notes);
      lock.lock();
      written = taken;
      if (error.empty()) synced = page.tasks();
      if (std::exchange(last_error, error) != error && !error.empty())
        warnings.push_back(fmt::format("cannot record in {} which tasks are done: {}; a later job may run them again",
                                       directory.string(), error));
    }
  }
};

TaskLedger::TaskLedger(const std::filesystem::path& directory, Token self, const Survey& survey)
    : state_(std::make_shared<State>()) {
  state_->directory = std::filesystem::absolute(directory);
  state_->self = self;
  state_->survey = survey;
  state_->page.work = fmt::format("{}{:?}", options_of(survey), fmt::join(survey.words, " "));
  state_->page.command = survey.command;
  state_->page.inputs = survey.inputs;
  try {
    if (!old_ledgers_in(state_->directory).empty())
      fail(HALYARD_MISMATCH, "{0} records done tasks in an earlier format; run 'halyard checkpoint upgrade {0}'",
           directory.string());
    for (const std::string& name : names_in(state_->directory))
      if (is_ledger(name)) state_->read(name);
  } catch (const std::system_error& error) {
    fail(HALYARD_NO_RESOURCES, "cannot read from {} which tasks are done: {}", directory.string(), error.what());
  }
  if (survey.is_same_work || !survey.may_doubt) state_->settle({});
  state_->check_inputs_of_tasks();
  found_ = state_->synced = state_->page.tasks();
  thread_ = start_thread("halyard-ledger", [state = state_] { state->run(); });
}

TaskLedger::~TaskLedger() {
  const std::lock_guard lock(state_->mutex);
  state_->closing = true;
  state_->changed.notify_all();
  if (state_->wanted != state_->written) thread_.detach();
}

bool TaskLedger::has_doubts() const { return !state_->doubted.empty(); }

// The thread has had nothing to write.
void TaskLedger::settle(std::span<const SameWork> known) {
  const std::lock_guard lock(state_->mutex);
  HALYARD_ASSERT(!state_->wanted);
  state_->settle(known);
  state_->check_inputs_of_tasks();
  found_ = state_->synced = state_->page.tasks();
}

void TaskLedger::write(const record::DoneTasks& done) {
  const std::lock_guard lock(state_->mutex);
  state_->wanted = done;
  if (!state_->last_error.empty()) state_->written.reset();  // so that it is tried again
  state_->changed.notify_all();
}

void TaskLedger::note_inputs(TaskInputNote note) {
  const std::lock_guard lock(state_->mutex);
  state_->input_notes.push_back(std::move(note));
}

bool TaskLedger::is_writing() const {
  const std::lock_guard lock(state_->mutex);
  return state_->wanted != state_->written;
}

record::DoneTasks TaskLedger::synced() const {
  const std::lock_guard lock(state_->mutex);
  return state_->synced;
}

std::string TaskLedger::error() const {
  const std::lock_guard lock(state_->mutex);
  return state_->last_error;
}

std::vector<std::string> TaskLedger::take_warnings() {
  const std::lock_guard lock(state_->mutex);
  return std::exchange(state_->warnings, {});
}

}  // namespace halyard::launcher::store
