#include "base/handles.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>

#include "base/error.h"

namespace halyard {

Fd::~Fd() {
  if (descriptor_ >= 0) close(descriptor_);
}

Fd Fd::checked(long result, const char* doing) {
  if (result < 0) fail_errno(doing);
  return Fd(static_cast<int>(result));
}

Fd make_memory_file(const char* name, size_t bytes) {
  // The kernel would not return an error, but kill the process.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < bytes)
    fail(HALYARD_NO_RESOURCES, "cannot make {} bytes of shared memory; raise the limit with ulimit -f", bytes);
  Fd file = Fd::checked(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "create shared memory");
  if (ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) fail_errno("size shared memory");
  fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW);
  return file;
}

Mapping::Mapping(const Fd& file, Access access, size_t alignment, size_t aligned_offset) {
  struct stat facts {};
  if (fstat(file.get(), &facts) != 0) fail_errno("measure shared memory");
  const auto size = static_cast<size_t>(facts.st_size);
  const size_t pages = round_up(size, getpagesize());

  void* room = mmap(nullptr, pages + alignment, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (room == MAP_FAILED)
    fail(HALYARD_NO_RESOURCES,
         "cannot reserve {} bytes of addresses for shared memory; raise the limit with ulimit -v, or lower "
         "HALYARD_HEAP_SIZE",
         size);
  const auto start = reinterpret_cast<uintptr_t>(room) + aligned_offset;
  const size_t before = alignment ? round_up(start, alignment) - start : 0;
  std::byte* place = static_cast<std::byte*>(room) + before;
  if (before) munmap(room, before);
  if (alignment > before) munmap(place + pages, alignment - before);

  const int protection = access == Access::kRead ? PROT_READ : PROT_READ | PROT_WRITE;
  if (mmap(place, size, protection, MAP_SHARED | MAP_FIXED, file.get(), 0) == MAP_FAILED) {
    munmap(place, pages);
    fail_errno("map shared memory");
  }
  bytes_ = {place, size};
}

Mapping::~Mapping() {
  if (bytes_.data()) munmap(bytes_.data(), bytes_.size());
}

sigset_t block_signals() {
  sigset_t all;
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  return before;
}

void restore_signals(const sigset_t& mask) { pthread_sigmask(SIG_SETMASK, &mask, nullptr); }

std::jthread start_thread(const char* name, std::function<void()> body) {
  const SignalsBlocked blocked;  // a new thread inherits its maker's mask
  return std::jthread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    body();
  });
}

// Since Linux 6.12 a thread that asks for shorter turns gets them sooner. Its share stays the same, so it needs no
// privilege. Older kernels ignore the request.
void ask_for_prompt_wakeups() {
  struct {  // the kernel's sched_attr, which the C library lacks
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t turn_ns, deadline, period;
  } manner{};
  if (syscall(SYS_sched_getattr, 0, &manner, sizeof manner, 0) != 0 || manner.policy != SCHED_OTHER) return;
  manner.turn_ns = 100'000;  // the least allowed
  syscall(SYS_sched_setattr, 0, &manner, 0);
}

}  // namespace halyard
