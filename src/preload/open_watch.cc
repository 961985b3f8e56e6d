// Preloaded into the programs that a rank starts, so that it hears of the files which they open for writing.
// The rank loads it too, to hear of the libraries that it loads later.
#include <dlfcn.h>

#include <atomic>
#include <cstdlib>

#include "checkpoint/files/exec_calls.h"

namespace halyard::checkpoint {
namespace {

constinit OpenLog ranks_log;
constinit std::atomic<void (*)()> load_watcher = nullptr;

[[gnu::constructor]] void find_log() {
  char* at = std::getenv(OpenLog::kVariable);
  if (!at) return;
  ranks_log.rank_process = std::strtoul(at, &at, 10);
  ranks_log.descriptor = static_cast<int>(std::strtoul(at, &at, 10));
  ranks_log.inode = std::strtoull(at, &at, 10);
}

void seen(int descriptor, Opening::How how) {
  if (ranks_log.descriptor < 0) return;
  if (how == Opening::How::kWritableOrNew) how = Opening::How::kWritable;
  if (is_reader_of_stale_file(descriptor, how)) how = Opening::How::kReadTooSoon;
  if (how != Opening::How::kRead) with_opening(descriptor, how, [](const auto& entry) { ranks_log.add(entry); });
}

const OpenLog* current_log() { return ranks_log.descriptor < 0 ? nullptr : &ranks_log; }

int for_child(bool has_32_bits, char* const* given, auto use) {
  return has_32_bits ? without_preloaded_library(given, use) : use(given);
}

}  // namespace

extern "C" [[gnu::visibility("default")]] void halyard_watch_on_load(void (*watcher)()) { load_watcher = watcher; }

// The C library's start-up code in each shared object calls this if any defines it, after relocation and before the
// constructors. It is meant for gprof, and a program that is built for that has its own.
[[gnu::visibility("default")]] void on_load() __asm__("__gmon_start__");
void on_load() {
  if (void (*const watcher)() = load_watcher) watcher();
}

// Another library's constructor may call before ours has run.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define DEFINE_CALL(Result, name, parameters, expression)                                  \
  [[gnu::visibility("default")]] Result watched_##name parameters __asm__(#name);          \
  Result watched_##name parameters {                                                       \
    static constinit void* known = nullptr;                                                \
    void* next = __atomic_load_n(&known, __ATOMIC_RELAXED);                                \
    if (!next) __atomic_store_n(&known, next = dlsym(RTLD_NEXT, #name), __ATOMIC_RELAXED); \
    const auto real = reinterpret_cast<Result(*) parameters>(next);                        \
    return expression;                                                                     \
  }
// NOLINTEND(bugprone-macro-parentheses)
HALYARD_OPEN_CALLS(DEFINE_CALL)
HALYARD_EXEC_CALLS(DEFINE_CALL)

}  // namespace halyard::checkpoint
