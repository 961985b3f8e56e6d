// What /proc shows of the pipes and the environment of another process.
#pragma once

#include <sys/types.h>

#include <cstddef>
#include <string_view>

namespace halyard::launcher {

// The inode behind that descriptor. It is 0 unless that is a pipe.
ino_t pipe_of(pid_t pid, int descriptor);
// How much is waiting in that pipe.
size_t unread_bytes_of(pid_t pid, int descriptor);
// `variable` is NAME=VALUE, as it was when the process began.
bool has_variable(pid_t pid, std::string_view variable);

}  // namespace halyard::launcher
