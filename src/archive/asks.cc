#include "archive/asks.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>

#include "archive/durable_files.h"
#include "archive/names.h"
#include "base/digest.h"

namespace halyard::archive {
namespace {

constexpr uint64_t kNameOfRedo = 1;

std::string file_name_of_ask(const Ask& ask) {
  return fmt::format("{:x}-{:x}-{:x}-{}-{}", ask.date, ask.job, ask.name, ask.step, ask.is_withdrawn);
}

Asks read_asks(const std::filesystem::path& folder) {
  Asks asks;
  for (const std::string& name : list_privately(folder)) {
    const Ask ask{number_in(name, 0, 16), number_in(name, 1, 16), number_in(name, 2, 16), number_in(name, 3),
                  number_in(name, 4)};
    if (file_name_of_ask(ask) == name) asks.push_back(ask);
  }
  return asks;
}

}  // namespace

uint64_t name_in_asks(std::string_view object) { return digest(std::as_bytes(std::span(object))); }

Asks asks_for(std::span<const ResumeStep> steps, uint64_t job, uint64_t date) {
  Asks asks;
  for (const auto& [name, step] : steps) asks.push_back({date, job, name_in_asks(name), step});
  return asks;
}

Ask ask_to_redo(uint32_t first_task, uint32_t last_task, uint64_t job, uint64_t date) {
  return {date, job, kNameOfRedo, uint64_t{last_task} << 32 | first_task};
}

uint64_t date_of_redo(std::span<const Ask> asks, std::optional<uint64_t> task) {
  uint64_t date = 0;
  for (const Ask& each : asks)
    if (task && each.name == kNameOfRedo && (each.step & UINT32_MAX) <= *task && *task <= each.step >> 32)
      date = std::max(date, each.date);
  return date;
}

uint64_t date_of_job(std::span<const Ask> asks, uint64_t job) {
  uint64_t date = 0;
  for (const Ask& each : asks)
    if (each.job == job && !each.is_withdrawn) date = std::max(date, each.date);
  return date;
}

uint64_t date_after(std::span<const Ask> asks, uint64_t job, uint64_t date) {
  for (const Ask& each : asks)
    if (each.job != job) date = std::max(date, each.date + 1);
  return date;
}

Ask latest_ask(std::span<const Ask> asks, uint64_t name, uint64_t other_name) {
  Ask latest;
  for (const Ask& each : asks)
    if (each.name == name || each.name == other_name) latest = std::max(latest, each);
  return latest;
}

// Several users may share the directory, so each has a folder.
Asks note_asks(const std::filesystem::path& directory, std::span<const Ask> own) {
  const std::filesystem::path path = directory / fmt::format("asked-by-{}", geteuid());
  Asks all = read_asks(path);
  const size_t found = all.size();
  for (Ask ask : own) {
    const auto is_same = [&](const Ask& each) {
      return std::tie(each.job, each.name, each.step, each.is_withdrawn) ==
             std::tie(ask.job, ask.name, ask.step, ask.is_withdrawn);
    };
    if (std::ranges::any_of(all, is_same)) continue;
    ask.date = date_after(all, ask.job, ask.date);
    all.push_back(ask);
  }
  if (all.size() == found) return all;
  const Folder folder = Folder::make_own(path);
  for (const Ask& ask : std::span(all).subspan(found)) make_empty_file(folder, file_name_of_ask(ask));
  folder.sync();
  return all;
}

}  // namespace halyard::archive
