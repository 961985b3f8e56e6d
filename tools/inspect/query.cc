#include "inspect/query.h"

#include <cerrno>

#include "path/sockets.h"

namespace halyard::inspect {

Query::Query(Fd socket, const Handshake& handshake, size_t longest_answer)
    : socket_(std::move(socket)), handshake_(handshake), longest_answer_(longest_answer) {}

pollfd Query::interest() const {
  return {socket_.get(), static_cast<short>(sending() || handshake_.wants_to_write() ? POLLOUT : POLLIN), 0};
}

void Query::pump() {
  if (!closed_ && !proven()) {
    const auto stage = [&] { return std::pair(handshake_.state(), handshake_.wants_to_write()); };
    const auto before = stage();
    closed_ = handshake_.pump(socket_, [](const Hello& hello) { return hello.purpose == Purpose::kStatus; }) ==
              HandshakePump::Result::kFailed;
    error_ = handshake_.error();
    if (stage() != before) last_progress_ = now();
  }
  if (!proven()) return;
  flush();
  for (std::array<std::byte, 16 * kKiB> buffer; !closed_;) {
    const size_t count = receive(buffer);
    if (count == 0) return;
    answer_.insert(answer_.end(), buffer.begin(), buffer.begin() + count);
    closed_ = answer_.size() > longest_answer_;
  }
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
