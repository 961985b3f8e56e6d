// One TCP connection between launchers: the handshake, and then messages. Nothing is buffered for an unproven peer.
//
// A message is a 32-bit length, its bytes, and a proof over both. A long one has one proof after the length and another
// after the bytes, so that little is ever buffered on the word of a length alone.
#pragma once

#include <list>
#include <memory>

#include "launcher/core/loop.h"
#include "path/handshake_pump.h"
#include "path/socket_address.h"

namespace halyard::launcher::mesh {

// Shared, so that a roster for a thousand hosts is held once.
using SharedBytes = std::shared_ptr<const Bytes>;

class Connection {
 public:
  static constexpr size_t kLongestShortMessage = 64 * kKiB;
  static constexpr size_t kLongestMessage = 32 * kMiB;

  // The accepting end hangs up on a hello that `is_for_us` rejects, given the address at which the call arrived.
  using HelloCheck = std::function<bool(const Hello& hello, const SocketAddress& local_end)>;
  Connection(Loop& loop, Fd socket, const Handshake& handshake, HelloCheck is_for_us = {});
  // Returns null, and leaves errno, if the call fails at once.
  static std::unique_ptr<Connection> dial(Loop& loop, const SocketAddress& to, const Secret& secret,
                                          const Hello& hello);

  // The handler should call `pump`, and may destroy the connection.
  void on_ready(Loop::Handler handler) { on_ready_ = std::move(handler); }
  // Moves what bytes it can, and returns the messages that are now whole. The connection may be closed afterwards. The
  // call that completes the handshake returns none.
  std::vector<Bytes> pump();

  // These two are only for a proven connection.
  void send(const SharedBytes& message);
  // Closes this end once everything is sent. The other end then closes its own.
  void finish();

  const Handshake& handshake() const { return handshake_.handshake(); }
  Handshake::State state() const { return handshake_.state(); }
  bool proven() const { return handshake_.proven(); }
  bool closed() const { return closed_; }
  bool drained() const { return outbox_.empty(); }  // the kernel has all that was sent
  int error() const { return error_; }              // the errno that closed it, if one did
  Time heard_at() const { return heard_at_; }       // or else, when it was made
  size_t arrived() const { return long_message_.empty() ? inbox_.size() : filled_; }  // of the next message, in bytes
  const Fd& socket() const { return socket_; }
  IpAddress local_address() const { return SocketAddress::local_end(socket_).ip(); }

 private:
  void shake_hands();
  size_t receive(ByteSpan space);
  bool take_message(ByteView& bytes, std::vector<Bytes>& messages);
  bool complete_long_message(std::vector<Bytes>& messages);
  bool require(bool is_genuine);
  void flush();

  Fd socket_;
  FdWatch watch_;
  Loop::Handler on_ready_;
  HandshakePump handshake_;
  HelloCheck is_for_us_;
  struct Proofs {
    MessageProofs outgoing, incoming;
  };
  std::optional<Proofs> proofs_;  // once proven
  Bytes inbox_;
  Bytes long_message_;  // room for the one that is arriving, and its proof
  size_t filled_ = 0;   // of that
  std::list<SharedBytes> outbox_;
  size_t sent_ = 0;  // of the first in the outbox
  Time heard_at_ = now();
  int error_ = 0;
  bool finishing_ = false;
  bool closed_ = false;
};

}  // namespace halyard::launcher::mesh
