#include "rehearsal/written_files.h"

#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <queue>
#include <set>

#include "base/command.h"
#include "base/digest.h"
#include "base/file_names.h"
#include "base/settings.h"
#include "launcher/core/pipes.h"

namespace halyard::rehearsal {
namespace {

namespace fs = std::filesystem;

// Ranks may append their lines in any order.
Contents addition_to(const fs::path& path, uintmax_t from) {
  std::ifstream file(path, std::ios::binary);
  file.seekg(static_cast<std::streamoff>(from));
  uint64_t sum = 0, lines = 0, bytes = 0;
  bool is_text = true;
  for (std::string line; std::getline(file, line); ++lines) {
    sum += digest(std::as_bytes(std::span(line)));
    bytes += line.size() + !file.eof();
    is_text &= line.find('\0') == std::string::npos && !file.eof();
  }
  return {sum, is_text ? lines : bytes};
}

}  // namespace

// A link may be the user's own making.
FilesPutAside::FilesPutAside(const std::set<fs::path>& paths) {
  for (const fs::path& path : paths) {
    std::error_code error;
    if (fs::is_symlink(path, error) || fs::hard_link_count(path, error) != 1) continue;
    const fs::path place = path.parent_path() / (".halyard-rehearsed-" + path.filename().string());
    if (!fs::exists(place, error) || !fs::exists(path, error)) places_[path] = place;
  }
  launcher::SocketPair lifeline(SOCK_STREAM);
  keeper_ = fork();
  if (keeper_ < 0) fail_errno("start a process");
  if (keeper_ == 0) {
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_SETMASK, &all, nullptr);
    setsid();
    lifeline.ours = {};
    char none = 0;
    if (write(lifeline.theirs.get(), &none, 1) != 1 || read(lifeline.theirs.get(), &none, 1) > 0) _exit(1);
    for (const auto& [path, place] : places_) std::rename(place.c_str(), path.c_str());
    _exit(0);
  }
  lifeline_ = std::move(lifeline.ours);
  lifeline.theirs = {};
  if (char none = 0; read(lifeline_.get(), &none, 1) != 1) return;  // it is out of reach of a signal to this group
  for (const auto& [path, place] : places_) std::rename(path.c_str(), place.c_str());
}

FilesPutAside::~FilesPutAside() {
  lifeline_ = {};
  waitpid(keeper_, nullptr, 0);
}

void FilesPutAside::drop(const fs::path& path) {
  std::error_code ignored;
  if (const auto entry = places_.extract(path)) fs::remove(entry.mapped(), ignored);
}

// Other programs' files may vanish meanwhile, or be closed to this user. Linked folders come last, since one may be a
// whole file system.
WrittenFiles::Sight WrittenFiles::look_below(std::set<fs::path>& seen) const {
  States states;
  size_t entries = 0;
  std::error_code ignored;
  std::set<fs::path> barred{fs::canonical(left_out_, ignored)};
  for (fs::path above = fs::current_path(ignored); above.has_relative_path();)
    barred.insert(above = above.parent_path());
  for (std::queue<fs::path> folders({fs::path(".")}), links; !folders.empty() || !links.empty(); folders.pop()) {
    if (folders.empty()) folders.swap(links);
    const fs::path folder = fs::canonical(folders.front(), ignored);
    if (!barred.insert(folder).second) continue;
    for (fs::directory_iterator each(folders.front(), ignored); each != end(each); each.increment(ignored)) {
      if (++entries > kMostEntries) return {states, false};
      if (each->is_regular_file(ignored))
        states[each->path().lexically_normal()] = {each->last_write_time(ignored), each->file_size(ignored)};
      else if (each->is_directory(ignored))
        (each->is_symlink(ignored) ? links : folders).push(each->path());
    }
    seen.insert(folder);
  }
  return {states, true};
}

WrittenFiles::Sight WrittenFiles::look() const {
  std::set<fs::path> seen;
  Sight sight = look_below(seen);
  std::error_code ignored;
  for (const fs::path& path : others_)
    if (!seen.contains(fs::absolute(path, ignored).parent_path()) && fs::is_regular_file(path, ignored))
      sight.files[path] = {fs::last_write_time(path, ignored), fs::file_size(path, ignored)};
  return sight;
}

void WrittenFiles::add(const fs::path& path, uint64_t length) {
  if (others_.insert(path).second && length > 0) before_.try_emplace(path, State{.size = length});
}

Written WrittenFiles::read() const {
  const Sight after = look();
  Written written{.has_seen_all = after.is_complete};
  IgnoredFiles ignored;
  for (const Settings settings = Settings::from_environment(); const std::string& pattern : settings.ignored_files)
    ignored.add(pattern);
  for (const auto& [path, state] : after.files) {
    const auto known = before_.find(path);
    if (known != before_.end() && known->second == state) continue;
    if (ignored.contains(name_of_file(path))) {
      written.ignored.insert(path);
      continue;
    }
    if (known == before_.end()) written.made.insert(path);
    written.whole[path] = {digest_of_file(path.c_str()), addition_to(path, 0).length};
    if (const uintmax_t size = known == before_.end() ? 0 : known->second.size; state.size > size)
      written.added[path] = addition_to(path, size);
  }
  return written;
}

}  // namespace halyard::rehearsal
