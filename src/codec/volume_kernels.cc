// The passes over a chunk of a brick, as volume_format.h describes them. Highway compiles this file once for each
// instruction set.
#include <algorithm>

#include "codec/brick.h"
#include "codec/targets.h"
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "codec/volume_kernels.cc"
#include <hwy/foreach_target.h>  // before highway.h

#include "codec/rice-inl.h"

HWY_BEFORE_NAMESPACE();
namespace halyard::codec::HWY_NAMESPACE {
namespace {

// The filters of one axis, for each of so many places. Those of a step's lanes lie side by side.
template <typename Real, size_t kPlaces>
struct FilterTable {
  Real weights[kFilterLength][kPlaces];
  typename Format<Real>::Bits excess[kPlaces];

  void set(size_t place, const std::array<Filter, kFilterLength + 1>& filters, size_t cells_before) {
    const Filter& filter = filters[std::min(cells_before, kFilterLength)];
    for (size_t back = 0; back < kFilterLength; ++back) weights[back][place] = filter.weights[back];
    excess[place] = static_cast<uint16_t>(filter.excess);
  }
};

// What lasts from one chunk to the next. The rings of earlier steps follow it in memory.
template <typename Real>
struct alignas(kLineBytes) Front {
  static constexpr size_t kLanes = kRoundBytes / sizeof(Real);

  // The later a lane, the earlier its value, so the tables of planes and of cells run backwards.
  FilterTable<Real, kFilterLength * kLongestBrickRow + 2 * kLanes> planes;
  FilterTable<Real, kLanes> rows;
  FilterTable<Real, kLongestBrickRow + kLanes> cells;
  typename Format<Real>::Bits lags[kLanes];  // how many steps a lane is behind; a spare lane never begins
  Real share;
};

// The latest steps, each with a line of margin before it.
class Ring {
 public:
  Ring(const Brick& brick, size_t steps, std::byte*& memory, size_t step)
      : stride_(brick.step_bytes() + kLineBytes), start_(memory), bytes_(steps * stride_), at_(step % steps * stride_) {
    memory += bytes_ + kLineBytes;
  }

  HWY_INLINE std::byte* back(size_t steps) const {
    const size_t distance = steps * stride_;
    return start_ + kLineBytes + (at_ < distance ? at_ + bytes_ : at_) - distance;
  }
  HWY_INLINE void advance() { at_ = at_ + stride_ == bytes_ ? 0 : at_ + stride_; }

 private:
  size_t stride_;
  std::byte* start_;
  size_t bytes_, at_;
};

// The input of each axis's filter, and the levels of the errors.
struct Rings {
  static size_t bytes(const Brick& brick) {
    return (kFilterLength * (brick.row_values + 1 + brick.values_in_cell) + brick.row_values + 8) *
           (brick.step_bytes() + kLineBytes);
  }

  Rings(const Brick& brick, std::byte* memory, size_t step)
      : planes(brick, kFilterLength * brick.row_values, memory, step),
        rows(brick, kFilterLength + 1, memory, step),
        cells(brick, kFilterLength * brick.values_in_cell, memory, step),
        levels(brick, brick.row_values + 1, memory, step) {}

  Ring planes, rows, cells, levels;
};

template <typename Real>
void begin(const Brick& brick, const Filters& filters, std::vector<Line>& memory) {
  using Word = typename Format<Real>::Bits;
  memory.assign((sizeof(Front<Real>) + Rings::bytes(brick)) / kLineBytes, Line{});
  Front<Real>& front = *new (memory.data()) Front<Real>();
  const size_t row = brick.row_values, lanes = Front<Real>::kLanes, settled = kFilterLength * row + lanes - 1;
  for (size_t place = 0; place < settled + lanes; ++place)
    front.planes.set(place, filters.axes[0], (settled - std::min(place, settled)) / row);
  for (size_t place = 0; place < row + lanes; ++place)
    front.cells.set(place, filters.axes[2], (row - 1 - place % row) / brick.values_in_cell);
  for (size_t lane = 0; lane < lanes; ++lane) {
    front.rows.set(lane, filters.axes[1], lane);
    front.lags[lane] = lane < brick.rows ? lane : INT32_MAX;
  }
  front.share = filters.share;
  const Ring levels = Rings(brick, reinterpret_cast<std::byte*>(&front + 1), 0).levels;
  const Word level = static_cast<uint32_t>(filters.first_level);
  for (size_t step = 0; step <= row; ++step)
    for (size_t at = 0; at < brick.step_bytes() + 2 * sizeof level; at += sizeof level)
      std::memcpy(levels.back(step) + at - sizeof level, &level, sizeof level);
}

// What both ends know of a vector of values beforehand. Lanes that have no value in this step are not `present`.
template <typename Real>
struct Forecast {
  using V = Vectors<Real>;
  HALYARD_KERNEL Forecast() {}

