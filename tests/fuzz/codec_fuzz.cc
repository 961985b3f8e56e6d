// Feeds a decoder real messages, damaged ones and arbitrary bytes. It must stay within its buffers, and whatever it
// accepts from a real encoder must be the strip that was encoded, or its rounded form.
#include <cstdlib>

#include "codec/streams.h"
#include "fuzz/script.h"

using namespace halyard;
using namespace halyard::codec;
using namespace halyard::codec::test;

namespace {

template <typename Encoder, typename Decoder>
void run(fuzz::Script& script, const StreamShape& shape) {
  const Kind kind = kKinds[script.take() % kKinds.size()];
  static const std::vector<InstructionSet> sets = instruction_sets();
  End<Encoder> encoder(shape);
  End<Decoder> decoder(shape, *sets[script.take() % sets.size()].kernels);

  bool in_step = true;
  for (int step = 0; step < 16 && !script.over(); ++step) {
    Bytes strip = make_strip(shape, kind, step);
    std::ranges::copy(script.bytes(std::min<size_t>(script.take() % 32, strip.size())), strip.begin());
    const uint8_t harm = script.take() % 9;
    if (harm == 0) encoder.coder.restart(), in_step = true;
    Bytes message = encode(encoder, strip);
    if (message.empty()) {  // a rounded strip that travels as it is
      if (shape.bits == 0) std::abort();
      continue;
    }
    if (harm == 1) message[script.number() % message.size()] ^= std::byte{script.take()};
    if (harm == 2 || harm == 3) {  // another body, under a header that is still plausible
      const ByteView body = script.bytes(harm == 2 ? script.number() : 0);
      message.resize(sizeof(MessageHeader) + (harm == 2 ? body.size() : script.number() % (2 * strip.size())));
      std::ranges::copy(body, message.begin() + sizeof(MessageHeader));
      std::ranges::copy(bytes_of(uint64_t{message.size()}), message.begin());
    }
    in_step &= harm == 0 || harm > 3;

    const std::optional<Bytes> decoded = decode(decoder, Bytes(message));  // a copy with no capacity to spare
    if (decoded ? *decoded != as_received(shape, strip) : in_step) std::abort();
  }
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static_assert(sizeof(RoundedHeader) == sizeof(MessageHeader) && offsetof(RoundedHeader, bytes) == 0);
  fuzz::Script script(data, size);
  const Element element = script.take() % 2 ? Element::kFloat32 : Element::kFloat64;
  StreamShape shape{element, (1 + script.take<uint16_t>() % 600) * size_of(element),
                    kMinDepth + script.take() % (kMaxDepth - kMinDepth + 1)};
  fuzz::Script same_script = script;
  run<Encoder, Decoder>(script, shape);
  shape.bits = kMostRoundedBits - same_script.take() % (kMostRoundedBits - kFewestRoundedBits + 1);
  run<RoundedEncoder, RoundedDecoder>(same_script, shape);
  return 0;
}
