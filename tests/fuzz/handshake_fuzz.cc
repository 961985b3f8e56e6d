// A stranger on the wire between two ends that know the secret. It may change, drop, split, invent and send back any
// bytes. An end may finish proven only if what it read is exactly what the other end wrote.
#include "base/error.h"
#include "fuzz/script.h"
#include "path/handshake.h"

namespace halyard::fuzz {
namespace {

struct End {
  Handshake handshake;
  Bytes wrote;
  Bytes read;

  void hear(ByteView bytes) {
    for (ByteSpan space; !bytes.empty() && !(space = handshake.space()).empty();) {
      const ByteView piece = bytes.first(std::min(bytes.size(), space.size()));
      std::ranges::copy(piece, space.begin());
      read.insert(read.end(), piece.begin(), piece.end());
      const ByteView answer = handshake.received(piece.size());
      wrote.insert(wrote.end(), answer.begin(), answer.end());
      bytes = bytes.subspan(piece.size());
    }
  }
  bool proven() const { return handshake.state() == Handshake::State::kProven; }
};

void meddle(Script& script) {
  static const Secret secret("known to both ends");
  std::array ends{End{Handshake(secret, {.job = 1, .from = {0, 0}, .to = {1, 0}})}, End{Handshake(secret)}};
  const ByteView hello = ends[0].handshake.opening();
  ends[0].wrote.assign(hello.begin(), hello.end());

  while (!script.over()) {
    const uint8_t choice = script.take();
    End& to = ends[choice & 1];
    if (choice & 2) {
      to.hear(script.bytes(script.take()));
      continue;
    }
    const Bytes& seen = ends[choice >> 2 & 1].wrote;
    const size_t from = std::min<size_t>(choice & 8 ? script.take() : to.read.size(), seen.size());
    Bytes copy(seen.begin() + from, seen.begin() + std::min(from + script.take(), seen.size()));
    if (choice & 16 && !copy.empty()) copy[script.take() % copy.size()] ^= std::byte{script.take()};
    to.hear(copy);
  }

  if (ends[0].proven()) {
    // A callee that refuses the proof follows its challenge with as many zeros.
    Bytes expected = ends[0].read;
    if (ends[1].handshake.state() == Handshake::State::kRefused) expected.resize(2 * expected.size());
    HALYARD_ASSERT(ends[1].wrote == expected && std::ranges::equal(ends[1].handshake.opening(), hello));
  }
  if (ends[1].proven()) HALYARD_ASSERT(ends[0].proven() && ends[1].read == ends[0].wrote);
}

}  // namespace
}  // namespace halyard::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  halyard::fuzz::Script script(data, size);
  halyard::fuzz::meddle(script);
  return 0;
}
