#include <fmt/format.h>

#include <map>
#include <set>

#include "archive/durable_files.h"
#include "archive/inventory.h"
#include "archive/names.h"
#include "base/digest.h"
#include "files/exclusive_use.h"
#include "files/old_manifest.h"
#include "files/report.h"
#include "files/upgrade_in_place.h"

namespace halyard::files {
namespace {

using namespace archive;

constexpr std::string_view kSuccessorSuffix = ".successor";

// The latest comes first.
std::vector<OldManifest> old_manifests_in(const std::filesystem::path& object) {
  std::vector<OldManifest> found;
  for (const CheckpointId& id : ids_among(list_privately(object), kManifestSuffix))
    if (const Fd file = open_if_there(object / file_name(id, kManifestSuffix)))
      if (std::optional<OldManifest> old = OldManifest::decode(read_whole(file)); old && old->manifest.id == id)
        found.push_back(std::move(*old));
  return found;
}

// Format 3 does not say which loops were around an object. But an object's name ends in its *place*, as in
// "steps.task-3.step-17", and the loop whose step that is has the place ".task-3". It shows its description if it has
// saved anything itself in that format. What a later version has saved there may be other work.
class OuterLoops {
 public:
  void add(const std::string& object, const std::string& description) {
    const size_t place = place_in(object);
    loops_[object.substr(place)].emplace(object.substr(0, place), description);
  }

  // As Manifest::outer, if the files leave no doubt and there is a description. Otherwise 0, which only a job with no
  // description around the object accepts.
  uint64_t around(const std::string& object) const {
    const auto digest_of = [](std::string_view text) { return digest(std::as_bytes(std::span(text))); };
    const std::string place = object.substr(place_in(object));
    uint64_t names = 0, descriptions = 0;
    for (size_t end = place.find(kStepInName); end != std::string::npos; end = place.find(kStepInName, end + 1)) {
      const auto loops = loops_.find(place.substr(0, end));
      if (loops == loops_.end() || loops->second.size() != 1) return 0;
      const auto& [name, description] = *loops->second.begin();
      names = mix(names, digest_of(name));
      if (!description.empty()) descriptions = mix(descriptions, digest_of(description));
    }
    return descriptions == 0 ? 0 : mix(names, descriptions);
  }

 private:
  static constexpr std::string_view kStepInName = ".step-";
  static size_t place_in(const std::string& object) {
    return std::min({object.find(".task-"), object.find(kStepInName), object.size()});
  }

  std::map<std::string, std::set<std::pair<std::string, std::string>>> loops_;  // names and descriptions, by place
};

// For a file system with no rename. The successor is whole before the old manifest goes, and is removed last.
void install_successor(const std::filesystem::path& object, const Manifest& manifest) {
  const auto write_anew = [](const Folder& folder, const std::string& name, ByteView bytes) {
    remove_file(folder, name);
    write_new_file(folder, name, {bytes});
  };
  const Folder folder = Folder::reach_own(object);
  write_anew(Folder::reach_own(member_folder(object, 0)), file_name(manifest.id, kMarkSuffix),
             encode_mark(manifest.label));
  write_anew(folder, file_name(manifest.id, kManifestSuffix), manifest.encode());
  remove_file(folder, file_name(manifest.id, kSuccessorSuffix));
  folder.sync();
}

// Those that a killed upgrade has left. One that is torn still has its old manifest. Returns whether there were any.
bool install_successors(const std::filesystem::path& object) {
  const std::vector<CheckpointId> ids = ids_among(list_privately(object), kSuccessorSuffix);
  if (ids.empty()) return false;
  const ObjectUse use(object);
  for (const CheckpointId& id : ids) {
    const std::string name = file_name(id, kSuccessorSuffix);
    if (const std::optional<Manifest> manifest = Manifest::decode(read_whole(open_if_there(object / name))))
      install_successor(object, *manifest);
    else
      remove_file(Folder::reach_own(object), name);
  }
  return true;
}

void replace_manifest(const std::filesystem::path& object, const Manifest& manifest) try {
  replace_file(member_folder(object, 0) / file_name(manifest.id, kMarkSuffix), encode_mark(manifest.label));
  replace_file(object / file_name(manifest.id, kManifestSuffix), manifest.encode());
} catch (const std::system_error& error) {
  if (const int reason = error.code().value(); reason != ENOSYS && reason != ENOTSUP && reason != EPERM) throw;
  write_new_file(Folder::reach_own(object), file_name(manifest.id, kSuccessorSuffix), {manifest.encode()});
  install_successor(object, manifest);
}

// The latest goes first, while the one before can still show which way the steps count.
void upgrade_manifests_of(const std::filesystem::path& object, const OuterLoops& loops) {
  const ObjectUse use(object);
  std::vector<OldManifest> found = old_manifests_in(object);
  std::vector<OldSave> saves;
  std::ranges::transform(found, std::back_inserter(saves), &OldManifest::save);
  for (auto& [manifest, save] : found) {
    manifest.label = manifest.owner.ranks.front() == kNoRank ? label_of_converted(manifest.id) : label_of(save, saves);
    if (!manifest.command.is_known()) manifest.outer = loops.around(object.stem());
    Folder::make_own(member_folder(object, 0));
    replace_manifest(object, manifest);
    fmt::print("{}: upgraded step {}\n", object.stem().c_str(), manifest.id.step);
  }
}

}  // namespace

bool upgrade_manifests(const std::filesystem::path& directory) {
  std::set<std::filesystem::path> waiting;
  OuterLoops loops;
  bool had_successors = false;
  for (const std::filesystem::path& object : object_folders_in(directory)) {
    had_successors |= install_successors(object);
    for (const OldManifest& old : old_manifests_in(object)) {
      waiting.insert(object);
      if (!old.manifest.command.is_known()) loops.add(object.stem(), old.manifest.owner.description);
    }
    for (const CheckpointId& id : Inventory::of(object).committed)
      if (const auto manifest = read_manifest(object, id); manifest && !manifest->command.is_known())
        loops.add(object.stem(), manifest->owner.description);
  }
  // A job that is in one loop may come back to another's files, so none changes if any is in use.
  for (const std::filesystem::path& object : waiting) const ObjectUse unused(object);
  for (const std::filesystem::path& object : waiting) upgrade_manifests_of(object, loops);
  return had_successors || !waiting.empty();
}

}  // namespace halyard::files
