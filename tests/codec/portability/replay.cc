// usage: replay [encode|decode SET FILE]
// Encodes every test stream into the file, or decodes the file and compares it with the streams.
// With no arguments it lists the instruction sets.
#include <cfenv>
#include <cstdio>
#include <fstream>
#include <iterator>
#include <string_view>

#include "codec/streams.h"

#ifdef __SSE__
#include <xmmintrin.h>
#endif

using namespace halyard;
using namespace halyard::codec;
using namespace halyard::codec::test;

namespace {

void flush_denormals_and_round_up() {
  std::fesetround(FE_UPWARD);
#if defined(__SSE__)
  _mm_setcsr(_mm_getcsr() | 0x8040);
#elif defined(__aarch64__)
  uint64_t control = 0;
  asm volatile("mrs %0, fpcr" : "=r"(control));
  asm volatile("msr fpcr, %0" : : "r"(control | 1 << 24));
#endif
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<InstructionSet> sets = instruction_sets();
  if (argc != 4) {
    for (const InstructionSet& set : sets) std::puts(set.name);
    return argc == 1 ? 0 : 2;
  }
  const bool encoding = argv[1] == std::string_view("encode");
  const auto set = std::ranges::find(sets, std::string_view(argv[2]), &InstructionSet::name);
  if (set == sets.end()) return 2;
  const Kernels& kernels = *set->kernels;
  std::fstream file(argv[3], std::ios::binary | (encoding ? std::ios::out : std::ios::in));
  const std::string recorded(encoding ? std::istreambuf_iterator<char>() : std::istreambuf_iterator<char>(file), {});
  ByteView rest = std::as_bytes(std::span(recorded));
  if (!encoding) flush_denormals_and_round_up();

  size_t raw_bytes = 0, message_bytes = 0;
  for (const Element element : {Element::kFloat32, Element::kFloat64}) {
    for (const Kind kind : kKinds) {
      const StreamShape shape{element, 600 * size_of(element)};
      End<Encoder> encoder(shape, kernels);
      End<Decoder> decoder(shape, kernels);
      for (int step = 0; step < 36; ++step) {
        const Bytes strip = make_strip(shape, kind, step);
        raw_bytes += strip.size();
        if (encoding) {
          const Bytes message = encode(encoder, strip);
          file.write(reinterpret_cast<const char*>(message.data()), message.size());
          message_bytes += message.size();
          continue;
        }
        Bytes decoded(strip.size());
        const std::optional<size_t> length = decoder.coder.decode(rest, decoded);
        if (!length || decoded != strip) return std::printf("kind %d is wrong at step %d\n", int(kind), step), 1;
        rest = rest.subspan(*length);
        message_bytes += *length;
      }
    }
  }
  std::printf("%s: %zu bytes as %zu\n", set->name, raw_bytes, message_bytes);
  return rest.empty() && message_bytes < raw_bytes * 3 / 4 ? 0 : 1;  // stored strips would prove nothing
}
