#include "checkpoint/files/output_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>

#include "base/digest.h"
#include "checkpoint/files/children.h"
#include "checkpoint/files/open_watch.h"
#include "checkpoint/files/output.h"
#include "checkpoint/session/session.h"
#include "checkpoint/session/thresholds.h"
#include "halyard/file.h"

namespace halyard::checkpoint {
namespace {

static_assert(HALYARD_EXIT_FILE_IN_DOUBT == kFileInDoubtStatus);

uint64_t digest_of_facts(const SeenFile& file) {
  return mix(file.facts.st_ino, file.facts.st_size, nanoseconds_of(file.facts.st_mtim), file.offset);
}

std::map<std::string, uint64_t> digests_of_facts(std::span<const SeenFile> files) {
  std::map<std::string, uint64_t> digests;
  for (const SeenFile& file : files) digests[file.name] = digest_of_facts(file);
  return digests;
}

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
  is_any_unjudged_ = containers_.is_any_unjudged() || awaits_openings_;
}

void OutputFiles::open(Agent& agent, const std::string& path, int descriptor, FileHooks hooks) {
  await_end_of_former_ranks(agent);
  const std::lock_guard lock(mutex_);
  take_settings(agent);
  require_loops_in_one_thread(true);
  declared_.open(agent, path, descriptor, std::move(hooks));
  watch_.end(name_of_file(path));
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
  containers_.begin(name_of_file(path), {});
  watch_.end(name_of_file(path));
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

void OutputFiles::compare(Agent& agent, Found& found) {
  const std::lock_guard lock(mutex_);
  take_settings(agent);
  if (!found.notes) return;
  doubts_.all().insert(found.notes->doubts.begin(), found.notes->doubts.end());
  for (const auto& [name, note] : found.own)
    if (note.kind > FileNote::Kind::kOfSteps && facts_of_file(name).st_size == 0) found.gone.insert(name);
}

void OutputFiles::mark_emptied_by_set_up(std::span<uint64_t> keys) {
  const std::lock_guard lock(mutex_);
  take_log();
  std::set<uint64_t> logged;
  for (const std::string& name : emptied_) logged.insert(key_of_path(path_of_file(name)));
  const bool has_set_up = restores_ == 0 || world_incarnation == first_incarnation_;
  for (uint64_t& key : keys) {
    const std::optional<FirstOpening> first = key != 0 ? first_opening_by_key(key) : std::nullopt;
    key = has_set_up && ((first && first->was_emptied) || logged.contains(key));
  }
}

// Between two jobs, the user may well have taken the output away.
StepFiles::Loss OutputFiles::loss_of(const std::string& name, const FileNote& note, const Found& found) const {
  StepFiles::Loss loss{.is_gone = found.gone.contains(name)};
  if (incarnation_ != first_incarnation_ || note.is_changed == 0) return loss;
  loss.is_by_set_up = is_emptied_by_set_up(name) || found.cleared.contains(name);
  if (loss.is_by_set_up || !loss.is_gone || !found.is_of_this_job || note.is_elsewhere({})) return loss;
  if (Folder folder = youngest_folder_of(name); note.folders_made_at() != 0 && folder.made_at > note.folders_made_at())
    loss.new_folder = std::move(folder);
  loss.is_unexplained = !loss.new_folder;
  return loss;
}

bool OutputFiles::is_undeclared(const std::string& name) const {
  return !declared_.covers(name) && !doubts_.is_ignored(name);
}

void OutputFiles::take_log() {
  watch_opens_of_new_code();
  take_openings([&](const Opening& opening, const std::string& path) { on_opening(opening, path); });
}

bool OutputFiles::is_of_lost_steps(int64_t time) const {
  return time > restored_save_at_ && time < watch_.restored_at();
}

void OutputFiles::on_opening(const Opening& opening, const std::string& path) {
  using enum Opening::How;
  if (opening.how == kBytes) return repeats_ ? repeats_->totals.on_bytes(opening, path) : void();
  if (opening.how == kProgram) return repeats_ ? repeats_->children.on_program(path) : void();
  const std::string name = name_of_resolved_file(path);
  const bool is_guess = opening.how == kArgument || opening.how == kNearby;
  if (!is_guess && opening.has_no_old_bytes() && emptied_.size() < kMostFirstOpenings) emptied_.insert(name);
  if (!is_guess && opening.has_no_old_bytes() && emptied_in_.size() < kMostFirstOpenings)
    emptied_in_[name] = world_incarnation;
  struct stat facts {};
  facts.st_dev = opening.device, facts.st_ino = opening.inode;
  if (restores_ == 0 || !is_undeclared(name) || is_no_output(path) || is_inherited(facts)) return;
  if (repeats_ && is_guess && is_of_lost_steps(opening.written_at)) repeats_->children.on_file(name, opening);
  if (is_guess) return;
  if (repeats_)
    repeats_->totals.on_opening(name, opening,
                                is_of_lost_steps(opening.written_at) && opening.written_at > restored_save_before_);
  if (opening.how == kRead) return;
  if (repeats_) repeats_->children.leave_out(name);
  step_files_.on_opening(name, opening, !loops_.empty(), {watch_.restored_at(), restored_save_at_}, doubts_.all());
  const std::optional<FirstOpening> first = opening.blank_bytes ? first_opening_of(path) : std::nullopt;
  const bool is_first_set_up = first && incarnation_ == first_incarnation_;
  containers_.on_opening(name, opening,
                         !loops_.empty() && !(is_first_set_up && first->was_emptied) &&
                             is_of_lost_steps(is_first_set_up ? first->written_at : opening.written_at));
}

void OutputFiles::begin_watch(const Agent& agent) {
  if (std::ranges::count(agent.settings().ignored_files, "*") != 0) leave_children_alone();
  watch_opens_of_later_code();
  const std::lock_guard lock(mutex_);
  if (!agent.settings().early_set_up) set_up_began_at_ = file_time();
  if (agent.bootstrap().launch().restarts) error_of([] { begin_open_log(); });  // the first loop tries again
  watch_opens_of_new_code();
}

bool OutputFiles::was_emptied(const std::string& name) {
  take_log();
  const std::optional<FirstOpening> first = first_opening_of(path_of_file(name));
  const auto logged = emptied_in_.find(name);
  return (incarnation_ == first_incarnation_ && first && first->was_emptied) ||
         (logged != emptied_in_.end() && logged->second == world_incarnation);
}

void OutputFiles::read_log() {
  locked([&] { take_log(), emptied_.clear(); });
}

// What a set-up has written to is spoilt only if the saved steps have written it too. HDF5 writes to a file as it opens
// it, and what is only added to is judged by its length.
bool OutputFiles::is_written_anew(const std::string& name, const FileNote& note) const {
  if (note.is_changed == 0 || note.end.length == 0 || note.is_elsewhere(facts_of_file(name))) return false;
  return is_emptied_by_set_up(name) || (incarnation_ == first_incarnation_ && !has_stepped_ && note.appends == 0 &&
                                        is_written_by_first_set_up(name, set_up_began_at_));
}

bool OutputFiles::is_emptied_by_set_up(const std::string& name) const {
  const std::optional<FirstOpening> first = first_opening_of(path_of_file(name));
  return (incarnation_ == first_incarnation_ && first && first->was_emptied) || emptied_.contains(name);
}

void OutputFiles::enter_loop(uint64_t loop, bool restores) {
  end_set_up(), take_log();
  if (restores_ == 0) first_incarnation_ = incarnation_ = world_incarnation;
  if (std::exchange(incarnation_, world_incarnation) != incarnation_)
    step_files_ = {}, containers_ = {}, restored_save_at_ = restored_save_before_ = 0;
  const int64_t restored_before = watch_.restored_at();
  watch_.enter_loop(restores);
  if (watch_.restored_at() != restored_before) measure_next_openings(), awaits_openings_ = true, repeats_.reset();
  loops_[loop] = {std::this_thread::get_id()};
  require_loops_in_one_thread(false);
  has_failed_ = is_finalized_ = false;
  watch_exit();
}

void OutputFiles::leave_loop(uint64_t loop) {
  const std::lock_guard lock(mutex_);
  if (loops_.contains(loop)) error_of([&] { take_log(); });
  loops_.erase(loop);
}

void OutputFiles::restore(uint64_t loop, const Found& found) {
  const std::lock_guard lock(mutex_);
  enter_loop(loop, true);
  has_gone_on_ = false;
  restored_.clear(), saved_bytes_ = {};
  restored_save_at_ = found.notes ? found.notes->saved_at : 0;
  restored_save_before_ = found.notes ? found.notes->saved_before : 0;
  for (const auto& [name, note] : found.own) {
    if (!is_undeclared(name)) continue;
    if (note.is_changed != 0) loops_.at(loop).changed.insert(name);
    if (note.kind > FileNote::Kind::kOfSteps) {
      step_files_.begin_whole(name, note, loss_of(name, note, found));
      continue;
    }
    containers_.begin(name, note);
    if (note.kind == FileNote::Kind::kOfSteps) {
      step_files_.begin(name, note), watch_.end(name);
    } else {
      if (!found.notes || !found.notes->doubts.contains(name)) restored_[name] = note;
      watch_.begin(name, note, doubts_.all()), step_files_.leave_out(name);
    }
    if (is_written_anew(name, note))
      doubts_.add(name, std::cmp_less(facts_of_file(name).st_size, note.end.length) ? FileDoubt::kShorter
                                                                                    : FileDoubt::kFilledAnew);
    if (note.kind != FileNote::Kind::kUnflushed && !doubts_.all().contains(name)) saved_bytes_.remember(name, note);
  }
  for (const auto& [name, note] : found.own)
    if (note.kind == FileNote::Kind::kUnflushed) doubts_.add(name, FileDoubt::kUnflushed);
  emptied_.clear();
  ++restores_;
}

void OutputFiles::start_loop(Agent& agent, uint64_t loop) {
  const std::lock_guard lock(mutex_);
  take_settings(agent);
  enter_loop(loop, false);
  ++restores_;
}

// The program has written them anew from its restored state.
void OutputFiles::accept_rewritten_files() {
  for (const auto& [name, note] : std::exchange(saved_bytes_, {}).rewritten_among(emptied_)) {
    emptied_.erase(name), doubts_.all().erase(name);
    if (note.kind == FileNote::Kind::kOfSteps)
      step_files_.begin(name, note);
    else
      watch_.begin(name, note, doubts_.all()), step_files_.leave_out(name);
  }
}

void OutputFiles::look_at_repeated_step() {
  locked([&] {
    take_log(), containers_.look(doubts_.all());
    if (repeats_) repeats_->totals.look(doubts_.all()), repeats_->children.look(doubts_.all());
  });
}

void OutputFiles::before_steps(uint64_t loop, bool is_step, bool saves) {
  locked([&] {
    const std::vector<SeenFile> files = look(FileWatch::Moment::kBeforeSteps);
    for (const SeenFile& file : files)
      if (file.is_idle_database && is_undeclared(file.name))
        containers_.on_held(file.name, [&](int64_t written_at) {
          return is_of_lost_steps(written_at) && !is_emptied_by_set_up(file.name) &&
                 (incarnation_ != first_incarnation_ || !is_written_by_first_set_up(file.name, set_up_began_at_));
        });
    accept_rewritten_files(), containers_.before_steps(is_step, doubts_.all());
    if (is_step && awaits_openings_ && !repeats_) repeats_.emplace(), ask_for_next_unwatched_folder();
    if (!loops_.contains(loop)) return;
    Loop& own = loops_.at(loop);
    if (saves)
      own.files.reset();
    else
      own.files = digests_of_facts(files.empty() && has_open_output_file() ? flush_undeclared() : files);
    own.openings = step_files_.openings(), own.began_at = file_time();
    for (const std::string& name : std::exchange(emptied_, {}))
      if (const auto note = restored_.find(name);
          note != restored_.end() && note->second.is_changed != 0 && note->second.end.length > 0)
        doubts_.add(name, FileDoubt::kFilledAnew);
  });
}

void OutputFiles::after_first_step(Agent& agent) {
  locked([&] {
    has_stepped_ = true;
    if (!std::exchange(has_gone_on_, true)) look(FileWatch::Moment::kAfterAStep);
    take_log(), emptied_.clear();
    containers_.after_steps(doubts_.all());
    restored_.clear();
    announce(&agent);
  });
}

std::vector<SeenFile> OutputFiles::flush_undeclared(Loop* loop) {
  declared_.begin_flush();
  const std::vector<Output> outputs = flush_output();
  for (const Output& output : outputs)
    if (output.flushed == Flushed::kDoesNotMatter)
      doubts_.ignore_name(name_of_file(fmt::format("/proc/thread-self/fd/{}", output.descriptor)));
  std::vector<SeenFile> files = see_files(outputs);
  for (SeenFile& childs : loop ? see_files_of_children(outputs, loop->began_at) : std::vector<SeenFile>()) {
    if (const auto own = std::ranges::find(files, childs.name, &SeenFile::name); own != files.end())
      own->note.kind = childs.note.kind;
    else if (is_undeclared(childs.name))
      files.push_back(std::move(childs));
  }
  std::erase_if(files, [&](const SeenFile& file) { return doubts_.is_ignored(file.name); });
  std::erase_if(
      files, [&](const SeenFile& file) { return file.name != kNameOfStandardOutput && declared_.covers(file.name); });
  for (SeenFile& file : files)
    if (declared_.covers(file.name)) file.note.kind = FileNote::Kind::kFlushed, file.is_only_synced = true;
  const bool is_first_call = loop && !loop->files;
  if (is_first_call) loop->files = digests_of_facts(files);
  for (SeenFile& file : loop ? std::span(files) : std::span<SeenFile>()) {
    const auto first = loop->files->find(file.name);
    file.note.is_changed = first == loop->files->end() || first->second != digest_of_facts(file) ||
                           loop->changed.contains(file.name) || (file.is_mapped && !is_first_call);
  }
  take_log(), step_files_.look(doubts_.all());
  return files;
}

void OutputFiles::add_step_files(const Loop& loop, std::vector<SeenFile>& files) {
  std::vector<SeenFile> closed = step_files_.see(loop.openings);
  if (closed.empty()) return;
  std::map<std::string, size_t> open;
  for (size_t index = 0; index < files.size(); ++index) open[files[index].name] = index;
  for (SeenFile& file : closed) {
    file.note.is_changed |= loop.changed.contains(file.name);
    if (!is_undeclared(file.name)) continue;
    if (const auto found = open.find(file.name); found == open.end())
      files.push_back(std::move(file));
    else if (SeenFile& held = files[found->second];
             file.note.kind > FileNote::Kind::kOfSteps && step_files_.is_written_over(held, loop.openings))
      held.note = file.note, held.note.set_written_over();
  }
}

std::vector<SeenFile> OutputFiles::look(FileWatch::Moment moment) {
  if (watch_.is_empty() && !watch_.has_gone_back()) return take_log(), std::vector<SeenFile>();
  std::vector<SeenFile> files = flush_undeclared();
  watch_.look_for_unnoted(files, doubts_.all());
  if (!has_gone_on_ || moment != FileWatch::Moment::kBeforeSteps) watch_.look(files, moment, doubts_.all());
  return files;
}

std::string OutputFiles::warning_about(std::span<const SeenFile> files) {
  for (const SeenFile& file : files) {
    const bool is_unflushed = file.note.kind == FileNote::Kind::kUnflushed;
    if (file.is_only_synced || warned_of_.size() >= kMostNamedFiles || doubts_.is_excused(file.name)) continue;
    if (file.name == kNameOfPipesToChildren && warned_of_.insert(file.name).second)
      return fmt::format(
          "a restart could spoil what goes through a pipe from popen, and the job would then end with status {}; write "
          "that file yourself, or set HALYARD_IGNORE_FILES={}",
          kFileInDoubtStatus, file.name);
    const bool is_added_to = file.note.appends != 0 && file.note.is_changed != 0 && file.note.end.length > 0;
    if ((is_unflushed || is_added_to) && warned_of_.insert(file.name).second)
      return fmt::format(
          "a restart could {0} output of the file '{1}', and the job would then end with status {2}; open it with "
          "halyard_file_open{3}, or set HALYARD_IGNORE_FILES={1}",
          is_unflushed ? "lose" : "repeat", file.name, kFileInDoubtStatus,
          is_unflushed ? ", or give its flush to halyard_file_add" : "");
  }
  return "";
}

FileSave OutputFiles::begin_save(Agent& agent, uint64_t loop, FunctionRef<DeclaredSave()> save_declared) {
  FileSave save{.notes = {.saved_at = file_time(), .saved_before = exact_file_time()}};
  locked([&] {
    Loop unentered;
    Loop& own = loops_.contains(loop) ? loops_.at(loop) : unentered;
    save.others = flush_undeclared(&own);
    if (has_gone_on_) watch_.look_for_unnoted(save.others, doubts_.all());
    if (has_gone_on_) watch_.look(save.others, FileWatch::Moment::kLast, doubts_.all());
    add_step_files(own, save.others), emptied_.clear();
    for (SeenFile& file : save.others) containers_.note(file);
    if (has_gone_on_) awaits_openings_ = false, repeats_.reset();
    for (const SeenFile& file : save.others)
      if (!file.is_only_synced) save.notes.files[file.name] = file.note;
    watch_.put_notes_back(save.notes.files);
    save.declared = save_declared();
    if (has_gone_on_) announce(&agent);
    save.notes.doubts = doubts_.all();
    save.warning = save.declared.warning.empty() ? warning_about(save.others) : save.declared.warning;
  });
  FileNotes yet_to_come;  // known only once the save has waited for the output
  note_lost_output(yet_to_come);
  save.notes_bytes = save.encode_notes().size() + yet_to_come.encode().size();
  save.error = failed_flush();
  return save;
}

void OutputFiles::finish_loop(Agent& agent) {
  locked([&] {
    has_gone_on_ = has_stepped_ = true;
    restored_.clear();
    look(FileWatch::Moment::kLast), look_at_repeated_step(), emptied_.clear();
    announce(&agent);
  });
}

void OutputFiles::finalize(Agent& agent) {
  const std::lock_guard lock(mutex_);
  if (is_incarnation_over(agent)) return note_failure();
  doubts_.repeat();
  if (has_gone_on_ && !watch_.is_empty()) watch_.look(flush_undeclared(), FileWatch::Moment::kLast, doubts_.all());
  take_log();
  containers_.after_steps(doubts_.all());
  if (has_gone_on_) step_files_.finish(doubts_.all());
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
  if (status != 0) return;
  std::unique_lock lock(mutex_);
  is_exiting_well_ = true;
  if (has_failed_) return;
  const std::optional<Error> error = error_of([&] { declared_.end(is_finalized_); });
  if (error) std::fprintf(stderr, "halyard: %s\n", error->what());
  if (!is_finalized_ && !error) return;
  doubts_.announce(nullptr);
  lock.unlock();
  if (error || doubts_.is_status_owed()) std::exit(kFileInDoubtStatus);
}

}  // namespace halyard::checkpoint
