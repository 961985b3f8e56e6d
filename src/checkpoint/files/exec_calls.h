// Whoever starts a program logs that, and the children's library logs that it has entered it. So a program that it
// cannot enter shows, whatever the reason. As with open_calls.h, both libraries have this, and it is safe in a child of
// vfork.
#pragma once

#include <elf.h>
#include <spawn.h>

#include <cstdlib>

#include "checkpoint/files/open_calls.h"

// The rows are as in HALYARD_OPEN_CALLS. `for_child` runs its last argument on the environment that the child gets.
#define HALYARD_EXEC_CALLS(X)                                                                                        \
  X(int, execve, (const char* path, char* const* words, char* const* given), executing(path, [&] {                   \
      return for_child(is_narrow(path), given, [&](auto all) { return real(path, words, all); });                    \
    }))                                                                                                              \
  X(int, execv, (const char* path, char* const* words), executing(path, [&] {                                        \
      return is_narrow(path) ? for_child(true, environ, [&](auto all) { return execute(path, words, all); })         \
                             : real(path, words);                                                                    \
    }))                                                                                                              \
  X(int, execvp, (const char* name, char* const* words), executing(name, [&] {                                       \
      return is_narrow_command(name) ? for_child(true, environ, [&](auto all) { return execvpe(name, words, all); }) \
                                     : real(name, words);                                                            \
    }))                                                                                                              \
  X(int, system, (const char* command), real(for_shell(command)))                                                    \
  X(FILE*, popen, (const char* command, const char* mode), real(for_shell(command), mode))                           \
  HALYARD_SPAWN_CALL(X, posix_spawn, is_narrow)                                                                      \
  HALYARD_SPAWN_CALL(X, posix_spawnp, is_narrow_command)
#define HALYARD_SPAWN_CALL(X, name, test)                                                                       \
  X(int, name,                                                                                                  \
    (pid_t * child, const char* path, const posix_spawn_file_actions_t* actions, const posix_spawnattr_t* how,  \
     char* const* words, char* const* given),                                                                   \
    spawning(path, child, [&](pid_t* own) {                                                                     \
      return for_child(test(path), given, [&](auto all) { return real(own, path, actions, how, words, all); }); \
    }))

namespace halyard::checkpoint {

constexpr const char* kPreloadedLibrary = "libhalyard-watch.so";

// From when on children are to be watched. It publishes nothing.
[[gnu::visibility("hidden")]] inline constinit std::atomic<bool> watches_children = false;

inline void log_program(FileEvent::How how, pid_t process, const char* name, int64_t time = 0) {
  const KeptErrno kept;
  if (open_log && name && watches_children.load(std::memory_order_relaxed))
    open_log->add({.how = how, .process = process, .time = time}, name, std::strlen(name));
}

int executing(const char* name, auto execute) {
  log_program(FileEvent::How::kStarting, getpid(), name);
  const int result = execute();
  log_program(FileEvent::How::kStarted, getpid(), "");
  return result;
}

int spawning(const char* name, pid_t* child, auto spawn) {
  pid_t own = 0;
  if (!child) child = &own;
  const int64_t time = steady_time();
  const int error = spawn(child);
  if (error == 0) log_program(FileEvent::How::kStarting, *child, name, time);
  return error;
}

// Its number is not known, so only one that will not be watched is logged.
inline const char* for_shell(const char* command) {
  const char* const preloads = std::getenv("LD_PRELOAD");
  if (command && (!preloads || !std::strstr(preloads, kPreloadedLibrary) || !std::getenv(OpenLog::kVariable)))
    log_program(FileEvent::How::kStarting, 0, "/bin/sh");
  return command;
}

inline int execute(const char* path, char* const* words, char* const* given) {
  return static_cast<int>(syscall(SYS_execve, path, words, given));
}

// Whether a program that is about to be started has 32 bits, so that its loader would complain of the library.
inline bool is_narrow(const char* path) {
  const KeptErrno kept;
  const long file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (file < 0) return false;
  unsigned char head[EI_NIDENT]{};
  syscall(SYS_pread64, file, head, sizeof head, 0L);
  syscall(SYS_close, file);
  return std::memcmp(head, ELFMAG, SELFMAG) == 0 && head[EI_CLASS] == ELFCLASS32;
}

inline bool is_narrow_command(const char* name) {
  const char* folder = std::getenv("PATH");
  if (!folder || std::strchr(name, '/')) return is_narrow(name);
  char* const path = static_cast<char*>(alloca(std::strlen(folder) + std::strlen(name) + 2));
  for (;; ++folder) {
    const size_t bytes = std::strcspn(folder, ":");
    stpcpy(stpcpy(static_cast<char*>(mempcpy(path, folder, bytes)), bytes > 0 ? "/" : ""), name);
    if (access(path, X_OK) == 0) return is_narrow(path);
    if (*(folder += bytes) == 0) return false;
  }
}

int without_preloaded_library(char* const* given, auto use) {
  constexpr char kName[] = "LD_PRELOAD=";
  size_t count = 0;
  while (given && given[count]) ++count;
  auto** const all = static_cast<char**>(alloca((count + 1) * sizeof(char*)));
  all[count] = nullptr;
  while (count-- > 0) {
    all[count] = given[count];
    if (std::strncmp(given[count], kName, sizeof kName - 1) != 0) continue;
    all[count] = static_cast<char*>(alloca(std::strlen(given[count]) + 1));
    char* end = stpcpy(all[count], kName);
    for (const char* item = given[count] + sizeof kName - 1; *item != 0;) {
      size_t bytes = std::strcspn(item, " :");
      bytes += item[bytes] != 0;
      if (!memmem(item, bytes, kPreloadedLibrary, std::strlen(kPreloadedLibrary)))
        end = static_cast<char*>(mempcpy(end, item, bytes));
      item += bytes;
    }
    *end = 0;
  }
  return use(all);
}

}  // namespace halyard::checkpoint
