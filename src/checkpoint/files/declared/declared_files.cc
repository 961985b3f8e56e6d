#include "checkpoint/files/declared/declared_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "base/digest.h"
#include "checkpoint/files/flush.h"
#include "checkpoint/session/session.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// As a save names what it finds open.
std::string name_of_output(const std::string& path) {
  struct stat facts {};
  struct stat standard {};
  if (stat(path.c_str(), &facts) != 0 || fstat(STDOUT_FILENO, &standard) != 0) return name_of_declared_file(path);
  const bool is_standard = facts.st_dev == standard.st_dev && facts.st_ino == standard.st_ino &&
                           (!S_ISREG(facts.st_mode) || facts.st_nlink == 0);
  return is_standard || (S_ISREG(facts.st_mode) && is_inherited(facts)) ? kNameOfStandardOutput : name_of_file(path);
}

bool is_regular_output(const std::string& path) {
  struct stat facts {};
  return stat(path.c_str(), &facts) != 0 || (S_ISREG(facts.st_mode) && name_of_output(path) != kNameOfStandardOutput);
}

void throw_if_failed(int error) {
  if (error != 0) throw std::system_error(error, std::generic_category());
}

}  // namespace

void DeclaredFiles::locked(const char* doing, FunctionRef<void()> work) try {
  const std::lock_guard lock(mutex_);
  follow_rejoin();
  work();
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot {}: {}", doing, error.code().message());
}

// The set-up is repeated, in part.
void DeclaredFiles::follow_rejoin() {
  if (std::exchange(incarnation_, world_incarnation) == incarnation_) return;
  closed_.clear();
  awaited_.clear();
  loops_.clear();
  std::erase_if(open_, [](const auto& each) { return !each.second->file.is_held_by_program(); });
  for (const auto& [name, open] : open_) open->going_back.reset();
  provisional_doubts_.clear();
}

// A flush may close a file, so whoever flushes goes through a copy.
std::vector<DeclaredFiles::OpenPointer> DeclaredFiles::open_files() const {
  std::vector<OpenPointer> files;
  files.reserve(open_.size());
  for (const auto& [name, open] : open_) files.push_back(open);
  return files;
}

DeclaredFiles::OpenPointer DeclaredFiles::open_file_of(int descriptor) const {
  const auto name = names_.find(descriptor);
  const auto found = name != names_.end() ? open_.find(name->second) : open_.end();
  return found != open_.end() && found->second->file.descriptor() == descriptor ? found->second : nullptr;
}

void DeclaredFiles::flush_open_files() {
  for (const OpenPointer& open : open_files()) open->file.flush();
}

void DeclaredFiles::open(Agent& agent, const std::string& path, int descriptor, FileHooks hooks) {
  locked(fmt::format("open '{}'", path).c_str(), [&] {
    process_ = getpid();
    is_only_rank_ = agent.size() == 1;
    if (const OpenPointer released = open_file_of(descriptor)) {  // by Fortran's plain CLOSE
      released->file.let_go();
      close_released_files();
    }
    const std::string name = name_of_output(path);
    if (!is_regular_output(path)) {
      const Fd stream(or_throw(::open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC)));
      or_throw(dup3(stream.get(), descriptor, O_CLOEXEC));
      streams_[descriptor] = name;
      return added_.add(name, std::move(hooks.flush), false);
    }
    if (const auto old = open_.find(name); old != open_.end() && old->second->incarnation != incarnation_) {
      old->second->file.disconnect();
      open_.erase(old);
    }
    const ClosedFiles::Record* const closed = closed_.find(name);
    if (open_.contains(name) || (closed && closed->origin == ClosedFiles::Record::Origin::kOpened))
      fail(HALYARD_INVALID_ARGUMENT, "'{}' has been opened before; open it once, and keep it open while it is written",
           name);
    const uint64_t key = mix(agent.job_id(), incarnation_);
    const OpenPointer open = std::make_shared<Open>(name, descriptor, std::move(hooks), key);
    open->incarnation = incarnation_;
    open->noted_at = saves_ + 1;
    open->is_of_a_step = is_any_loop_in_steps();
    resume_late(*open);
    closed_.erase(name);
    open_[name] = open;
    names_[descriptor] = name;
    warn_of_own_disk(agent, name);
  });
}

