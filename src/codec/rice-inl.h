// Writes and reads a tile's values as Rice codes.
//
// A residual is folded, so that small ones of either sign are small. Its code is as many zeros as the number above its
// low `width` bits, a one, and those bits. A pair joins the codes of the same lane in two lines. Sixteen zeros are an
// escape: the value, or both of the pair, travel raw.
//
// Each lane has its own string of bits. Full words and raw values all go on one stack, so the reader, which takes the
// tiles in reverse, finds each word on top just when it needs it.
#if defined(HALYARD_CODEC_RICE) == defined(HWY_TARGET_TOGGLE)  // once for each instruction set
#ifdef HALYARD_CODEC_RICE
#undef HALYARD_CODEC_RICE
#else
#define HALYARD_CODEC_RICE
#endif

#include "codec/vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halyard::codec::HWY_NAMESPACE {

constexpr int kEscapeBits = 16;

// Between a value as the program has it, as the history keeps it, and as a residual.
template <typename Real>
struct Values {
  using V = Vectors<Real>;
  using Words = typename V::Words;
  using Word = typename V::Word;
  static constexpr Word kSign = Format<Real>::kSign;

  static HALYARD_KERNEL typename V::Mask is_huge(Words raw) {
    return V::above(raw & all<Real, ~kSign>(), all<Real, std::bit_cast<Word>(Format<Real>::kHuge) - 1>());
  }
  static HALYARD_KERNEL Words to_kept(Words raw) {
    return V::words(V::reals(hn::IfThenZeroElse(is_huge(raw), raw)) * hn::Set(V::kReals, Format<Real>::kUp));
  }
  static HALYARD_KERNEL Words to_raw(Words kept) {
    return V::words(V::reals(kept) * hn::Set(V::kReals, 1 / Format<Real>::kUp));
  }

  // Minus zero counts as the integer -1, since masks and flushing leave zeros of both signs.
  static HALYARD_KERNEL Words to_residual(Words kept, Words predicted) {
    const Words difference = saturate(hn::Eq(kept, all<Real, kSign>()), kept) - predicted;
    return (difference + difference) ^ V::signs(difference);
  }
  static HALYARD_KERNEL Words from_residual(Words residual, Words predicted) {
    const Words sum = predicted + (hn::ShiftRight<1>(residual) ^ (all<Real, 0>() - (residual & all<Real, 1>())));
    return hn::IfThenElse(hn::Eq(sum, all<Real, ~Word{0}>()), all<Real, kSign>(), sum);
  }

  // Sets every bit of the chosen lanes, in one instruction.
  static HALYARD_KERNEL Words saturate(typename V::Mask chosen, Words vector) {
    if constexpr (HWY_TARGET <= HWY_AVX3) return hn::IfThenElse(chosen, all<Real, ~Word{0}>(), vector);
    return vector | hn::VecFromMask(V::kWords, chosen);
  }
};

// The ends of the strings of bits of one line. A lane's string starts `free` bits below the top of `first`, and goes on
// in `second`.
template <typename Real>
class Lanes {
  using V = Vectors<Real>;
  using Words = typename V::Words;

 public:
  static constexpr size_t kStateBytes = 2 * kLineBytes + kLineBytes / sizeof(Real);

  HALYARD_KERNEL Lanes() {}

  HALYARD_KERNEL void save(std::byte* state) const {
    typename V::Word free[kLineBytes / sizeof(Real)];
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInLine; ++v) {
      V::store(parts_[v].first, state + v * V::kSize);
      V::store(parts_[v].second, state + kLineBytes + v * V::kSize);
      hn::StoreU(parts_[v].free, V::kWords, free + v * V::kLanes);
    }
    std::copy_n(free, std::size(free), reinterpret_cast<uint8_t*>(state) + 2 * kLineBytes);
  }
  HALYARD_KERNEL void restore(const std::byte* state) {
    typename V::Word free[kLineBytes / sizeof(Real)];
    std::copy_n(reinterpret_cast<const uint8_t*>(state) + 2 * kLineBytes, std::size(free), free);
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInLine; ++v) {
      parts_[v].first = V::load(state + v * V::kSize);
      parts_[v].second = V::load(state + kLineBytes + v * V::kSize);
      parts_[v].free = hn::LoadU(V::kWords, free + v * V::kLanes);
    }
  }

  // These three are for vector `v` of the line. Lengths are less than a word.
  HALYARD_KERNEL void prepend(size_t v, std::byte*& top, Words code, Words length) {
    auto& [first, second, free] = parts_[v];
    const Words filled = first | V::left(code, all<Real, V::kWordBits>() - free);
    const auto full = V::above(length, free);
    V::push(top, full, second);
    second = hn::IfThenElse(full, filled, second);
    first = hn::IfThenZeroElse(full, filled) | V::right(code, free);
    free = (free - length) & all<Real, V::kWordBits - 1>();
  }
  HALYARD_KERNEL Words peek(size_t v) const {
    const auto& [first, second, free] = parts_[v];
    return V::left(first, free) | V::right(second, all<Real, V::kWordBits>() - free);
  }
  HALYARD_KERNEL void skip(size_t v, const std::byte*& top, Words length) {
    auto& [first, second, free] = parts_[v];
    const auto used_up = V::above(free + length, all<Real, V::kWordBits - 1>());
    first = hn::IfThenElse(used_up, second, first);
    second = V::pull(top, used_up, second);
    free = (free + length) & all<Real, V::kWordBits - 1>();
  }

 private:
  struct Part {
    HALYARD_KERNEL Part() : first(all<Real, 0>()), second(first), free(all<Real, V::kWordBits - 1>()) {}
    Words first, second, free;
  };
  Part parts_[V::kInLine];
};

