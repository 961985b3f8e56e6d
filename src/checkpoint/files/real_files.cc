#include "checkpoint/files/real_files.h"

#include <fstream>

#include "base/digest.h"
#include "base/handles.h"
#include "checkpoint/files/flush.h"
#include "checkpoint/files/open_log.h"
#include "checkpoint/session/thresholds.h"

namespace halyard::checkpoint {
namespace {

int64_t grain_of(const Stamp& stamp) {
  return Duration(stamp.has_whole_seconds() ? kCoarsestFileTime : kFileTimeTick).count();
}

uint64_t number_of_kernel() {
  std::string boot;
  std::getline(std::ifstream("/proc/sys/kernel/random/boot_id"), boot);
  return digest(std::as_bytes(std::span(boot)));
}

}  // namespace

Disk Disks::of(const std::string& name) {
  const std::string path = path_of_file(name), folder = path.substr(0, std::max<size_t>(path.rfind('/'), 1));
  if (const auto known = by_folder_.find(folder); known != by_folder_.end()) return known->second;
  const struct stat facts = facts_of_file(folder);
  if (facts.st_ino == 0 && folder != path) return by_folder_[folder] = of(folder);
  static const uint64_t kernel = number_of_kernel();
  return by_folder_[folder] = {local_machine_of(folder) == 0 ? 0 : mix(kernel, facts.st_dev) | 1, facts.st_ino};
}

int64_t file_time() {
  timespec time{};
  syscall(SYS_clock_gettime, CLOCK_REALTIME_COARSE, &time);
  return nanoseconds_of(time);
}

uint64_t number_of_boot() {
  struct stat clocks {};
  stat("/proc/self/ns/time", &clocks);
  return mix(number_of_kernel(), clocks.st_ino, this_machine()) | 1;
}

// To close a file that the program has open would drop its locks.
uint64_t RealFiles::digest_of(const std::string& name) {
  const struct stat facts = facts_of_file(name);
  if (std::cmp_greater(facts.st_size, kLongestDigestedFile) || is_open_here(facts)) return 0;
  const Fd file(open(path_of_file(name).c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  Bytes block(std::min<uint64_t>(facts.st_size + 1, kFileBlockBytes));
  uint64_t sum = 0;
  for (ssize_t bytes = 0; (bytes = read(file.get(), block.data(), block.size())) != 0;) {
    if (bytes < 0) return 0;
    sum = mix(sum, digest(ByteView(block).first(bytes)));
  }
  return sum | 1;
}

// To write a long file whole takes longer than a fine date's grain.
bool RealFiles::is_settled(const std::string& name, const Stamp& stamp, int64_t seen_at, int64_t at) {
  if (at - seen_at > grain_of(stamp) || (stamp.length > kLongestDigestedFile && !stamp.has_whole_seconds()))
    return true;
  const int64_t age = file_time() - (steady_time() - at) - stamp.changed_at;
  return age > (machine_of(name) != 0 ? grain_of(stamp) : Duration(kAgeOfAnOldInput).count());
}

bool RealFiles::is_older_than(const std::string& name, const Stamp& stamp, const WorkStart& start) {
  return start.machine != 0 && stamp.changed_at + (stamp.has_whole_seconds() ? grain_of(stamp) : 0) < start.time &&
         machine_of(name) == start.machine;
}

uint64_t RealFiles::machine_of(const std::string& name) {
  if (machines_.size() > kMostNotedFiles) machines_.clear();
  const auto [known, is_new] = machines_.try_emplace(name.substr(0, name.rfind('/') + 1));
  if (is_new) known->second = local_machine_of(known->first);
  return known->second;
}

// A host may export its disk to the others.
bool RealFiles::is_elsewhere(const WatchNote& note, const Stamp& found) {
  return is_on_another_machine(note.machine) && found.inode != note.stamp.inode;
}

int64_t RealFiles::steady_time() { return checkpoint::steady_time(); }

}  // namespace halyard::checkpoint
