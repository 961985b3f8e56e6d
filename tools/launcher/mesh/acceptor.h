// Takes the calls at one listening socket, and hands on those that prove the secret. A *stranger*, a caller that has
// yet to, gets a few seconds and a place in a bounded queue.
#pragma once

#include "launcher/mesh/connection.h"

namespace halyard::launcher::mesh {

class Acceptor {
 public:
  static constexpr size_t kLeastStrangers = 16;

  struct Handlers {
    Connection::HelloCheck is_for_us;
    std::function<void(std::unique_ptr<Connection>)> on_proven;
    std::function<void(const Connection&)> on_failed;  // optional
  };

  // `listener` must outlive it. Strangers leave the launcher `needed_descriptors`, and half of the rest.
  Acceptor(Loop& loop, const Fd& listener, const Secret& secret, size_t needed_descriptors, Handlers handlers);
  ~Acceptor();

 private:
  struct Stranger {
    std::unique_ptr<Connection> connection;
    int ticks = 0;
  };
  using Queue = std::map<uint64_t, Stranger>;  // oldest first

  size_t most_strangers() const;
  void accept_some();
  bool evict_stranger();
  void serve(uint64_t id);
  void tick();

  Loop& loop_;
  const Fd& listener_;
  const Secret& secret_;
  size_t descriptors_for_strangers_;  // at all of this launcher's ports together
  Handlers handlers_;
  FdWatch listening_;
  uint64_t next_id_ = 0;
  Queue mute_;      // those that have not sent a whole hello
  Queue unproven_;  // those that have
  Timer ticker_{loop_};
};

}  // namespace halyard::launcher::mesh