  typename V::Reals reference, planes, rows, cells;  // the terms of the prediction
  typename V::Words predicted, level, excess, width;
  typename V::Mask present, is_raw;
};

// The prediction of one step.
template <typename Real>
class Step {
  using V = Vectors<Real>;
  using Words = typename V::Words;
  using Word = typename V::Word;
  static constexpr int kMantissaBits = Format<Real>::kMantissaBits;
  // A code that is any wider would too often meet a change of sign, and escape.
  static constexpr Word kWidestCode = kMantissaBits;

 public:
  HALYARD_KERNEL Step(const Brick& brick, const Front<Real>& front, const Rings& rings, size_t step)
      : front_(front), brick_(brick), step_(step) {
    const size_t row = brick.row_values, cell = brick.values_in_cell;
    const size_t settled = kFilterLength * row + Front<Real>::kLanes - 1;
    plane_place_ = settled - std::min(step, settled);
    cell_place_ = row - 1 - static_cast<uint32_t>(step) % static_cast<uint32_t>(row);
    HALYARD_UNROLLED for (size_t back = 0; back <= kFilterLength; ++back) {
      planes_[back] = rings.planes.back(back * row);
      rows_[back] = rings.rows.back(back) - back * sizeof(Real);
      cells_[back] = rings.cells.back(back * cell);
    }
    levels_ = rings.levels.back(0);
    near_[0] = rings.levels.back(cell);
    near_[1] = rings.levels.back(1) - sizeof(Real);
    near_[2] = rings.levels.back(row);
    near_[3] = rings.levels.back(row > cell + 1 ? row - cell - 1 : 1) + sizeof(Real);
  }

  // `at` is the vector's offset in the step.
  HALYARD_KERNEL void predict(size_t at, const std::byte* references, Forecast<Real>& f) const {
    const size_t lane = at / sizeof(Real);
    const Words index = hn::Set(V::kWords, static_cast<Word>(step_)) - hn::LoadU(V::kWords, front_.lags + lane);
    f.present = hn::And(V::above(index, all<Real, ~Word{0}>()),
                        V::above(hn::Set(V::kWords, static_cast<Word>(brick_.lane_values())), index));
    f.reference = hn::Set(V::kReals, front_.share) * V::reals(Values<Real>::to_kept(V::load(references + at)));
    f.planes = filter(front_.planes, plane_place_ + lane, planes_, at);
    f.rows = filter(front_.rows, lane, rows_, at);
    f.cells = filter(front_.cells, cell_place_ + lane, cells_, at);
    f.predicted = hn::IfThenElseZero(f.present, V::words(((f.cells + f.rows) + f.planes) + f.reference));

    f.level = hn::ShiftRight<2>((V::load(near_[0] + at) + V::load(near_[1] + at)) +
                                (V::load(near_[2] + at) + V::load(near_[3] + at)));
    f.excess = hn::LoadU(V::kWords, front_.planes.excess + plane_place_ + lane) +
               hn::LoadU(V::kWords, front_.rows.excess + lane) +
               hn::LoadU(V::kWords, front_.cells.excess + cell_place_ + lane);
    // As for strips, a prediction of zero gets no width.
    const Words exponent = hn::ShiftRight<kMantissaBits>(f.predicted & all<Real, Format<Real>::kExponent>());
    const Words expected = hn::ShiftRight<kOctaveBits>(f.level + f.excess + all<Real, (kMantissaBits + 1) * kOctave>());
    f.width = smaller(larger(expected - exponent, all<Real, 0>()), exponent);
    f.is_raw = V::above(f.width, all<Real, kWidestCode>());
  }

