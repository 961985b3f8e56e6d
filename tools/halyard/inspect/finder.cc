#include "inspect/finder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "inspect/proc.h"
#include "status/pulse.h"

namespace halyard::inspect {
namespace {

// All zeros if there is no such file.
struct stat facts_of(const std::string& path) {
  struct stat facts {};
  stat(path.c_str(), &facts);
  return facts;
}

// Every rank has, and most other processes have not, which is cheaper to learn than their descriptors.
bool has_threads(pid_t pid) {
  constexpr nlink_t kLinksWithOneThread = 3;
  return facts_of(fmt::format("/proc/{}/task", pid)).st_nlink > kLinksWithOneThread;
}

}  // namespace

std::vector<const Reader*> Finder::find() {
  std::erase_if(found_, [](const auto& entry) { return facts_of(entry.second.path).st_ino != entry.second.file; });
  for (const pid_t pid : numbered_entries("/proc")) {
    if (found_.contains(pid) || !has_threads(pid)) continue;
    if (std::optional<Found> found = search(pid)) found_.emplace(pid, std::move(*found));
  }
  std::vector<const Reader*> readers;
  readers.reserve(found_.size());
  for (const auto& [pid, found] : found_) readers.push_back(&found.reader);
  return readers;
}

std::optional<Finder::Found> Finder::search(pid_t pid) {
  for (const int descriptor : numbered_entries(fmt::format("/proc/{}/fd", pid))) {
    std::string path = fmt::format("/proc/{}/fd/{}", pid, descriptor);
    if (!is_status_page(path)) continue;
    const Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
    struct stat facts {};
    if (fstat(file.get(), &facts) != 0) continue;
    std::optional<Reader> reader = Reader::open(file, pid);
    // A child that a rank has forked has the descriptor too.
    if (reader && (reader->facts().pid == pid || reader->facts().pid == inner_pid(pid)))
      return Found{std::move(path), facts.st_ino, std::move(*reader)};
  }
  return std::nullopt;
}

}  // namespace halyard::inspect
