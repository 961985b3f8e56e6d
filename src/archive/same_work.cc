#include "archive/same_work.h"

#include <fmt/format.h>

#include "archive/durable_files.h"
#include "archive/names.h"

namespace halyard::archive {
namespace {

std::string name_of_pair(const SameWork& commands) {
  return fmt::format("same-work-{:x}-{:x}", commands.earlier, commands.later);
}

}  // namespace

std::vector<SameWork> read_same_work(const std::filesystem::path& directory) {
  std::vector<SameWork> known;
  for (const std::string& name : Folder::reach(directory).own_names())
    if (const SameWork commands{number_in(name, 2, 16), number_in(name, 3, 16)}; name_of_pair(commands) == name)
      known.push_back(commands);
  return known;
}

void note_same_work(const std::filesystem::path& directory, const SameWork& commands) {
  const Folder folder = Folder::reach(directory);
  make_empty_file(folder, name_of_pair(commands));
  folder.sync();
}

}  // namespace halyard::archive
