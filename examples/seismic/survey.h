// What to simulate, as the command line gives it.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "model.h"

namespace seismic {

constexpr int kReach = 4;    // cells that the stencil reads on each side: 8th order
constexpr int kSponge = 24;  // absorbing cells beyond each side of the model

struct Crash {
  int rank;
  int step;
  bool operator==(const Crash&) const = default;
};

struct Survey {
  Model model;
  double spacing = 10;    // metres
  double time_step = 0;   // seconds
  double frequency = 18;  // the peak of the Ricker wavelet's spectrum, in hertz
  int steps = 1200;
  int shots = 1;
  Point shape{};  // the blocks that one shot's grid is cut into, one for each rank

  int checkpoint_every = 100;
  std::vector<Crash> crashes;
  std::string image_file;
  std::string traces_file;

  // The model starts at the origin, and the sponge is around it.
  Box grid() const { return Box{{}, model.size}.grown(kSponge); }

  // The shots and the receivers lie on one line, just under the surface, with a receiver in every cell.
  Point receiver(int x) const { return {x, model.size[1] / 2, std::min(2, model.size[2] - 1)}; }
  Point source(int shot) const { return receiver(model.size[0] * (2 * shot + 1) / (2 * shots)); }
  double peak_time() const { return 1.2 / frequency; }
  int snapshot_step() const { return steps * 3 / 8; }
};

// Throws one sentence if the survey cannot be run by this many ranks. Returns nothing, but `help`, after --help.
std::optional<Survey> read_survey(int argc, char** argv, int ranks, std::string& help);

std::string describe(const Survey& survey);

// What a shot leaves behind, for each x along the line.
struct Recording {
  std::vector<float> traces;    // [x * steps + step]
  std::vector<float> snapshot;  // [x * depth + z], the wavefield under the line
};

}  // namespace seismic
