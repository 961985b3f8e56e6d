#include "path/rings.h"

#include <fcntl.h>

#include <cstring>

#include "memory/words.h"
#include "path/sockets.h"

namespace halyard {

Rings::Rings(const Fd& socket) : socket_(socket.get()) {
  const Fd file = make_memory_file("halyard-ring", sizeof(Ring));
  out_ = Mapping(file, Mapping::Access::kReadWrite);
  hung_up_ = !send_with_descriptor(socket, bytes_of(std::byte{}), file);
}

size_t Rings::write(std::span<const iovec> parts) {
  const uint64_t began = written_;
  const uint64_t limit = began + room();
  uint64_t at = began;
  bool full = false;
  for (const iovec& part : parts) {
    ByteView rest(static_cast<const std::byte*>(part.iov_base), part.iov_len);
    while (const size_t count = std::min({rest.size(), limit - at, kBytes - at % kBytes})) {
      std::memcpy(&out().bytes[at % kBytes], rest.data(), count);
      rest = rest.subspan(count);
      at += count;
    }
    full |= !rest.empty();
  }
  if (out().writer_wants_room != full) out().writer_wants_room = full;
  written_.store(at, std::memory_order_relaxed);
  out().written = at;
  if (at != began) ring_bell();
  return at - began;
}

size_t Rings::read(std::span<const iovec> parts, bool consume) {
  const uint64_t began = taken_;
  const uint64_t limit = began + readable();
  if (limit == began) return 0;
  Ring& in = *in_;
  uint64_t at = began;
  for (const iovec& part : parts) {
    ByteSpan rest(static_cast<std::byte*>(part.iov_base), part.iov_len);
    while (const size_t count = std::min({rest.size(), limit - at, kBytes - at % kBytes})) {
      store_whole_words(rest.data(), {&in.bytes[at % kBytes], count});
      rest = rest.subspan(count);
      at += count;
    }
  }
  if (!consume) return at - began;
  taken_.store(at, std::memory_order_relaxed);
  in.taken = at;
  if (in.writer_wants_room) ring_bell();
  return at - began;
}

size_t Rings::readable() const {
  const Ring* in = in_;
  return in ? std::min<uint64_t>(in->written - taken_, kBytes) : 0;
}

void Rings::on_bell(const Fd& socket) {
  std::array<std::byte, 64> bells;
  Fd file;
  const ssize_t count = receive_with_descriptor(socket, bells, file);
  hung_up_ |= count == 0 || (count < 0 && !would_block()) || (count > 0 && !file && !in_);
  if (!file || in_) return;
  in_mapping_ = Mapping(file, Mapping::Access::kReadWrite);
  const int seals = fcntl(file.get(), F_GET_SEALS);
  hung_up_ |= in_mapping_.size() != sizeof(Ring) || seals < 0 || !(seals & F_SEAL_SHRINK);
  if (!hung_up_) in_ = reinterpret_cast<Ring*>(in_mapping_.data());
}

bool Rings::ready() const { return readable() != 0 || (out().writer_wants_room && room() != 0); }

void Rings::want_bell(bool wanted) {
  if (out().writer_is_awake == wanted) out().writer_is_awake = !wanted;
}

void Rings::ring_bell() {
  Ring* in = in_;
  if (!in || (!in->writer_is_awake && !in->writer_is_awake.exchange(true))) send(socket_, "", 1, MSG_NOSIGNAL);
}

}  // namespace halyard
