#include "checkpoint/files/children.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <filesystem>

#include "base/proc.h"
#include "checkpoint/files/descriptor_facts.h"
#include "checkpoint/files/file_event.h"

namespace halyard::checkpoint {
namespace {

struct stat facts_behind(const std::string& link) {
  struct stat facts {};
  stat(link.c_str(), &facts);
  return facts;
}

bool is_same_file(const struct stat& one, const struct stat& other) {
  return one.st_dev == other.st_dev && one.st_ino == other.st_ino;
}

int flags_of(pid_t process, int descriptor) {
  const std::string text = read_proc_file(process, fmt::format("fdinfo/{}", descriptor).c_str());
  const size_t at = text.find("flags:");
  return at == text.npos ? O_RDONLY : static_cast<int>(std::strtol(text.c_str() + at + 6, nullptr, 8));
}

void see_files_of(pid_t process, std::span<const Output> own, int64_t since, std::vector<SeenFile>& files) {
  const std::string folder = fmt::format("/proc/{}/fd/", process);
  const bool is_copy = is_same_file(facts_behind(fmt::format("/proc/{}/exe", process)), facts_behind("/proc/self/exe"));
  for (const int descriptor : numbers_in_folder(folder.c_str())) {
    const std::string link = folder + std::to_string(descriptor);
    const struct stat facts = facts_behind(link);
    if (!S_ISREG(facts.st_mode) || facts.st_nlink == 0 || is_inherited(facts)) continue;
    if (is_copy && nanoseconds_of(facts.st_mtim) < since) continue;
    const auto mine = std::ranges::find_if(own, [&](const Output& each) { return is_same_file(each.facts, facts); });
    if (mine != own.end() && (descriptor != STDOUT_FILENO || mine->flushed == Flushed::kDoesNotMatter)) continue;
    const int flags = flags_of(process, descriptor);
    std::error_code closed;
    const std::string path = std::filesystem::read_symlink(link, closed);
    if ((flags & O_ACCMODE) == O_RDONLY || is_own_file(flags) || closed || is_no_output(path) ||
        may_be_shared_memory(path))
      continue;
    if (std::optional<SeenFile> file = see_closed_file(name_of_resolved_file(path))) {
      file->note.kind = FileNote::Kind::kUnflushed;
      files.push_back(std::move(*file));
    }
  }
  for (const pid_t child : children_of(process)) see_files_of(child, own, since, files);
}

}  // namespace

// The stream of a child from popen tells more: whether it has been fed yet.
std::vector<SeenFile> see_files_of_children(std::span<const Output> own, int64_t since) {
  std::vector<SeenFile> files;
  if (siginfo_t any{}; waitid(P_ALL, 0, &any, WEXITED | WNOHANG | WNOWAIT) != 0 && errno == ECHILD) return files;
  for (const pid_t child : children_of(getpid()))
    if (!is_pipe_of_a_c_stream(facts_behind(fmt::format("/proc/{}/fd/0", child))))
      see_files_of(child, own, since, files);
  return files;
}

}  // namespace halyard::checkpoint
