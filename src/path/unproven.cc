#include "path/unproven.h"

#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <future>

#include "base/threads.h"

namespace halyard {
namespace {

// A thread that is exiting does not linger. So one takes a table of descriptors of its own, with only this socket in
// it, and exits once this table's copy is closed. If the kernel refuses, that thread closes it, and may block.
void close_in_exiting_thread(Fd& socket) {
  const auto number = static_cast<unsigned>(socket.get());
  const auto copied = std::make_shared<std::promise<bool>>();
  const auto handed = std::make_shared<std::promise<void>>();
  std::future<bool> has_copy = copied->get_future();
  start_thread("halyard-close", [number, copied, given = handed->get_future().share()] {
    const bool unshared = syscall(SYS_close_range, number + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0;
    if (unshared && number > 0) syscall(SYS_close_range, 0, number - 1, 0);
    copied->set_value(unshared);
    given.wait();
    if (!unshared) close(static_cast<int>(number));
  }).detach();
  if (has_copy.get())
    socket = {};
  else
    socket.release();
  handed->set_value();
}

}  // namespace

ssize_t receive_only_bytes(const Fd& socket, ByteSpan space) {
  iovec part{space.data(), space.size()};
  msghdr message{.msg_iov = &part, .msg_iovlen = 1};
  const ssize_t count = recvmsg(socket.get(), &message, MSG_PEEK);
  if (count <= 0) return count;
  if ((message.msg_flags & MSG_CTRUNC) == 0) return recv(socket.get(), space.data(), count, 0);
  errno = EBADMSG;
  return -1;
}

void close_unproven(Fd socket) noexcept {
  shutdown(socket.get(), SHUT_RD);  // nothing more can be queued
  int unread = 0;
  if (ioctl(socket.get(), FIONREAD, &unread) != 0 || unread == 0) return;
  try {
    close_in_exiting_thread(socket);
  } catch (const std::exception&) {  // with no thread to be had, it is closed here after all
  }
}

void close_listener(Fd listener) noexcept {
  shutdown(listener.get(), SHUT_RD);  // new calls are refused
  while (Fd call{accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)})
    close_unproven(std::move(call));
}

}  // namespace halyard
