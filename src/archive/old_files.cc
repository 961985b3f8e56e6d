#include "archive/old_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "archive/durable_files.h"
#include "archive/names.h"
#include "archive/patience.h"
#include "base/error.h"

namespace halyard::archive {
namespace {

// Any other file is the user's own.
bool is_named_as_old_file(const std::string& name) {
  return number_in(name, 0) != 0 && name.find("-step-") != std::string::npos &&
         (name.ends_with(".ckpt") || name.ends_with(".tmp") || name.ends_with(".left"));
}

bool is_another_users(const std::filesystem::path& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 && status.st_uid != geteuid();
}

// The old checkpoints that have been upgraded into that object's folder.
std::vector<std::string> upgraded_into(const std::filesystem::path& directory, const std::string& object) {
  std::vector<std::string> checkpoints;
  for (const std::string& name : list_privately(object_folder(directory, object)))
    if (name.starts_with(kUpgradedPrefix)) checkpoints.push_back(name.substr(kUpgradedPrefix.size()));
  return checkpoints;
}

void refuse_old_inner_files(const std::filesystem::path& directory, const std::string& object, bool has_name_of_outer) {
  const std::string bare = object.substr(0, object.find(".step-"));
  if (bare == object) return;
  std::vector<std::string> checkpoints = upgraded_into(directory, bare);
  for (const OldFile& file : old_files_of(directory, bare, 0))
    if (file.is_finished()) checkpoints.push_back(file.checkpoint());
  const auto may_be_its_own = [&](const std::string& checkpoint) {
    return !has_name_of_outer || std::ranges::count(checkpoint, '-') == 3;  // format 1 has SEQUENCE-TOKEN-step-STEP
  };
  if (std::ranges::none_of(checkpoints, may_be_its_own) || !upgraded_into(directory, object).empty()) return;
  fail(HALYARD_MISMATCH,
       "the inner loop's checkpoints '{0}' in {1} have format 1 or 2, which does not say the outer loop's step; to "
       "repeat this inner loop, remove the folders {0}.0, {0}.1 and so on, and {0}.checkpoints; if they are of this "
       "step, upgrade them, and rename that last folder to {2}.checkpoints instead of removing it",
       bare, directory.c_str(), object);
}

}  // namespace

bool is_old_manifest(ByteView bytes) {
  return length_of_block(kOldManifestMagic, bytes) == bytes.size() && unseal(kOldManifestMagic, bytes);
}

bool has_old_manifests(const std::filesystem::path& object) {
  return std::ranges::any_of(ids_among(list_privately(object), kManifestSuffix), [&](const CheckpointId& id) {
    const Fd file = open_if_there(object / file_name(id, kManifestSuffix));
    return file && is_old_manifest(read_whole(file));
  });
}

bool OldFile::is_upgraded_in(const std::filesystem::path& directory) const {
  return static_cast<bool>(open_if_there(object_folder(directory, object) / name_of_note()));
}

std::vector<OldFile> old_files_of(const std::filesystem::path& directory, const std::string& object, int member) {
  const std::filesystem::path folder = directory / fmt::format("{}.{}", object, member);
  std::vector<OldFile> files;
  for (const std::string& name : list_privately(folder))
    if (is_named_as_old_file(name)) files.push_back({folder / name, object, member});
  return files;
}

std::vector<OldFile> old_files_in(const std::filesystem::path& directory, bool skips_other_users) try {
  std::vector<OldFile> files;
  for (const std::string& name : names_in(directory)) {
    const size_t dot = name.rfind('.');
    if (dot == std::string::npos) continue;
    const auto member = static_cast<int>(number_in(name.substr(dot + 1), 0));
    if (member < 0 || std::to_string(member) != name.substr(dot + 1)) continue;
    try {
      std::ranges::move(old_files_of(directory, name.substr(0, dot), member), std::back_inserter(files));
    } catch (const std::system_error& error) {
      if (!skips_other_users || error.code().value() != EACCES || !is_another_users(directory / name)) throw;
    }
  }
  return files;
} catch (const std::system_error& error) {
  if (shows_absence(error)) return {};
  throw;
}

void refuse_old_files(const std::filesystem::path& directory, const std::string& object, int member,
                      bool has_name_of_outer) {
  bool has_manifests = false;  // a restore reports one that cannot be read, if it needs it
  if (member == 0) if_possible([&] { has_manifests = has_old_manifests(object_folder(directory, object)); });
  if (has_manifests)
    fail(HALYARD_MISMATCH,
         "the checkpoints named '{0}' in {1} are not in the format of this version of Halyard; to resume from them, "
         "run 'halyard checkpoint upgrade {1}'; to start afresh, give another directory",
         object, directory.c_str());
  for (const OldFile& file : old_files_of(directory, object, member))
    if (file.is_finished() && !file.is_upgraded_in(directory))
      fail(HALYARD_MISMATCH,
           "the checkpoint {} is not in the format of this version of Halyard; to resume from it, run 'halyard "
           "checkpoint upgrade {}', which keeps the old files; to start afresh, give another directory",
           file.path.c_str(), directory.c_str());
  if (member == 0) refuse_old_inner_files(directory, object, has_name_of_outer);
}

void refuse_old_local_files(const std::filesystem::path& directory) {
  for (const OldFile& file : old_files_in(directory, true))
    if (file.is_finished())
      fail(HALYARD_MISMATCH,
           "the checkpoint {} is not in the format of this version of Halyard, so give another --checkpoint-dir; to "
           "resume from it, also run 'halyard checkpoint upgrade {}' with copies of the other hosts' directories, and "
           "give the result to the program as its checkpoints' directory",
           file.path.c_str(), directory.c_str());
}

}  // namespace halyard::archive
