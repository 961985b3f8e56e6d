#include "rehearsal/written_files.h"

#include <algorithm>
#include <fstream>
#include <queue>
#include <set>

#include "base/command.h"
#include "base/digest.h"
#include "base/file_names.h"
#include "base/settings.h"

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
    if (!fs::exists(place, error)) fs::rename(path, place, error);
    if (!fs::exists(path, error)) places_[path] = place;
  }
}

FilesPutAside::~FilesPutAside() {
  std::error_code ignored;
  for (const auto& [path, place] : places_) fs::rename(place, path, ignored);
}

void FilesPutAside::drop(const fs::path& path) {
  std::error_code ignored;
  if (const auto entry = places_.extract(path)) fs::remove(entry.mapped(), ignored);
}

// Other programs' files may vanish meanwhile, or be closed to this user. Linked folders come last, since one may be a
// whole file system.
WrittenFiles::Sight WrittenFiles::look() const {
  States states;
  size_t entries = 0;
  std::error_code ignored;
  std::set<fs::path> seen{fs::canonical(left_out_, ignored)};
  for (fs::path above = fs::current_path(ignored); above.has_relative_path();) seen.insert(above = above.parent_path());
  for (std::queue<fs::path> folders({fs::path(".")}), links; !folders.empty() || !links.empty(); folders.pop()) {
    if (folders.empty()) folders.swap(links);
    if (!seen.insert(fs::canonical(folders.front(), ignored)).second) continue;
    for (fs::directory_iterator each(folders.front(), ignored); each != end(each); each.increment(ignored)) {
      if (++entries > kMostEntries) return {states, false};
      if (each->is_regular_file(ignored))
        states[each->path().lexically_normal()] = {each->last_write_time(ignored), each->file_size(ignored)};
      else if (each->is_directory(ignored))
        (each->is_symlink(ignored) ? links : folders).push(each->path());
    }
  }
  return {states, true};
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
