#include "launcher/store/finish_notes.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <climits>
#include <future>

#include "base/threads.h"

namespace halyard::launcher::store {
namespace {

constexpr Duration kTimeToMark = 5s;

}  // namespace

StoreAnswer look_for_finish_mark(const std::filesystem::path& disk, const StoreRequest& asked) {
  return {.count = !disk.empty() &&
                   archive::is_marked_finished(archive::read_finish_marks(disk), asked.count, asked.object)};
}

std::optional<StoreAnswer> FinishNotes::serve(const StoreRequest& asked, const Fd& envelope, uint64_t series) {
  const auto has_finished_it = [&](const auto& each) {
    return each.first < series && archive::is_marked_finished(each.second, asked.count, asked.object);
  };
  if (asked.kind == StoreRequest::Kind::kIsFinished && !has_tasks_ && std::ranges::any_of(by_series_, has_finished_it))
    return StoreAnswer{.count = 1};
  if (asked.kind != StoreRequest::Kind::kMarkAtEnd) return std::nullopt;
  const std::string mark = archive::finish_mark(asked.count, asked.count == job_ ? 0 : asked.object);
  if (!has_tasks_) by_series_[series].insert(mark);
  if (!disk_.empty() && !has_tasks_) wanted_[disk_].insert(mark);
  std::string path(PATH_MAX, '\0');
  if (envelope && recv(envelope.get(), path.data(), path.size() - 1, MSG_DONTWAIT) > 0)
    wanted_[path.c_str()].insert(mark);
  return StoreAnswer();
}

// A survey may have a directory for each task, so the time is for each, and the first that stalls ends the wait.
std::vector<std::string> FinishNotes::write() const {
  std::vector<std::string> warnings;
  for (const auto& each : wanted_) {
    const auto task = std::make_shared<std::packaged_task<std::string()>>(
        [each] { return archive::write_finish_marks(each.first, each.second); });
    std::future<std::string> outcome = task->get_future();
    Thread thread = start_thread("halyard-disk", [task] { (*task)(); });
    if (outcome.wait_for(kTimeToMark) != std::future_status::ready) {
      thread.detach();
      warnings.push_back(
          fmt::format("{} does not answer, so its checkpoints may not be marked as finished; empty it "
                      "before you change the input",
                      each.first.c_str()));
      break;
    }
    if (std::string warning = outcome.get(); !warning.empty()) warnings.push_back(std::move(warning));
  }
  return warnings;
}

}  // namespace halyard::launcher::store
