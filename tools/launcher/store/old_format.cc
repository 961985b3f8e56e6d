#include "launcher/store/old_format.h"

#include "archive/durable_files.h"
#include "archive/patience.h"
#include "launcher/store/blob.h"

namespace halyard::launcher::store {

bool has_old_format(const Fd& file) {
  const Bytes block = read_last_block(file).bytes;
  return archive::unseal(kFormat3Magic, block) || archive::unseal(kFormat4Magic, block);
}

std::vector<std::filesystem::path> files_in_folder(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> files;
  for (const std::string& name : list_privately(folder)) {
    if (name.starts_with(kFolderPrefix))
      std::ranges::move(files_in_folder(folder / name), std::back_inserter(files));
    else if (name.find("-step-") != std::string::npos && !name.ends_with(kUnfinishedEnding))
      files.push_back(folder / name);
  }
  return files;
}

void refuse_old_folder(const std::filesystem::path& folder) {
  for (const std::filesystem::path& path : files_in_folder(folder)) {
    count_operation();
    bool is_old = false;
    archive::if_possible([&] {
      const Fd file = archive::open_if_there(path);
      is_old = file && has_old_format(file);
    });
    if (is_old)
      throw OldFormat(fmt::format(
          "has checkpoints that are not in the format of this version of Halyard; to resume from them, run 'halyard "
          "checkpoint upgrade {}' there; to start afresh, give another --checkpoint-dir",
          folder.parent_path().c_str()));
  }
}

}  // namespace halyard::launcher::store
