#include "path/send_batch.h"

#include <unistd.h>
#ifdef HALYARD_HAS_LIBURING
#include <liburing.h>
#endif

#include <array>

#include "base/sanitizer.h"

namespace halyard {

#ifdef HALYARD_HAS_LIBURING

class SendBatch::Ring {
 public:
  static constexpr size_t kMostAtOnce = 16;

  // The flag also turns away kernels before Linux 5.18.
  Ring() : open_(io_uring_queue_init(kMostAtOnce, &ring_, IORING_SETUP_SUBMIT_ALL) == 0) {}
  Ring(const Ring&) = delete;
  // Its few pages stay mapped. Freeing a ring interrupts each thread that used it, some time later, as a signal would.
  ~Ring() {
    if (open_) close(ring_.ring_fd);
  }

  // If it sends fewer than all, the ring is not to be used again, since the rest may still be in it.
  size_t send(std::span<Path* const> paths) {
    if (!open_) return 0;
    for (size_t index = 0; index < paths.size(); ++index) {
      parts_[index] = paths[index]->unsent();
      messages_[index] = {.msg_iov = parts_[index].data(), .msg_iovlen = parts_[index].size()};
      io_uring_sqe* request = io_uring_get_sqe(&ring_);
      io_uring_prep_sendmsg(request, paths[index]->socket().get(), &messages_[index], MSG_DONTWAIT | MSG_NOSIGNAL);
      request->user_data = index;
    }
    sanitizer::release_to_other_processes();
    const size_t submitted = std::max(io_uring_submit(&ring_), 0);

    // None may wait for its socket, so each has ended by now. If its result is lost, the path counts as broken.
    std::array<int, kMostAtOnce> results;
    results.fill(-EIO);
    size_t ended = 0;
    for (io_uring_cqe* result = nullptr; ended < submitted && await(result); ++ended) {
      results[result->user_data] = result->res;
      io_uring_cqe_seen(&ring_, result);
    }
    for (size_t index = 0; index < submitted; ++index) paths[index]->on_sent(results[index]);
    return ended;
  }

 private:
  bool await(io_uring_cqe*& result) {
    for (;;)
      if (const int error = io_uring_wait_cqe(&ring_, &result); error != -EINTR) return error == 0;
  }

  io_uring ring_{};
  bool open_;
  std::array<Path::Unsent, kMostAtOnce> parts_{};
  std::array<msghdr, kMostAtOnce> messages_{};
};

#else

// Built without liburing, it acts as a ring that the kernel has refused: each path is left to send for itself.
class SendBatch::Ring {
 public:
  static constexpr size_t kMostAtOnce = 1;
  size_t send(std::span<Path* const>) { return 0; }
};

#endif

SendBatch::SendBatch(bool allowed) : possible_(allowed) {}
SendBatch::~SendBatch() = default;

size_t SendBatch::submit(std::span<Path* const> paths) {
  size_t done = 0;
  while (possible_ && paths.size() - done > 1) {
    if (!ring_) ring_ = std::make_unique<Ring>();
    const size_t count = std::min(paths.size() - done, Ring::kMostAtOnce);
    const size_t sent = ring_->send(paths.subspan(done, count));
    done += sent;
    possible_ = sent == count;
  }
  if (!possible_) ring_.reset();
  return done;
}

}  // namespace halyard
