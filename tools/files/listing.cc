// `halyard checkpoint list` and `verify`. They change nothing, so they may run beside a job.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "archive/inventory.h"
#include "archive/names.h"
#include "archive/old_files.h"
#include "archive/patience.h"
#include "archive/rejection.h"
#include "base/digest.h"
#include "base/error.h"
#include "base/private_files.h"
#include "files/commands.h"
#include "files/report.h"

namespace halyard::files {
namespace {

using namespace archive;

struct Examination {
  std::optional<Manifest> manifest;
  uint64_t inputs = 0;
  std::vector<std::string> faults;
};

Examination examine(const std::filesystem::path& object, const CheckpointId& id, Depth depth) {
  Examination result;
  const auto check = [&](const std::filesystem::path& file, FunctionRef<bool()> is_whole) {
    try {
      if (!is_whole()) result.faults.push_back(file.string() + (exists(file) ? " is damaged" : " is missing"));
    } catch (const std::system_error& error) {
      result.faults.push_back(fmt::format("{} cannot be read: {}", file.c_str(), error.what()));
    }
  };
  check(object / file_name(id, kManifestSuffix),
        [&] { return (result.manifest = read_manifest(object, id)).has_value(); });
  if (!result.manifest) return result;
  const Manifest& manifest = *result.manifest;
  for (size_t member = 0; member < manifest.parts.size(); ++member)
    check(part_path(object, id, member), [&] {
      const std::optional<PartFile> part = PartFile::open(object, manifest, member);
      if (part) result.inputs = part->layout().provenance().all_inputs;
      return part && (depth == Depth::kLabels || part->read({}));
    });
  return result;
}

Found as_found(const std::filesystem::path& object, const CheckpointId& id, const Examination& seen) {
  Found found{.id = id, .inputs = seen.inputs, .is_usable = seen.faults.empty()};
  if (const std::optional<Manifest>& manifest = seen.manifest) {
    const std::string owner = manifest->owner.program + '\n' + manifest->owner.description;
    found.label = manifest->label, found.command = manifest->command, found.members = manifest->parts.size();
    found.owner = digest(std::as_bytes(std::span(owner)));
    found.outer = manifest->outer;
  } else {
    if_possible([&] { found.label = read_mark(object, id); });
  }
  return found;
}

void add_noted_choice(const std::filesystem::path& object, std::vector<Found>& found) {
  if (const std::optional<Label> choice = latest_choice_among(list_privately(object)))
    found.push_back({.label = choice, .is_note = true});
}

void print_checkpoint(const CheckpointId& id, const Examination& found, const Standing& standing, Depth depth) {
  const char* const if_sound = depth == Depth::kEveryByte ? "whole" : "complete";
  fmt::print("  step {}: {}; {}; run {}, incarnation {}", id.step, found.faults.empty() ? if_sound : "NOT WHOLE",
             standing.text(), id.run, id.incarnation);
  if (const std::optional<Manifest>& manifest = found.manifest) {
    uint64_t bytes = 0;
    for (const PartSummary& part : manifest->parts) bytes += part.bytes;
    fmt::print("; {} bytes from a group of {}; program '{}'", bytes, manifest->parts.size(), manifest->owner.program);
    if (!manifest->owner.description.empty()) fmt::print(", description '{}'", manifest->owner.description);
  }
  fmt::print("\n");
  for (const std::string& fault : found.faults) fmt::print("    {}\n", fault);
}

void report_object(const std::filesystem::path& object, Depth depth, Tally& tally) {
  fmt::print("{}\n", object.stem().c_str());
  if (bool is_old = false; if_possible([&] { is_old = has_old_manifests(object); }) && is_old) {
    ++tally.unusable;
    return fmt::print("  files of an earlier format; run 'halyard checkpoint upgrade {}'\n",
                      object.parent_path().c_str());
  }
  std::vector<Examination> seen;
  std::vector<Found> found;
  // A running job removes each checkpoint in time, and that is no damage. By then it has saved others.
  while (found.empty()) {
    const std::vector<CheckpointId> committed = Inventory::of(object).committed;
    if (committed.empty()) return fmt::print("  nothing has been saved\n");
    for (const CheckpointId& id : committed) {
      const Examination each = examine(object, id, depth);
      if (!each.faults.empty() && std::ranges::count(Inventory::of(object).committed, id) == 0) continue;
      seen.push_back(each), found.push_back(as_found(object, id, each));
    }
  }
  add_noted_choice(object, found);
  for (const Standing& standing : standings_of(found)) {
    print_checkpoint(found[standing.index].id, seen[standing.index], standing, depth);
    ++(found[standing.index].is_usable ? tally.sound : tally.unusable);
  }
}

void report_old_files(const std::filesystem::path& directory, Tally& tally) {
  std::set<std::string> objects;
  std::set<std::string> waiting;
  for (const OldFile& file : old_files_in(directory)) {
    if (!file.is_finished()) continue;
    objects.insert(file.object);
    if (!file.is_upgraded_in(directory)) waiting.insert(file.object);
  }
  for (const std::string& object : objects)
    fmt::print("{}.*: files of an earlier format; {}\n", object,
               waiting.contains(object) ? fmt::format("run 'halyard checkpoint upgrade {}'", directory.c_str())
                                        : "they have been upgraded, and this version does not need them");
  tally.unusable += waiting.size();
}

bool report(const std::filesystem::path& directory, Depth depth) try {
  Tally tally;
  for (const std::filesystem::path& object : object_folders_in(directory)) report_object(object, depth, tally);
  report_stores(directory, depth, tally);
  report_old_files(directory, tally);
  if (tally.sound + tally.unusable == 0) fmt::print("{} holds no checkpoint\n", directory.c_str());
  return tally.sound > 0 && tally.unusable == 0;
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot read the checkpoint directory {}: {}", directory.c_str(), error.what());
}

}  // namespace

std::vector<std::filesystem::path> object_folders_in(const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> folders;
  for (const std::string& name : names_in(directory))
    if (name.ends_with(kObjectSuffix)) folders.push_back(directory / name);
  std::ranges::sort(folders);
  return folders;
}

std::vector<Found> found_in_object(const std::filesystem::path& object, Depth depth) {
  const std::filesystem::path members = member_folder(object, 0).parent_path();
  std::vector<Found> all;
  for (const CheckpointId& id : Inventory::of(object).committed) {
    std::vector<std::filesystem::path>& files =
        all.emplace_back(as_found(object, id, examine(object, id, depth))).files;
    for (const std::string& member : list_privately(members))
      files.push_back(members / member / file_name(id, kPartSuffix));
    files.push_back(object / file_name(id, kManifestSuffix));
    files.push_back(member_folder(object, 0) / file_name(id, kMarkSuffix));
    std::erase_if(files, [](const std::filesystem::path& file) { return !exists(symlink_status(file)); });
  }
  add_noted_choice(object, all);
  return all;
}

void require_upgraded(const std::filesystem::path& directory) {
  if (stores_wait_for_upgrade(directory) || std::ranges::any_of(object_folders_in(directory), has_old_manifests))
    fail(HALYARD_MISMATCH, "{0} has files of an earlier format; run 'halyard checkpoint upgrade {0}' first",
         directory.c_str());
}

void list(const std::filesystem::path& directory) { report(directory, Depth::kLabels); }
bool verify(const std::filesystem::path& directory) { return report(directory, Depth::kEveryByte); }

}  // namespace halyard::files