void DeclaredFiles::close(int descriptor, bool is_abandoned) {
  locked("write a file that is being closed", [&] {
    if (process_ != getpid()) return;
    if (const auto stream = streams_.extract(descriptor); stream && added_.contains(stream.mapped()))
      added_.remove(stream.mapped());
    const OpenPointer open = open_file_of(descriptor);
    names_.erase(descriptor);
    if (!open) return;
    if (!is_abandoned) return close_file(open);
    open->file.let_go();
    for (auto& [loop, each] : loops_) mark_late_writes(each);
    open_.erase(open->file.name());
  });
}

// The program has flushed it.
void DeclaredFiles::close_file(const OpenPointer& open) {
  OpenFile& file = open->file;
  const bool is_of_this_incarnation = open->incarnation == incarnation_;
  file.let_go();
  open_.erase(file.name());
  if (!is_of_this_incarnation && !open->going_back) return;  // a set-up that closes it before it opens it again
  if (is_of_this_incarnation) make_up_for_points(*open);
  for (const auto& [loop, each] : loops_) mark_end(file, each);
  // A calm run opens it only once, so what a save has noted of it is final.
  if (open->must_end_as && is_before_first_step_of_restart()) {
    versions_.list_anew();
    DeclaredNote noted = *open->must_end_as;
    take_back(*open, 0, noted, kUninterrupted);
  }
  record_as_closed(*open, false);
}

// No step call has followed the loop's latest save, so a restart from that has only this to go by.
void DeclaredFiles::mark_end(const OpenFile& file, const Loop& loop) {
  const auto saved = loop.lengths_at_save.find(file.name());
  if (saved != loop.lengths_at_save.end()) file.sides().mark(fmt::format("end-{}-{}", saved->second, file.length()));
}

void DeclaredFiles::record_as_closed(Open& open, bool is_kept) {
  using enum ClosedFiles::Record::Origin;
  const std::optional<DeclaredNote> note = complete(open);
  if (!note) return;
  const bool has_keeper = is_kept || (!open.is_of_a_step && !is_work_done_ && open.file.swap_link_for_copy());
  closed_.put(open.file.name(), {.note = *note,
                                 .origin = open.incarnation == incarnation_ ? kOpened : kOpenedBeforeGoingBack,
                                 .keeper = has_keeper ? std::optional<std::string>("") : std::nullopt,
                                 .is_dated_too_coarsely = is_freshly_written(note->written_at),
                                 .noted_at = open.noted_at,
                                 .older = is_kept ? "" : open.file.older()});
}

// The program's call has returned long ago, so a failure is only a doubt.
void DeclaredFiles::close_released_files() {
  for (const OpenPointer& open : open_files()) {
    try {
      if (!open->file.is_held_by_program()) close_file(open);
    } catch (const std::system_error&) {
      doubts_.add(open->file.name(), FileDoubt::kUnwritten);
    }
  }
}

bool DeclaredFiles::has_made(const std::string& name) const {
  const ClosedFiles::Record* const closed = closed_.find(name);
  return closed && closed->origin == ClosedFiles::Record::Origin::kOpened;
}

// A line that later steps write too begins each of their frames. A compressor may write nothing until it is closed.
void DeclaredFiles::judge_ending(const Open& open) {
  const OpenFile& file = open.file;
  if (const auto& line = open.doubted_line;
      line && file.bytes_within(line->first, file.length()).find('\n' + line->second) == std::string::npos)
    doubts_.add(file.name(), FileDoubt::kLineAgain);
  if (open.going_back && open.going_back->length == 0 && file.length() > 0 &&
      file.seems_behind_compressor([] { return true; }))
    doubts_.add(file.name(), FileDoubt::kBehindBuffer);
}

// No later save would fail for it, so a failure is a doubt too.
std::optional<DeclaredNote> DeclaredFiles::complete(Open& open) try {
  OpenFile& file = open.file;
  throw_if_failed(file.flush());
  if (!has_put_back_) file.sides().take_name_again(file.identity().inode);
  if (const std::optional<FileDoubt> doubt = file.check_length()) doubts_.add(file.name(), *doubt);
  judge_ending(open);
  const std::optional<DeclaredNote> note = file.complete();
  if (!note) doubts_.add(file.name(), FileDoubt::kChanged);
  if (note && open.must_end_as && note->bytes != open.must_end_as->bytes)
    provisional_doubts_[file.name()] = FileDoubt::kOpenedLate;
  return note;
} catch (const std::system_error&) {
  doubts_.add(open.file.name(), FileDoubt::kUnwritten);
  throw;
}

