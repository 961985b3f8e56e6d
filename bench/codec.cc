// usage: codec-bench SET STREAMS float|double[:BITS] VALUES wave|FILE...
// Measures the codec alone, on strips of VALUES values: those of `halyard bench halo --data wave`, or recordings, which
// record_strips.c makes. SET is an instruction set, such as AVX2, or "best". The streams take turns, so one stream has
// its history in the cache and several hundred do not. Every strip is checked. The first 32 are not counted.
// With BITS the strips are rounded. The times are medians.
#include "codec/codec.h"

#include <chrono>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <string>

#include "base/private_pages.h"
#include "bench/wavefield.h"
#include "codec/rounded.h"
#include "halo/thresholds.h"

using namespace halyard;
using namespace halyard::codec;

namespace {

constexpr size_t kUncountedSteps = 32, kWaveSteps = 512;

class Source {
 public:
  Source(std::span<char*> names, size_t strip_bytes) {
    if (names[0] == std::string_view("wave")) return;
    for (const char* name : names) {
      Bytes& file = files_.emplace_back(std::filesystem::file_size(name));
      std::ifstream(name, std::ios::binary).read(reinterpret_cast<char*>(file.data()), file.size());
      steps_ = std::min(steps_, file.size() / strip_bytes);
    }
  }

  size_t steps() const { return steps_; }
  void fill(ByteSpan strip, size_t stream, size_t step) const {
    if (files_.empty()) return wave_.fill(strip, stream, step);
    std::memcpy(strip.data(), &files_[stream % files_.size()][step * strip.size()], strip.size());
  }

 private:
  bench::Wavefield wave_;
  std::vector<Bytes> files_;
  size_t steps_ = kWaveSteps;
};

template <typename Encoder, typename Decoder>
int measure(const InstructionSet& set, size_t streams, const StreamShape& shape, const Source& source) {
  using Clock = std::chrono::steady_clock;
  const PrivatePages memory = PrivatePages::huge(2 * streams * shape.history_bytes());
  std::vector<Encoder> encoders;
  std::vector<Decoder> decoders;
  for (size_t stream = 0; stream < streams; ++stream) {
    encoders.emplace_back(shape, memory.data() + 2 * stream * shape.history_bytes(), *set.kernels);
    decoders.emplace_back(shape, memory.data() + (2 * stream + 1) * shape.history_bytes(), *set.kernels);
  }

  const PrivatePages strip(shape.strip_bytes), decoded(shape.strip_bytes), message(Encoder::output_space(shape));
  std::vector<std::chrono::duration<double, std::micro>> encoding, decoding;
  double strips = 0, sent = 0;
  for (size_t step = 0; step < source.steps(); ++step) {
    for (size_t stream = 0; stream < streams; ++stream) {
      source.fill(strip.span(), stream, step);
      const auto began = Clock::now();
      const size_t length = encoders[stream].encode(strip.span(), message.span());
      const auto encoded = Clock::now();
      const bool accepted = decoders[stream].decode(message.span().first(length), decoded.span()) == length;
      const auto ended = Clock::now();
      if (shape.bits != 0) round_strip(shape.element, shape.bits, strip.span(), strip.span());
      if (!accepted || std::memcmp(strip.data(), decoded.data(), strip.size()) != 0)
        return std::fprintf(stderr, "stream %zu is wrong at step %zu\n", stream, step), 1;
      if (step < kUncountedSteps) continue;
      encoding.emplace_back(encoded - began), decoding.emplace_back(ended - encoded);
      strips += 1, sent += length;
    }
  }
  std::ranges::sort(encoding), std::ranges::sort(decoding);
  std::printf("%s: ratio %.3f, encode %.1f us, decode %.1f us\n", set.name, strips * shape.strip_bytes / sent,
              encoding[encoding.size() / 2].count(), decoding[decoding.size() / 2].count());
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  if (argc < 6 || std::atol(argv[2]) < 1 || std::atol(argv[4]) < 1)
    return std::fputs("usage: codec-bench SET STREAMS float|double[:BITS] VALUES wave|FILE...\n", stderr), 2;
  const Element element = std::string_view(argv[3]).starts_with("double") ? Element::kFloat64 : Element::kFloat32;
  const char* const colon = std::strchr(argv[3], ':');
  const StreamShape shape{element, std::stoul(argv[4]) * size_of(element), kMaxDepth, colon ? std::stoi(colon + 1) : 0,
                          thresholds::kFirstHistoryStrips};
  const auto run = colon ? measure<RoundedEncoder, RoundedDecoder> : measure<Encoder, Decoder>;
  const Source source({argv + 5, argv + argc}, shape.strip_bytes);
  for (const InstructionSet& set : instruction_sets())
    if (argv[1] == std::string_view(set.name) || argv[1] == std::string_view("best"))
      return run(set, std::stoul(argv[2]), shape, source);
  return std::fprintf(stderr, "this processor has no instruction set named %s\n", argv[1]), 2;
}
