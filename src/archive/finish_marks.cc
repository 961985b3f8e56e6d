#include "archive/finish_marks.h"

#include <fmt/format.h>

#include "archive/durable_files.h"
#include "archive/patience.h"

namespace halyard::archive {
namespace {

constexpr std::string_view kFinishPrefix = "finished-";

}  // namespace

std::string finish_mark(JobId saver, uint64_t object) {
  return object == 0 ? fmt::format("{}{:x}", kFinishPrefix, saver)
                     : fmt::format("{}{:x}-{:x}", kFinishPrefix, saver, object);
}

bool is_marked_finished(const FinishMarks& marks, JobId saver, uint64_t object) {
  return marks.contains(finish_mark(saver)) || marks.contains(finish_mark(saver, object));
}

FinishMarks read_finish_marks(const std::filesystem::path& directory) {
  FinishMarks marks;
  if_possible([&] {
    for (const std::string& name : names_in(directory))
      if (name.starts_with(kFinishPrefix)) marks.insert(name);
  });
  return marks;
}

std::string write_finish_marks(const std::filesystem::path& directory, const FinishMarks& marks) try {
  const Folder folder = Folder::reach(directory);
  for (const std::string& name : marks) make_empty_file(folder, name);
  folder.sync();
  return {};
} catch (const std::system_error& error) {
  if (shows_absence(error)) return {};
  return fmt::format("cannot mark the checkpoints in {} as finished ({}), so empty it before you change the input",
                     directory.c_str(), error.code().message());
}

}  // namespace halyard::archive
