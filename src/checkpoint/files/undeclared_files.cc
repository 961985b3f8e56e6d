#include "checkpoint/files/undeclared_files.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>
#include <fstream>
#include <thread>

#include "base/error.h"
#include "base/handles.h"
#include "checkpoint/files/descriptor_facts.h"
#include "checkpoint/files/open_watch.h"
#include "checkpoint/files/write_ahead_log.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

// The folder is open, since finding it again for each descriptor would take twice as long.
std::string path_behind(const Fd& folder, int descriptor) {
  std::array<char, PATH_MAX> path;
  const std::string name = (folder ? "" : "/proc/thread-self/fd/") + std::to_string(descriptor);
  const ssize_t bytes = readlinkat(folder.get(), name.c_str(), path.data(), path.size());
  return {path.data(), static_cast<size_t>(std::max<ssize_t>(bytes, 0))};
}

bool is_the_kernels(const std::string& path) { return path.starts_with("/proc/") || path.starts_with("/sys/"); }

// SQLite holds back only an open transaction, for which it locks this byte.
bool is_idle_database(int descriptor) {
  constexpr off_t kReservedByte = 0x40000001;
  return has_mark(descriptor, 0, kMarkOfSqlite) && has_mark(descriptor, kPlaceOfWriteVersion, "\1") &&
         is_unlocked(descriptor, kReservedByte);
}

// What is stored in a shared mapping is in the file at once.
class SharedMappings {
 public:
  bool has(const std::string& path) {
    if (!paths_) {
      paths_.emplace();
      std::ifstream lines("/proc/thread-self/maps");
      for (std::string line; std::getline(lines, line);)
        if (const size_t at = line.find('/'); at != line.npos && line.find(" rw-s ") < at)
          paths_->insert(line.substr(at));
    }
    return paths_->contains(path);
  }

 private:
  std::optional<std::set<std::string>> paths_;
};

// A pipe is like the standard output, whose lines may come twice. So only one that was not flushed matters.
std::optional<SeenFile> see_file(const Output& output, const Fd& folder, std::map<dev_t, uint64_t>& machines,
                                 SharedMappings& mappings) {
  if (output.flushed == Flushed::kDoesNotMatter) return std::nullopt;
  const std::string path = path_behind(folder, output.descriptor);
  if (path.empty()) return std::nullopt;  // another thread has closed it
  SeenFile file{path.starts_with('/') ? name_of_resolved_file(path) : kNameOfStandardOutput, output.descriptor,
                output.facts};
  if (!output.is_file() || output.facts.st_nlink == 0 || is_inherited(output.facts)) {
    file.note.kind = FileNote::Kind::kUnflushed;
    file.is_only_synced = output.flushed != Flushed::kNo;
    if (output.is_file() || output.descriptor == STDOUT_FILENO) file.name = kNameOfStandardOutput;
    if (output.is_pipe_to_a_child) file.name = kNameOfPipesToChildren;
    return file.is_only_synced && !output.is_file() ? std::nullopt : std::optional(file);
  }
  if (output.flushed == Flushed::kUnknown ? is_no_output(path) : is_the_kernels(path)) return std::nullopt;
  // A restore finds the file by its name, so the facts must come by that too. The descriptor proves nothing: between
  // any two calls, another thread may give its number to another file, and back.
  if (stat(path.c_str(), &file.facts) != 0 || file.facts.st_dev != output.facts.st_dev ||
      file.facts.st_ino != output.facts.st_ino || serves_open_database(file.name))
    return SeenFile{.name = file.name, .descriptor = output.descriptor, .facts = output.facts, .is_only_synced = true};
  const auto [machine, is_new] = machines.try_emplace(file.facts.st_dev);
  if (is_new) machine->second = local_machine_of(file.name);
  const auto length = static_cast<uint64_t>(file.facts.st_size);
  file.offset = std::max(syscall(SYS_lseek, output.descriptor, 0L, SEEK_CUR), 0L);
  const bool is_bare = output.flushed == Flushed::kUnknown && (output.flags & O_ACCMODE) == O_RDWR;
  const bool has_idle_log = is_bare && has_write_ahead_log(output.descriptor) && is_log_idle(file.name);
  file.is_idle_database = has_idle_log || (is_bare && is_idle_database(output.descriptor));
  file.is_mapped = has_idle_log || (is_bare && !is_container(output.descriptor) && mappings.has(path));
  const bool is_flushed = output.flushed == Flushed::kYes || output.flushed == Flushed::kSequential ||
                          file.is_idle_database || file.is_mapped;
  file.has_append_flag = (output.flags & O_APPEND) != 0;
  file.note = {.kind = is_flushed ? FileNote::Kind::kFlushed : FileNote::Kind::kUnflushed,
               .appends = file.has_append_flag || output.flushed == Flushed::kSequential,
               .is_at_end = file.offset == length && !file.is_mapped,
               .end = {length},
               .machine = machine->second,
               .inode = file.facts.st_ino};
  return file;
}

