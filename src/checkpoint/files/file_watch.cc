#include "checkpoint/files/file_watch.h"

#include <csignal>
#include <fstream>
#include <thread>

#include "archive/rehearsal_notes.h"
#include "base/digest.h"
#include "checkpoint/files/joint_verdict.h"
#include "checkpoint/files/open_watch.h"
#include "checkpoint/session/agreement.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

const int64_t file_time_at_load = file_time();

bool has_number(std::string_view name, const std::string& number) {
  const auto is_digit_at = [&](size_t at) { return at < name.size() && name[at] >= '0' && name[at] <= '9'; };
  for (size_t at = name.find(number); at != name.npos; at = name.find(number, at + 1))
    if (!is_digit_at(at - 1) && !is_digit_at(at + number.size())) return true;
  return false;
}

}  // namespace

FileWatch::FileWatch(Doubts& doubts, IsDeclared is_declared, OnTouch on_touch)
    : doubts_(doubts), is_declared_(std::move(is_declared)), on_touch_(std::move(on_touch)) {}

// The launcher tells how long the job has run only in whole seconds.
void FileWatch::begin_life(const Launch& launch) {
  if (history_.has_begun()) take_log();
  raise_tick_to(world_incarnation * kTicksOfAnIncarnation + 1);  // so survivors and new ranks count alike
  const bool has_gone_back = world_incarnation > 0;
  const int64_t began_at = has_gone_back ? file_time() - (now() - launch.began + 2s).count() : file_time_at_load;
  history_.begin_life(mix(launch.job, world_incarnation.load()), has_gone_back, {this_machine(), began_at});
}

void FileWatch::take_log() {
  watch_opens_of_new_code();
  const auto visit = [&](const FileEvent& event, std::string_view path) { on_event(event, std::string(path)); };
  // A writer that is killed in the middle of a record hides all that follow.
  for (const Time deadline = now() + kTimeToWriteAnEvent; !take_events(visit);) {
    if (now() > deadline || has_watch_been_blind() || unwatched_.contains(kNameOfUnwatchedFiles))
      return note_blindness();
    std::this_thread::sleep_for(kHeldStreamCheckPeriod);
  }
  if (has_watch_been_blind()) note_blindness();
}

void FileWatch::note_blindness() {
  unwatched_.insert(kNameOfUnwatchedFiles);
  history_.note_blindness();
}

void FileWatch::on_event(FileEvent event, const std::string& path) {
  using enum FileEvent::How;
  if (event.how == kStarting || event.how == kStarted) return on_start(event, path);
  if (event.how == kMoved) return on_move(event, path.substr(0, path.find('\0')), path.substr(path.find('\0') + 1));
  const std::string name = name_of_resolved_file(path);
  if (event.how == kPrivateFolder) return void(private_names_[name] = event.tick);
  if (event.how != kRead) on_touch_(name);
  struct stat facts {};
  facts.st_dev = event.device;
  facts.st_ino = event.found.inode;
  if (is_no_output(path) || (event.found.exists() && is_inherited(facts))) return;
  if (event.how == kUnwritten) return is_declared_(name) ? void() : doubts_.add(name, FileDoubt::kUnwritten);
  if (event.how != kRead && is_private(name)) event.flags |= FileEvent::kIsPrivate;
  if (history_.writes_anothers(name, event) && !is_declared_(name)) has_written_anothers_ = true;
  if (history_.removes_anothers(name, event) && !is_declared_(name)) has_removed_anothers_ = true;
  history_.on_event(name, event);
  if (event.how == kMapped && (may_be_shared_memory(path) || path.ends_with("-shm"))) return history_.leave_out(name);
  if (event.how == kMapped) mapped_.insert(path);
}

