// Feeds a decoder real messages, damaged ones and arbitrary bytes. It must stay within its buffers, and whatever it
// accepts from a real encoder must be the strip that was encoded.
#include <cstdlib>

#include "codec/streams.h"
#include "fuzz/script.h"

using namespace halyard;
using namespace halyard::codec;
using namespace halyard::codec::test;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fuzz::Script script(data, size);
  const Element element = script.take() % 2 ? Element::kFloat32 : Element::kFloat64;
  const StreamShape shape{element, (1 + script.take<uint16_t>() % 600) * size_of(element),
                          kMinDepth + script.take() % (kMaxDepth - kMinDepth + 1)};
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
    if (harm == 1) message[script.number() % message.size()] ^= std::byte{script.take()};
    if (harm == 2 || harm == 3) {  // another body, under a header that is still plausible
      const ByteView body = script.bytes(harm == 2 ? script.number() : 0);
      message.resize(sizeof(MessageHeader) + (harm == 2 ? body.size() : script.number() % (2 * strip.size())));
      std::ranges::copy(body, message.begin() + sizeof(MessageHeader));
      std::ranges::copy(bytes_of(uint64_t{message.size()}), message.begin());
    }
    in_step &= harm == 0 || harm > 3;

    const std::optional<Bytes> decoded = decode(decoder, Bytes(message));  // a copy with no capacity to spare
    if (decoded ? *decoded != strip : in_step) std::abort();
  }
  return 0;
}