void DeclaredFiles::add(Agent& agent, const std::string& path, std::function<int()> flush) {
  locked(fmt::format("add '{}'", path).c_str(), [&] {
    const std::string name = name_of_output(path);
    if (open_.contains(name)) fail(HALYARD_INVALID_ARGUMENT, "'{}' is from halyard_file_open, and needs no more", name);
    added_.add(name, std::move(flush), is_regular_output(path));
    if (is_regular_output(path)) warn_of_own_disk(agent, name);
  });
}

void DeclaredFiles::remove(const std::string& path) {
  locked(fmt::format("sync '{}'", path).c_str(), [&] {
    const std::string name = name_of_output(path);
    if (!added_.contains(name)) fail(HALYARD_INVALID_ARGUMENT, "'{}' has not been given to halyard_file_add", name);
    throw_if_failed(added_.remove(name));
  });
}

void DeclaredFiles::note_failed_write(int descriptor, int error) {
  const std::lock_guard lock(mutex_);
  if (const OpenPointer open = open_file_of(descriptor)) open->file.note_error(error);
}

void DeclaredFiles::note_buffer(int descriptor) {
  const std::lock_guard lock(mutex_);
  if (const OpenPointer open = open_file_of(descriptor)) open->is_behind_buffer = true;
}

void DeclaredFiles::note_appending(const std::string& name) {
  const std::lock_guard lock(mutex_);
  added_.note_appending(name);
}

std::string DeclaredFiles::warning_of(const std::string& name, FileDoubt doubt) {
  if (doubts_.is_excused(name) || warned_of_.size() >= kMostNamedFiles || !warned_of_.insert(name).second) return "";
  return fmt::format("after a restart the job would end with status {}, since {}", kFileInDoubtStatus,
                     describe_doubt(name, doubt));
}

void DeclaredFiles::note_touch(const std::string& name) {
  const std::lock_guard lock(mutex_);
  closed_.note_touch(name);
}

bool DeclaredFiles::covers(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return open_.contains(name) || added_.contains(name);
}

bool DeclaredFiles::knows(const std::string& name) const {
  const std::lock_guard lock(mutex_);
  return covers(name) || closed_.find(name) != nullptr;
}

bool DeclaredFiles::is_any_open() const {
  const std::lock_guard lock(mutex_);
  return !open_.empty();
}

void DeclaredFiles::begin_flush() {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, open] : open_) open->is_behind_buffer = false;
  note_failed_flush(added_.flush_all());
}

void DeclaredFiles::warn_of_own_disk(Agent& agent, const std::string& name) {
  if (agent.bootstrap().launch().hosts == 1 || doubts_.is_ignored(name) || local_machine_of(name) == 0) return;
  if (agent.bootstrap().launch().page) agent.bootstrap().report({.kind = Report::Kind::kKeepsLocalFile}, {});
  if (std::exchange(has_warned_of_own_disk_, true) || world_incarnation > 0) return;
  std::fprintf(stderr,
               "halyard: warning: at rank %d, the file '%s' is on this host's own disk, and cannot follow the rank to "
               "another; keep it on shared storage\n",
               agent.self().rank, name.c_str());
}

void DeclaredFiles::put_back() {
  locked("put a declared file back", [&] {
    if (has_had_calls_) return;  // the files then have this job's work
    has_put_back_ = true;
    for (const auto& [name, open] : open_)
      open->file.sides().give_name_back(open->file.identity().inode, open->file.older());
    for (const auto& [name, closed] : closed_.all())
      if (!closed.older.empty()) SideFiles(name).give_name_back(closed.note.inode, closed.older);
  });
}

