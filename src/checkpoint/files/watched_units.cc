#include "checkpoint/files/watched_units.h"

#include <dlfcn.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <condition_variable>
#include <map>
#include <mutex>
#include <set>

#include "checkpoint/files/open_log.h"

namespace halyard::checkpoint {
namespace {

// How each statement's arguments begin.
struct UnitStatement {
  static constexpr uint32_t kOutcome = 3;  // among the flags, and 0 after a success
  uint32_t flags;
  int32_t unit;
};

// It is never destroyed, since an exit handler may save.
struct WatchedUnits {
  std::mutex mutex;
  std::condition_variable released;
  std::map<int, int32_t> by_descriptor;
  std::map<int32_t, int> descriptors;
  std::multiset<int32_t> in_use;
  std::map<std::pair<dev_t, ino_t>, int> failed_writes;
  std::map<int32_t, bool> pipes;  // and whether the latest statement has written

  void forget(int32_t unit) {
    pipes.erase(unit);
    const auto known = descriptors.extract(unit);
    const auto entry = known ? by_descriptor.find(known.mapped()) : by_descriptor.end();
    if (entry != by_descriptor.end() && entry->second == unit) by_descriptor.erase(entry);
  }
};
WatchedUnits& watched_units() {
  static auto* const units = new WatchedUnits;
  return *units;
}

constinit std::atomic<bool> has_opened_a_pipe = false;

void note_transfer(const void* statement, bool writes) {
  const int32_t unit = static_cast<const UnitStatement*>(statement)->unit;
  WatchedUnits& units = watched_units();
  const std::lock_guard lock(units.mutex);
  if (const auto pipe = units.pipes.find(unit); pipe != units.pipes.end()) pipe->second = writes;
}

}  // namespace

void (*real_open_unit)(void*) = nullptr, (*real_close_unit)(void*) = nullptr;
void (*real_read_unit)(void*) = nullptr, (*real_write_unit)(void*) = nullptr;

void read_watched_unit(void* statement) {
  if (has_opened_a_pipe.load(std::memory_order_relaxed)) note_transfer(statement, false);  // the mutex orders the rest
  real_read_unit(statement);
}

void write_watched_unit(void* statement) {
  if (has_opened_a_pipe.load(std::memory_order_relaxed)) note_transfer(statement, true);  // the mutex orders the rest
  real_write_unit(statement);
}

void open_watched_unit(void* statement) {
  real_open_unit(statement);
  auto [flags, unit] = *static_cast<const UnitStatement*>(statement);
  if ((flags & UnitStatement::kOutcome) != 0) return;
  static const auto descriptor_of = reinterpret_cast<int32_t (*)(int32_t*)>(dlsym(RTLD_DEFAULT, "_gfortran_fnum_i4"));
  const int descriptor = descriptor_of ? descriptor_of(&unit) : -1;
  WatchedUnits& units = watched_units();
  const std::lock_guard lock(units.mutex);
  units.forget(unit);
  if (descriptor <= STDERR_FILENO) return;
  units.by_descriptor[descriptor] = unit, units.descriptors[unit] = descriptor;
  if (struct stat facts{}; fstat(descriptor, &facts) == 0 && S_ISFIFO(facts.st_mode))
    units.pipes[unit] = false, has_opened_a_pipe = true;
}

void close_watched_unit(void* statement) {
  const int32_t unit = static_cast<const UnitStatement*>(statement)->unit;
  WatchedUnits& units = watched_units();
  std::unique_lock lock(units.mutex);
  units.forget(unit);
  units.released.wait(lock, [&] { return !units.in_use.contains(unit); });
  lock.unlock();
  real_close_unit(statement);
}

ssize_t (*real_write_for_unit)(int, const void*, size_t) = nullptr;

ssize_t write_for_unit(int descriptor, const void* data, size_t bytes) {
  const ssize_t count = real_write_for_unit(descriptor, data, bytes);
  if (count >= 0 || errno == EINTR || descriptor <= STDERR_FILENO) return count;  // a signal's handler may print
  const int error = errno;
  if (struct stat facts{}; fstat(descriptor, &facts) == 0 && S_ISREG(facts.st_mode)) {
    if (open_log && facts.st_nlink > 0)
      log_at_descriptor({.how = FileEvent::How::kUnwritten, .device = facts.st_dev, .found = Stamp::of(facts)},
                        descriptor);
    const std::lock_guard lock(watched_units().mutex);
    watched_units().failed_writes[{facts.st_dev, facts.st_ino}] = error;
  }
  errno = error;
  return count;
}

int take_failed_unit_write(const struct stat& file) {
  const std::lock_guard lock(watched_units().mutex);
  const auto failed = watched_units().failed_writes.extract({file.st_dev, file.st_ino});
  return failed ? failed.mapped() : 0;
}

bool is_watched_unit(int descriptor) {
  const std::lock_guard lock(watched_units().mutex);
  return watched_units().by_descriptor.contains(descriptor);
}

bool is_pipe_that_a_unit_writes(int descriptor) {
  WatchedUnits& units = watched_units();
  const std::lock_guard lock(units.mutex);
  const auto unit = units.by_descriptor.find(descriptor);
  return unit != units.by_descriptor.end() && units.pipes.contains(unit->second) && units.pipes.at(unit->second);
}

void with_watched_unit(int descriptor, FunctionRef<void(int32_t unit)> use) {
  WatchedUnits& units = watched_units();
  std::unique_lock lock(units.mutex);
  const auto found = units.by_descriptor.find(descriptor);
  if (found == units.by_descriptor.end()) return;
  const auto held = units.in_use.insert(found->second);
  lock.unlock();
  use(*held);
  lock.lock();
  units.in_use.erase(held);
  units.released.notify_all();
}

}  // namespace halyard::checkpoint
