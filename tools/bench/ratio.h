// How much faster one variant is than another, from turns that they took side by side.
#pragma once

#include <cmath>
#include <numeric>
#include <span>

namespace halyard::bench {

struct Ratio {
  double value = 0;
  double error = 0;  // half of the 95% interval
};

// Student's t at 97.5%. The series is within 1% from three degrees of freedom on.
inline double student_t(size_t freedom) {
  if (freedom < 3) return freedom == 1 ? 12.71 : 4.30;
  const double x = 1.0 / static_cast<double>(freedom);
  return 1.96 + x * (2.372 + x * (2.823 + x * 2.556));
}

// The ratio of the sums, so that a stall counts as it does in a job. Both lists have an entry for each of at least two
// rounds. The error comes from how each pair strays from that ratio, so drift that slows both alike adds none.
inline Ratio paired_ratio(std::span<const double> above, std::span<const double> below) {
  const size_t rounds = above.size();
  const double sum_below = std::accumulate(below.begin(), below.end(), 0.0);
  const double value = std::accumulate(above.begin(), above.end(), 0.0) / sum_below;
  double squares = 0;
  for (size_t round = 0; round < rounds; ++round) squares += std::pow(above[round] - value * below[round], 2);
  const double count = static_cast<double>(rounds);
  return {value, student_t(rounds - 1) * std::sqrt(squares * count / (count - 1)) / sum_below};
}

}  // namespace halyard::bench
