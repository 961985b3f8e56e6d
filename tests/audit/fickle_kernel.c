// A kernel that uses all its rights, for LD_PRELOAD. It moves fewer bytes than it was asked to, wakes sleepers for
// nothing, drops datagrams for lack of buffers, and keeps threads from running. Its calendar is AUDIT_LAG seconds
// behind. None of that is a failure.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <poll.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define REAL(name)                                    \
  ({                                                  \
    static void* _Atomic next;                        \
    if (next == NULL) next = dlsym(RTLD_NEXT, #name); \
    (__typeof__(&name))(void*)next;                   \
  })

static uint64_t draw(uint64_t bound) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return ((uint64_t)now.tv_nsec * 0x9e3779b97f4a7c15U >> 24) % bound;
}

static bool one_in(uint64_t odds) { return draw(odds) == 0; }

static void dawdle(void) {
  const int error = errno;
  if (one_in(40)) usleep(draw(1U << draw(17)));
  errno = error;
}

static bool is_of_type(int socket, int wanted) {
  int type = 0;
  socklen_t size = sizeof type;
  return getsockopt(socket, SOL_SOCKET, SO_TYPE, &type, &size) == 0 && type == wanted;
}

// A short message fits into an empty buffer whole, so only longer ones are cut.
static size_t part_of(int socket, size_t bytes) {
  return bytes > 256 && one_in(4) && is_of_type(socket, SOCK_STREAM) ? 1 + draw(bytes) : bytes;
}

static bool lacks_buffers(int socket, const struct sockaddr* to) {
  if (to == NULL || to->sa_family == AF_UNIX || !one_in(100) || !is_of_type(socket, SOCK_DGRAM)) return false;
  errno = ENOBUFS;
  return true;
}

ssize_t sendto(int socket, const void* data, size_t bytes, int flags, const struct sockaddr* to, socklen_t size) {
  dawdle();
  return lacks_buffers(socket, to) ? -1 : REAL(sendto)(socket, data, part_of(socket, bytes), flags, to, size);
}

ssize_t send(int socket, const void* data, size_t bytes, int flags) {
  return sendto(socket, data, bytes, flags, NULL, 0);
}

ssize_t sendmsg(int socket, const struct msghdr* message, int flags) {
  dawdle();
  struct msghdr less = *message;
  if (less.msg_iovlen > 1 && less.msg_iov[0].iov_len != 0 && one_in(4) && is_of_type(socket, SOCK_STREAM))
    less.msg_iovlen = 1 + draw(less.msg_iovlen);
  return lacks_buffers(socket, less.msg_name) ? -1 : REAL(sendmsg)(socket, &less, flags);
}

ssize_t recv(int socket, void* data, size_t bytes, int flags) {
  const ssize_t count = REAL(recv)(socket, data, bytes, flags);
  dawdle();
  return count;
}

// A record's lines are short, and must be written whole. So must a file in memory, while there is any.
static size_t part_for_file(int file, size_t bytes) {
  struct stat status;
  const bool is_cut = bytes > 2048 && one_in(4) && fstat(file, &status) == 0;
  return is_cut && S_ISREG(status.st_mode) && status.st_nlink != 0 ? 1 + draw(bytes) : bytes;
}

ssize_t write(int file, const void* data, size_t bytes) {
  dawdle();
  return REAL(write)(file, data, part_for_file(file, bytes));
}

ssize_t pwrite(int file, const void* data, size_t bytes, off_t offset) {
  return REAL(pwrite)(file, data, part_for_file(file, bytes), offset);
}

int fsync(int file) {
  if (one_in(8)) usleep(draw(300000));
  return REAL(fsync)(file);
}

static bool is_interrupted(void) {
  dawdle();
  if (!one_in(20)) return false;
  errno = EINTR;
  return true;
}

int poll(struct pollfd* files, nfds_t count, int timeout) {
  return timeout != 0 && is_interrupted() ? -1 : REAL(poll)(files, count, timeout);
}

int epoll_wait(int set, struct epoll_event* events, int most, int timeout) {
  return timeout != 0 && is_interrupted() ? -1 : REAL(epoll_wait)(set, events, most, timeout);
}

int ppoll(struct pollfd* files, nfds_t count, const struct timespec* timeout, const sigset_t* mask) {
  const bool sleeps = timeout == NULL || timeout->tv_sec != 0 || timeout->tv_nsec != 0;
  return sleeps && is_interrupted() ? -1 : REAL(ppoll)(files, count, timeout, mask);
}

// This is std::chrono::system_clock::now. The records do not use it.
int64_t calendar(void) __asm__("_ZNSt6chrono3_V212system_clock3nowEv");
int64_t calendar(void) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  const char* lag = getenv("AUDIT_LAG");
  return (now.tv_sec - (lag == NULL ? 0 : atol(lag))) * 1000000000 + now.tv_nsec;
}
