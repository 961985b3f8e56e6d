// What to simulate.
#pragma once

#include <cmath>
#include <string>
#include <vector>

#include "model.h"
#include "stencil.h"

namespace seismic {

constexpr int kSponge = 24;  // absorbing cells beyond each side of the model

constexpr double kDelayInPeriods = 1.2;  // from a wavelet's start to its peak, at least

struct Survey {
  Model model;
  bool is_2d = false;     // the model has one cell along y, and the wave does not vary along y
  double time_step = 0;   // seconds
  double frequency = 18;  // the peak of the Ricker wavelet's spectrum, in hertz
  int steps = 1200;
  int shots = 1;
  std::vector<Point> sources;    // one for each shot
  std::vector<Point> receivers;  // the same for every shot
  int noise_sources = 0;         // scattered through the model, each firing again and again
  int bits = 0;                  // that ghost cells are rounded to; 0 if they are exact
  uint64_t digest = 0;           // of all the above, which decide the result; never 0

  int exchange_every = 1;  // steps
  Point blocks{};          // along each axis; the library chooses where it is 0
  int sponge_cost = 1;     // how often each absorbing cell is computed
  bool cuts_by_cost = false;
  std::vector<std::string> warnings;

  // So many cells along each axis that the wave travels on.
  Point margin(int cells) const { return {cells, is_2d ? 0 : cells, cells}; }
  // The model starts at the origin, and the sponge is around it.
  Box grid() const { return Box{{}, model.size}.grown(margin(kSponge)); }

  int ghost_width() const { return kReach * exchange_every; }
  // The wavelet's delay is rounded up to what a SEG-Y header can state: whole milliseconds, or for a shorter delay,
  // whole tenths of them, and so on.
  int ticks_per_millisecond() const {
    int ticks = 1;
    while (ticks < 10000 && kDelayInPeriods * 1e3 * ticks < frequency) ticks *= 10;
    return ticks;
  }
  double peak_ticks() const { return std::ceil(kDelayInPeriods * 1e3 * ticks_per_millisecond() / frequency); }
  double peak_time() const { return peak_ticks() / ticks_per_millisecond() / 1e3; }
  int snapshot_step() const { return steps * 3 / 8; }
};

// `wanted` is in seconds, or 0 for one a little below the stable limit. Throws if it is unstable.
double choose_time_step(const Survey& survey, double wanted);
void warn_if_coarse(Survey& survey);
uint64_t digest_of(const Survey& survey);
std::string describe(const Survey& survey, Point blocks);

// What a shot records.
struct Recording {
  std::vector<float> traces;    // [receiver * steps + step]
  std::vector<float> snapshot;  // [x * depth + z], the wavefield in the vertical plane through the source
};

}  // namespace seismic
