#include "checkpoint/files/declared/versions.h"

#include <algorithm>

namespace halyard::checkpoint {

std::optional<Version> Versions::in(const std::string& name, Prefix bytes, Progress progress) {
  Fd file = open_to_read(name);
  const FileFacts facts = file ? FileFacts::of(file) : FileFacts();
  if (!S_ISREG(facts.mode) || facts.length < bytes.length) return std::nullopt;
  const std::tuple key(name, bytes.length, bytes.digest);
  const auto proven = proven_.find(key);
  if (proven == proven_.end() || !facts.is_as(proven->second)) {
    if (read_prefix(file, {}, bytes.length, progress) != bytes) return std::nullopt;
    proven_[key] = facts;
  }
  return Version{name, std::move(file), bytes};
}

// The very file that was noted comes first, since it also shows what followed the save. Of others the latest is the
// likeliest.
std::optional<Version> Versions::find(const SideFiles& sides, const DeclaredNote& note, const FileFacts& besides,
                                      Progress progress) {
  std::vector<std::pair<int64_t, std::string>> candidates;
  for (std::string& name : listing_.all_of(sides))
    if (const FileFacts facts = FileFacts::of(name); !facts.is_same_file(besides))
      candidates.emplace_back(facts.inode == note.inode ? INT64_MAX : facts.written_at, std::move(name));
  std::ranges::sort(candidates, std::greater());
  for (const auto& [written_at, name] : candidates)
    if (std::optional<Version> version = in(name, note.bytes, progress)) return version;
  return std::nullopt;
}

}  // namespace halyard::checkpoint