void DeclaredFiles::take_names_again() {
  has_put_back_ = false;
  for (const auto& [name, open] : open_) open->file.sides().take_name_again(open->file.identity().inode);
  for (const auto& [name, closed] : closed_.all())
    if (closed.note.has_digest() && FileFacts::of(name).inode != closed.note.inode)
      SideFiles(name).take_name_again(closed.note.inode);
}

DeclaredFiles::Loop& DeclaredFiles::enter(uint64_t loop) {
  has_begun_a_loop_ = true;
  is_work_done_ = false;
  if (has_put_back_) take_names_again();
  close_released_files();
  return loops_[loop] = {.latest_saves = {saves_, saves_}};
}

// A file that the process has kept open while it rejoined still has what this loop had written.
void DeclaredFiles::start(uint64_t loop) {
  locked("take a declared file back", [&] {
    enter(loop);
    for (const OpenPointer& open : open_files()) {
      OpenFile& file = open->file;
      file.flush();
      const auto earlier = open->prologues.find(loop);
      if (earlier != open->prologues.end() && open->incarnation != incarnation_ && !open->going_back) {
        const std::optional<Prefix> bytes = file.contents()->prefix(earlier->second.begin, kUninterrupted);
        file.cut_to(bytes.value_or(Prefix()), kUninterrupted);
        if (!bytes) doubts_.add(file.name(), FileDoubt::kChanged);
        open->going_back = {loop, file.length()};
      }
      open->prologues[loop] = {file.length(), file.length()};
    }
  });
}

void DeclaredFiles::at_first_call(uint64_t loop, bool ends_prologue) {
  locked("look at a declared file", [&] {
    Loop& own = loops_[loop];
    own.stage = Loop::Stage::kInSteps;
    has_had_calls_ = true;
    note_failed_flush(added_.flush_all());
    added_.at_first_call(loop, ends_prologue);
    if (own.restored || !ends_prologue) return;
    flush_open_files();
    for (const auto& [name, open] : open_) open->prologues[loop].end = open->file.length();
  });
}

void DeclaredFiles::look_for_compressors() {
  std::optional<std::set<std::pair<dev_t, ino_t>>> copied;
  for (const OpenPointer& open : open_files())
    open->is_behind_buffer |= open->file.seems_behind_compressor([&] {
      if (!copied) copied = files_with_bare_copies();
      return copied->contains({open->file.identity().device, open->file.identity().inode});
    });
}

void DeclaredFiles::save_open_file(Open& open, uint64_t loop, DeclaredSave& save) {
  OpenFile& file = open.file;
  const std::string& name = file.name();
  const bool is_behind_buffer = open.is_behind_buffer;
  throw_if_failed(file.flush());
  DeclaredNote note = file.note();
  if (open.must_end_as) provisional_doubts_[name] = FileDoubt::kOpenedLate;
  if (const std::optional<FileDoubt> doubt = file.check_length()) doubts_.add(name, *doubt);
  if (is_behind_buffer) note.evidence = DeclaredNote::Evidence::kBehindBuffer;
  const auto prologue = open.prologues.find(loop);
  if (prologue != open.prologues.end()) note.prologue = prologue->second;
  save.notes.files[name] = note;
  save.open.push_back({name, file.contents(), doubts_.is_excused(name)});

  const bool is_late = prologue == open.prologues.end();
  if ((is_late || is_behind_buffer) && save.warning.empty())
    save.warning = warning_of(name, is_late ? FileDoubt::kOpenedLate : FileDoubt::kBehindBuffer);
}

bool DeclaredFiles::is_any_loop_in_steps() const {
  return std::ranges::any_of(loops_, [](const auto& each) { return each.second.stage == Loop::Stage::kInSteps; });
}

bool DeclaredFiles::may_go_back_to(uint64_t first_save, uint64_t end) const {
  const auto is_within = [&](uint64_t number) { return number >= first_save && number < end; };
  const auto closed = saves_of_closed_objects_.lower_bound(first_save);
  return (closed != saves_of_closed_objects_.end() && is_within(*closed)) ||
         std::ranges::any_of(
             loops_, [&](const auto& each) { return std::ranges::any_of(each.second.latest_saves, is_within); });
}

