// usage: replay [encode|decode SET FILE]
// Encodes every test stream into the file, or decodes the file and compares it with the streams.
// With no arguments it lists the instruction sets.
#include <cfenv>
#include <cstdio>
#include <fstream>
#include <iterator>
#include <string_view>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/bulk_digest.h"
#include "codec/volumes.h"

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

struct Totals {
  size_t raw_bytes = 0, message_bytes = 0;
};

// Writes a stream's messages to `file`, or if that is null checks those in `rest`. A rounded strip may have none.
template <typename Encoder, typename Decoder>
bool replay(const StreamShape& shape, Kind kind, const Kernels& kernels, std::ostream* file, ByteView& rest,
            Totals& totals) {
  End<Encoder> encoder(shape, kernels);
  End<Decoder> decoder(shape, kernels);
  for (int step = 0; step < 36; ++step) {
    const Bytes strip = make_strip(shape, kind, step);
    totals.raw_bytes += strip.size();
    if (file) {
      const Bytes message = encode(encoder, strip);
      file->put(!message.empty()).write(reinterpret_cast<const char*>(message.data()), message.size());
      totals.message_bytes += message.size();
      continue;
    }
    std::fenv_t odd;
    std::fegetenv(&odd), std::fesetenv(FE_DFL_ENV);
    const Bytes expected = as_received(shape, strip);
    std::fesetenv(&odd);
    Bytes decoded(strip.size()), rounded = strip;
    if (shape.bits != 0) round_strip(shape.element, shape.bits, strip, rounded, kernels);
    const bool has_message = rest[0] != std::byte{0};
    const std::optional<size_t> length = has_message ? decoder.coder.decode(rest.subspan(1), decoded) : 0;
    if (!length || (has_message && decoded != expected) || rounded != expected)
      return std::printf("kind %d with %d bits is wrong at step %d\n", int(kind), shape.bits, step), false;
    rest = rest.subspan(1 + *length);
    totals.message_bytes += *length;
  }
  return true;
}

bool replay_volume(Element element, Kind kind, const Kernels& kernels, std::ostream* file, ByteView& rest) {
  Levels levels({element, {17, 19, 21}}, kind);
  const auto expected = levels.arrays;
  if (!file) return levels.decode(rest, kernels) && levels.arrays == expected;
  const Bytes coded = levels.encode(kernels, [] {});
  return file->write(reinterpret_cast<const char*>(coded.data()), coded.size()).good();
}

}  // namespace

// The library's own needs a second file, which is built for AVX2.
uint64_t halyard::bulk_digest(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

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

  Totals totals;
  for (const Element element : {Element::kFloat32, Element::kFloat64}) {
    for (const Kind kind : kKinds) {
      StreamShape shape{element, 600 * size_of(element)};
      if (!replay<Encoder, Decoder>(shape, kind, kernels, encoding ? &file : nullptr, rest, totals)) return 1;
      if (!replay_volume(element, kind, kernels, encoding ? &file : nullptr, rest)) return 1;
      shape.bits = kMostRoundedBits;
      Totals rounded;
      if (!replay<RoundedEncoder, RoundedDecoder>(shape, kind, kernels, encoding ? &file : nullptr, rest, rounded))
        return 1;
      if (kind == Kind::kWave && rounded.message_bytes == 0) return 1;
    }
  }
  const auto [raw_bytes, message_bytes] = totals;
  std::printf("%s: %zu bytes as %zu\n", set->name, raw_bytes, message_bytes);
  return rest.empty() && message_bytes < raw_bytes * 3 / 4 ? 0 : 1;  // stored strips would prove nothing
}
