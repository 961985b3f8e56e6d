// What to simulate, as the command line gives it.
#pragma once

#include <cmath>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "model.h"

namespace seismic {

constexpr int kReach = 4;    // cells that the stencil reads on each side: 8th order
constexpr int kSponge = 24;  // absorbing cells beyond each side of the model

constexpr double kDelayInPeriods = 1.2;  // from a wavelet's start to its peak, at least

struct Crash {
  int rank;
  int step;
  bool operator==(const Crash&) const = default;
};

struct Survey {
  Model model;
  double time_step = 0;   // seconds
  double frequency = 18;  // the peak of the Ricker wavelet's spectrum, in hertz
  int steps = 1200;
  int shots = 1;
  std::vector<Point> sources;    // one for each shot
  std::vector<Point> receivers;  // the same for every shot
  int noise_sources = 0;         // scattered through the model, each firing again and again
  uint64_t digest = 0;           // of all the above, which decide the result; never 0

  int exchange_every = 1;     // steps
  int time_from = -1;         // the first step that is timed, if any is
  int log_every = 0;          // steps from one line of the log to the next; 0 for no log
  int checkpoint_every = 0;   // 0 lets the library choose
  int checkpoint_copies = 0;  // 0 for the library's erasure code
  bool no_checkpoints = false;
  std::string checkpoint_directory;
  std::vector<Crash> crashes;
  std::string image_file;
  std::string traces_file;
  bool overwrite = false;  // the outputs may replace files that this program did not write
  std::vector<std::string> warnings;

  // The model starts at the origin, and the sponge is around it.
  Box grid() const { return Box{{}, model.size}.grown(kSponge); }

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

  // `name` is image_file or traces_file. With several shots, each has its own number before the extension.
  std::filesystem::path output(std::filesystem::path name, int shot) const;
};

// Throws one sentence if the survey cannot be run by this many ranks. Returns nothing, but `help`, after --help.
std::optional<Survey> read_survey(int argc, char** argv, int ranks, std::string& help);

std::string describe(const Survey& survey, Point blocks);

// What a shot records.
struct Recording {
  std::vector<float> traces;    // [receiver * steps + step]
  std::vector<float> snapshot;  // [x * depth + z], the wavefield in the vertical plane through the source
};

}  // namespace seismic