// A private file is the program's own memory only as
// long as it stays private.
void FileWatch::on_move(const FileEvent& event, const std::string& from, const std::string& to) {
  using enum FileEvent::How;
  const std::string old_name = name_of_resolved_file(from), new_name = name_of_resolved_file(to);
  std::optional<uint64_t> made =
      private_names_.contains(old_name) ? private_names_.at(old_name) : history_.private_since(old_name);
  if (made && *made < event.tick && is_private(new_name))
    private_names_[new_name] = *made;
  else if (made && *made < event.tick && history_.has_lost_a_private_file() && !is_no_output(to) &&
           !is_declared_(new_name))
    doubts_.add(new_name, FileDoubt::kWasPrivate);
  on_touch_(old_name);
  if ((event.flags & FileEvent::kIsFolder) != 0) history_.on_folder_moved(old_name, event);
  if ((event.flags & (FileEvent::kIsFolder | FileEvent::kHasFailed)) != 0) return;
  for_each_part_of_move(event, [&](const FileEvent& part) { on_event(part, part.how == kReplaced ? to : from); });
}

bool FileWatch::is_private(const std::string& name) const {
  if (has_number(name, std::to_string(getpid()))) return true;
  for (size_t end = name.find('/'); end != name.npos && !private_names_.empty(); end = name.find('/', end + 1))
    if (private_names_.contains(name.substr(0, end))) return true;
  return false;
}

// posix_spawn's event may come after the child's own. Python asks ldconfig for libraries, which is static.
void FileWatch::on_start(const FileEvent& event, const std::string& program) {
  Start& latest = starts_[event.process];
  if (event.time < latest.time || program.ends_with("ldconfig")) return;
  if (!latest.program.empty() && !program.empty()) unwatched_.insert(latest.program);
  latest = {event.time, program};
}

// One that lives may be just starting.
void FileWatch::find_unwatched_children() {
  const int64_t long_ago = files_.steady_time() - Duration(kTimeToEnterAChild).count();
  std::map<pid_t, int64_t> over;
  for (const auto& [process, start] : starts_)
    if (start.time < long_ago || (!start.program.empty() && (process == 0 || kill(process, 0) != 0)))
      over[process] = start.time;
  take_log();
  for (const auto& [process, time] : over) {
    if (starts_.at(process).time != time) continue;
    if (const std::string program = starts_.extract(process).mapped().program; !program.empty())
      unwatched_.insert(program);
  }
}

void FileWatch::doubt_what_was_unwatched() {
  for (const std::string& name : unwatched_) doubts_.add(name, FileDoubt::kUnwatched);
}

// What is stored in a shared mapping is in the file at once, but need not change its dates.
void FileWatch::add_mapped_files(std::vector<HeldFile>& held) {
  if (mapped_.empty()) return;
  const std::set<std::string> before = std::exchange(mapped_, {});
  std::ifstream lines("/proc/thread-self/maps");
  for (std::string line; std::getline(lines, line);)
    if (const size_t at = line.find('/');
        at != line.npos && line.find(" rw-s ") < at && before.contains(line.substr(at)))
      mapped_.insert(line.substr(at));
  for (const std::string& path : mapped_) {
    const std::string name = name_of_resolved_file(path);
    const Stamp stamp = files_.stamp_of(name);
    history_.on_event(name, {.how = FileEvent::How::kMapped, .found = stamp, .tick = present_tick()});
    const auto open = std::ranges::find(held, name, &HeldFile::name);
    (open == held.end() ? held.emplace_back(HeldFile{name, stamp}) : *open).is_mapped = true;
  }
}

void FileWatch::look(std::span<const SeenFile> open) {
  take_log();
  std::vector<HeldFile> held;
  for (const SeenFile& file : open)
    if (!file.is_only_synced && file.note.inode != 0)
      held.push_back({file.name, Stamp::of(file.facts), file.offset, file.note.appends != 0,
                      file.note.kind == FileNote::Kind::kUnflushed});
  add_mapped_files(held);
  history_.look(held, present_tick());
}

void FileWatch::start_loop(uint64_t loop, std::span<const SeenFile> open) {
  if (!std::exchange(has_had_a_loop_, true)) watch_opens_again();
  watch_children();
  look(open);
  history_.begin_steps(loop, next_tick());
}

// Ticks go on from the saved ones, so that those of a file's earlier and later changes can be compared.
void FileWatch::skip(uint64_t loop, const SavedHistory& saved, bool is_by_hand, std::span<const SeenFile> open) {
  raise_tick_to(saved.tick + 1);
  start_loop(loop, open);
  history_.skip(saved, present_tick(), is_by_hand);
}