// A loop in the prologue of another may save before that one's point.
void DeclaredFiles::confirm_doubts() {
  const auto is_before_point = [](const auto& each) {
    return each.second.restored && each.second.stage == Loop::Stage::kBeforeAnyCall;
  };
  if (std::ranges::any_of(loops_, is_before_point)) return;
  for (const auto& [name, doubt] : std::exchange(provisional_doubts_, {})) doubts_.add(name, doubt);
}

DeclaredSave DeclaredFiles::save(uint64_t loop, DeclaredNotes::Point point, const ClosedFiles::Sight& sight) {
  DeclaredSave save{.notes = {.point = point}};
  const std::lock_guard lock(mutex_);
  follow_rejoin();
  try {
    close_released_files();
    Loop& own = loops_[loop];
    own.latest_saves = {own.latest_saves[1], ++saves_};
    if (++own.saves_since_restore == 2) judge_unopened(loop);  // each member has voted on the first

    for (const auto& [name, awaited] : awaited_)
      if (awaited.note.owner != DeclaredNote::Owner::kWhoeverOpens) save.notes.files[name] = awaited.note;
    flush_open_files();
    look_for_compressors();
    ClosedFiles::Sight with_added = sight;
    for (std::string& name : added_.regular_files()) with_added.held.insert(std::move(name));
    closed_.save({save, saves_, with_added, [&](uint64_t first, uint64_t end) { return may_go_back_to(first, end); }});
    added_.save(loop, save);
    own.lengths_at_save.clear();
    for (const OpenPointer& open : open_files()) {
      save_open_file(*open, loop, save);
      if (point == DeclaredNotes::Point::kAfterAStep) own.lengths_at_save[open->file.name()] = open->file.length();
    }
    confirm_doubts();
  } catch (const std::system_error& error) {
    save.error = error.code().value();
  }
  return save;
}

DeclaredNotes DeclaredFiles::pass_on(DeclaredNotes restored) const {
  const std::lock_guard lock(mutex_);
  const auto own = [&](const std::string& name, const DeclaredNote& if_unnoted) {
    restored.files.emplace(name, if_unnoted).first->second.owner = DeclaredNote::Owner::kThisRank;
  };
  for (const auto& [name, open] : open_) own(name, {.evidence = DeclaredNote::Evidence::kUnnoted});
  for (const std::string& name : added_.regular_files()) own(name, {.state = DeclaredNote::State::kAdded});
  return restored;
}

// A restart from that save takes the files back at the next step call, and never writes those bytes again.
std::vector<std::string> DeclaredFiles::mark_late_writes(Loop& loop) {
  std::vector<std::string> names;
  if (!loop.lengths_at_save.empty()) flush_open_files();
  for (const auto& [name, length] : std::exchange(loop.lengths_at_save, {})) {
    const auto found = open_.find(name);
    const ClosedFiles::Record* const closed = closed_.find(name);
    if (found != open_.end() ? found->second->file.length() == length : !closed || closed->note.bytes.length == length)
      continue;
    SideFiles(name).mark(fmt::format("late-{}", length));
    names.push_back(name);
  }
  return names;
}

void DeclaredFiles::look_for_late_writes(uint64_t loop) {
  locked("look at a declared file", [&] {
    for (const std::string& name : mark_late_writes(loops_[loop])) {
      const auto found = open_.find(name);
      if (found != open_.end() && found->second->going_back && found->second->going_back->is_to_a_save_by_hand)
        doubts_.add(name, FileDoubt::kWrittenAfterSave);
      if (const std::string warning = warning_of(name, FileDoubt::kWrittenAfterSave); !warning.empty())
        std::fprintf(stderr, "halyard: warning: %s\n", warning.c_str());
    }
  });
}

void DeclaredFiles::finish(uint64_t loop, Progress progress) {
  pass_point(loop, progress);
  locked("write a declared file", [&] {
    loops_[loop].stage = Loop::Stage::kFinished;
    close_released_files();
    judge_unopened(loop);
    for (const OpenPointer& open : open_files()) {
      open->file.flush();
      open->prologues.erase(loop);
      mark_end(open->file, loops_[loop]);
    }
    loops_[loop].lengths_at_save.clear();
  });
}

// If no step was left, the mark does not count, and the bytes tell a restart which of its own are a heading.
void DeclaredFiles::interrupt(uint64_t loop) {
  locked("write a declared file", [&] {
    if (const auto own = loops_.find(loop); own != loops_.end()) mark_late_writes(own->second);
  });
}

