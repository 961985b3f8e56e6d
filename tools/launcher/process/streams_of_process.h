// What /proc shows of the pipes, the environment and the libraries of another process.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <string>
#include <string_view>

namespace halyard::launcher {

// The inode behind that descriptor. It is 0 unless that is a pipe.
ino_t pipe_of(pid_t pid, int descriptor);
// How much is waiting in that pipe.
size_t unread_bytes_of(pid_t pid, int descriptor);
// `variable` is NAME=VALUE, as it was when the process began.
bool has_variable(pid_t pid, std::string_view variable);
bool uses_mpi_library(pid_t pid);
// The last name of its program's file, with every link resolved.
std::string name_of_executable(pid_t pid);

}  // namespace halyard::launcher
