#include "values.h"

#include <algorithm>
#include <array>
#include <bit>
#include <vector>

#ifdef __SSE2__
#include <xmmintrin.h>
#endif

namespace audit {
namespace {

constexpr size_t kWaveLength = 1 << 16;
constexpr uint64_t kStepsInRegime = 40;

// Made by a recurrence, because sin() differs between processors. The volatile product cannot be fused.
std::vector<double> make_wave() {
  const OddArithmetic to_nearest(0);
  std::vector<double> wave{0, 0.0671};
  while (wave.size() < kWaveLength) {
    const volatile double product = 1.9955 * wave.back();
    wave.push_back(product - wave[wave.size() - 2]);
  }
  return wave;
}

struct Format {
  uint64_t sign, exponent, fraction;
};
constexpr Format kFloat{1ULL << 31, 0xffULL << 23, (1ULL << 23) - 1};
constexpr Format kDouble{1ULL << 63, 0x7ffULL << 52, (1ULL << 52) - 1};

uint64_t special(const Format& format, uint64_t draw) {
  const uint64_t sign = draw & format.sign, fraction = draw & format.fraction, quiet = format.fraction / 2 + 1;
  const std::array choices{format.exponent | fraction | quiet,
                           format.exponent | (fraction & ~quiet) | 1,
                           format.exponent,
                           format.exponent - 1,
                           fraction,
                           uint64_t{1},
                           uint64_t{0}};
  return sign | choices[mix(draw) % choices.size()];
}

// Below 1 in size, and made with exact operations only, so that the rounding mode does not matter.
uint64_t wave_bits(size_t bytes, uint64_t index) {
  static const std::vector<double> wave = make_wave();
  const auto bits = std::bit_cast<uint64_t>(wave[index % kWaveLength]);
  if (bytes == 8 || bits == 0) return bits;
  return (bits >> 63 << 31) | ((((bits & kDouble.exponent) >> 52) - 1023 + 127) << 23) |
         (bits & kDouble.fraction) >> 29;
}

// The wave times the largest power of two that keeps it finite, or times so small a one that it is subnormal.
uint64_t scaled(const Format& format, uint64_t bits, bool up) {
  const uint64_t unit = format.fraction + 1, bias = format.exponent / unit / 2,
                 exponent = (bits & format.exponent) / unit;
  if (up) return (bits & ~format.exponent) | std::min(exponent + bias, 2 * bias) * unit;
  return (bits & format.sign) | ((bits & format.fraction) | unit) >> std::min<uint64_t>(bias + 1 - exponent, 63);
}

}  // namespace

uint64_t real_bits(size_t bytes, uint64_t series, uint64_t place, Moment moment) {
  const Format& format = bytes == 4 ? kFloat : kDouble;
  const uint64_t wave = wave_bits(bytes, place + series * 5003 + moment.step + moment.epoch);
  const auto draw = [&] { return mix(place * 0x9e3779b97f4a7c15 + (moment.step << 20) + series + moment.epoch); };
  switch ((moment.step / kStepsInRegime + series) % 12) {
    case 1:
      return draw() % 97 == 0 ? special(format, draw()) : wave;
    case 3:
      return draw() % 3 == 0 ? special(format, draw()) : wave;
    case 5:
      return scaled(format, wave, false);
    case 6:
      return scaled(format, wave, true);
    case 8:
      return draw() & (format.sign | format.exponent | format.fraction);
    case 9:
      return place % 64 < 60 ? wave & format.sign : wave;
    case 10:
      return place % 5 == 0 ? special(format, mix(place)) : wave;  // it stays, and so fills the history
    default:
      return wave;
  }
}

OddArithmetic::OddArithmetic(uint64_t choice) {
  std::fegetenv(&usual_);
  std::fesetround(std::array{FE_TONEAREST, FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO}[choice % 4]);
  std::feclearexcept(FE_ALL_EXCEPT);
  if ((choice & 8) != 0) feenableexcept(FE_INVALID | FE_OVERFLOW);
#ifdef __SSE2__
  if ((choice & 4) != 0) _mm_setcsr(_mm_getcsr() | 0x8040);  // flush to zero, and denormals are zero
#endif
}

}  // namespace audit
