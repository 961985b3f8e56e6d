#include "inspect/finder.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "inspect/proc.h"
#include "status/search.h"

namespace halyard::inspect {
namespace {

// All zeros if there is no such file.
struct stat stat_of(const std::string& path) {
  struct stat facts {};
  stat(path.c_str(), &facts);
  return facts;
}

// Every rank has several threads and most other processes have one. Checking that is cheaper than listing descriptors.
bool has_threads(pid_t pid) {
  constexpr nlink_t kLinksWithOneThread = 3;
  return stat_of(fmt::format("/proc/{}/task", pid)).st_nlink > kLinksWithOneThread;
}

}  // namespace

std::vector<const Reader*> Finder::find() {
  std::erase_if(found_, [](const auto& entry) { return stat_of(entry.second.path).st_ino != entry.second.file; });
  for (const pid_t pid : all_processes()) {
    if (found_.contains(pid) || !has_threads(pid)) continue;
    if (std::optional<Found> found = search(pid)) found_.emplace(pid, std::move(*found));
  }
  std::vector<const Reader*> readers;
  readers.reserve(found_.size());
  for (const auto& [pid, found] : found_) readers.push_back(&found.reader);
  return readers;
}

std::optional<Finder::Found> Finder::search(pid_t pid) {
  std::optional<Found> found;
  search_for_page(pid, [&](const std::string& path, const Fd& file) {
    struct stat facts {};
    std::optional<Reader> reader = fstat(file.get(), &facts) == 0 ? Reader::open(file, pid) : std::nullopt;
    // A child that a rank has forked has the descriptor too.
    if (reader && (reader->facts().pid == pid || reader->facts().pid == inner_pid(pid)))
      found.emplace(Found{path, facts.st_ino, std::move(*reader)});
    return found.has_value();
  });
  return found;
}

}  // namespace halyard::inspect
