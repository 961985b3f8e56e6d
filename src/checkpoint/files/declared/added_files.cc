#include "checkpoint/files/declared/added_files.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <filesystem>

#include "base/error.h"
#include "checkpoint/files/descriptor_facts.h"

namespace halyard::checkpoint {
namespace {

bool is_written_by_place(const DeclaredNote& note) {
  return note.state == DeclaredNote::State::kAdded || note.state == DeclaredNote::State::kPlain;
}

// HDF5 locks a file against all others. A paused rank would keep that lock, and so keep its successor out.
void drop_lock_of_hdf5(const Fd& file) {
  constexpr std::string_view kSignature = "\x89HDF\r\n\x1a\n";
  std::array<char, kSignature.size()> start{};
  if (pread(file.get(), start.data(), start.size(), 0) < 0 || !std::ranges::equal(start, kSignature)) return;
  const FileFacts own = FileFacts::of(file);
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/thread-self/fd", error)) {
    const int descriptor = std::stoi(entry.path().filename());
    struct stat facts {};
    if (stat_any_descriptor(descriptor, &facts) == 0 && facts.st_dev == own.device && facts.st_ino == own.inode)
      flock(descriptor, LOCK_UN);
  }
}

}  // namespace

// The descriptor stays open, since closing it would drop the program's locks.
FileFacts AddedFiles::follow(const std::string& name, File& file) {
  const FileFacts facts = file.is_regular ? FileFacts::of(name) : FileFacts();
  if (!S_ISREG(facts.mode)) return {};
  if (file.synced && FileFacts::of(file.synced->file()).is_same_file(facts)) return facts;
  const std::string path = path_of_file(name);
  const int access = faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) == 0 ? O_RDONLY : O_WRONLY;
  Fd opened(or_throw(open(path.c_str(), access | O_CLOEXEC | kFlagsOfOwnFile)));
  file.synced = std::make_shared<SyncedFile>(std::move(opened), folder_of_name(name));
  file.machine = local_machine_of(name);
  return facts;
}

std::vector<std::string> AddedFiles::regular_files() const {
  std::vector<std::string> names;
  for (const auto& [name, file] : files_)
    if (file.synced) names.push_back(name);
  return names;
}

void AddedFiles::add(const std::string& name, std::function<int()> flush, bool is_regular) {
  const auto note = restored_.find(name);
  if (note != restored_.end()) require_length(name, note->second);
  File& file = files_[name];
  file.flush = std::move(flush);
  file.is_regular = is_regular;
  if (follow(name, file).exists()) drop_lock_of_hdf5(file.synced->file());
  if (note != restored_.end()) judge(name, note->second);
}

// No later save would fail for it.
int AddedFiles::remove(const std::string& name) {
  auto entry = files_.extract(name);
  follow(name, entry.mapped());
  const int error = entry.mapped().synced ? entry.mapped().synced->sync() : 0;
  if (error != 0) doubts_.add(name, FileDoubt::kUnwritten);
  return error;
}

void AddedFiles::note_appending(const std::string& name) {
  if (const auto found = files_.find(name); found != files_.end()) found->second.appends = true;
}

int AddedFiles::sync_all() {
  int error = 0;
  for (auto& [name, file] : files_) {
    follow(name, file);
    if (file.synced) error = std::max(error, file.synced->sync());
  }
  return error;
}

int AddedFiles::flush_all() {
  int error = 0;
  const std::map<std::string, File> files = files_;  // from which a flush may remove its own
  for (const auto& [name, file] : files)
    if (file.flush && files_.contains(name)) error = std::max(error, file.flush());
  return error;
}

// A new job may have been given a copy of the folder, which is no older than the file was.
bool AddedFiles::is_elsewhere(const DeclaredNote& note, const FileFacts& facts) const {
  const bool may_be_a_copy =
      !is_of_this_job_ && facts.length >= note.bytes.length && facts.written_at >= note.written_at;
  return is_on_another_machine(note.machine) && facts.inode != note.inode && !may_be_a_copy;
}

void AddedFiles::require_length(const std::string& name, const DeclaredNote& note) const {
  const FileFacts facts = FileFacts::of(name);
  if (facts.length >= note.bytes.length || is_elsewhere(note, facts) || doubts_.is_excused(name)) return;
  fail(HALYARD_MISMATCH,
       "the file '{0}' had {1} bytes at the checkpoint, and now has {2}; create it only at step 0; put it back, or set "
       "HALYARD_IGNORE_FILES={0} to go on without those bytes, or start afresh",
       name, note.bytes.length, facts.length);
}

void AddedFiles::judge(const std::string& name, const DeclaredNote& note) {
  if (is_elsewhere(note, FileFacts::of(name)))
    doubts_.add(name, FileDoubt::kElsewhere);
  else if (note.is_changed != 0 && note.bytes.length > 0 && was_emptied_(name))
    doubts_.add(name, FileDoubt::kFilledAnew);
}

void AddedFiles::compare(const NotesByName& notes) const {
  for (const auto& [name, file] : files_)
    if (const auto note = notes.find(name); note != notes.end() && is_written_by_place(note->second))
      require_length(name, note->second);
}

// The repeated steps write again what a failed sync has lost.
void AddedFiles::restore(uint64_t loop, const NotesByName& notes, bool is_of_this_job, bool is_repeated) {
  is_of_this_job_ = is_of_this_job;
  at_first_call_.erase(loop);
  restored_.clear();
  for (const auto& [name, note] : notes)
    if (!is_repeated && is_written_by_place(note)) restored_.emplace(name, note);
  for (const auto& [name, file] : files_) {
    if (file.synced) file.synced->forget_error();
    if (const auto note = restored_.find(name); note != restored_.end()) judge(name, note->second);
  }
}

void AddedFiles::at_first_call(uint64_t loop, bool is_before_steps) {
  with_tails_.clear();
  std::map<std::string, FileFacts>& unchanged = at_first_call_[loop];
  for (auto& [name, file] : files_) {
    const FileFacts facts = follow(name, file);
    const auto note = restored_.find(name);
    if (note != restored_.end()) {
      require_length(name, note->second);
      judge(name, note->second);
      const bool appends = note->second.evidence == DeclaredNote::Evidence::kAppends;
      if (is_before_steps && appends && facts.length > note->second.bytes.length) with_tails_.insert(name);
    }
    if ((note == restored_.end() || note->second.is_changed == 0) && !is_freshly_written(facts.written_at))
      unchanged[name] = facts;
  }
}

void AddedFiles::after_first_step() {
  for (const std::string& name : std::exchange(with_tails_, {})) doubts_.add(name, FileDoubt::kAppended);
  restored_.clear();
}

void AddedFiles::save(uint64_t loop, DeclaredSave& save) {
  const auto first = at_first_call_.find(loop);
  for (auto& [name, file] : files_) {
    const FileFacts facts = follow(name, file);
    if (!facts.exists()) continue;
    const bool is_changed = first != at_first_call_.end() && !facts.is_as(first->second[name]);
    save.notes.files[name] = {
        .state = DeclaredNote::State::kAdded,
        .evidence = file.appends ? DeclaredNote::Evidence::kAppends : DeclaredNote::Evidence::kSeen,
        .is_changed = is_changed,
        .bytes = {facts.length},
        .machine = file.machine,
        .inode = facts.inode,
        .written_at = facts.written_at};
    save.others.push_back(file.synced);
  }
}

}  // namespace halyard::checkpoint
