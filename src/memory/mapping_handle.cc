#include "memory/mapping_handle.h"

#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>

#include "base/proc.h"

namespace halyard {
namespace {

// The headers before Linux 5.19 lack some of these.
constexpr int kUserModeOnly = 1;  // needs no privilege; a system call that meets a blocked page fails with EFAULT
constexpr uint64_t kMinorFaultsInSharedMemory = 1 << 10;
constexpr uint64_t kWriteProtectionInSharedMemory = 1 << 12;
constexpr uint64_t kRegisterMinorFaults = 1 << 2;

Fd open_userfaultfd() {
  Fd faults(static_cast<int>(syscall(SYS_userfaultfd, O_CLOEXEC | O_NONBLOCK | kUserModeOnly)));
  uffdio_api api{.api = UFFD_API, .features = kMinorFaultsInSharedMemory | kWriteProtectionInSharedMemory};
  return faults && ioctl(faults.get(), UFFDIO_API, &api) == 0 ? std::move(faults) : Fd();
}

bool write_protect(const Fd& faults, uint64_t address, size_t bytes) {
  uffdio_writeprotect request{{address, bytes}, UFFDIO_WRITEPROTECT_MODE_WP};
  return ioctl(faults.get(), UFFDIO_WRITEPROTECT, &request) == 0;
}

}  // namespace

MappingHandle MappingHandle::of_this_process() {
  if (is_under_valgrind()) return {};  // it knows neither call
  Fd faults = open_userfaultfd();
  return MappingHandle(faults ? std::move(faults) : Fd(static_cast<int>(syscall(SYS_pidfd_open, getpid(), 0))));
}

// Registering blocks each page that the writer has not yet touched, and the rest are then protected. Protecting the
// holes too would fill 2 MiB of page tables for each GiB.
bool MappingHandle::cut_off(uint64_t address, const Fd& file, size_t offset, size_t bytes) const {
  uffdio_register request{.range = {address, bytes},
                          .mode = UFFDIO_REGISTER_MODE_MISSING | kRegisterMinorFaults | UFFDIO_REGISTER_MODE_WP};
  if (ioctl(descriptor_.get(), UFFDIO_REGISTER, &request) != 0) return has_exited(address);
  bool is_protected = true;
  for_each_extent(file.get(), offset, bytes, [&](size_t at, size_t length) {
    // ENOENT: the writer has just replaced the mapping itself.
    is_protected &= write_protect(descriptor_, address + at, length) || errno == ENOENT || errno == ESRCH;
  });
  return is_protected;
}

void MappingHandle::unblock(uint64_t address, size_t bytes) const {
  uffdio_range range{address, bytes};
  ioctl(descriptor_.get(), UFFDIO_UNREGISTER, &range);
  ioctl(descriptor_.get(), UFFDIO_WAKE, &range);  // the threads that blocked in a mapping which is now gone
}

// A userfaultfd is readable too, while a thread is blocked. It is the kind that tries to read a request.
bool MappingHandle::has_exited(uint64_t address) const {
  pollfd exited{descriptor_.get(), POLLIN, 0};
  const bool is_pidfd = ioctl(descriptor_.get(), UFFDIO_WAKE, nullptr) != 0 && errno != EFAULT;
  if (!is_pidfd) return !write_protect(descriptor_, address, getpagesize()) && errno == ESRCH;
  return poll(&exited, 1, 0) == 1 && (exited.revents & POLLIN) != 0;
}

}  // namespace halyard
