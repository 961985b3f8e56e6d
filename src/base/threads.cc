#include "base/threads.h"

#include <link.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <system_error>
#include <tuple>

#include "base/assert.h"
#include "base/bytes.h"

namespace halyard {
namespace {

constexpr size_t kLeastStackBytes = 2 * kMiB;  // what glibc gives under `ulimit -s unlimited`

// The C library takes this much out of each thread's stack, for such things as OpenMP's threadprivate arrays.
size_t count_thread_local_bytes() {
  const auto add = [](dl_phdr_info* object, size_t, void* total) {
    for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum))
      if (segment.p_type == PT_TLS) *static_cast<size_t*>(total) += segment.p_memsz + 2 * segment.p_align;
    return 0;
  };
  size_t total = 0;
  dl_iterate_phdr(add, &total);
  return total;
}

struct ThreadStart {
  const char* name;
  std::function<void()> body;
};

void* run_thread(void* given) {
  const std::unique_ptr<ThreadStart> start(static_cast<ThreadStart*>(given));
  pthread_setname_np(pthread_self(), start->name);
  start->body();
  return nullptr;
}

}  // namespace

sigset_t block_signals() {
  sigset_t all;
  sigset_t before{};
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);
  return before;
}

void restore_signals(const sigset_t& mask) { pthread_sigmask(SIG_SETMASK, &mask, nullptr); }

Thread& Thread::operator=(Thread&& other) noexcept {
  if (joinable()) join();
  handle_ = std::exchange(other.handle_, {});
  return *this;
}

Thread::~Thread() {
  if (joinable()) join();
}

pthread_t Thread::release() {
  HALYARD_ASSERT(handle_.has_value());
  return *std::exchange(handle_, {});
}

Thread start_thread(const char* name, std::function<void()> body) {
  static const size_t thread_local_bytes = count_thread_local_bytes();  // libraries that come later take none
  auto start = std::make_unique<ThreadStart>(ThreadStart{name, std::move(body)});
  pthread_attr_t attributes;
  size_t default_bytes = 0;
  pthread_attr_init(&attributes);
  pthread_attr_getstacksize(&attributes, &default_bytes);
  pthread_attr_setstacksize(&attributes, std::max(default_bytes, kLeastStackBytes) + thread_local_bytes);

  const SignalsBlocked blocked;  // a new thread inherits its creator's mask
  pthread_t handle{};
  const int error = pthread_create(&handle, &attributes, run_thread, start.get());
  pthread_attr_destroy(&attributes);
  if (error != 0) throw std::system_error(error, std::generic_category());
  std::ignore = start.release();     // the thread owns it
  pthread_setname_np(handle, name);  // or it would pass for the program's until it has had a core
  return Thread(handle);
}

Duration thread_processor_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Since Linux 6.12 a thread that asks for shorter time slices is scheduled sooner. Its share of the core stays the
// same, so it needs no privilege. Older kernels ignore the request.
void ask_for_prompt_wakeups() {
  struct {  // the kernel's sched_attr, which the C library lacks
    uint32_t size, policy;
    uint64_t flags;
    int32_t nice;
    uint32_t priority;
    uint64_t slice_ns, deadline, period;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 || attributes.policy != SCHED_OTHER) return;
  attributes.slice_ns = 100'000;  // the least allowed
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace halyard