void DeclaredFiles::forget(uint64_t loop) {
  const std::lock_guard lock(mutex_);
  added_.forget(loop);
  const auto found = loops_.find(loop);
  if (found == loops_.end()) return;
  has_left_a_loop_ |= found->second.stage != Loop::Stage::kFinished;
  try {
    if (!is_any_loop_in_steps())
      saves_of_closed_objects_.insert(found->second.latest_saves.begin(), found->second.latest_saves.end());
  } catch (const std::bad_alloc&) {
    return;  // a destructor calls this; the entry that stays keeps its saves' bytes as well
  }
  if (!found->second.restored || found->second.has_reached_point) loops_.erase(found);  // or a file may still need it
}

void DeclaredFiles::finalize() {
  locked("write a declared file", [&] {
    if (has_put_back_) return;
    for (const auto& [loop, each] : loops_) pass_point(loop, kUninterrupted);
    close_released_files();
    take_names_again();
    for (const auto& [name, awaited] : awaited_)
      if (awaited.note.owner == DeclaredNote::Owner::kThisRank) doubts_.add(name, FileDoubt::kOpenedLate);
    for (const OpenPointer& open : open_files()) complete(*open);
    confirm_doubts();
    throw_if_failed(added_.sync_all());
    drop_links();
    is_work_done_ = true;
  });
}

// No restart follows, so a file that still has its name needs no second one. Of any other, the rename must last.
void DeclaredFiles::drop_links() {
  std::set<std::string> folders;
  const auto drop = [&](const std::string& name, uint64_t inode) {
    if (FileFacts::of(name).inode == inode)
      SideFiles(name).unlink(inode);
    else
      folders.insert(folder_of_name(name));
  };
  for (const auto& [name, open] : open_) drop(name, open->file.identity().inode);
  for (const auto& [name, closed] : closed_.all()) drop(name, closed.note.inode);
  for (const std::string& folder : folders) sync_folder(folder);
}

// Unless its status shows that the program has done all its work, a later loop's checkpoint may still need a side file.
void DeclaredFiles::end(bool is_finalized) {
  locked("write a declared file", [&] {
    const auto is_finished = [](const auto& each) { return each.second.stage == Loop::Stage::kFinished; };
    const bool have_loops_ended = has_begun_a_loop_ && !has_left_a_loop_ && std::ranges::all_of(loops_, is_finished);
    if (process_ != 0 && process_ != getpid()) return;
    if (!is_finalized && !have_loops_ended) return;
    const bool was_refused = has_put_back_;
    take_names_again();
    if (was_refused) return;
    confirm_doubts();
    for (const OpenPointer& open : open_files()) {
      throw_if_failed(open->file.flush());
      std::set<std::string> synced_folders;
      open->file.contents()->sync(open->file.length(), folder_of_name(open->file.name()), synced_folders);
    }
    if (!added_.is_empty()) flush_c_streams();  // which exit would do only after this
    throw_if_failed(added_.sync_all());
    remove_side_files();
    is_work_done_ = true;
  });
}

// Those of a file that is in doubt may be the only ones with its saved bytes. A rank that has begun no loop may be
// leaving for another's error in the set-up, so it spares those of a job that has not ended well.
void DeclaredFiles::remove_side_files() {
  SideListing listing;
  const auto remove_those_of = [&](const std::string& name) {
    if (doubts_.all().contains(name) && !doubts_.is_ignored(name)) return;
    const SideFiles of_name(name);
    const std::vector<std::string> sides = listing.all_of(of_name);
    const size_t own = open_.contains(name) ? 2 : 1;  // what it has moved aside, and its claim
    if (!has_begun_a_loop_ && !is_only_rank_ && sides.size() > own) return;
    of_name.remove_unwanted(sides);
  };
  for (const auto& [name, open] : open_) remove_those_of(name);
  for (const auto& [name, closed] : closed_.all()) remove_those_of(name);
  for (const std::string& name : inherited_) remove_those_of(name);
  if (closed_.all().size() > kMostUnlistedFiles) remove_those_of(ClosedFiles::kHomeOfStrayList);
}

}  // namespace halyard::checkpoint