  HALYARD_KERNEL void remember(size_t at, const Forecast<Real>& f, Words kept) const {
    const auto first = V::reals(kept) - f.reference, second = first - f.planes, third = second - f.rows;
    V::store(first, planes_[0] + at);
    V::store(hn::IfThenElseZero(f.present, V::words(second)), rows_[0] + at);
    V::store(hn::IfThenElseZero(f.present, V::words(third)), cells_[0] + at);
    // A small error may be luck, so the level falls only so far below that of its neighbours.
    const Words size = V::words(third - f.cells) & all<Real, ~Format<Real>::kSign>();
    const Words seen = hn::ShiftRight<kMantissaBits - kOctaveBits>(size) - f.excess;
    const Words least = larger(f.level - all<Real, kOctave / 4 * 3>(), all<Real, 0>());
    V::store(hn::IfThenElse(f.present, larger(seen, least), f.level), levels_ + at);
  }

  // The outer lanes are their own neighbours.
  HALYARD_KERNEL void finish() const {
    std::memcpy(levels_ - sizeof(Word), levels_, sizeof(Word));
    std::byte* const end = levels_ + brick_.rows * sizeof(Word);
    std::memcpy(end, end - sizeof(Word), sizeof(Word));
  }

 private:
  using Past = std::array<std::byte*, kFilterLength + 1>;

  static HALYARD_KERNEL typename V::Reals filter(const auto& table, size_t place, const Past& past, size_t at) {
    auto sum = hn::LoadU(V::kReals, table.weights[kFilterLength - 1] + place) * V::reals(V::load(past.back() + at));
    HALYARD_UNROLLED for (size_t back = kFilterLength - 1; back > 0; --back) {
      sum = V::fused(hn::LoadU(V::kReals, table.weights[back - 1] + place), V::reals(V::load(past[back] + at)), sum);
    }
    return sum;
  }

  // These two are for small signed numbers, so they can work on the halves of a double's word.
  static constexpr hn::ScalableTag<int32_t> kInts{};
  static HALYARD_KERNEL Words larger(Words a, Words b) {
    return V::words(hn::Max(hn::BitCast(kInts, a), hn::BitCast(kInts, b)));
  }
  static HALYARD_KERNEL Words smaller(Words a, Words b) {
    return V::words(hn::Min(hn::BitCast(kInts, a), hn::BitCast(kInts, b)));
  }