// A tile, in registers as far as they go. A coder is given the first two, and fills in the third.
template <typename Real>
struct Tile {
  using V = Vectors<Real>;
  HALYARD_KERNEL Tile() {}  // an implicit one would not be compiled for the instruction set

  typename V::Words predicted[V::kInTile], widths[V::kInTile], kept[V::kInTile];
};

template <typename Real, size_t kJoined>
class Writer {
  using V = Vectors<Real>;
  using Words = typename V::Words;

 public:
  // The flags start as zeros.
  HALYARD_KERNEL Writer(std::byte* flags, std::byte* body) : flags_(flags), top_(body) {}

  HALYARD_KERNEL bool begin_round() const {
    HALYARD_UNROLLED for (size_t line = 0; line < 3; ++line) __builtin_prefetch(top_ + kKiB + line * kCacheLine, 1);
    return true;
  }

  HALYARD_KERNEL void code(size_t index, const std::byte* values, Tile<Real>& tile) {
    Words residuals[V::kInTile], together = all<Real, 0>();
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInTile; ++v) {
      const Words raw = V::load(values + v * V::kSize);
      tile.kept[v] = Values<Real>::to_kept(raw);
      const Words residual = Values<Real>::to_residual(tile.kept[v], tile.predicted[v]);
      residuals[v] = Values<Real>::saturate(Values<Real>::is_huge(raw), residual);  // which no code can hold
      together = together | residuals[v];
    }
    if (HWY_UNLIKELY(hn::AllTrue(V::kWords, hn::Eq(together, all<Real, 0>())))) {
      flags_[index / 8] |= std::byte{1} << index % 8;
      return;
    }
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInTile; v += kJoined * V::kInLine) {
      write(values + v * V::kSize, residuals + v, tile.widths + v);
    }
  }

  // Returns the end of the body.
  HALYARD_KERNEL std::byte* finish() const {
    lanes_.save(top_);
    return top_ + Lanes<Real>::kStateBytes;
  }

 private:
  // Writes one code in every lane, for `kJoined` lines.
  HALYARD_KERNEL void write(const std::byte* values, const Words* residuals, const Words* widths) {
    const Words one = all<Real, 1>();
    Words bits[V::kInLine], lengths[V::kInLine];
    typename V::Mask escapes[V::kInLine];
    HALYARD_UNROLLED for (size_t part = 0; part < V::kInLine; ++part) {
      Words all_zeros = all<Real, 0>();
      HALYARD_UNROLLED for (size_t line = 0; line < kJoined; ++line) {
        const size_t v = line * V::kInLine + part;
        const Words zeros = V::right(residuals[v], widths[v]), length = zeros + widths[v] + one;
        const Words own = residuals[v] ^ V::left(zeros ^ one, widths[v]);
        bits[part] = line == 0 ? own : V::left(bits[part], length) | own;
        lengths[part] = line == 0 ? length : lengths[part] + length;
        all_zeros = all_zeros | zeros;
      }
      const Words excess = hn::ShiftRight<std::countr_zero<unsigned>(V::kWordBits)>(lengths[part]) |
                           hn::ShiftRight<std::countr_zero<unsigned>(kEscapeBits)>(all_zeros);
      escapes[part] = V::above(excess, all<Real, 0>());
    }
    if (HWY_UNLIKELY(V::any_in_line(escapes))) {
      HALYARD_UNROLLED for (size_t v = 0; v < kJoined * V::kInLine; ++v) {
        V::push(top_, escapes[v % V::kInLine], V::load(values + v * V::kSize));
      }
      HALYARD_UNROLLED for (size_t part = 0; part < V::kInLine; ++part) {
        bits[part] = hn::IfThenZeroElse(escapes[part], bits[part]);
        lengths[part] = hn::IfThenElse(escapes[part], all<Real, kEscapeBits>(), lengths[part]);
      }
    }
    HALYARD_UNROLLED for (size_t part = 0; part < V::kInLine; ++part) {
      lanes_.prepend(part, top_, bits[part], lengths[part]);
    }
  }

  Lanes<Real> lanes_;
  std::byte* flags_;
  std::byte* top_;
};

