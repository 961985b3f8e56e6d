// Calls that are not yet proven, in both directions. Strangers get no further than this.
#pragma once

#include <map>
#include <optional>

#include "base/counters.h"
#include "base/function_ref.h"
#include "path/handshake_pump.h"
#include "path/poller.h"
#include "path/sockets.h"

namespace halyard {

class ConnectionManager final : private Poller::Handler {
 public:
  class Client {
   public:
    // A path is proven. The hello says which end dialled. The socket is still watched by the poller.
    virtual void on_path(const Hello& hello, Fd& socket, bool tcp) = 0;
    // A proven process on this host asks for our heap. Returns its gate, or nothing to refuse.
    virtual std::optional<uint32_t> on_attach(Identity writer, pid_t pid) = 0;
    virtual void on_granted(Identity owner, const Fd& heap, uint32_t writer_guard) = 0;
    virtual void on_connect_failed(const Hello& hello) = 0;
    // Asked to close something, so that a caller can be accepted.
    virtual void on_out_of_descriptors() = 0;

   protected:
    ~Client() = default;
  };

  struct Setup {
    const Secret& secret;
    JobId job;
    Identity self;
    const Fd& heap;
    size_t max_pending;  // in each direction
  };

  ConnectionManager(const Setup& setup, Listeners& listeners, Poller& poller, Counters& counters, Client& client);

  bool can_connect() const { return outgoing_ < setup_.max_pending; }
  // The client hears how it ends, unless it is hung up.
  void start_connect(Fd socket, bool tcp, Identity to, Purpose purpose, uint16_t ordinal);
  void hang_up(Rank rank);
  // Whom this process dialled before `before`, on a call that has connected and is now timing out.
  void for_each_timing_out(Time before, FunctionRef<void(Rank)> visit) const;

  Time due() const { return due_; }
  void on_timer(Time now);

 private:
  struct PendingConnection {
    Fd socket;
    bool tcp;
    bool outgoing;
    Time began;
    HandshakePump handshake;
  };
  using PendingConnections = std::map<int, PendingConnection>;
  enum class Outcome { kPending, kDone, kFailed };

  void on_ready(int descriptor, uint32_t events) override;
  void accept_from(const Fd& listener);
  bool make_room_for_incoming();
  void listen(bool on);
  void add(PendingConnection pending);
  void advance(PendingConnections::iterator at);
  Outcome shake_hands(PendingConnection& pending);
  Outcome conclude(PendingConnection& pending);
  PendingConnections::iterator end(PendingConnections::iterator at, Outcome outcome);

  Setup setup_;
  Listeners& listeners_;
  Poller& poller_;
  Counters& counters_;
  Client& client_;
  PendingConnections pending_;
  size_t outgoing_ = 0;
  bool listening_ = false;
  Time due_ = kNever;
};

}  // namespace halyard