SavedHistory FileWatch::save(uint64_t loop, std::vector<SeenFile>& open) {
  find_unwatched_children();
  if (has_gone_back()) doubt_what_was_unwatched();
  look(open);
  for (const std::string& name : history_.take_updated()) {
    if (doubts_.is_ignored(name) || std::ranges::count(open, name, &SeenFile::name) != 0) continue;
    std::optional<SeenFile> closed = see_closed_file(name);
    if (closed) closed->note.kind = FileNote::Kind::kOfSteps;
    if (closed) open.push_back(std::move(*closed));
  }
  return history_.save(loop, next_tick());
}

void FileWatch::end_loop(uint64_t loop) {
  if (!history_.is_running(loop)) return;
  take_log();
  history_.end_steps(loop);
  next_tick();
}

// A program with no loop sees to its files itself.
void FileWatch::judge(Group* world, bool is_over) {
  take_log();
  struct {
    uint64_t has_gone_back, has_had_a_loop;
  } words{has_gone_back(), has_had_a_loop_};
  if (world) Agreement(*world).maximum(words);
  if (words.has_gone_back == 0 || words.has_had_a_loop == 0) return;
  find_unwatched_children();
  doubt_what_was_unwatched();
  if (!has_gone_back()) look({});
  const FileHistory::Habits habits = pool_habits(world, history_.habits());
  std::vector<FileCase> cases;
  history_.for_each_story(habits, [&](const std::string& name, Story story) {
    if (doubts_.is_ignored(name) || is_declared_(name) || history_.is_left_out(database_of(name)))
      story[{history_.life()}].marks |= Deeds::kExempt;
    cases.push_back({name, std::move(story)});
  });
  for (const auto& [name, doubt] : joint_verdict(world, cases, {history_.life(), is_over})) doubts_.add(name, doubt);
  if (is_over) warn_of_files_taken_away(habits.thinned);
}

void FileWatch::warn_of_files_taken_away(std::span<const uint64_t> thinned) {
  std::vector<std::string> names;
  for (const std::string& name : history_.taken_away())
    if (!doubts_.is_excused(name) && !is_declared_(name) && !std::ranges::binary_search(thinned, form_of_name(name)) &&
        !files_.stamp_of(name).exists())
      names.push_back(name);
  if (names.empty()) return;
  std::fprintf(
      stderr,
      "halyard: warning: the earlier job's saved steps wrote %zu file%s that this one has not found, such as '%s'; "
      "unless you have put them elsewhere, start afresh\n",
      names.size(), names.size() == 1 ? "" : "s", names.front().c_str());
}

std::string FileWatch::next_warning(std::span<const SeenFile> open) {
  FileDoubts risks;
  for (const SeenFile& file : open)
    if (!file.is_only_synced && file.note.kind == FileNote::Kind::kUnflushed && !history_.private_since(file.name))
      risks.emplace(file.name, FileDoubt::kUnflushed);
  for (const std::string& name : unwatched_) risks.emplace(name, FileDoubt::kUnwatched);
  if (warned_of_.size() >= kMostNamedFiles) return "";
  risks.merge(history_.risks());
  for (const auto& [name, risk] : risks)
    if (!doubts_.is_excused(name) && !is_declared_(name) && warned_of_.insert(name).second)
      return describe_risk(name, risk);
  history_.forget_risks();
  return "";
}

void FileWatch::tell_rehearsal() {
  const char* const folder = std::getenv("HALYARD_REHEARSAL");
  if (!folder || !*folder || has_gone_back()) return;
  look({});
  archive::ChangedFiles files;
  for (const std::string& name : history_.outputs())
    if (const std::string path = path_of_file(name); !may_be_shared_memory(path) && !doubts_.is_ignored(name))
      files[path] = history_.first_stamp_of(name).value_or(Stamp()).length;
  archive::RehearsalFolder(folder).set_changed_files(files);
}

bool FileWatch::was_emptied(const std::string& name) {
  take_log();
  return history_.was_emptied(name);
}

std::optional<Stamp> FileWatch::first_stamp_of(const std::string& name) {
  take_log();
  return history_.first_stamp_of(name);
}

}  // namespace halyard::checkpoint
