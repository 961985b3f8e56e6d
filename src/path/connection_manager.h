// Accepts connections, and runs the handshake on incoming and outgoing ones. A connection that cannot prove the job's
// secret gets no further than this.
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
    // A path has been authenticated. The hello says which end connected. The poller still watches the socket.
    // There are no seals if the hello asks for none, which the client must judge.
    virtual void on_path(const Hello& hello, Fd& socket, bool tcp, std::optional<Seals> seals) = 0;
    // An authenticated process on this host asks to map our heap. Returns its writer guard, or nothing to refuse.
    virtual std::optional<uint32_t> on_attach(Identity writer, pid_t pid) = 0;
    // That process has taken the heap, and sent its MappingHandle in return.
    virtual void on_mapping_handle(Identity writer, Fd handle) = 0;
    // The answer to our own request for a heap.
    virtual void on_granted(Identity owner, const Fd& heap, uint32_t writer_guard) = 0;
    // `refused`: there was an answer, but no proof. Within a job, that means that the network has damaged something.
    virtual void on_connect_failed(const Hello& hello, bool refused) = 0;
    // The process has no descriptor left. The client should close one, so that a connection can be accepted.
    virtual void on_out_of_descriptors() = 0;

   protected:
    ~Client() = default;
  };

  struct Setup {
    const Secret& secret;
    JobId job;
    Identity self;
    const Fd& heap;
    const Fd& mapping_handle;               // may be empty
    size_t max_pending;                     // in each direction
    Sealing sealing = Sealing::kEncrypted;  // a path that is sealed in another way is refused
  };

  ConnectionManager(const Setup& setup, Listeners& listeners, Poller& poller, Counters& counters, Client& client);
  ~ConnectionManager();

  bool can_connect() const { return outgoing_ < setup_.max_pending; }
  bool has_pending() const { return !pending_.empty(); }
  // Takes over a socket that is connecting. The client is told the outcome, unless `cancel_connects` comes first.
  void start_connect(Fd socket, bool tcp, Identity to, Purpose purpose, uint16_t ordinal,
                     Sealing sealing = Sealing::kNone);
  void cancel_connects(Rank rank);
  // Visits the target of each outgoing connection that began before `before`, has connected, and whose handshake TCP is
  // now retransmitting.
  void for_each_timing_out(Time before, FunctionRef<void(Rank)> visit) const;
  bool has_callers() const { return pending_.size() > outgoing_; }
  // Those that called before then and proved the secret, but to which TCP cannot deliver the reply.
  std::vector<Identity> unanswered_callers(Time before) const;
  // Whether direct calls to that rank are under way, and the network has delivered all that began before `before`.
  bool only_awaits_process(Rank rank, Time before) const;

  // Frees the descriptor of an incoming connection that has sent no hello, if there is one. Paths come before those.
  bool drop_silent_caller();

  Time due() const { return due_; }
  void on_timer(Time now);

 private:
  struct PendingConnection {
    Fd socket;
    bool tcp;
    bool outgoing;
    Time began;
    HandshakePump handshake;
    bool granted = false;  // the heap has been sent
    bool is_kept = false;  // beyond kUnansweredCallTimeout

    bool is_relayed() const { return is_through_relay(handshake.hello().purpose); }
    bool calls(Rank rank) const { return outgoing && handshake.hello().to.rank == rank; }
    Time due() const;
    void close();
  };
  using PendingConnections = std::map<int, PendingConnection>;
  enum class Outcome { kPending, kDone, kFailed };

  void on_ready(int descriptor, uint32_t events) override;
  bool has_expired(PendingConnection& pending, Time now) const;
  void accept_from(const Fd& listener);
  bool make_room_for_incoming();
  PendingConnections::iterator oldest_incoming();
  void listen(bool on);
  void add(PendingConnection pending);
  void advance(PendingConnections::iterator at);
  Outcome shake_hands(PendingConnection& pending);
  Outcome conclude(PendingConnection& pending);
  Outcome grant_heap(PendingConnection& pending);
  Outcome take_heap(PendingConnection& pending);
  PendingConnections::iterator end(PendingConnections::iterator at, Outcome outcome);

  Setup setup_;
  Listeners& listeners_;
  Poller& poller_;
  Counters& counters_;
  Client& client_;
  PendingConnections pending_;
  size_t outgoing_ = 0;
  bool listening_ = false;
  bool few_descriptors_ = false;
  Time due_ = kNever;
};

}  // namespace halyard
