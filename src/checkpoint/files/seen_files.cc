#include "checkpoint/files/seen_files.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <climits>
#include <cstdlib>

#include "base/handles.h"
#include "checkpoint/files/descriptor_facts.h"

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

bool is_in_cache(const std::string& path) {
  const char* const home = std::getenv("HOME");
  const std::string cache = std::string(home ? home : "") + "/.cache/";
  return home && path.starts_with(cache) && !path_of_file("").starts_with(cache);
}

bool is_unlocked(int descriptor, off_t byte) {
  struct flock lock {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1
  };
  return syscall(SYS_fcntl, descriptor, F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
}

// SQLite opens even an input for writing. It holds back only an open transaction, for which it locks a byte of the
// database, or of the index of its write-ahead log. That log must be empty.
bool is_idle_database(int descriptor, const std::string& name, std::span<const Output> outputs) {
  constexpr std::string_view kMark = "SQLite format 3";
  constexpr size_t kPlaceOfWriteVersion = 18;
  constexpr off_t kReservedByte = 0x40000001, kWritersByteOfIndex = 120;
  const auto has_no_log = [&](const std::string& database) {
    const struct stat index = facts_of_file(database + "-shm");
    return facts_of_file(database + "-wal").st_size == 0 && std::ranges::any_of(outputs, [&](const Output& each) {
             return each.facts.st_ino == index.st_ino && each.facts.st_dev == index.st_dev &&
                    is_unlocked(each.descriptor, kWritersByteOfIndex);
           });
  };
  if (const std::string database = database_of(name); !database.empty()) return has_no_log(database);
  std::array<char, kPlaceOfWriteVersion + 1> head{};
  return syscall(SYS_pread64, descriptor, head.data(), head.size(), 0L) == std::ssize(head) &&
         std::string_view(head.data(), kMark.size()) == kMark && is_unlocked(descriptor, kReservedByte) &&
         (head.back() == 1 || has_no_log(name));
}

// A pipe is like the standard output, whose lines may come twice. So only one that was not flushed matters.
std::optional<SeenFile> see_file(const Output& output, std::span<const Output> all, const Fd& folder,
                                 std::map<dev_t, uint64_t>& machines) {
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
  if (output.flushed == Flushed::kUnknown ? is_no_output(path) || may_be_shared_memory(path) : is_the_kernels(path))
    return std::nullopt;
  // A restore finds the file by its name, so the facts must come by that too. The descriptor proves nothing: between
  // any two calls, another thread may give its number to another file, and back.
  if (stat(path.c_str(), &file.facts) != 0 || file.facts.st_dev != output.facts.st_dev ||
      file.facts.st_ino != output.facts.st_ino)
    return SeenFile{.name = file.name, .descriptor = output.descriptor, .facts = output.facts, .is_only_synced = true};
  const auto [machine, is_new] = machines.try_emplace(file.facts.st_dev);
  if (is_new) machine->second = local_machine_of(file.name);
  const auto length = static_cast<uint64_t>(file.facts.st_size);
  file.offset = std::max(syscall(SYS_lseek, output.descriptor, 0L, SEEK_CUR), 0L);
  const bool is_flushed = output.flushed == Flushed::kYes || output.flushed == Flushed::kSequential ||
                          (output.flushed == Flushed::kUnknown && is_idle_database(output.descriptor, file.name, all));
  file.note = {.kind = is_flushed ? FileNote::Kind::kFlushed : FileNote::Kind::kUnflushed,
               .appends = (output.flags & O_APPEND) != 0 || output.flushed == Flushed::kSequential,
               .end = {length},
               .machine = machine->second,
               .inode = file.facts.st_ino};
  return file;
}

}  // namespace

std::string database_of(const std::string& name) {
  const bool serves_one = name.ends_with("-wal") || name.ends_with("-shm") || name.ends_with("-journal");
  return serves_one ? name.substr(0, name.rfind('-')) : "";
}

bool may_be_shared_memory(const std::string& path) {
  return (path.starts_with("/dev/shm/") && path.find('/', 9) == path.npos) || path.starts_with("/dev/hugepages/");
}

bool is_no_output(const std::string& path) {
  if (is_the_kernels(path) || path.find("/__pycache__/") != path.npos) return true;
  if (path.find("/.halyard-") != path.npos) return true;               // see NewFile
  if (path.find(".shfp.", path.rfind('/')) != path.npos) return true;  // ROMIO's shared pointer into a file
  if (is_in_cache(path)) return true;
  constexpr std::array kFoldersOfMpi{"OMPI_FILE_LOCATION", "OMPI_MCA_orte_top_session_dir", "PMIX_DSTORE_21_BASE_PATH",
                                     "PMIX_DSTORE_ESH_BASE_PATH", "HALYARD_REHEARSAL"};
  return std::ranges::any_of(kFoldersOfMpi, [&](const char* variable) {
    const char* const folder = std::getenv(variable);
    return folder && *folder && path.starts_with(std::string(folder) + '/');
  });
}

std::vector<SeenFile> see_files(std::span<const Output> outputs) {
  std::vector<SeenFile> files;
  std::map<dev_t, uint64_t> machines;
  std::map<std::pair<dev_t, ino_t>, size_t> places;
  const Fd folder(open("/proc/thread-self/fd", O_PATH | O_CLOEXEC));
  for (const Output& output : outputs) {
    std::optional<SeenFile> file = see_file(output, outputs, folder, machines);
    if (!file) continue;
    const auto [place, is_new] = places.try_emplace({file->facts.st_dev, file->facts.st_ino}, files.size());
    if (is_new) {
      files.push_back(std::move(*file));
      continue;
    }
    SeenFile& first = files[place->second];
    if (first.is_only_synced && !file->is_only_synced) std::swap(first, *file);
    first.note.kind = std::max(first.note.kind, file->note.kind);
    first.note.appends &= file->note.appends;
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

}  // namespace halyard::checkpoint
