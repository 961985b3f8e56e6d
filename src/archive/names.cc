#include "archive/names.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/text.h"

namespace halyard::archive {

std::string name_on_local_disks(uint64_t task, uint64_t object) { return fmt::format("{}-{:016x}", task, object); }

std::vector<CheckpointId> ids_among(std::span<const std::string> names, std::string_view suffix) {
  std::vector<CheckpointId> ids;
  for (const std::string_view name : names)
    if (name.ends_with(suffix))
      if (const auto id = CheckpointId::parse(name.substr(0, name.size() - suffix.size()))) ids.push_back(*id);
  std::ranges::sort(ids, std::greater());
  return ids;
}

uint64_t number_in(std::string_view name, size_t index, int base) {
  const std::vector<std::string_view> fields = split(name, '-');
  uint64_t number = 0;
  if (index < fields.size())
    std::from_chars(fields[index].data(), fields[index].data() + fields[index].size(), number, base);
  return number;
}

}  // namespace halyard::archive
