#include "base/callers.h"

#include <linux/membarrier.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <memory>
#include <mutex>
#include <utility>

namespace halyard {
namespace {

std::mutex callers_mutex;
Caller* first_caller = nullptr;
unsigned callers_listed = 0;

void unlist_caller(void* caller) {
  const std::lock_guard lock(callers_mutex);
  for (Caller** link = &first_caller; *link; link = &(*link)->next) {
    if (*link != caller) continue;
    (*link)->is_listed = false;
    *link = (*link)->next;
    return;
  }
}

}  // namespace

// A key's destructor runs after those of thread_local objects, which may still make calls.
void list_this_caller() {
  static pthread_key_t key;
  static const bool has_key = pthread_key_create(&key, unlist_caller) == 0;
  if (!has_key || pthread_setspecific(key, &this_caller) != 0) return;
  const std::lock_guard lock(callers_mutex);
  this_caller.next = std::exchange(first_caller, &this_caller);
  this_caller.is_listed = true;
  this_caller.number = callers_listed++;
  this_caller.thread = gettid();
}

bool is_another_thread_inside_a_call() {
  const std::lock_guard lock(callers_mutex);
  if (first_caller == &this_caller && !this_caller.next) return false;
  // It stands in for a fence at the start of every call.
  if (syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL, 0, 0) != 0) usleep(1000);
  for (const Caller* caller = first_caller; caller; caller = caller->next)
    if (caller != &this_caller && caller->depth.load(std::memory_order_acquire) > 0) return true;
  return false;
}

bool await_calls_under_way(Time deadline) {
  if (!is_another_thread_inside_a_call()) return true;
  for (bool is_first_look = true; now() < deadline; is_first_look = false, usleep(1000)) {
    const std::lock_guard lock(callers_mutex);
    bool have_left = true;
    for (Caller* caller = first_caller; caller; caller = caller->next) {
      const bool is_inside = caller != &this_caller && caller->depth.load(std::memory_order_acquire) > 0;
      if (is_first_look || !is_inside) caller->may_be_in_old_call = is_inside;
      have_left &= !caller->may_be_in_old_call;
    }
    if (have_left) return true;
  }
  return false;
}

bool is_inside_a_call(pid_t thread) {
  const std::lock_guard lock(callers_mutex);
  for (const Caller* caller = first_caller; caller; caller = caller->next)
    if (caller->thread == thread) return caller->depth.load(std::memory_order_acquire) > 0;
  return false;
}

void forget_other_callers() {
  std::construct_at(&callers_mutex);
  this_caller.next = nullptr;
  this_caller.thread = gettid();
  first_caller = this_caller.is_listed ? &this_caller : nullptr;
}

}  // namespace halyard
