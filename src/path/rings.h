// Two rings in shared memory, one each way, that carry a local path's bytes in place of its socket. The socket stays,
// to hand the rings over, to wake an end that sleeps, and to show that the other end has gone.
//
// The other process may scribble on both. So each end keeps its own position, checks the other's, and copies bytes out
// before anyone reads them. A writer that is stopped half way has published nothing.
#pragma once

#include <sys/uio.h>

#include <atomic>

#include "base/handles.h"
#include "path/poller.h"

namespace halyard {

class Rings final : public Poller::Source {
 public:
  explicit Rings(const Fd& socket);

  // These three act as sendmsg, recvmsg and FIONREAD would, but never fail.
  size_t write(std::span<const iovec> parts);
  size_t read(std::span<const iovec> parts, bool consume = true);
  size_t readable() const;
  // The socket has something to say.
  void on_bell(const Fd& socket);
  bool broken() const { return hung_up_ && readable() == 0; }

  bool ready() const override;
  void want_bell(bool wanted) override;

 private:
  static constexpr size_t kBytes = 256 * kKiB;

  struct Ring {
    alignas(kCacheLine) std::atomic<uint64_t> written;
    alignas(kCacheLine) std::atomic<uint64_t> taken;
    alignas(kCacheLine) std::atomic<bool> writer_is_awake;  // and so needs no bell, for either ring
    std::atomic<bool> writer_wants_room;
    alignas(kCacheLine) std::byte bytes[kBytes];
  };

  Ring& out() const { return *reinterpret_cast<Ring*>(out_.data()); }
  size_t room() const { return kBytes - std::min<uint64_t>(written_ - out().taken, kBytes); }
  void ring_bell();

  int socket_;
  Mapping out_;
  Mapping in_mapping_;
  std::atomic<Ring*> in_{nullptr};
  std::atomic<uint64_t> written_{0};
  std::atomic<uint64_t> taken_{0};
  bool hung_up_ = false;
};

}  // namespace halyard
