#include "archive/gated_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstddef>
#include <cstring>

#include "archive/patience.h"
#include "base/digest.h"
#include "base/proc.h"

namespace halyard::archive {

// A bind mount may have the same device as what lies under it.
uint64_t nearest_mount(std::filesystem::path folder) {
  struct statx status {};
  while (statx(AT_FDCWD, folder.c_str(), 0, STATX_MNT_ID, &status) != 0) {
    if ((errno != ENOENT && errno != ENOTDIR) || !folder.has_relative_path()) require_success(-1);
    folder = folder.parent_path();
  }
  uint64_t mount = 0;  // stx_mnt_id, which older headers have no name for
  std::memcpy(&mount, reinterpret_cast<const char*>(&status) + offsetof(struct statx, stx_dev_minor) + sizeof(uint32_t),
              sizeof mount);
  if ((status.stx_mask & STATX_MNT_ID) == 0) mount = mount_id_of(folder.c_str());  // before Linux 5.8
  return mix(status.stx_dev_major, status.stx_dev_minor, mount);
}

void throw_superseded() {
  throw std::system_error(EBUSY, std::generic_category(), "a later incarnation or another job has taken it over");
}

void GatedFolder::require_no_successor(std::span<const std::string> names) const {
  for (const Ticket& other : Ticket::among(names, kGate))
    if (other > writer_ || other.is_later_incarnation_of(writer_)) throw_superseded();
}

// Of two writers that enter at once, at least one sees the other's gate, since each looks after it has made its own.
void GatedFolder::enter(const Ticket& writer) {
  writer_ = writer;
  const Folder folder = Folder::make_own(path_);
  mount_ = nearest_mount(path_);
  const auto remove_gate = [&](const Ticket& whose) {
    if (unlinkat(folder.get(), whose.name(kGate).c_str(), AT_REMOVEDIR) != 0 && errno != ENOENT) require_success(-1);
  };
  require_no_successor(folder.own_names());
  const bool is_made = mkdirat(folder.get(), writer_.name(kGate).c_str(), 0700) == 0 || errno == EEXIST;
  if (!is_made && errno != ENOSPC && errno != EDQUOT) require_success(-1);
  const bool has_trace = is_made || if_possible([&] { make_empty_file(folder, writer_.name(kNoGate)); });
  const std::vector<std::string> names = folder.own_names();
  try {
    require_no_successor(names);
  } catch (const std::system_error&) {
    remove_gate(writer_);
    throw;
  }
  for (const Ticket& other : Ticket::among(names, kGate))
    if (other != writer_) remove_gate(other);
  for (const Ticket& other : Ticket::among(names, kNoGate))
    if (has_trace && (other < writer_ || (is_made && other == writer_))) remove_file(folder, other.name(kNoGate));
}

bool GatedFolder::has_gate() {
  if (struct stat status{}; stat((path_ / writer_.name(kGate)).c_str(), &status) == 0) {
    mount_ = nearest_mount(path_);  // a file system that is mounted again may get another number
    return true;
  }
  // Under a bare mount point the files would lie where no later job looks.
  if (nearest_mount(path_) != mount_)
    throw std::system_error(ENODEV, std::generic_category(), "its file system has been unmounted");
  require_no_successor(list_privately(path_));
  return false;
}

void GatedFolder::write(const std::string& name, ByteView contents) const try {
  write_new_file(Folder::reach_own(path_), through_gate(name), {contents});
} catch (const std::system_error& error) {
  if (shows_absence(error)) require_no_successor(list_privately(path_));
  throw;
}

void GatedFolder::sync(const std::string& name) const {
  const Folder folder = Folder::reach_own(path_);
  require_success(fsync(folder.open(name, O_RDONLY).get()));
  folder.sync();
}

void GatedFolder::remove(const std::string& name) const { remove_file(Folder::reach_own(path_), through_gate(name)); }

}  // namespace halyard::archive
