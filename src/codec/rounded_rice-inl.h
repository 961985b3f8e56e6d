// Writes and reads the residuals of a rounded tile, as Rice codes of one width, on the lanes and stack of rice-inl.h.
//
// Each lane joins the codes of one word, or of two. First come their runs of zeros, each ended by a one, and then their
// low bits. So the reader finds all the ones from one conversion to floats. Sixteen zeros are an escape: the words
// travel raw.
#if defined(HALYARD_CODEC_ROUNDED_RICE) == defined(HWY_TARGET_TOGGLE)  // once for each instruction set
#ifdef HALYARD_CODEC_ROUNDED_RICE
#undef HALYARD_CODEC_ROUNDED_RICE
#else
#define HALYARD_CODEC_ROUNDED_RICE
#endif

#include <utility>

#include "codec/quanta-inl.h"
#include "codec/rice-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halyard::codec::HWY_NAMESPACE {

class RoundedWriter {
  using V = Vectors<float>;
  using Words = V::Words;

 public:
  HALYARD_KERNEL explicit RoundedWriter(std::byte* words) : top_(words) {}

  // The residuals are folded. It returns their width.
  static HALYARD_KERNEL unsigned width_for(const PackedTile& residuals) {
    Words sums = all<float, 0>();
    HALYARD_UNROLLED for (const Words& word : residuals.words) {
      sums = sums + (hn::ShiftRight<16>(word) + (word & all<float, 0xffff>()));
    }
    const uint32_t sum = hn::GetLane(hn::SumOfLanes(V::kWords, sums));
    // The logarithm of the mean, with a bias that suits a normal distribution.
    const unsigned width = std::bit_width((sum + sum / 8 + 24) / kTileValues | 1) - 1;
    return std::min(width, kRawTile) + (sum == 0) * kZeroTile;
  }

  HALYARD_KERNEL void write(const PackedTile& residuals, unsigned width) {
    __builtin_prefetch(top_ + 4 * kCacheLine, 1);
    if (HWY_LIKELY(width <= kWidestInFours)) {
      write<2>(residuals.words, width);
    } else if (width < kRawTile) {
      write<1>(residuals.words, width);
      write<1>(residuals.words + V::kInLine, width);
    } else if (width == kRawTile) {
      HALYARD_UNROLLED for (const Words& word : residuals.words) V::store(word, std::exchange(top_, top_ + V::kSize));
    }
  }

  // Returns the end of the body.
  HALYARD_KERNEL std::byte* finish() const {
    lanes_.save(top_);
    return top_ + Lanes<float>::kStateBytes;
  }

 private:
  template <size_t kLines>
  HALYARD_KERNEL void write(const Words* residuals, unsigned width) {
    const Words one = all<float, 1>(), widths = hn::Set(V::kWords, width), two_widths = widths + widths;
    const Words mask = V::left(one, widths) - one, low_length = kLines == 1 ? two_widths : two_widths + two_widths;
    Words bits[V::kInLine], lengths[V::kInLine];
    V::Mask escapes[V::kInLine];
    HALYARD_UNROLLED for (size_t part = 0; part < V::kInLine; ++part) {
      Words ones = one, all_zeros = all<float, 0>(), lows = all_zeros;
      HALYARD_UNROLLED for (size_t line = 0; line < kLines; ++line) {
        const Words word = residuals[line * V::kInLine + part], high = hn::ShiftRight<16>(word);
        const Words first = V::right(word & all<float, 0xffff>(), widths), second = V::right(high, widths);
        if (line != 0) ones = V::left(ones + ones, first) | one;
        ones = V::left(ones + ones, second) | one;
        all_zeros = all_zeros + (first + second);
        const Words both = hn::OrAnd(V::left(high & mask, widths), word, mask);
        lows = line == 0 ? both : V::left(lows, two_widths) | both;
      }
      bits[part] = V::left(ones, low_length) | lows;
      lengths[part] = all_zeros + (low_length + all<float, 2 * kLines>());
      const Words excess = hn::ShiftRight<std::countr_zero<unsigned>(V::kWordBits)>(lengths[part]) |
                           hn::ShiftRight<std::countr_zero<unsigned>(kEscapeBits)>(all_zeros);
      escapes[part] = V::above(excess, all<float, 0>());
    }
    if (HWY_UNLIKELY(V::any_in_line(escapes))) {
      HALYARD_UNROLLED for (size_t v = 0; v < kLines * V::kInLine; ++v) {
        V::push(top_, escapes[v % V::kInLine], residuals[v]);
      }
      HALYARD_UNROLLED for (size_t part = 0; part < V::kInLine; ++part) {
        bits[part] = hn::IfThenZeroElse(escapes[part], bits[part]);
        lengths[part] = hn::IfThenElse(escapes[part], all<float, kEscapeBits>(), lengths[part]);
      }
    }
    HALYARD_UNROLLED for (size_t part = 0; part < V::kInLine; ++part) {
      lanes_.prepend(part, top_, bits[part], lengths[part]);
    }
  }

