// Whoever starts a program logs that, and the children's library logs that it has entered it. So a program that it
// cannot enter shows, whatever the reason. As with open_calls.h, both libraries have this, and it is safe in a child of
// vfork.
#pragma once

#include <elf.h>
#include <spawn.h>

#include <cstdarg>
#include <cstdlib>

#include "checkpoint/files/open_calls.h"

// The rows are as in HALYARD_OPEN_CALLS. `for_child` runs its last argument on the environment that the child gets.
// The C library's own calls of execve do not show, so each of its kin is led to an earlier row.
#define HALYARD_EXEC_CALLS(X)                                                                                        \
  X(int, execve, (const char* path, Words words, Words given), executing(path, [&] {                                 \
      return for_child(is_narrow(path), given, [&](Words all) { return real(path, words, all); });                   \
    }))                                                                                                              \
  X(int, execvpe, (const char* name, Words words, Words given), executing(name, [&] {                                \
      return for_child(is_narrow_command(name), given, [&](Words all) { return real(name, words, all); });           \
    }))                                                                                                              \
  X(int, fexecve, (int file, Words words, Words given), executing(first_of(words), [&] {                             \
      return for_child(false, given, [&](Words all) { return real(file, words, all); });                             \
    }))                                                                                                              \
  X(int, execveat, (int at, const char* path, Words words, Words given, int flags), executing(first_of(words), [&] { \
      return for_child(false, given, [&](Words all) { return real(at, path, words, all, flags); });                  \
    }))                                                                                                              \
  X(int, execv, (const char* path, Words words), watched_execve(path, words, environ))                               \
  X(int, execvp, (const char* name, Words words), watched_execvpe(name, words, environ))                             \
  HALYARD_LISTING_CALL(X, execl, watched_execve, false)                                                              \
  HALYARD_LISTING_CALL(X, execle, watched_execve, true)                                                              \
  HALYARD_LISTING_CALL(X, execlp, watched_execvpe, false)                                                            \
  X(int, system, (const char* command), real(for_shell(command)))                                                    \
  X(FILE*, popen, (const char* command, const char* mode), real(for_shell(command), mode))                           \
  HALYARD_SPAWN_CALL(X, posix_spawn, is_narrow)                                                                      \
  HALYARD_SPAWN_CALL(X, posix_spawnp, is_narrow_command)
#define HALYARD_LISTING_CALL(X, name, execute, has_environment) \
  X(int, name, (const char* path, const char* first, ...),      \
    (va_start(rest, first), execute_listed(execute, path, first, rest, has_environment)))
#define HALYARD_SPAWN_CALL(X, name, test)                                                                       \
  X(int, name,                                                                                                  \
    (pid_t * child, const char* path, const posix_spawn_file_actions_t* actions, const posix_spawnattr_t* how,  \
     char* const* words, char* const* given),                                                                   \
    spawning(path, child, [&](pid_t* own) {                                                                     \
      return for_child(test(path), given, [&](auto all) { return real(own, path, actions, how, words, all); }); \
    }))

namespace halyard::checkpoint {

using Words = char* const*;

constexpr const char* kPreloadedLibrary = "libhalyard-watch.so";

// From when on children are to be watched. It publishes nothing.
[[gnu::visibility("hidden")]] inline constinit std::atomic<bool> watches_children = false;

inline void log_program(FileEvent::How how, pid_t process, const char* name, int64_t time = 0) {
  const KeptErrno kept;
  if (open_log && name && watches_children.load(std::memory_order_relaxed))
    open_log->add({.how = how, .process = process, .time = time}, {name});
}

int executing(const char* name, auto execute) {
  hand_on_descriptors();
  log_program(FileEvent::How::kStarting, getpid(), name);
  const int result = execute();
  log_program(FileEvent::How::kStarted, getpid(), "");
  return result;
}

int spawning(const char* name, pid_t* child, auto spawn) {
  pid_t own = 0;
  if (!child) child = &own;
  hand_on_descriptors();
  const int64_t time = steady_time();
  const int error = spawn(child);
  if (error == 0) log_program(FileEvent::How::kStarting, *child, name, time);
  return error;
}

// Its number is not known, so only one that will not be watched is logged.
inline const char* for_shell(const char* command) {
  hand_on_descriptors();
  const char* const preloads = std::getenv("LD_PRELOAD");
  if (command && (!preloads || !std::strstr(preloads, kPreloadedLibrary) || !std::getenv(OpenLog::kVariable)))
    log_program(FileEvent::How::kStarting, 0, "/bin/sh");
  return command;
}

inline const char* first_of(Words words) { return words && *words && **words ? *words : "a nameless program"; }

int execute_listed(auto execute, const char* path, const char* first, va_list rest, bool has_environment) {
  va_list counted;
  va_copy(counted, rest);
  size_t count = 1;
  for (const char* word = first; word; word = va_arg(counted, const char*)) ++count;
  va_end(counted);
  auto** const words = static_cast<char**>(alloca(count * sizeof(char*)));
  words[0] = const_cast<char*>(first);
  for (size_t at = 1; at < count; ++at) words[at] = va_arg(rest, char*);
  const Words given = has_environment ? va_arg(rest, Words) : environ;
  va_end(rest);
  return execute(path, words, given);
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
