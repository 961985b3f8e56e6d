#include "base/foreign_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <filesystem>

namespace halyard {
namespace {

bool link_starts_with(const std::string& path, std::string_view start) {
  std::error_code gone;
  return std::filesystem::read_symlink(path, gone).native().starts_with(start);
}

std::string link_of_memory_file(std::string_view name) { return fmt::format("/memfd:{} ", name); }

// O_PATH pins the file without opening it, so that what is checked is what is then opened.
Fd open_if(const std::string& path, std::string_view link, long file_system, mode_t type, int flags) {
  const Fd pinned(open(path.c_str(), O_PATH | O_CLOEXEC));
  const std::string own_path = fmt::format("/proc/self/fd/{}", pinned.get());
  struct statfs system {};
  struct stat facts {};
  if (!pinned || !link_starts_with(own_path, link) || fstatfs(pinned.get(), &system) != 0 ||
      system.f_type != file_system || fstat(pinned.get(), &facts) != 0 || (facts.st_mode & S_IFMT) != type)
    return {};
  return Fd(open(own_path.c_str(), flags | O_NONBLOCK | O_CLOEXEC));  // or a lease would hold it up
}

}  // namespace

// A file of huge pages is refused, since touching one that the kernel cannot supply is SIGBUS too.
Fd open_memory_file(const std::string& path, std::string_view name, Mapping::Access access) {
  Fd file = open_if(path, link_of_memory_file(name), TMPFS_MAGIC, S_IFREG,
                    access == Mapping::Access::kRead ? O_RDONLY : O_RDWR);
  return cannot_shrink(file) ? std::move(file) : Fd();
}

Fd open_pipe_for_writing(const std::string& path, uid_t owner) {
  Fd pipe = open_if(path, "pipe:", PIPEFS_MAGIC, S_IFIFO, O_WRONLY);
  return owner_of(pipe) == owner ? std::move(pipe) : Fd();
}

void search_for_memory_file(pid_t pid, std::string_view name, Mapping::Access access,
                            FunctionRef<bool(const std::string& path, const Fd& file)> take) {
  namespace fs = std::filesystem;
  const std::string link = link_of_memory_file(name);
  std::error_code gone;  // the process, or any of its descriptors, may go at any moment
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", pid), gone); entry != fs::end(entry);
       entry.increment(gone)) {
    if (!link_starts_with(entry->path(), link)) continue;
    if (const Fd file = open_memory_file(entry->path(), name, access); file && take(entry->path(), file)) return;
  }
}

std::string descriptor_path(pid_t pid, int descriptor) { return fmt::format("/proc/{}/fd/{}", pid, descriptor); }

uid_t owner_of(const Fd& file) {
  struct stat facts {};
  return fstat(file.get(), &facts) == 0 ? facts.st_uid : static_cast<uid_t>(-1);
}

}  // namespace halyard