  Lanes<float> lanes_;
  std::byte* top_;
};

class RoundedReader {
  using V = Vectors<float>;
  using Words = V::Words;

 public:
  // `words` ends with the lanes' state.
  HALYARD_KERNEL RoundedReader(ByteView words, StackBottom& spare)
      : stack_(words.first(words.size() - Lanes<float>::kStateBytes), spare) {
    lanes_.restore(stack_.top);
  }

  // A round is two tiles at most.
  HALYARD_KERNEL bool begin_round() { return stack_.begin_round(); }
  HALYARD_KERNEL bool is_finished() const { return stack_.is_empty(); }

  HALYARD_KERNEL void read(PackedTile& residuals, unsigned width) {
    if (HWY_LIKELY(width <= kWidestInFours)) {
      read<2>(residuals.words, width);
    } else if (width < kRawTile) {
      read<1>(residuals.words + V::kInLine, width);
      read<1>(residuals.words, width);
    } else {
      if (width == kRawTile) stack_.top -= kPackedTileBytes;
      HALYARD_UNROLLED for (size_t v = 0; v < PackedTile::kWords; ++v) {
        residuals.words[v] = width == kRawTile ? V::load(stack_.top + v * V::kSize) : all<float, 0>();
      }
    }
  }

 private:
  // A float holds so many of the window's top bits exactly. Its exponent is this if the first of them is set.
  static constexpr int kExactBits = 24, kTopExponent = 126 + kExactBits;

  template <size_t kLines>
  HALYARD_KERNEL void read(Words* residuals, unsigned width) {
    const Words one = all<float, 1>(), widths = hn::Set(V::kWords, width), two_widths = widths + widths;
    const Words mask = V::left(one, widths) - one, low_length = kLines == 1 ? two_widths : two_widths + two_widths;
    V::Mask escapes[V::kInLine];
    HALYARD_UNROLLED for (size_t left = V::kInLine; left > 0; --left) {
      const size_t part = left - 1;
      const Words window = lanes_.peek(part);
      escapes[part] = hn::Eq(hn::ShiftRight<V::kWordBits - kEscapeBits>(window), all<float, 0>());
      V::Reals rest = PackedTile::to_reals(hn::ShiftRight<V::kWordBits - kExactBits>(window));
      Words exponents[2 * kLines + 1];
      exponents[0] = all<float, kTopExponent + 1>();
      HALYARD_UNROLLED for (size_t each = 1; each <= 2 * kLines; ++each) {
        exponents[each] = hn::ShiftRight<23>(V::words(rest));
        rest = rest - V::reals(V::words(rest) & all<float, Format<float>::kExponent>());
      }
      const Words length = (low_length + exponents[0]) - exponents[2 * kLines];
      lanes_.skip(part, stack_.top, hn::IfThenElse(escapes[part], all<float, kEscapeBits>(), length));

      Words lows = V::right(window, all<float, V::kWordBits>() - length);
      HALYARD_UNROLLED for (size_t line = kLines; line-- > 0; lows = V::right(lows, two_widths)) {
        const Words* const own = exponents + 2 * line;
        const Words zeros = (own[0] - own[1]) + hn::ShiftLeft<16>(own[1] - own[2]) - all<float, 0x10001>();
        const Words both = hn::OrAnd(hn::ShiftLeft<16>(V::right(lows, widths) & mask), lows, mask);
        residuals[line * V::kInLine + part] = V::left(zeros, widths) | both;
      }
    }
    if (HWY_LIKELY(!V::any_in_line(escapes))) return;
    HALYARD_UNROLLED for (size_t left = kLines * V::kInLine; left > 0; --left) {
      residuals[left - 1] = V::pull(stack_.top, escapes[(left - 1) % V::kInLine], residuals[left - 1]);
    }
  }

  Lanes<float> lanes_;
  Stack stack_;
};

}  // namespace halyard::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
