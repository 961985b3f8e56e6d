// One question from a tool to a launcher, on a TCP connection of its own. The handshake's hello is the whole question:
// the job, the host, and the detail as its ordinal. Once both ends have proved the secret, the launcher sends its
// answer, which is always encrypted, and hangs up.
#pragma once

#include <poll.h>

#include <optional>

#include "base/function_ref.h"
#include "base/handles.h"
#include "base/time.h"
#include "path/handshake_pump.h"
#include "path/sealed_messages.h"

namespace halyard::inspect {

// Whom a hello to the launcher of `host` is addressed to.
inline Identity launcher_of(HostIndex host) { return {static_cast<Rank>(host), 0}; }

class Query {
 public:
  // The socket does not block, and a tool's may still be connecting. It hangs up on an answer that is longer.
  Query(Fd socket, const Handshake& handshake, size_t longest_answer = 0);

  pollfd interest() const;
  // Moves what bytes it can. `host` is the one that is asked: its launcher hangs up on a question for another.
  void pump(std::optional<HostIndex> host);
  void send_answer(Bytes answer);
  // For a proven call to the relay, of which nothing beyond the handshake has been read.
  Fd take_socket() {
    closed_ = true;
    return std::move(socket_);
  }

  const HandshakePump& handshake() const { return handshake_; }
  bool proven() const { return handshake_.proven(); }
  bool sending() const { return messages_ && !messages_->drained(); }
  bool closed() const { return closed_; }
  int error() const { return error_; }  // the errno that closed it, if one did
  Time last_progress() const { return last_progress_; }
  // Nothing unless it is whole, and as the launcher sent it.
  const std::optional<Bytes>& answer() const { return answer_; }

 private:
  void move_messages();

  Fd socket_;
  HandshakePump handshake_;
  size_t longest_answer_;
  std::unique_ptr<SealedMessages> messages_;  // once proven
  std::optional<Bytes> answer_;
  Time last_progress_ = now();
  bool closed_ = false;
  int error_ = 0;
};

// Sleeps until one of them is ready, or until the deadline.
void await_any(std::span<pollfd> interests, Time deadline);

}  // namespace halyard::inspect
