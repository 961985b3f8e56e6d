// `halyard checkpoint list` and `verify`. They change nothing, so they may run beside a job.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "archive/inventory.h"
#include "archive/names.h"
#include "archive/old_files.h"
#include "base/error.h"
#include "base/private_files.h"
#include "files/commands.h"
#include "files/report.h"

namespace halyard::files {
namespace {

using namespace archive;

struct Examination {
  std::optional<Manifest> manifest;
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
      return part && (depth == Depth::kLabels || part->read({}));
    });
  return result;
}

void print_checkpoint(const CheckpointId& id, const Examination& found, Depth depth) {
  const char* const if_sound = depth == Depth::kEveryByte ? "whole" : "complete";
  fmt::print("  step {}: {}; run {}, incarnation {}", id.step, found.faults.empty() ? if_sound : "NOT WHOLE", id.run,
             id.incarnation);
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
  // A running job removes each checkpoint in time, and that is no damage. By then it has saved others.
  for (size_t reported = 0; reported == 0;) {
    const std::vector<CheckpointId> committed = Inventory::of(object).committed;
    if (committed.empty()) return fmt::print("  nothing has been saved\n");
    for (const CheckpointId& id : committed) {
      const Examination found = examine(object, id, depth);
      if (!found.faults.empty() && std::ranges::count(Inventory::of(object).committed, id) == 0) continue;
      print_checkpoint(id, found, depth);
      ++(found.faults.empty() ? tally.sound : tally.unusable);
      ++reported;
    }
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
  std::vector<std::string> names = names_in(directory);
  std::ranges::sort(names);
  Tally tally;
  for (const std::string& name : names)
    if (name.ends_with(kObjectSuffix)) report_object(directory / name, depth, tally);
  report_stores(directory, depth, tally);
  report_old_files(directory, tally);
  if (tally.sound + tally.unusable == 0) fmt::print("{} holds no checkpoint\n", directory.c_str());
  return tally.sound > 0 && tally.unusable == 0;
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot read the checkpoint directory {}: {}", directory.c_str(), error.what());
}

}  // namespace

void list(const std::filesystem::path& directory) { report(directory, Depth::kLabels); }
bool verify(const std::filesystem::path& directory) { return report(directory, Depth::kEveryByte); }

}  // namespace halyard::files