// The body is not trusted. A round may read this far down the stack, whatever it holds.
constexpr ptrdiff_t kReach = kMaxCodedRoundBytes + kLineBytes;
// So the bottom of the stack is read from a copy, which has that much room below it, and a vector's above.
using StackBottom = std::array<std::byte, 2 * kReach + kLineBytes>;

class Stack {
 public:
  HALYARD_KERNEL Stack(ByteView words, StackBottom& spare)
      : top(words.data() + words.size()), bottom_(words.data()), copy_(spare.data() + kReach) {}

  // Returns false if the last round has read below the bottom.
  HALYARD_KERNEL bool begin_round() {
    const ptrdiff_t left = top - bottom_;
    if (HWY_LIKELY(left >= kReach)) {
      HALYARD_UNROLLED for (size_t line = 0; line < 3; ++line) __builtin_prefetch(top - kReach + line * kCacheLine);
    } else if (bottom_ != copy_) {
      std::memcpy(copy_, bottom_, left);
      bottom_ = copy_, top = copy_ + left;
    }
    return left >= 0;
  }
  HALYARD_KERNEL bool is_empty() const { return top == bottom_; }

  const std::byte* top;

 private:
  const std::byte* bottom_;
  std::byte* copy_;
};

// By the exponent of the top bits as a float. It is exact below kEscapeBits, and otherwise more than that.
template <typename Real, typename V = Vectors<Real>>
HALYARD_KERNEL typename V::Words leading_zeros(typename V::Words window) {
  const auto top = hn::BitCast(hn::ScalableTag<int32_t>(), hn::ShiftRight<V::kWordBits - kEscapeBits>(window));
  return all<Real, 126 + kEscapeBits>() - hn::ShiftRight<23>(V::words(hn::ConvertTo(hn::ScalableTag<float>(), top)));
}

template <typename Real, size_t kJoined>
class Reader {
  using V = Vectors<Real>;
  using Words = typename V::Words;

 public:
  // `body` has at least the lanes' state.
  HALYARD_KERNEL Reader(const std::byte* flags, ByteView body, StackBottom& spare)
      : flags_(flags), stack_(body.first(body.size() - Lanes<Real>::kStateBytes), spare) {
    lanes_.restore(stack_.top);
  }

  HALYARD_KERNEL bool begin_round() { return stack_.begin_round(); }

  HALYARD_KERNEL void code(size_t index, std::byte* values, Tile<Real>& tile) {
    if (HWY_UNLIKELY(flags_ && (std::to_integer<int>(flags_[index / 8] >> index % 8) & 1))) {
      HALYARD_UNROLLED for (size_t v = 0; v < V::kInTile; ++v) {
        tile.kept[v] = tile.predicted[v];
        V::store(Values<Real>::to_raw(tile.kept[v]), values + v * V::kSize);
      }
      return;
    }
    HALYARD_UNROLLED for (size_t end = V::kInTile; end > 0; end -= kJoined * V::kInLine) {
      read(end - kJoined * V::kInLine, values, tile);
    }
  }

  HALYARD_KERNEL bool is_finished() const { return stack_.is_empty(); }

 private:
  // Reads one code in every lane, for the `kJoined` lines from vector `first`.
  HALYARD_KERNEL void read(size_t first, std::byte* values, Tile<Real>& tile) {
    const Words one = all<Real, 1>();
    typename V::Mask escapes[V::kInLine];
    HALYARD_UNROLLED for (size_t left = V::kInLine; left > 0; --left) {
      const size_t part = left - 1;
      Words window = lanes_.peek(part), total = all<Real, 0>();
      escapes[part] = V::above(leading_zeros<Real>(window), all<Real, kEscapeBits - 1>());
      HALYARD_UNROLLED for (size_t line = 0; line < kJoined; ++line) {
        const size_t v = first + line * V::kInLine + part;
        const Words zeros = leading_zeros<Real>(window), length = zeros + (tile.widths[v] + one);
        const Words residual =
            V::right(window, all<Real, V::kWordBits>() - length) ^ V::left(zeros ^ one, tile.widths[v]);
        tile.kept[v] = Values<Real>::from_residual(residual, tile.predicted[v]);
        V::store(Values<Real>::to_raw(tile.kept[v]), values + v * V::kSize);
        window = V::left(window, length), total = total + length;
      }
      lanes_.skip(part, stack_.top, hn::IfThenElse(escapes[part], all<Real, kEscapeBits>(), total));
    }
    if (HWY_LIKELY(!V::any_in_line(escapes))) return;
    HALYARD_UNROLLED for (size_t left = kJoined * V::kInLine; left > 0; --left) {
      const size_t v = first + left - 1;
      const Words raw = V::pull(stack_.top, escapes[v % V::kInLine], V::load(values + v * V::kSize));
      V::store(raw, values + v * V::kSize);
      tile.kept[v] = Values<Real>::to_kept(raw);
    }
  }

  Lanes<Real> lanes_;
  const std::byte* flags_;
  Stack stack_;
};

}  // namespace halyard::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
