#include "launcher/rendezvous/connection.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>

#include "base/error.h"
#include "path/socket_address.h"
#include "path/sockets.h"

namespace halyard::launcher::rendezvous {
Connection::Connection(Loop& loop, Fd socket, const Handshake& handshake, Loop::Handler on_ready, HelloCheck is_for_us)
    : socket_(std::move(socket)),
      watch_(loop, socket_.get(), std::move(on_ready)),
      handshake_(handshake),
      is_for_us_(std::move(is_for_us)),
      flusher_(loop) {
  set_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  if (handshake_.wants_to_write()) watch_.await(EPOLLOUT);
}

std::vector<Message> Connection::pump() {
  if (!proven()) shake_hands();
  std::vector<Message> messages;
  if (!proven() || closed_) return messages;
  flush();

  std::array<std::byte, 64 * kKiB> buffer;
  inbox_.insert(inbox_.end(), buffer.begin(), buffer.begin() + receive(buffer));
  ByteView rest = inbox_;
  try {
    while (std::optional<Message> message = take_message(rest)) {
      const LongMessage* announcement = std::get_if<LongMessage>(&*message);
      longest_next_ = announcement ? announcement->bytes : kLongestUnannounced;
      if (!announcement) messages.push_back(std::move(*message));
    }
  } catch (const Error&) {
    closed_ = true;
  }
  inbox_.erase(inbox_.begin(), inbox_.end() - static_cast<ptrdiff_t>(rest.size()));
  return messages;
}

// Nothing is parsed before its proof has been checked.
std::optional<Message> Connection::take_message(ByteView& bytes) {
  const std::optional<size_t> size = encoded_size(bytes);
  const auto require = [this](bool is_genuine) {
    if (is_genuine) return;
    error_ = EBADMSG;
    encoding::fail_malformed();
  };
  require(size.value_or(0) <= longest_next_);
  if (!size || bytes.size() < *size + sizeof(Proof)) return std::nullopt;
  ByteView message = bytes.first(*size);
  require(proofs_.value().incoming.verify_next(message, bytes.subspan(*size, sizeof(Proof))));
  bytes = bytes.subspan(*size + sizeof(Proof));
  return decode(message);
}

void Connection::shake_hands() {
  const auto stage = [&] { return std::pair(state(), handshake_.wants_to_write()); };
  const auto before = stage();
  const auto is_for_us = [&](const Hello& hello) { return is_for_us_(hello, SocketAddress::local_end(socket_)); };
  closed_ = handshake_.pump(socket_, is_for_us) == HandshakePump::Result::kFailed;
  if (proven()) proofs_ = {handshake_.handshake().outgoing(), handshake_.handshake().incoming()};
  error_ = handshake_.error();
  if (stage() != before) restart_silence();
  if (!handshake_.wants_to_write()) watch_.await(EPOLLIN);
}

size_t Connection::receive(ByteSpan space) {
  const ssize_t count = recv(socket_.get(), space.data(), space.size(), 0);
  if (count > 0) {
    restart_silence();
    return count;
  }
  if (count == 0 || errno != EAGAIN) closed_ = true;
  if (count < 0 && closed_ && error_ == 0) error_ = errno;
  return 0;
}

void Connection::send(Encoded bytes) {
  hold(std::move(bytes));
  if (!flusher_.pending()) flusher_.set(0s, [this] { flush(); });
}

void Connection::hold(Encoded bytes) {
  if (finishing_) return;
  if (bytes->size() > kLongestUnannounced)
    outbox_.push_back(std::make_shared<Bytes>(encode(LongMessage{bytes->size()})));
  outbox_.push_back(std::move(bytes));
}

void Connection::finish() {
  finishing_ = true;
  flush();
}

// After an error the socket is readable, so `pump` finds it closed, once it has read whatever came before.
void Connection::flush() {
  while (!outbox_.empty()) {
    const ByteView rest = ByteView(*outbox_.front()).subspan(sent_);
    const bool more = !first_is_proof_ || outbox_.size() > 1;
    const ssize_t count = ::send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL | (more ? MSG_MORE : 0));
    if (count < 0 && errno != EAGAIN && error_ == 0) error_ = errno;
    if (count < 0) break;
    sent_ += count;
    if (sent_ < outbox_.front()->size()) break;
    sent_ = 0;
    if (std::exchange(first_is_proof_, !first_is_proof_)) {
      outbox_.pop_front();
    } else {
      const Proof proof = proofs_.value().outgoing.prove_next(*outbox_.front());
      outbox_.front() = std::make_shared<Bytes>(proof.begin(), proof.end());
    }
  }
  watch_.await(outbox_.empty() ? EPOLLIN : EPOLLIN | EPOLLOUT);
  if (finishing_ && outbox_.empty()) shutdown(socket_.get(), SHUT_WR);
}

bool Connection::has_other_secret() const {
  const Hello& hello = handshake_.hello();
  return state() == Handshake::State::kRefused && hello.magic == Hello::kMagic && hello.version == Hello::kVersion;
}

IpAddress Connection::local_address() const { return SocketAddress::local_end(socket_).ip(); }

}  // namespace halyard::launcher::rendezvous
