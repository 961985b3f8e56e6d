// One TCP connection of the rendezvous: the handshake, and then messages, each followed by its proof. Nothing is
// buffered for an unproven peer.
#pragma once

#include <deque>
#include <memory>

#include "launcher/loop.h"
#include "launcher/rendezvous/message.h"
#include "path/handshake_pump.h"
#include "path/socket_address.h"

namespace halyard::launcher::rendezvous {

// Shared, so that a table of endpoints for a thousand hosts is held once.
using Encoded = std::shared_ptr<const Bytes>;

class Connection {
 public:
  // `on_ready` should call `pump`. The socket of a caller may still be connecting.
  // The accepting end hangs up on a hello that `is_for_us` rejects, given the address at which the call arrived.
  using HelloCheck = std::function<bool(const Hello& hello, const SocketAddress& local_end)>;
  Connection(Loop& loop, Fd socket, const Handshake& handshake, Loop::Handler on_ready, HelloCheck is_for_us = {});

  // Moves what bytes it can, and returns the messages that are now whole. The connection may be closed afterwards.
  std::vector<Message> pump();

  // The next five may be called only once the connection is proven.

  // What is sent in one pass of the loop leaves in as few packets as it can.
  void send(Encoded bytes);
  void send(Message message) { send(std::make_shared<Bytes>(encode(std::move(message)))); }
  // The bytes keep their place in the order, but nothing is done to send them until `flush` or the next `send`.
  void hold(Encoded bytes);
  void flush();
  // Closes this end once everything is sent. The other end then closes its own.
  void finish();

  // Takes the socket away without closing it. The connection may then only be destroyed.
  Fd release() { return std::move(socket_); }

  Handshake::State state() const { return handshake_.state(); }
  bool proven() const { return state() == Handshake::State::kProven; }
  bool closed() const { return closed_; }
  int error() const { return error_; }  // the errno that closed it, if one did
  IpAddress local_address() const;
  // The caller speaks this protocol, but failed to prove the secret.
  bool has_other_secret() const;
  bool has_other_version() const { return handshake_.handshake().is_other_version(); }

  // Counts a tick, and returns how many have passed since a byte last came.
  int count_silence() { return ++silent_ticks_; }
  void restart_silence() { silent_ticks_ = 0; }

 private:
  size_t receive(ByteSpan space);
  void shake_hands();
  std::optional<Message> take_message(ByteView& bytes);

  Fd socket_;
  FdWatch watch_;
  HandshakePump handshake_;
  HelloCheck is_for_us_;
  struct Proofs {
    MessageProofs outgoing, incoming;
  };
  std::optional<Proofs> proofs_;  // once proven
  Timer flusher_;
  Bytes inbox_;
  size_t longest_next_ = kLongestUnannounced;
  std::deque<Encoded> outbox_;
  size_t sent_ = 0;  // of the first in the outbox
  bool first_is_proof_ =
      false;  // a message's proof takes its place once it is sent, so a paced broadcast is hashed in step
  int silent_ticks_ = 0;
  int error_ = 0;
  bool finishing_ = false;
  bool closed_ = false;
};

}  // namespace halyard::launcher::rendezvous
