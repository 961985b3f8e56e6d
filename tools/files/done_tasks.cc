// `halyard checkpoint done`.
#include "base/error.h"
#include "files/commands.h"
#include "launcher/store/task_ledger.h"

namespace halyard::files {

void list_done_tasks(const std::filesystem::path& directory) try {
  namespace store = launcher::store;
  if (!is_directory(directory)) fail(HALYARD_INVALID_ARGUMENT, "{} is no directory", directory.c_str());
  if (!store::old_ledgers_in(directory).empty())
    fail(HALYARD_MISMATCH, "{0} records done tasks in an earlier format; run 'halyard checkpoint upgrade {0}'",
         directory.c_str());
  for (const std::filesystem::path& file : store::damaged_ledgers_in(directory))
    fmt::print(stderr, "halyard: warning: {} is damaged, so any task that only it records is left out\n", file.c_str());
  const launcher::record::TaskSet done = store::done_tasks_in(directory);
  for (const auto& [first, end] : done.ranges())
    for (uint32_t task = first; task < end; ++task) fmt::print("{}\n", task);
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot read from {} which tasks are done: {}", directory.c_str(), error.what());
}

}  // namespace halyard::files
