// Descriptors that come in pairs, one end for the launcher and one for a child.
#pragma once

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/error.h"
#include "base/handles.h"

namespace halyard::launcher {

struct Pipe {
  Fd read;
  Fd write;

  Pipe(Fd read, Fd write) : read(std::move(read)), write(std::move(write)) {}
  explicit Pipe(int flags = 0) {
    int ends[2];
    if (pipe2(ends, O_CLOEXEC | flags) != 0) fail_errno("make a pipe");
    read = Fd(ends[0]);
    write = Fd(ends[1]);
  }

  // One that looks like a terminal to the writer, and changes no byte. An ordinary one if there is none to be had.
  static Pipe terminal();
};

struct SocketPair {
  Fd ours;
  Fd theirs;

  explicit SocketPair(int type) {
    int ends[2];
    if (socketpair(AF_UNIX, type | SOCK_CLOEXEC, 0, ends) != 0) fail_errno("make a pair of sockets");
    ours = Fd(ends[0]);
    theirs = Fd(ends[1]);
  }
};

}  // namespace halyard::launcher
