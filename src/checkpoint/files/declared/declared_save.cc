#include "checkpoint/files/declared/declared_save.h"

#include <algorithm>

namespace halyard::checkpoint {

int SyncedFile::sync() {
  const std::lock_guard lock(mutex_);
  try {
    sync_data(file_);
    if (!is_name_synced_) sync_folder(folder_);
    is_name_synced_ = true;
  } catch (const std::system_error& error) {
    error_ = error.code().value();
  }
  return error_;
}

void DeclaredSave::complete(Progress progress) try {
  const std::vector<Open> files = std::exchange(open, {});
  // With all under way at once, one commit of a journal serves them all.
  for (const Open& file : files) file.contents->begin_sync();
  for (const std::shared_ptr<SyncedFile>& file : std::exchange(others, {})) {
    error = std::max(error, file->sync());
    progress();
  }
  for (const std::string& folder : folders) sync_folder(folder);
  std::set<std::string> synced_folders = folders;
  for (const Open& file : files) {
    Prefix& noted = notes.files.at(file.name).bytes;
    file.contents->sync(noted.length, folder_of_name(file.name), synced_folders);
    file.contents->remove_sources_within(noted.length, progress);
    const std::optional<Prefix> bytes = file.contents->prefix(noted.length, progress);
    // It has been emptied just now, and a restore would refuse it. The next save finds that out, and notes the doubt.
    if (!bytes && !file.is_in_doubt) error = EIO;
    noted = bytes.value_or(noted);
  }
} catch (const std::system_error& failure) {
  error = failure.code().value();
}

}  // namespace halyard::checkpoint
