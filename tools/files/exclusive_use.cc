#include "files/exclusive_use.h"

#include <fcntl.h>
#include <sys/file.h>

#include <random>

#include "base/digest.h"
#include "base/error.h"
#include "launcher/store/store_file.h"

namespace halyard::files {

ObjectUse::ObjectUse(const std::filesystem::path& folder) try
    : holder_(mix(std::random_device()(), std::random_device()())), claim_(folder, holder_, 0) {
} catch (const archive::Claim::InUse&) {
  fail(HALYARD_NO_RESOURCES, "a job is using the checkpoints named '{}' in {}, or another command is; end it first",
       folder.stem().c_str(), folder.parent_path().c_str());
}

// A launcher that starts meanwhile may take a folder over before it is locked here, and so give it another name.
DiskUse::DiskUse(const std::filesystem::path& directory) {
  const auto folders = [&] {
    std::vector<std::string> names = names_in(directory);
    std::erase_if(names, [&](const std::string& name) {
      return !name.starts_with(launcher::store::kFolderPrefix) || !is_directory(directory / name);
    });
    std::ranges::sort(names);
    return names;
  };
  const auto lock = [&](const std::string& name) {
    const Fd& file =
        locks_.emplace_back(open_privately(directory / name / launcher::store::kLockName, O_RDWR | O_CREAT));
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) return true;
    if (errno != EWOULDBLOCK) require_success(-1);
    return false;
  };
  if (const std::vector<std::string> found = folders(); !std::ranges::all_of(found, lock) || folders() != found)
    fail(HALYARD_NO_RESOURCES, "a job is using {} as its --checkpoint-dir, or another command is; end it first",
         directory.c_str());
}

}  // namespace halyard::files
