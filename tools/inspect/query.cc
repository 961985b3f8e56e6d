#include "inspect/query.h"

#include <cerrno>

#include "path/sockets.h"

namespace halyard::inspect {

Query::Query(Fd socket, const Handshake& handshake, size_t longest_answer)
    : socket_(std::move(socket)), handshake_(handshake), longest_answer_(longest_answer) {}

pollfd Query::interest() const {
  return {socket_.get(), static_cast<short>(sending() || handshake_.wants_to_write() ? POLLOUT : POLLIN), 0};
}

void Query::pump(std::optional<HostIndex> host) {
  if (!closed_ && !proven()) {
    const auto stage = [&] { return std::pair(handshake_.state(), handshake_.wants_to_write()); };
    const auto before = stage();
    const auto is_for_us = [&](const Hello& hello) {
      return hello.purpose == Purpose::kRelay ||
             (hello.purpose == Purpose::kStatus && hello.sealing == Sealing::kEncrypted &&
              (!host || hello.to == launcher_of(*host)));
    };
    closed_ = handshake_.pump(socket_, is_for_us) == HandshakePump::Result::kFailed;
    error_ = handshake_.error();
    if (stage() != before) last_progress_ = now();
  }
  if (!closed_ && proven() && handshake_.hello().purpose != Purpose::kRelay) move_messages();
}

void Query::move_messages() {
  if (!messages_) messages_ = std::make_unique<SealedMessages>(handshake_.take_seals(), longest_answer_);
  pollfd room{socket_.get(), POLLOUT, 0};
  if (sending() && poll(&room, 1, 0) > 0) last_progress_ = now();
  error_ = messages_->flush(socket_);
  SealedMessages::Reading reading = messages_->read(socket_);
  if (reading.bytes > 0) last_progress_ = now();
  if (!reading.messages.empty()) answer_ = std::move(reading.messages.front());
  if (error_ == 0 && !answer_) error_ = reading.error;
  closed_ = error_ != 0 || reading.has_ended || answer_;
}

void Query::send_answer(Bytes answer) {
  if (messages_) messages_->queue(std::make_shared<Bytes>(std::move(answer)));
}

void await_any(std::span<pollfd> interests, Time deadline) {
  const timespec timeout = to_timespec(deadline - now());
  ppoll(interests.data(), interests.size(), deadline == kNever ? nullptr : &timeout, nullptr);
}

}  // namespace halyard::inspect
