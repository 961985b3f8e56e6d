#include "survey.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <filesystem>
#include <sstream>

#include "errors.h"
#include "segy.h"
#include "wave.h"

namespace seismic {
namespace {

// The cut with the least area to exchange, among those whose blocks are as thick as the stencil's reach.
Point choose_shape(const Box& grid, int ranks) {
  Point best{};
  double least = INFINITY;
  for (int x = 1; x <= grid.length(0) / kReach; ++x) {
    for (int y = 1; y <= grid.length(1) / kReach; ++y) {
      const int z = ranks / (x * y);
      if (x * y * z != ranks || z > grid.length(2) / kReach) continue;
      // A cut across the columns counts double, since it also shortens the inner loop.
      const double area = 1.0 * x / grid.length(0) + 1.0 * y / grid.length(1) + 2.0 * z / grid.length(2);
      if (area < least) least = area, best = {x, y, z};
    }
  }
  if (least == INFINITY)
    fail(
        "the grid, {}x{}x{} with its absorbing edges, is too small to cut into {} blocks at least {} cells thick; "
        "use a larger --size or another number of ranks",
        grid.length(0), grid.length(1), grid.length(2), ranks, kReach);
  return best;
}

double choose_time_step(const Survey& survey, double wanted) {
  const double limit = kCourantLimit * survey.spacing / survey.model.fastest;
  if (wanted > limit)
    fail("a time step of {:g} ms is unstable at {:g} m/s in cells of {:g} m; use --dt {:.3g} or less", wanted * 1e3,
         survey.model.fastest, survey.spacing, 0.99 * limit * 1e3);
  // SEG-Y counts in whole microseconds.
  return wanted > 0 ? wanted : std::min(limit, std::max(1.0, std::floor(0.9 * limit * 1e6)) / 1e6);
}

Crash read_crash(const std::string& text, int ranks, int steps) {
  Crash crash{-1, -1};
  char between = 0;
  std::istringstream in(text);
  in >> crash.rank >> between >> crash.step;
  if (!in || !in.eof() || between != '@' || crash.rank < 0 || crash.rank >= ranks || crash.step < 0 ||
      crash.step >= steps)
    fail("--crash {} is not RANK@STEP, with a rank below {} and a step below {}", text, ranks, steps);
  return crash;
}

// Better now than after the run.
void check_writable(const std::string& file) {
  if (file.empty()) return;
  const auto folder = std::filesystem::absolute(file).parent_path();
  if (access(folder.c_str(), W_OK) != 0) fail("cannot write {}: {}", file, std::strerror(errno));
}

}  // namespace

std::optional<Survey> read_survey(int argc, char** argv, int ranks, std::string& help) {
  Survey survey;
  std::vector<int> size{240, 40, 120};
  std::vector<std::string> crashes;
  std::string model_file;
  double speed = 0, milliseconds = 0;
  const auto some = CLI::Range(1, 1'000'000'000).description(""), positive = CLI::Range(1e-6, 1e6).description("");

  CLI::App app("Simulates seismic shots: 3-D acoustic waves, 8th order in space.", "halyard-seismic");
  app.footer("Example:\n  halyard run -n 8 --restarts 3 -- halyard-seismic --image shot.png --traces shot.sgy");
  app.add_option("--image", survey.image_file, "Draw the wavefield and the shot gather in this PNG file");
  app.add_option("--traces", survey.traces_file, "Write the shot gather to this SEG-Y file");
  auto* model = app.add_option("--model", model_file, "Read the speeds, in m/s, from this SEG-Y file");
  app.add_option("--uniform", speed, "Use this speed, in m/s, everywhere")->check(positive)->excludes(model);
  auto* cells = app.add_option("--size", size, "Cells along x, y and depth, where a file does not say");
  cells->delimiter('x')->expected(3)->check(CLI::Range(1, 20000))->option_text("XxYxZ=240x40x120");
  app.add_option("--dt", milliseconds, "The time step, in ms; by default 0.9 of the stable limit")->check(positive);
  app.add_option("--crash", crashes, "Kill a rank once, to see the recovery")->option_text("RANK@STEP ...");
  app.option_defaults()->always_capture_default();
  app.add_option("--steps", survey.steps, "Time steps")->check(some);
  app.add_option("--spacing", survey.spacing, "A cell's size, in metres")->check(positive);
  app.add_option("--frequency", survey.frequency, "The source's peak frequency, in Hz")->check(positive);
  app.add_option("--shots", survey.shots, "Shots to run side by side, each on its share of the ranks")->check(some);
  app.add_option("--checkpoint-every", survey.checkpoint_every, "Steps between checkpoints")->check(some);
  try {
    app.parse(argc, argv);
  } catch (const CLI::CallForHelp&) {
    help = app.help();
    return std::nullopt;
  }

  for (const std::string& crash : crashes) survey.crashes.push_back(read_crash(crash, ranks, survey.steps));
  const Point extent{size[0], size[1], size[2]};
  survey.model = !model_file.empty() ? read_model(model_file, extent[1])
                 : speed > 0         ? uniform_model(extent, speed)
                                     : layered_model(extent);
  survey.time_step = choose_time_step(survey, milliseconds / 1e3);
  if (ranks % survey.shots) fail("{} ranks cannot be shared equally among {} shots", ranks, survey.shots);
  survey.shape = choose_shape(survey.grid(), ranks / survey.shots);
  check_writable(survey.image_file);
  check_writable(survey.traces_file);
  if (!survey.traces_file.empty()) check_traces_fit(survey);
  return survey;
}

std::string describe(const Survey& survey) {
  return fmt::format("{} cells of {:g} m in {} blocks, a source of {:g} Hz, {} steps of {:g} ms\n",
                     fmt::join(survey.model.size, "x"), survey.spacing, fmt::join(survey.shape, "x"), survey.frequency,
                     survey.steps, survey.time_step * 1e3);
}

}  // namespace seismic
