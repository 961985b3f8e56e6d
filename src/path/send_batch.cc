#include "path/send_batch.h"

#include <unistd.h>
#ifdef HALYARD_HAS_LIBURING
#include <liburing.h>
#endif

#include <array>
#include <cstring>

#include "base/sanitizer.h"
#include "path/thresholds.h"

namespace halyard {

#ifdef HALYARD_HAS_LIBURING

class SendBatch::Ring {
 public:
  // Kernels before Linux 5.18 lack this flag, and so refuse the ring.
  Ring() : error_(-io_uring_queue_init(kMaxSendsPerBatch, &ring_, IORING_SETUP_SUBMIT_ALL)) {}
  Ring(const Ring&) = delete;
  // The ring's few pages are left mapped on purpose. When the kernel frees a ring, it later interrupts each thread that
  // used it, and the program's own system calls could fail with EINTR.
  ~Ring() {
    if (error_ == 0) close(ring_.ring_fd);
  }

  std::string refusal() const { return error_ == 0 ? "" : std::strerror(error_); }

  // Returns how many paths it sent on. If that is not all, the ring must not be used again, since the other requests
  // may still be queued in it.
  size_t send(std::span<Path* const> paths) {
    if (error_ != 0) return 0;
    for (size_t index = 0; index < paths.size(); ++index) {
      parts_[index] = paths[index]->unsent();
      messages_[index] = {.msg_iov = parts_[index].data(), .msg_iovlen = parts_[index].size()};
      queue(index, paths[index]->socket().get());
    }
    sanitizer::release_to_other_processes();
    const size_t submitted = std::max(io_uring_submit(&ring_), 0);

    // The sends are non-blocking, so each has completed by now. A path whose result cannot be read counts as broken.
    std::array<int, kMaxSendsPerBatch> results;
    results.fill(-EIO);
    size_t ended = 0;
    while (ended < submitted && await_one(results)) ++ended;
    for (size_t index = 0; index < submitted; ++index) paths[index]->on_sent(results[index]);
    return ended;
  }

 private:
  // liburing maps the ring by a direct system call. A race between two senders still shows, on `messages_`.
  void queue(size_t index, int socket) {
    const sanitizer::Unwatched unwatched;
    io_uring_sqe* request = io_uring_get_sqe(&ring_);
    io_uring_prep_sendmsg(request, socket, &messages_[index], MSG_DONTWAIT | MSG_NOSIGNAL);
    request->user_data = index;
  }

  bool await_one(std::span<int> results) {
    const sanitizer::Unwatched unwatched;
    io_uring_cqe* result = nullptr;
    while (const int error = io_uring_wait_cqe(&ring_, &result))
      if (error != -EINTR) return false;
    results[result->user_data] = result->res;
    io_uring_cqe_seen(&ring_, result);
    return true;
  }

  io_uring ring_{};
  int error_;
  std::array<Path::Unsent, kMaxSendsPerBatch> parts_{};
  std::array<msghdr, kMaxSendsPerBatch> messages_{};
};

#else

// Built without liburing, it acts as a ring that the kernel has refused: each path is left to send for itself.
class SendBatch::Ring {
 public:
  std::string refusal() const { return "Halyard was built without liburing"; }
  size_t send(std::span<Path* const>) { return 0; }
};

#endif

SendBatch::SendBatch(bool allowed) : possible_(allowed) {}
SendBatch::~SendBatch() = default;

std::string SendBatch::refusal() { return Ring().refusal(); }

size_t SendBatch::submit(std::span<Path* const> paths) {
  size_t done = 0;
  while (possible_ && paths.size() - done > 1) {
    if (!ring_) ring_ = std::make_unique<Ring>();
    const size_t count = std::min(paths.size() - done, kMaxSendsPerBatch);
    const size_t sent = ring_->send(paths.subspan(done, count));
    done += sent;
    possible_ = sent == count;
  }
  if (!possible_) ring_.reset();
  return done;
}

}  // namespace halyard
