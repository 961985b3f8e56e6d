// Preloaded into the programs that a rank starts, so that it hears of the files which they open for writing.
#include <dlfcn.h>

#include <cstdlib>

#include "checkpoint/files/open_calls.h"

namespace halyard::checkpoint {
namespace {

constinit OpenLog ranks_log;

[[gnu::constructor]] void find_log() {
  char* at = std::getenv(OpenLog::kVariable);
  if (!at) return;
  ranks_log.rank_process = std::strtoul(at, &at, 10);
  ranks_log.descriptor = static_cast<int>(std::strtoul(at, &at, 10));
  ranks_log.inode = std::strtoull(at, &at, 10);
}

void seen(int descriptor, Opening::How how) {
  if (ranks_log.descriptor < 0) return;
  if (is_reader_of_stale_file(descriptor, how)) how = Opening::How::kReadTooSoon;
  if (how != Opening::How::kRead) with_opening(descriptor, how, [](const auto& entry) { ranks_log.add(entry); });
}

}  // namespace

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

}  // namespace halyard::checkpoint
