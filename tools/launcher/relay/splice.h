// Passes the bytes of each of two connections on to the other, in order. It holds at most one read for each way, so a
// slow receiver slows its sender.
#pragma once

#include "path/poller.h"

namespace halyard::launcher::relay {

class Splice final : private Poller::Handler {
 public:
  // Either socket may still be connecting. `scratch` may be shared with other splices, and its owner may resize it.
  Splice(Poller& poller, const ByteSpan& scratch, Fd one, Fd other);
  Splice(const Splice&) = delete;
  ~Splice() { close(); }

  // It closes both connections as soon as either ends. The link sends again whatever that loses.
  bool closed() const { return !ends_[0].socket; }
  Time used_at() const { return used_at_; }

 private:
  struct End {
    Fd socket;
    Bytes unsent;  // to it
    uint32_t events = 0;
  };

  void on_ready(int descriptor, uint32_t events) override;
  // These return false if a connection has ended.
  bool pass_on(const End& from, End& to);
  static bool send_to(End& end, ByteView bytes);
  void watch(End& end, const End& other);
  void close();

  Poller& poller_;
  const ByteSpan& scratch_;
  std::array<End, 2> ends_;
  Time used_at_ = now();
};

}  // namespace halyard::launcher::relay
