#include "checkpoint/files/output_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "bootstrap/sources.h"
#include "checkpoint/files/children.h"
#include "checkpoint/files/open_watch.h"
#include "checkpoint/files/output.h"
#include "checkpoint/session/session.h"
#include "checkpoint/session/thresholds.h"
#include "halyard/file.h"

namespace halyard::checkpoint {
namespace {

static_assert(HALYARD_EXIT_FILE_IN_DOUBT == kFileInDoubtStatus);

}  // namespace

void refusing_for_good(Agent& agent, FunctionRef<void()> work) try { work(); } catch (const Error& error) {
  if (error.status() == HALYARD_MISMATCH) agent.bootstrap().report({.kind = Report::Kind::kMustNotRestart}, {});
  throw;
}

OutputFiles& OutputFiles::of_process() {
  static auto* const files = new OutputFiles;
  return *files;
}

void OutputFiles::locked(FunctionRef<void()> work) {
  const std::lock_guard lock(mutex_);
  try {
    work();
  } catch (const std::system_error& error) {
    note_failed_flush(error.code().value());
  }
}

void OutputFiles::open(Agent& agent, const std::string& path, int descriptor, FileHooks hooks) {
  await_end_of_former_ranks(agent);
  const std::lock_guard lock(mutex_);
  take_settings(agent);
  require_loops_in_one_thread(true);
  declared_.open(agent, path, descriptor, std::move(hooks));
  watch_.leave_out(name_of_file(path));
  watch_exit();
}

void OutputFiles::close(Agent* agent, int descriptor) {
  const std::lock_guard lock(mutex_);
  // If it throws, the program may well fail, and a restart then mends the file. So that doubt waits.
  declared_.close(descriptor, agent && agent->bootstrap().launch().restarts && is_incarnation_over(*agent));
  if (has_gone_on_ && exit_watcher_ == getpid()) announce(agent);
}

void OutputFiles::add(Agent& agent, const std::string& path, std::function<int()> flush) {
  await_end_of_former_ranks(agent);
  const std::lock_guard lock(mutex_);
  take_settings(agent);
  refusing_for_good(agent, [&] { declared_.add(agent, path, std::move(flush)); });
  watch_.leave_out(name_of_file(path));
  watch_exit();
}

void OutputFiles::remove(const std::string& path) { declared_.remove(path); }

void OutputFiles::ignore(const std::string& pattern) {
  const std::lock_guard lock(mutex_);
  doubts_.ignore(pattern);
}

void OutputFiles::take_settings(const Agent& agent) {
  for (const std::string& pattern : agent.settings().ignored_files) doubts_.ignore(pattern);
}

// A loop's restore takes back every file, even one that another thread's loop is writing.
void OutputFiles::require_loops_in_one_thread(bool opens) const {
  const auto is_apart = [&](const auto& loop) { return loop.second.thread != loops_.begin()->second.thread; };
  if ((opens || declared_.is_any_open()) && std::ranges::any_of(loops_, is_apart))
    fail(HALYARD_INVALID_ARGUMENT,
         "files from halyard_file_open cannot go back with loops that run in several threads at once; have each step "
         "write at a place of its own, and use halyard_file_add");
}

void OutputFiles::begin_watch(const Agent& agent) {
  if (std::ranges::count(agent.settings().ignored_files, "*") != 0) leave_children_alone();
  watch_opens_of_later_code();
  const std::lock_guard lock(mutex_);
  take_settings(agent);
  watch_.begin_life(agent.bootstrap().launch());
  if (agent.bootstrap().launch().restarts) watch_children();
  watch_opens_again();
}

std::optional<Stamp> OutputFiles::first_stamp_of(const std::string& name) {
  const std::lock_guard lock(mutex_);
  return watch_.first_stamp_of(name);
}

void OutputFiles::read_log() {
  locked([&] { watch_.take_log(); });
}

std::vector<WrittenFile> OutputFiles::written_files() {
  const std::lock_guard lock(mutex_);
  std::vector<WrittenFile> files = watch_.written_files();
  std::erase_if(files,
                [&](const WrittenFile& file) { return doubts_.is_ignored(file.name) || is_declared(file.name); });
  return files;
}

void OutputFiles::add_doubt(Agent& agent, const std::string& name, FileDoubt doubt) {
  const std::lock_guard lock(mutex_);
  doubts_.add(name, doubt);
  announce(&agent);
}

// No history has a pipe or the standard output.
void OutputFiles::take_doubts(const Agent& agent, const FileNotes& saved) {
  const std::lock_guard lock(mutex_);
  take_settings(agent);
  doubts_.all().insert(saved.doubts.begin(), saved.doubts.end());
  for (const auto& [name, note] : saved.files)
    if (note.kind == FileNote::Kind::kUnflushed && note.inode == 0) doubts_.add(name, FileDoubt::kUnflushed);
}

void OutputFiles::enter_loop(Agent& agent, uint64_t loop, bool restores) {
  const std::lock_guard lock(mutex_);
  take_settings(agent);
  loops_[loop] = {std::this_thread::get_id(), file_time()};
  require_loops_in_one_thread(false);
  has_failed_ = is_finalized_ = false;
  watch_exit();
  watch_children();
  if (restores) has_gone_on_ = false;
}

void OutputFiles::leave_loop(uint64_t loop) {
  const std::lock_guard lock(mutex_);
  loops_.erase(loop);
  error_of([&] { watch_.end_loop(loop); });
}

void OutputFiles::begin_steps(uint64_t loop, const SavedHistory* saved, bool is_by_hand) {
  locked([&] {
    if (saved) {
      watch_.skip(loop, *saved, is_by_hand, see_open_files());
      for (const auto& [name, record] : declared_.closed().all())
        if (record.note.state != DeclaredNote::State::kReopened) watch_.leave_out(name);  // another rank may use it
    } else {
      watch_.start_loop(loop, see_open_files());
    }
    if (const auto own = loops_.find(loop); own != loops_.end()) own->second.began_at = file_time();
  });
}

void OutputFiles::after_first_step(Agent& agent) {
  locked([&] {
    has_gone_on_ = true;
    announce(&agent);
  });
}

bool OutputFiles::is_declared(const std::string& name) const {
  const std::string database = database_of(name);
  return declared_.knows(name) || (!database.empty() && (declared_.knows(database) || doubts_.is_ignored(database)));
}

std::vector<SeenFile> OutputFiles::see_open_files() {
  return has_open_output_file() ? flush_undeclared() : std::vector<SeenFile>();
}

std::vector<SeenFile> OutputFiles::flush_undeclared(std::optional<int64_t> since) {
  declared_.begin_flush();
  const std::vector<Output> outputs = flush_output();
  for (const Output& output : outputs)
    if (output.flushed == Flushed::kDoesNotMatter)
      doubts_.ignore_name(name_of_file(fmt::format("/proc/thread-self/fd/{}", output.descriptor)));
  std::vector<SeenFile> files = see_files(outputs);
  for (SeenFile& childs : since ? see_files_of_children(outputs, *since) : std::vector<SeenFile>()) {
    if (const auto own = std::ranges::find(files, childs.name, &SeenFile::name); own != files.end())
      own->note.kind = childs.note.kind;
    else
      files.push_back(std::move(childs));
  }
  for (const SeenFile& file : files)
    if (file.note.appends && !file.is_only_synced) declared_.note_appending(file.name);
  std::erase_if(files, [&](const SeenFile& file) {
    return doubts_.is_ignored(file.name) || (file.name != kNameOfStandardOutput && declared_.covers(file.name));
  });
  for (SeenFile& file : files) {
    if (file.name == kNameOfStandardOutput ? !declared_.covers(file.name)
                                           : database_of(file.name).empty() || !is_declared(file.name))
      continue;
    file.note.kind = FileNote::Kind::kFlushed;
    file.is_only_synced = true;
  }
  return files;
}

// A save from before the point must leave the next restore the same to judge.
FileSave OutputFiles::begin_save(Agent& agent, uint64_t loop, const SavedHistory* restored,
                                 FunctionRef<DeclaredSave(ClosedFiles::Sight)> save_declared) {
  FileSave save;
  locked([&] {
    save.others = flush_undeclared(loops_.contains(loop) ? loops_.at(loop).began_at : 0);
    ClosedFiles::Sight sight{.is_partial = has_watch_been_blind()};
    for (const SeenFile& file : save.others) {
      if (!file.is_only_synced) save.notes.files[file.name] = file.note;
      if (declared_.knows(file.name)) sight.held.insert(file.name);
    }
    save.notes.history = restored ? restored->encode() : watch_.save(loop, save.others).encode();
    save.declared = save_declared(std::move(sight));
    save.has_closed_any = !declared_.closed().all().empty();
    save.has_written_anothers = watch_.has_written_anothers();
    save.has_removed_anothers = watch_.has_removed_anothers();
    if (has_gone_on_) announce(&agent);
    save.notes.doubts = doubts_.all();
    save.warning = save.declared.warning.empty() ? watch_.next_warning(save.others) : save.declared.warning;
  });
  FileNotes yet_to_come;  // known only once the save has waited for the output
  note_lost_output(yet_to_come);
  save.notes_bytes = save.encode_notes().size() + yet_to_come.encode().size();
  save.error = failed_flush();
  return save;
}

// The program may yet end with no halyard_finalize, so what is sure already is told now.
void OutputFiles::finish_loop(Agent& agent, Group* world) {
  locked([&] {
    has_gone_on_ = true;
    if (world && watch_.has_gone_back()) watch_.look(see_open_files());
    if (world) watch_.judge(world, false);
    announce(&agent);
  });
}

void OutputFiles::judge(Agent& agent, Group* world) {
  const std::lock_guard lock(mutex_);
  watch_.judge(world, true);
  announce(&agent);
}

void OutputFiles::finalize(Agent& agent) {
  const std::lock_guard lock(mutex_);
  if (is_incarnation_over(agent)) return note_failure();
  doubts_.repeat();
  if (watch_.has_gone_back()) watch_.look(see_open_files());
  has_gone_on_ = is_finalized_ = true;
  const std::optional<Error> error = error_of([&] { declared_.finalize(); });
  announce(&agent);
  if (error) throw Error(*error);
  if (is_exiting_well_) watch_exit();  // this is an exit handler that has come after ours
}

void OutputFiles::announce(Agent* agent) {
  doubts_.announce(agent);
  if (doubts_.is_status_owed()) watch_exit();
}

void OutputFiles::watch_exit() {
  if (std::exchange(exit_watcher_, getpid()) != 0 && !is_exiting_well_) return;
  on_exit([](int status, void*) { of_process().at_exit(status); }, nullptr);
}

// Only the status shows that the program has done all its work. glibc lets a handler call exit again.
void OutputFiles::at_exit(int status) {
  if (exit_watcher_ != getpid()) return;
  if (status != 0 && !has_aborted_with_0_) return;
  std::unique_lock lock(mutex_);
  is_exiting_well_ = true;
  error_of([&] { watch_.tell_rehearsal(); });
  if (has_failed_) return;
  // A job may succeed with no halyard_finalize, and each rank must then judge by its own log.
  const bool is_last_word = !is_finalized_ && (has_aborted_with_0_ || (loops_.empty() && watch_.has_gone_back()));
  const size_t earlier_doubts = doubts_.all().size();
  const std::optional<Error> error = error_of([&] {
    if (is_last_word && watch_.has_gone_back()) watch_.look(see_open_files());
    if (is_last_word) declared_.finalize(), watch_.judge(nullptr, true);
    declared_.end(is_finalized_ || has_aborted_with_0_);
  });
  if (error && has_aborted_with_0_)
    report_to_own_launcher({.kind = Report::Kind::kFileInDoubt});  // its status is ignored
  if (error) std::fprintf(stderr, "halyard: %s\n", error->what());
  if (!is_finalized_ && !is_last_word && !error) return;
  doubts_.announce(nullptr);
  if (is_last_word && doubts_.all().size() > earlier_doubts)
    std::fputs("halyard: a file that several ranks write can be shown to be right only if they call halyard_finalize\n",
               stderr);
  lock.unlock();
  if (error || doubts_.is_status_owed()) std::exit(kFileInDoubtStatus);
}

}  // namespace halyard::checkpoint
