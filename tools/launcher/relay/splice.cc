#include "launcher/relay/splice.h"

#include "path/sockets.h"

namespace halyard::launcher::relay {

Splice::Splice(Poller& poller, const ByteSpan& scratch, Fd one, Fd other)
    : poller_(poller), scratch_(scratch), ends_{{{.socket = std::move(one)}, {.socket = std::move(other)}}} {
  try {
    watch(ends_[0], ends_[1]);
    watch(ends_[1], ends_[0]);
  } catch (...) {
    close();
    throw;
  }
}

void Splice::on_ready(int descriptor, uint32_t events) try {
  const bool is_second = descriptor == ends_[1].socket.get();
  End& end = ends_[is_second];
  End& other = ends_[!is_second];
  if (events & (EPOLLERR | EPOLLHUP)) return close();
  if ((events & EPOLLOUT) && !end.unsent.empty() && !send_to(end, end.unsent)) return close();
  if ((events & EPOLLIN) && other.unsent.empty() && !pass_on(end, other)) return close();
  watch(end, other);
  watch(other, end);
} catch (const std::exception&) {
  close();  // bytes may be missing from the stream, so no later ones may follow
}

bool Splice::pass_on(const End& from, End& to) {
  const ssize_t count = recv(from.socket.get(), scratch_.data(), scratch_.size(), 0);
  if (count <= 0) return count < 0 && would_block();
  used_at_ = now();
  return send_to(to, scratch_.first(count));
}

bool Splice::send_to(End& end, ByteView bytes) {
  const ssize_t count = send(end.socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (count < 0 && !would_block()) return false;
  end.unsent = Bytes(bytes.begin() + std::max<ssize_t>(count, 0), bytes.end());
  return true;
}

void Splice::watch(End& end, const End& other) {
  uint32_t events = EPOLLERR;
  if (other.unsent.empty()) events |= EPOLLIN;
  if (!end.unsent.empty()) events |= EPOLLOUT;
  if (std::exchange(end.events, events) != events) poller_.watch(end.socket, events, *this);
}

void Splice::close() {
  for (End& end : ends_) {
    if (end.socket) poller_.forget(end.socket);
    end = {};
  }
}

}  // namespace halyard::launcher::relay
