// One TCP connection between launchers: the handshake, and then sealed messages. Nothing is buffered for an unproven
// peer. At the first damaged record it closes.
#pragma once

#include <cerrno>
#include <list>
#include <memory>

#include "launcher/core/loop.h"
#include "path/handshake_pump.h"
#include "path/sealed_messages.h"
#include "path/socket_address.h"

namespace halyard::launcher::mesh {

class Connection {
 public:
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
  bool proven() const { return messages_ != nullptr; }
  bool closed() const { return closed_; }
  // It has closed because something that the peer sent was changed on its way.
  bool damaged() const { return error_ == EBADMSG || (has_proved_hello_ && state() == Handshake::State::kRefused); }
  bool drained() const { return !messages_ || messages_->drained(); }  // the kernel has all that was sent
  int error() const { return error_; }                                 // the errno that closed it, if one did
  Time heard_at() const { return heard_at_; }                          // or else, when it was made
  size_t arrived() const { return messages_ ? messages_->arrived() : 0; }
  const Fd& socket() const { return socket_; }
  IpAddress local_address() const { return SocketAddress::local_end(socket_).ip(); }

 private:
  void shake_hands();
  void close(int error);
  void flush();

  Fd socket_;
  FdWatch watch_;
  Loop::Handler on_ready_;
  HandshakePump handshake_;
  HelloCheck is_for_us_;
  std::unique_ptr<SealedMessages> messages_;  // once proven
  Time heard_at_ = now();
  int error_ = 0;
  bool has_proved_hello_ = false;  // at the accepting end
  bool finishing_ = false;
  bool closed_ = false;
};

}  // namespace halyard::launcher::mesh
