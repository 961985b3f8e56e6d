// `halyard checkpoint remove`. What says that a checkpoint was committed goes last, so a removal that is cut short
// leaves one that the same command finds again.
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "archive/durable_files.h"
#include "base/error.h"
#include "files/commands.h"
#include "files/exclusive_use.h"
#include "files/report.h"

namespace halyard::files {
namespace {

struct Doomed {
  std::string object;
  Found found;
  Standing standing;
};

void add_doomed(const Removal& order, const std::string& object, std::span<const Found> found,
                std::vector<Doomed>& doomed) {
  for (const Standing& standing : standings_of(found)) {
    const Found& each = found[standing.index];
    if ((order.name.empty() || object == order.name) && (!order.run || each.id.run == order.run) &&
        (order.step ? each.id.step == order.step : standing.kind == Standing::kAbandoned))
      doomed.push_back({object, each, standing});
  }
}

std::vector<Doomed> doomed_in_object(const Removal& order, const std::filesystem::path& folder, Depth depth) {
  std::vector<Doomed> doomed;
  add_doomed(order, folder.stem(), found_in_object(folder, depth), doomed);
  return doomed;
}

std::vector<Doomed> doomed_in_stores(const Removal& order, Depth depth) {
  std::vector<Doomed> doomed;
  for (const auto& [object, found] : found_in_stores(order.directory, depth)) add_doomed(order, object, found, doomed);
  return doomed;
}

// Returns how many there were.
size_t carry_out(const Removal& order, const std::vector<Doomed>& doomed) {
  for (const auto& [object, found, standing] : doomed) {
    fmt::print("{} step {} of '{}', run {}, in {} files: {}\n", order.is_confirmed ? "removing" : "would remove",
               found.id.step, object, found.id.run, found.files.size(), standing.text());
    if (!order.is_confirmed) continue;
    for (const std::filesystem::path& file : found.files) {
      const Folder folder = Folder::reach_own(file.parent_path());
      archive::remove_file(folder, file.filename());
      folder.sync();  // or a loss of power would bring it back
    }
  }
  return doomed.size();
}

// Two jobs' checkpoints may have one name and one step, and the user means only one of them.
void require_one_checkpoint(const Removal& order, std::span<const Doomed> doomed) {
  std::set<std::string> objects;
  std::set<uint64_t> runs;
  for (const Doomed& each : doomed) objects.insert(each.object), runs.insert(each.found.id.run);
  if (objects.empty())
    fail(HALYARD_NO_CHECKPOINT, "{} holds no such checkpoint; 'halyard checkpoint list' shows what it has",
         order.directory.c_str());
  if (objects.size() > 1)
    fail(HALYARD_INVALID_ARGUMENT, "several objects have a step {}; choose one with --name: '{}'", order.step.value(),
         fmt::to_string(fmt::join(objects, "', '")));
  if (runs.size() > 1)
    fail(HALYARD_INVALID_ARGUMENT, "several jobs have saved a step {}; choose one with --run: {}", order.step.value(),
         fmt::to_string(fmt::join(runs, ", ")));
}

}  // namespace

// A first look only finds the places. The choice is made again once no job can come, and a branch counts as abandoned
// only if every byte of the one that has beaten it is right.
void remove_checkpoints(const Removal& order) try {
  require_upgraded(order.directory);
  std::vector<Doomed> first_look = doomed_in_stores(order, Depth::kLabels);
  const bool has_stored = !first_look.empty();
  std::vector<std::filesystem::path> folders;
  for (const std::filesystem::path& folder : object_folders_in(order.directory)) {
    const std::vector<Doomed> doomed = doomed_in_object(order, folder, Depth::kLabels);
    if (!doomed.empty()) folders.push_back(folder);
    std::ranges::copy(doomed, std::back_inserter(first_look));
  }
  if (order.step) require_one_checkpoint(order, first_look);

  std::optional<DiskUse> disk;
  if (order.is_confirmed && has_stored) disk.emplace(order.directory);
  if (order.is_confirmed)
    for (const std::filesystem::path& folder : folders) const ObjectUse unused(folder);
  const Depth depth = order.step ? Depth::kLabels : Depth::kEveryByte;
  const size_t stored = has_stored ? carry_out(order, doomed_in_stores(order, depth)) : 0;
  size_t count = stored;
  for (const std::filesystem::path& folder : folders) {
    std::optional<ObjectUse> use;
    if (order.is_confirmed) use.emplace(folder);
    count += carry_out(order, doomed_in_object(order, folder, depth));
  }
  if (stored > 0) fmt::print("that is only this disk's share; do the same on the job's other disks\n");
  if (count == 0)
    fmt::print("{} holds no abandoned branch{}\n", order.directory.c_str(),
               order.run || !order.name.empty() ? " of that name or run" : "");
  if (count > 0 && !order.is_confirmed) fmt::print("nothing has been removed; add --yes to do that\n");
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot remove checkpoints from {}: {}", order.directory.c_str(), error.what());
}

}  // namespace halyard::files
