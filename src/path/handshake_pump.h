// Carries a handshake over a non-blocking stream socket. Ranks, launchers and tools all use this one.
#pragma once

#include "base/function_ref.h"
#include "base/handles.h"
#include "path/handshake.h"

namespace halyard {

class HandshakePump {
 public:
  enum class Result { kPending, kProven, kFailed };

  explicit HandshakePump(const Handshake& handshake)
      : handshake_(handshake), first_message_pending_(handshake.state() == Handshake::State::kWantsChallenge) {}

  // Sends and receives what it can without blocking, and reads nothing beyond the handshake. At the connecting end, the
  // socket need not be connected yet. The accepting end gives no proof for a hello that `is_for_us` rejects.
  Result pump(const Fd& socket, FunctionRef<bool(const Hello&)> is_for_us);

  // Whether to wait for the socket to become writable. Otherwise, wait for it to become readable.
  bool wants_to_write() const { return first_message_pending_; }
  Handshake::State state() const { return handshake_.state(); }
  bool proven() const { return state() == Handshake::State::kProven; }
  const Hello& hello() const { return handshake_.hello(); }
  const Handshake& handshake() const { return handshake_; }
  Seals take_seals() { return handshake_.take_seals(); }
  // The errno with which the socket failed, if it did.
  int error() const { return error_; }

 private:
  Result failure_of(ssize_t count);

  Handshake handshake_;
  bool first_message_pending_;  // this is the connecting end, and it has yet to send its first message
  int error_ = 0;
};

}  // namespace halyard
