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
             (hello.purpose == Purpose::kStatus && (!host || hello.to == launcher_of(*host)));
    };
    closed_ = handshake_.pump(socket_, is_for_us) == HandshakePump::Result::kFailed;
    error_ = handshake_.error();
    if (stage() != before) last_progress_ = now();
  }
  if (!proven() || handshake_.hello().purpose == Purpose::kRelay) return;
  flush();
  for (std::array<std::byte, 16 * kKiB> buffer; !closed_;) {
    const size_t count = receive(buffer);
    if (count == 0) return;
    answer_.insert(answer_.end(), buffer.begin(), buffer.begin() + count);
    closed_ = answer_.size() > longest_answer_;
  }
}

void Query::send_answer(Bytes answer) {
  const Proof proof = handshake_.handshake().outgoing().prove_next(answer);
  send_buffer_ = std::move(answer);
  send_buffer_.insert(send_buffer_.end(), proof.begin(), proof.end());
}

std::optional<ByteView> Query::answer() const {
  if (!proven() || answer_.size() < sizeof(Proof)) return std::nullopt;
  const ByteView body = ByteView(answer_).first(answer_.size() - sizeof(Proof));
  if (!handshake_.handshake().incoming().verify_next(body, ByteView(answer_).last(sizeof(Proof)))) return std::nullopt;
  return body;
}

void Query::flush() {
  if (sending())
    sent_ += account(::send(socket_.get(), &send_buffer_[sent_], send_buffer_.size() - sent_, MSG_NOSIGNAL));
}

size_t Query::receive(ByteSpan space) { return account(recv(socket_.get(), space.data(), space.size(), 0)); }

size_t Query::account(ssize_t result) {
  if (result > 0) {
    last_progress_ = now();
    return result;
  }
  if (result < 0 && would_block()) return 0;
  if (result < 0 && !closed_) error_ = errno;
  closed_ = true;
  return 0;
}

void await_any(std::span<pollfd> interests, Time deadline) {
  const timespec timeout = to_timespec(deadline - now());
  ppoll(interests.data(), interests.size(), deadline == kNever ? nullptr : &timeout, nullptr);
}

}  // namespace halyard::inspect