constinit timespec start_of_process{};

timespec time_that_dates_files() {
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_REALTIME_COARSE, &time);
  return time;
}

[[gnu::constructor]] void note_start_of_process() { start_of_process = time_that_dates_files(); }

// It goes in ticks, so this waits for one.
int64_t next_file_time() {
  for (const int64_t before = file_time(); file_time() == before;) std::this_thread::sleep_for(kFileTickCheckPeriod);
  return file_time();
}

// Some file systems do not say.
bool may_be_older_than(timespec time, const std::string& name) {
  struct statx facts {};
  if (statx(AT_FDCWD, path_of_file(name).c_str(), 0, STATX_BTIME, &facts) != 0) return false;
  return (facts.stx_mask & STATX_BTIME) == 0 ||
         std::pair<int64_t, int64_t>(facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec) <
             std::pair<int64_t, int64_t>(time.tv_sec, time.tv_nsec);
}

}  // namespace

bool is_no_output(const std::string& path) {
  if (is_the_kernels(path) || (path.starts_with("/dev/shm/") && path.find('/', 9) == path.npos)) return true;
  if (path.starts_with("/dev/hugepages/") || path.find("/.halyard-") != path.npos) return true;  // see NewFile
  constexpr std::array kFoldersOfMpi{"OMPI_FILE_LOCATION", "OMPI_MCA_orte_top_session_dir", "PMIX_DSTORE_21_BASE_PATH",
                                     "PMIX_DSTORE_ESH_BASE_PATH", "HALYARD_REHEARSAL"};
  return std::ranges::any_of(kFoldersOfMpi, [&](const char* variable) {
    const char* const folder = std::getenv(variable);
    return folder && *folder && path.starts_with(std::string(folder) + '/');
  });
}

int64_t file_time() { return nanoseconds_of(time_that_dates_files()); }

int64_t exact_file_time() {
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_REALTIME, &time);
  return nanoseconds_of(time);
}

// Another host's clock may date the file, so ours is asked only about this host's disks.
bool is_written_by_first_set_up(const std::string& name, int64_t began_at) {
  if (facts_of_file(name + kEndOfLog).st_size > 0 && is_written_by_first_set_up(name + kEndOfLog, began_at))
    return true;
  const struct stat facts = facts_of_file(name);
  const std::optional<FirstOpening> first = first_opening_of(path_of_file(name));
  return (first && first->written_at != nanoseconds_of(facts.st_mtim)) ||
         (nanoseconds_of(facts.st_mtim) > began_at && local_machine_of(name) != 0);
}

std::vector<SeenFile> see_files(std::span<const Output> outputs) {
  std::vector<SeenFile> files;
  std::map<dev_t, uint64_t> machines;
  SharedMappings mappings;
  std::map<std::pair<dev_t, ino_t>, size_t> places;
  const Fd folder(open("/proc/thread-self/fd", O_PATH | O_CLOEXEC));
  for (const Output& output : outputs) {
    std::optional<SeenFile> file = see_file(output, folder, machines, mappings);
    if (!file) continue;
    const auto [place, is_new] = places.try_emplace({file->facts.st_dev, file->facts.st_ino}, files.size());
    if (is_new) {
      files.push_back(std::move(*file));
      continue;
    }
    SeenFile& first = files[place->second];
    if (first.is_only_synced && !file->is_only_synced) std::swap(first, *file);
    first.note.kind = std::max(first.note.kind, file->note.kind);
    first.is_mapped |= file->is_mapped;
    first.has_append_flag |= file->has_append_flag;
    first.note.appends |= file->note.appends;
    first.is_only_synced &= file->is_only_synced;
  }
  return files;
}

std::optional<SeenFile> see_closed_file(const std::string& name) {
  const struct stat facts = facts_of_file(name);
  if (!S_ISREG(facts.st_mode) || name == kNameOfStandardOutput) return std::nullopt;
  return SeenFile{.name = name,
                  .facts = facts,
                  .note = {.kind = FileNote::Kind::kFlushed,
                           .end = {static_cast<uint64_t>(facts.st_size)},
                           .machine = local_machine_of(name),
                           .inode = facts.st_ino}};
}

