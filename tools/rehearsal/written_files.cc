#include "rehearsal/written_files.h"

#include <queue>

#include "base/command.h"

namespace halyard::rehearsal {

namespace fs = std::filesystem;

// Other programs' files may vanish meanwhile, or be closed to this user.
WrittenFiles::Dates WrittenFiles::look() const {
  Dates dates;
  size_t entries = 0;
  std::error_code ignored;
  for (std::queue<fs::path> folders({fs::path(".")}); !folders.empty(); folders.pop()) {
    if (fs::equivalent(folders.front(), left_out_, ignored)) continue;
    for (fs::directory_iterator each(folders.front(), ignored); each != end(each); each.increment(ignored)) {
      if (++entries > kMostEntries) return dates;
      if (each->is_regular_file(ignored))
        dates[each->path().lexically_normal()] = each->last_write_time(ignored);
      else if (each->is_directory(ignored) && !each->is_symlink(ignored))
        folders.push(each->path());
    }
  }
  return dates;
}

FileDigests WrittenFiles::digests() const {
  FileDigests digests;
  for (const auto& [path, date] : look())
    if (const auto known = before_.find(path); known == before_.end() || known->second != date)
      digests[path] = digest_of_file(path.c_str());
  return digests;
}

}  // namespace halyard::rehearsal
