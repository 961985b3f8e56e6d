// A static program, or one of 32 bits, cannot load the children's library. So whoever starts it logs the files that it
// may write, and sees that no loader complains. As with open_calls.h, both libraries have this, and it is safe in a
// child of vfork.
#pragma once

#include <alloca.h>
#include <dirent.h>
#include <elf.h>
#include <spawn.h>

#include <cstddef>
#include <cstdlib>

#include "checkpoint/files/open_calls.h"

// The rows are as in HALYARD_OPEN_CALLS. `for_child` runs its last argument on the environment that the child gets.
#define HALYARD_EXEC_CALLS(X)                                                                                          \
  X(int, execve, (const char* path, char* const* words, char* const* given),                                           \
    for_child(is_narrow(current_log(), path, words), given, [&](char* const* all) { return real(path, words, all); })) \
  X(int, execv, (const char* path, char* const* words),                                                                \
    is_narrow(current_log(), path, words)                                                                              \
        ? for_child(true, environ, [&](char* const* all) { return execve(path, words, all); })                         \
        : real(path, words))                                                                                           \
  X(int, execvp, (const char* name, char* const* words),                                                               \
    is_narrow_command(current_log(), name, words)                                                                      \
        ? for_child(true, environ, [&](char* const* all) { return execvpe(name, words, all); })                        \
        : real(name, words))                                                                                           \
  HALYARD_SPAWN_CALL(X, posix_spawn, is_narrow)                                                                        \
  HALYARD_SPAWN_CALL(X, posix_spawnp, is_narrow_command)
#define HALYARD_SPAWN_CALL(X, name, test)                                                                      \
  X(int, name,                                                                                                 \
    (pid_t * child, const char* path, const posix_spawn_file_actions_t* actions, const posix_spawnattr_t* how, \
     char* const* words, char* const* given),                                                                  \
    for_child(test(current_log(), path, words), given,                                                         \
              [&](char* const* all) { return real(child, path, actions, how, words, all); }))

namespace halyard::checkpoint {

constexpr const char* kPreloadedLibrary = "libhalyard-watch.so";

// To close any other kind of descriptor would drop this process's locks.
inline void log_file(const OpenLog& log, const char* path, Opening::How how) {
  const long file = syscall(SYS_openat, AT_FDCWD, path, O_PATH | O_CLOEXEC);
  if (file < 0) return;
  with_opening(static_cast<int>(file), how, [&](const auto& entry) { log.add(entry); });
  syscall(SYS_close, file);
}

[[gnu::noinline]] inline void log_unwatched(const OpenLog& log, const char* path, char* const* words) {
  log_file(log, path, Opening::How::kProgram);
  for (; words && *words && *++words;) {
    log_file(log, *words, Opening::How::kArgument);
    if (const char* const sign = std::strchr(*words, '=')) log_file(log, sign + 1, Opening::How::kArgument);
  }
  if (!log.take_request()) return;
  const long folder = syscall(SYS_openat, AT_FDCWD, ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) char entries[1024];
  for (long bytes = 0; (bytes = syscall(SYS_getdents64, folder, entries, sizeof entries)) > 0;)
    for (long at = 0; at < bytes; at += reinterpret_cast<const dirent64*>(entries + at)->d_reclen)
      log_file(log, entries + at + offsetof(dirent64, d_name), Opening::How::kNearby);
  syscall(SYS_close, folder);
}

inline bool has_loader(long file, const Elf64_Ehdr& head) {
  Elf64_Phdr segment{};
  for (size_t index = 0; index < head.e_phnum && segment.p_type != PT_INTERP; ++index)
    syscall(SYS_pread64, file, &segment, sizeof segment, head.e_phoff + index * head.e_phentsize);
  return segment.p_type == PT_INTERP;
}

// Of a program that is about to be started. `log` may be null.
inline bool is_narrow(const OpenLog* log, const char* path, char* const* words) {
  const long file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (file < 0) return false;
  Elf64_Ehdr head{};
  syscall(SYS_pread64, file, &head, sizeof head, 0L);
  const bool is_elf = std::memcmp(head.e_ident, ELFMAG, SELFMAG) == 0;
  const bool has_32_bits = is_elf && head.e_ident[EI_CLASS] == ELFCLASS32;
  if (log && is_elf && (has_32_bits || !has_loader(file, head))) log_unwatched(*log, path, words);
  syscall(SYS_close, file);
  return has_32_bits;
}

inline bool is_narrow_command(const OpenLog* log, const char* name, char* const* words) {
  const char* folder = std::getenv("PATH");
  if (!folder || std::strchr(name, '/')) return is_narrow(log, name, words);
  char* const path = static_cast<char*>(alloca(std::strlen(folder) + std::strlen(name) + 2));
  for (;; ++folder) {
    const size_t bytes = std::strcspn(folder, ":");
    stpcpy(stpcpy(static_cast<char*>(mempcpy(path, folder, bytes)), bytes > 0 ? "/" : ""), name);
    if (access(path, X_OK) == 0) return is_narrow(log, path, words);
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