void FileWatch::begin(const std::string& name, const FileNote& note, FileDoubts& doubts) {
  watched_.erase(name);
  known_.insert(name);
  const struct stat facts = facts_of_file(name);
  Watched file{note, static_cast<uint64_t>(facts.st_size)};
  if (note.end.length > 0 && note.is_elsewhere(facts)) return void(doubts.emplace(name, FileDoubt::kElsewhere));
  if (file.found_length < note.end.length) return void(doubts.emplace(name, FileDoubt::kShorter));
  if (note.kind == FileNote::Kind::kUnflushed) return void(doubts.emplace(name, FileDoubt::kUnflushed));
  if (file.found_length == 0) return;
  file.has_tail = file.found_length > note.end.length;
  file.appends = note.appends != 0;
  if (file.has_tail || file.appends) file.last_saved = sample_before(name, note.end.length);
  if (note.is_changed != 0 && note.is_at_end == 0) file.written = WrittenWord::of(name, note.end.length);
  file.first_of_tail =
      sample_of(name, note.end.length, std::min(kFileSampleBytes, file.found_length - note.end.length));
  watched_.emplace(name, std::move(file));
}

std::optional<FileDoubt> FileWatch::judge(const std::string& name, Watched& file, const SeenFile* open, Moment moment) {
  const auto length = static_cast<uint64_t>(open ? open->facts.st_size : facts_of_file(name).st_size);
  const uint64_t saved = file.note.end.length;
  if (!open && length == 0 && moment == Moment::kLast && facts_of_file(name).st_mode == 0)
    return std::nullopt;  // the program has finished it, and given it another name
  if (length < saved) return FileDoubt::kShorter;
  file.has_tail &= length >= file.found_length;
  file.appends |= open && (open->note.appends != 0 || (moment == Moment::kBeforeSteps && open->offset == length));
  if (moment == Moment::kBeforeSteps) {
    if (file.written && file.written->is_filled_again(name, saved)) return FileDoubt::kFilledAnew;
    if (open) file.first_offset = open->offset;
    return std::nullopt;
  }
  if (file.has_tail && file.appends) return FileDoubt::kAppended;
  if (open && file.note.is_at_end != 0 && open->offset < saved && open->offset != file.first_offset.value_or(0))
    return FileDoubt::kOverwritten;
  if (file.note.appends != 0 && sample_before(name, saved) != file.last_saved) return FileDoubt::kOverwritten;
  // It has been opened at its end in some way that does not show. But output may also be the same at every step.
  const Bytes& tail = file.first_of_tail;
  const size_t common = std::min(tail.size(), file.last_saved.size());
  const bool is_monotonous =
      std::ranges::adjacent_find(tail, std::not_equal_to()) == tail.end() ||
      (common > 0 && std::equal(tail.rbegin(), tail.rbegin() + common, file.last_saved.rbegin()));
  if (file.has_tail && !is_monotonous && sample_of(name, file.found_length, tail.size()) == tail)
    return FileDoubt::kAppended;
  return std::nullopt;
}

void FileWatch::look(std::span<const SeenFile> open_files, Moment moment, FileDoubts& doubts) {
  std::map<std::string_view, const SeenFile*> open;
  for (const SeenFile& file : open_files)
    if (file.descriptor >= 0) open[file.name] = &file;
  for (auto each = watched_.begin(); each != watched_.end();) {
    const std::optional<FileDoubt> doubt = judge(each->first, each->second, open[each->first], moment);
    open.erase(each->first);
    if (doubt) doubts.emplace(each->first, *doubt);
    each = doubt || moment == Moment::kLast ? watched_.erase(each) : std::next(each);
  }
}

// A process that rejoins goes back over its own output too.
void FileWatch::enter_loop(bool restores) {
  const uint32_t incarnation = world_incarnation;
  if (incarnation_ && incarnation_ != incarnation)
    known_.clear(), went_back_at_ = time_that_dates_files(), restored_at_ = 0;
  incarnation_ = incarnation;
  if (!went_back_at_ && (restores || incarnation > 0)) went_back_at_ = start_of_process;
  if (went_back_at_ && restored_at_ == 0) restored_at_ = next_file_time();
}

// A Fortran unit has no flag to show that it appends, but its runtime cuts a file that it writes from the start.
void FileWatch::look_for_unnoted(std::span<const SeenFile> open_files, FileDoubts& doubts) {
  for (const SeenFile& file : open_files) {
    if (file.has_append_flag) {
      if (known_.insert(file.name).second && went_back_at_ && file.facts.st_size > 0 &&
          may_be_older_than(*went_back_at_, file.name))
        doubts.emplace(file.name, FileDoubt::kAppendedUnnoted);
    } else if (went_back_at_ && !file.is_only_synced && !known_.contains(file.name)) {
      const std::optional<FirstOpening> first = first_opening_of(path_of_file(file.name));
      if (!first || first->was_emptied || first->was_cut || first->written_at >= restored_at_ ||
          file.note.end.length <= first->length)
        continue;
      known_.insert(file.name);
      if (file.note.appends != 0 || repeats_its_end(file.name, first->length))
        doubts.emplace(file.name, FileDoubt::kAppendedUnnoted);
    }
  }
}

void FileWatch::put_notes_back(std::map<std::string, FileNote>& notes) const {
  for (const auto& [name, file] : watched_) notes[name] = file.note;
}

}  // namespace halyard::checkpoint
