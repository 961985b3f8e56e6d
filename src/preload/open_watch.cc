// Preloaded into the programs that a rank starts, so that it hears of their files. The rank loads it too, to hear of
// the libraries that it loads later. It asks for no version of any function, so a program may bring any C library.
#include <dlfcn.h>
#include <sys/shm.h>

#include "checkpoint/files/exec_calls.h"
#include "checkpoint/files/move_calls.h"

namespace halyard::checkpoint {
namespace {

constinit std::atomic<void (*)()> load_watcher = nullptr;

int for_child(bool has_32_bits, char* const* given, auto use) {
  return has_32_bits ? without_preloaded_library(given, use) : use(given);
}

// For a call that this program's C library lacks, and that it has found here by a weak reference.
long absent_call() {
  errno = ENOSYS;
  return -1;
}

// Another library's constructor may call before ours has run.
void* next_of(void** known, const char* name) {
  void* next = __atomic_load_n(known, __ATOMIC_RELAXED);
  if (next) return next;
  next = dlsym(RTLD_NEXT, name);
  if (!next) next = reinterpret_cast<void*>(absent_call);
  __atomic_store_n(known, next, __ATOMIC_RELAXED);
  return next;
}

// strtoull has other names in later C libraries.
uint64_t take_number(const char*& at) {
  uint64_t number = 0;
  for (; *at >= '0' && *at <= '9'; ++at) number = 10 * number + (*at - '0');
  at += *at == ' ';
  return number;
}

// The number may be another's by now, or in another namespace.
OpenLog* find_log() {
  const char* at = std::getenv(OpenLog::kVariable);
  if (!at) return nullptr;
  void* const memory = shmat(static_cast<int>(take_number(at)), nullptr, 0);
  if (reinterpret_cast<intptr_t>(memory) == -1) return nullptr;
  if (static_cast<OpenLog*>(memory)->token == take_number(at)) return static_cast<OpenLog*>(memory);
  shmdt(memory);
  return nullptr;
}

// As from posix_spawn, which opens them where no hook sees it.
void log_inherited_files() {
  constexpr int kMostRedirected = 10;
  for (int descriptor = 0; descriptor < kMostRedirected; ++descriptor) {
    const int flags = static_cast<int>(syscall(SYS_fcntl, descriptor, F_GETFL));
    if (flags < 0 || (flags & O_PATH) != 0) continue;
    struct stat facts {};
    const bool is_emptied =
        (flags & (O_ACCMODE | O_APPEND)) == O_WRONLY && facts_of_descriptor(descriptor, &facts) && facts.st_size == 0;
    Opening(AT_FDCWD, nullptr, flags | (is_emptied ? O_TRUNC : 0)).log_untracked(descriptor);
  }
}

}  // namespace

extern "C" [[gnu::visibility("default")]] void halyard_watch_on_load(void (*watcher)()) { load_watcher = watcher; }

// The C library's start-up code in each shared object calls this if any defines it, after relocation and before the
// constructors. It is meant for gprof, and a program that is built for that has its own.
[[gnu::visibility("default")]] void on_load() __asm__("__gmon_start__");
void on_load() {
  if (void (*const watcher)() = load_watcher) watcher();
}

// NOLINTBEGIN(bugprone-macro-parentheses)
#define DEFINE_CALL(Result, name, parameters, expression)                                                    \
  static constinit void* next_##name = nullptr;                                                              \
  [[gnu::visibility("default")]] Result watched_##name parameters __asm__(#name);                            \
  Result watched_##name parameters {                                                                         \
    [[maybe_unused]] const auto real = reinterpret_cast<Result(*) parameters>(next_of(&next_##name, #name)); \
    [[maybe_unused]] va_list rest;                                                                           \
    return expression;                                                                                       \
  }
#define FIND_CALL(Result, name, ...) next_of(&next_##name, #name);
// NOLINTEND(bugprone-macro-parentheses)
HALYARD_OPEN_CALLS(DEFINE_CALL)
HALYARD_MOVE_CALLS(DEFINE_CALL)
HALYARD_DESCRIPTOR_CALLS(DEFINE_CALL)
HALYARD_EXEC_CALLS(DEFINE_CALL)

// The first call of any may be in a signal handler, where dlsym is not safe.
[[gnu::constructor]] static void begin() {
  const KeptErrno kept;
  HALYARD_OPEN_CALLS(FIND_CALL)
  HALYARD_MOVE_CALLS(FIND_CALL)
  HALYARD_DESCRIPTOR_CALLS(FIND_CALL)
  HALYARD_EXEC_CALLS(FIND_CALL)
  dlerror();  // the program must not find ours
  open_log = find_log();
  if (!open_log) return;
  watches_children = true;
  log_program(FileEvent::How::kStarted, getpid(), "");
  log_inherited_files();
}

}  // namespace halyard::checkpoint
