// A program of 32 bits cannot load the children's library, and its loader would say so. As with open_calls.h, both
// libraries have this, and it is safe in a child of vfork.
#pragma once

#include <alloca.h>
#include <elf.h>
#include <spawn.h>

#include <cstdlib>

#include "checkpoint/files/open_calls.h"

// The rows are as in HALYARD_OPEN_CALLS. `for_child` runs its last argument on the environment that the child gets.
#define HALYARD_EXEC_CALLS(X)                                                                                       \
  X(int, execve, (const char* path, char* const* words, char* const* given),                                        \
    for_child(is_narrow(path), given, [&](char* const* all) { return real(path, words, all); }))                    \
  X(int, execv, (const char* path, char* const* words),                                                             \
    is_narrow(path) ? for_child(true, environ, [&](char* const* all) { return execve(path, words, all); })          \
                    : real(path, words))                                                                            \
  X(int, execvp, (const char* name, char* const* words),                                                            \
    is_narrow_command(name) ? for_child(true, environ, [&](char* const* all) { return execvpe(name, words, all); }) \
                            : real(name, words))                                                                    \
  HALYARD_SPAWN_CALL(X, posix_spawn, is_narrow)                                                                     \
  HALYARD_SPAWN_CALL(X, posix_spawnp, is_narrow_command)
#define HALYARD_SPAWN_CALL(X, name, test)                                                                      \
  X(int, name,                                                                                                 \
    (pid_t * child, const char* path, const posix_spawn_file_actions_t* actions, const posix_spawnattr_t* how, \
     char* const* words, char* const* given),                                                                  \
    for_child(test(path), given, [&](char* const* all) { return real(child, path, actions, how, words, all); }))

namespace halyard::checkpoint {

constexpr const char* kPreloadedLibrary = "libhalyard-watch.so";

inline bool is_narrow(const char* path) {
  const long file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (file < 0) return false;
  char start[EI_NIDENT]{};
  syscall(SYS_pread64, file, start, sizeof start, 0L), syscall(SYS_close, file);
  return std::memcmp(start, ELFMAG, SELFMAG) == 0 && start[EI_CLASS] == ELFCLASS32;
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
