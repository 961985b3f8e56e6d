#include "shmem/flusher.h"

#include <pthread.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <chrono>
#include <cstdio>

#include "shmem/exit.h"
#include "shmem/failure.h"
#include "shmem/private_calls.h"
#include "shmem/thresholds.h"

namespace halyard::shmem {
namespace {

constexpr uint64_t kSeal = 0x9d3f'61c8'a7e2'045b;

// A call of the library's would count as the program's own in `halyard why`. The kernel reads the word if it is allowed
// to, since a program that owns the job may have unmapped it with halyard_finalize. Anything may then be mapped there,
// so the word counts only while the seal follows it.
uint64_t read_notice(uint64_t* word) {
  std::array<uint64_t, 2> values{};
  const iovec to{values.data(), sizeof values}, from{word, sizeof values};
  if (syscall(SYS_process_vm_readv, gettid(), &to, 1, &from, 1, 0) < 0 && errno != EFAULT &&
      halyard_is_symmetric(word, sizeof values) == HALYARD_OK)
    values = {__atomic_load_n(&word[0], __ATOMIC_RELAXED), __atomic_load_n(&word[1], __ATOMIC_RELAXED)};
  return values[1] == kSeal ? values[0] : 0;
}

}  // namespace

pthread_t start_own_thread(const char* name, const std::function<void()>& body) {
  pthread_t thread{};
  if (halyard_private_start_thread(name, &body, &thread) != HALYARD_OK)
    fatal("OpenSHMEM cannot start a thread: %s", halyard_last_error()->message);
  return thread;
}

void Flusher::start(uint64_t* notice) {
  const std::lock_guard lock(thread_mutex_);
  is_stopped_ = false;
  notice[1] = kSeal;
  thread_ = start_own_thread("halyard-flush", [this, notice] { run(notice); });
}

void Flusher::stop() {
  const std::lock_guard thread_lock(thread_mutex_);
  if (!thread_) return;
  std::unique_lock lock(mutex_);
  is_stopped_ = true;
  lock.unlock();
  stopped_.notify_one();
  pthread_join(*thread_, nullptr);
  thread_.reset();
}

// It polls, because a thread that slept in a wait would be woken by every write to this PE.
void Flusher::run(uint64_t* notice) {
  std::unique_lock lock(mutex_);
  uint64_t outlived_ns = 0;
  while (!stopped_.wait_for(lock, std::chrono::nanoseconds(kLookForGlobalExitNs), [&] { return is_stopped_; })) {
    const uint64_t value = read_notice(notice);
    if (value == 0) continue;
    halyard_private_flush_streams();
    if (outlived_ns == 0) confirm_flush(value);
    outlived_ns += kLookForGlobalExitNs;
    if (outlived_ns >= kOutliveGlobalExitNs && !is_exiting_globally()) _exit(static_cast<int>(value));
  }
}

}  // namespace halyard::shmem
