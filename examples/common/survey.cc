#include "survey.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include "errors.h"
#include "wave.h"

namespace seismic {
namespace {

// The Ricker wavelet has almost no energy above this multiple of its peak frequency.
constexpr double kHighestOverPeak = 2.5;
// With fewer cells to a wavelength, the stencil's phase speed is off by more than about 2%, and the wavelet smears.
constexpr double kCellsPerWavelength = 3;

std::string cell_text(const Model& model) {
  const auto [dx, dy, dz] = model.spacing;
  return dx == dy && dx == dz ? fmt::format("{:g}", dx) : fmt::format("{:g}x{:g}x{:g}", dx, dy, dz);
}

}  // namespace

double choose_time_step(const Survey& survey, double wanted) {
  // The edge of the cubic cell that has the same limit.
  const auto [dx, dy, dz] = survey.model.spacing;
  const double edge = dx / std::sqrt((1 + std::pow(dx / dy, 2) + std::pow(dx / dz, 2)) / 3);
  const double limit = kCourantLimit * edge / survey.model.fastest;
  if (wanted > limit)
    fail("a time step of {:g} ms is unstable at {:g} m/s in cells of {} m; use --dt {:.3g} or less", wanted * 1e3,
         survey.model.fastest, cell_text(survey.model), 0.99 * limit * 1e3);
  // SEG-Y counts in whole microseconds.
  return wanted > 0 ? wanted : std::min(limit, std::max(1.0, std::floor(0.9 * limit * 1e6)) / 1e6);
}

void warn_if_coarse(Survey& survey) {
  const double wavelength = survey.model.slowest / (kHighestOverPeak * survey.frequency);
  const double cells = wavelength / std::ranges::max(survey.model.spacing);
  if (cells < kCellsPerWavelength)
    survey.warnings.push_back(
        fmt::format("the grid is too coarse for {:g} Hz at {:g} m/s, with {:.2g} cells to the shortest wavelength, so "
                    "the wave will "
                    "disperse; use --frequency {:.3g} or less, or cells of at most {:.3g} m",
                    survey.frequency, survey.model.slowest, cells,
                    0.99 * survey.frequency * cells / kCellsPerWavelength, 0.99 * wavelength / kCellsPerWavelength));
}

uint64_t digest_of(const Survey& survey) {
  const Model& model = survey.model;
  const std::string text = fmt::format("{} {} {} {} {} {} {} {} {} {} {}", model.size, model.spacing, model.slowest,
                                       model.fastest, model.digest, survey.time_step, survey.frequency, survey.steps,
                                       survey.sources, survey.receivers, survey.noise_sources);
  return XXH3_64bits_withSeed(text.data(), text.size(), survey.bits) | 1;
}

std::string describe(const Survey& survey, Point blocks) {
  const Model& model = survey.model;
  return fmt::format("{} cells of {} m in {} blocks, {:g} to {:g} m/s, a source of {:g} Hz, {} steps of {:g} ms{}\n",
                     fmt::join(model.size, "x"), cell_text(model), fmt::join(blocks, "x"), model.slowest, model.fastest,
                     survey.frequency, survey.steps, survey.time_step * 1e3,
                     survey.bits != 0 ? fmt::format(", ghost cells ROUNDED to {} bits", survey.bits) : "");
}

}  // namespace seismic