  const Front<Real>& front_;
  const Brick& brick_;
  size_t step_, plane_place_, cell_place_;
  Past planes_, rows_, cells_;  // this step's place in each ring, and then what its filter reads
  std::byte* levels_;
  std::array<const std::byte*, 4> near_;  // levels of the cell before, of the row before, and two of the plane before
};

// Calls `visit` with each step and its offset in the chunk, until it returns false.
template <typename Real>
HALYARD_KERNEL bool for_each_step(const Brick brick, const Chunk& chunk, Line* memory, auto visit) {
  auto& front = *std::launder(reinterpret_cast<Front<Real>*>(memory));
  Rings rings(brick, reinterpret_cast<std::byte*>(&front + 1), chunk.first_step);
  const std::span<const ByteView> wanted = chunk.wanted_next;
  for (size_t index = 0, row = 0, steps = chunk.steps, first = chunk.first_step; index < steps; ++index) {
    for (; row * steps < (index + 1) * wanted.size(); ++row) {
      for (size_t at = 0; at < wanted[row].size(); at += kLineBytes) __builtin_prefetch(&wanted[row][at], 0, 2);
      __builtin_prefetch(&wanted[row].back(), 0, 2);
    }
    const Step<Real> step(brick, front, rings, first + index);
    if (!visit(step, index * brick.step_bytes())) return false;
    step.finish();
    rings.planes.advance(), rings.rows.advance(), rings.cells.advance(), rings.levels.advance();
  }
  return true;
}

// Both lengths are in bytes, and are multiples of 16.
template <typename Real>
void transpose(const std::byte* from, size_t from_row, std::byte* to, size_t to_row) {
  const hn::Full128<uint8_t> bytes;
  const hn::Full128<typename Format<Real>::Bits> words;
  constexpr size_t kSide = 16 / sizeof(Real);
  for (size_t row = 0; row < to_row / sizeof(Real); row += kSide) {
    for (size_t column = 0; column < from_row / sizeof(Real); column += kSide) {
      hn::Vec<decltype(words)> square[kSide];
      HALYARD_UNROLLED for (size_t v = 0; v < kSide; ++v) {
        const std::byte* const place = from + (row + v) * from_row + column * sizeof(Real);
        square[v] = hn::BitCast(words, hn::LoadU(bytes, reinterpret_cast<const uint8_t*>(place)));
      }
      HALYARD_UNROLLED for (size_t done = 1; done < kSide; done *= 2) {
        hn::Vec<decltype(words)> mixed[kSide];
        HALYARD_UNROLLED for (size_t v = 0; v < kSide / 2; ++v) {
          mixed[2 * v] = hn::InterleaveLower(words, square[v], square[v + kSide / 2]);
          mixed[2 * v + 1] = hn::InterleaveUpper(words, square[v], square[v + kSide / 2]);
        }
        HALYARD_UNROLLED for (size_t v = 0; v < kSide; ++v) square[v] = mixed[v];
      }
      HALYARD_UNROLLED for (size_t v = 0; v < kSide; ++v) {
        std::byte* const place = to + (column + v) * to_row + row * sizeof(Real);
        hn::StoreU(hn::BitCast(bytes, square[v]), bytes, reinterpret_cast<uint8_t*>(place));
      }
    }
  }
}

template <typename Real>
void take_references(const Brick& brick, const Chunk& chunk) {
  transpose<Real>(chunk.by_lane, kChunkSteps * sizeof(Real), chunk.references, brick.step_bytes());
}

// The codes are made forwards, and stacked backwards. In between, a length's sign says that the value travels raw.
template <typename Real>
std::byte* encode(const Brick& brick, const Chunk& chunk, Line* memory, std::byte* top) {
  using V = Vectors<Real>;
  using Words = typename V::Words;
  constexpr auto kSign = Format<Real>::kSign;
  const size_t bytes = brick.step_bytes();
  std::byte *const values = chunk.by_step, *const codes = chunk.references, *const lengths = chunk.by_lane;
  transpose<Real>(chunk.by_lane, kChunkSteps * sizeof(Real), values, bytes);
  for_each_step<Real>(brick, chunk, memory, [=](const Step<Real>& step, size_t start) HALYARD_LAMBDA {
    for (size_t at = 0; at < bytes; at += V::kSize) {
      Forecast<Real> f;
      step.predict(at, codes + start, f);
      const Words one = all<Real, 1>(), raw = V::load(values + start + at), kept = Values<Real>::to_kept(raw);
      step.remember(at, f, kept);
      const Words residual = Values<Real>::to_residual(kept, f.predicted), zeros = V::right(residual, f.width);
      const Words length = zeros + f.width + one;
      const auto fits = hn::Eq(hn::ShiftRight<std::countr_zero<unsigned>(V::kWordBits)>(length) |
                                   hn::ShiftRight<std::countr_zero<unsigned>(kEscapeBits)>(zeros),
                               all<Real, 0>());
      const auto is_coded = hn::AndNot(hn::Or(f.is_raw, Values<Real>::is_huge(raw)), fits);
      const Words otherwise = hn::IfThenZeroElse(f.is_raw, all<Real, kEscapeBits>()) | all<Real, kSign>();
      V::store(hn::IfThenElseZero(hn::And(is_coded, f.present), residual ^ V::left(zeros ^ one, f.width)),
               codes + start + at);
      V::store(hn::IfThenElseZero(f.present, hn::IfThenElse(is_coded, length, otherwise)), lengths + start + at);
    }
    return true;
  });
  Lanes<Real> lanes;
  for (size_t end = chunk.steps * bytes; end > 0; end -= kLineBytes) {
    const size_t line = end - kLineBytes;
    HALYARD_UNROLLED for (size_t at = 0; at < kLineBytes; at += V::kSize) {
      V::push(top, V::above(all<Real, 0>(), V::load(lengths + line + at)), V::load(values + line + at));
    }
    HALYARD_UNROLLED for (size_t v = 0; v < V::kInLine; ++v) {
      const size_t at = line + v * V::kSize;
      lanes.prepend(v, top, V::load(codes + at), V::load(lengths + at) & all<Real, ~kSign>());
    }
  }
  lanes.save(top);
  return top + Lanes<Real>::kStateBytes;
}

template <typename Real>
bool decode(const Brick& brick, const Chunk& chunk, Line* memory, ByteView body) {
  using V = Vectors<Real>;
  using Words = typename V::Words;
  if (body.size() < Lanes<Real>::kStateBytes) return false;
  StackBottom spare{};
  Stack stack(body.first(body.size() - Lanes<Real>::kStateBytes), spare);
  Lanes<Real> lanes;
  lanes.restore(stack.top);
  const size_t bytes = brick.step_bytes();
  std::byte *const values = chunk.by_step, *const references = chunk.references;
  const auto decode_step = [&](const Step<Real>& step, size_t start) HALYARD_LAMBDA {
    if (!stack.begin_round()) return false;
    for (size_t line = 0; line < bytes; line += kLineBytes) {
      Forecast<Real> forecasts[V::kInLine];
      Words raws[V::kInLine];
      typename V::Mask are_raw[V::kInLine];
      HALYARD_UNROLLED for (size_t left = V::kInLine; left > 0; --left) {
        const size_t v = left - 1;
        Forecast<Real>& f = forecasts[v];
        step.predict(line + v * V::kSize, references + start, f);
        const Words one = all<Real, 1>(), window = lanes.peek(v), zeros = leading_zeros<Real>(window);
        const Words length = zeros + (f.width + one);
        const auto escapes = V::above(zeros, all<Real, kEscapeBits - 1>());
        const Words residual = V::right(window, all<Real, V::kWordBits>() - length) ^ V::left(zeros ^ one, f.width);
        raws[v] =
            hn::IfThenElseZero(f.present, Values<Real>::to_raw(Values<Real>::from_residual(residual, f.predicted)));
        are_raw[v] = hn::And(f.present, hn::Or(escapes, f.is_raw));
        const Words used = hn::IfThenElse(escapes, all<Real, kEscapeBits>(), length);
        lanes.skip(v, stack.top, hn::IfThenElseZero(hn::AndNot(f.is_raw, f.present), used));
      }
      HALYARD_UNROLLED for (size_t left = V::kInLine; left > 0; --left) {
        const size_t v = left - 1, at = line + v * V::kSize;
        const Words raw = V::pull(stack.top, are_raw[v], raws[v]);
        V::store(raw, values + start + at);
        step.remember(at, forecasts[v], Values<Real>::to_kept(raw));
      }
    }
    return true;
  };
  if (!for_each_step<Real>(brick, chunk, memory, decode_step)) return false;
  std::fill(values + chunk.steps * bytes, values + kChunkSteps * bytes, std::byte{});
  transpose<Real>(values, bytes, chunk.by_lane, kChunkSteps * sizeof(Real));
  return stack.is_empty();
}

}  // namespace

const VolumeKernels& volume_kernels(Element element) {
  static constexpr VolumeKernels kFloats{begin<float>, take_references<float>, encode<float>, decode<float>};
  static constexpr VolumeKernels kDoubles{begin<double>, take_references<double>, encode<double>, decode<double>};
  return element == Element::kFloat32 ? kFloats : kDoubles;
}

}  // namespace halyard::codec::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
