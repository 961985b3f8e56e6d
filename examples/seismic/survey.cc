#include "survey.h"

#include <fmt/ranges.h>
#include <xxhash.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <filesystem>
#include <sstream>

#include "errors.h"
#include "model_file.h"
#include "output_file.h"
#include "positions.h"
#include "segy_traces.h"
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

bool same_file(const std::filesystem::path& one, const std::filesystem::path& other) {
  if (one.empty() || other.empty()) return false;
  std::error_code missing;
  return equivalent(one, other, missing) || weakly_canonical(absolute(one)) == weakly_canonical(absolute(other));
}

// Finds now what would otherwise be found after the run.
void check_outputs(const Survey& survey, int shot, std::initializer_list<std::string> inputs) {
  const auto image = survey.output(survey.image_file, shot), traces = survey.output(survey.traces_file, shot);
  if (same_file(image, traces) && !is_character_file(image)) fail("--image and --traces both name {}", image.string());
  for (const auto& output : {image, traces}) {
    if (output.empty()) continue;
    for (const std::string& input : inputs)
      if (same_file(output, input)) fail("writing {} would destroy the input {}", output.string(), input);
    check_output(output, survey.overwrite);
  }
}

uint64_t digest_of(const Survey& survey) {
  const Model& model = survey.model;
  const std::string text = fmt::format("{} {} {} {} {} {} {} {} {} {} {}", model.size, model.spacing, model.slowest,
                                       model.fastest, model.digest, survey.time_step, survey.frequency, survey.steps,
                                       survey.sources, survey.receivers, survey.noise_sources);
  return XXH3_64bits(text.data(), text.size()) | 1;
}

// The options that are not fields of Survey as they stand.
struct Arguments {
  ModelOptions file;
  std::vector<int> size{240, 40, 120};
  std::vector<double> spacing;
  double uniform_speed = 0;
  double milliseconds = 0;
  std::vector<std::string> sources;
  std::string receivers_file;
  std::vector<std::string> crashes;
};

CLI::Validator positive() { return CLI::Range(1e-6, 1e6).description(""); }

void add_model_options(CLI::App& app, Arguments& given) {
  ModelOptions& file = given.file;
  app.option_defaults()->group("The model");
  auto* model = app.add_option("--model", file.path, "Read the speeds from this file: SEG-Y, or raw 32-bit floats");
  app.add_option("--uniform", given.uniform_speed, "Use this speed, in m/s, everywhere")
      ->check(positive())
      ->excludes(model);
  auto* size = app.add_option("--size", given.size, "Cells along x, y and depth, where a file does not say");
  size->delimiter('x')->expected(3)->check(CLI::Range(1, 20000))->option_text("XxYxZ=240x40x120");
  auto* spacing = app.add_option("--spacing", given.spacing, "Metres between columns; by default the file's, or 10");
  spacing->delimiter('x')->expected(1, 2)->check(positive())->option_text("X[xY]");
  app.add_option("--depth-spacing", file.spacing[2], "Metres between depths; by default the file's, or as along x")
      ->check(positive());

  app.option_defaults()->group("The model's file");
  const auto add = [&](const char* name, auto& value, const char* text, const char* help) {
    return app.add_option(name, value, help)->needs(model)->option_text(text);
  };
  add("--model-format", file.format, "FORMAT", "segy, raw or raw-big-endian; raw for .bin, .raw and .f32")
      ->check(CLI::IsMember({"segy", "raw", "raw-big-endian"}));
  add("--speed-unit", file.speed_unit, "UNIT", "m/s, km/s or ft/s; by default the file's")
      ->check(CLI::IsMember({"m/s", "km/s", "ft/s"}));
  add("--raw-order", file.raw_order, "AXES=zxy", "A raw file's axes, the fastest first");
  add("--inline-byte", file.inline_byte, "BYTE=189", "Where a trace header has its inline number")
      ->check(CLI::Range(1, 237));
  add("--crossline-byte", file.crossline_byte, "BYTE=193", "Where a trace header has its crossline number")
      ->check(CLI::Range(1, 237));
  // Reads a 2-D line whose headers look like a volume's, in the file's order; that gain has no figure. Off because a
  // volume that is read as a line gives a wrong answer in silence. Turn it on when a file that you know to be one line
  // is refused. See journal/seismic-files.md.
  app.add_flag("--section", file.section, "The traces are one 2-D line, whatever their headers say")->needs(model);
}

void add_run_options(CLI::App& app, Arguments& given, Survey& survey) {
  const auto some = CLI::Range(1, 1'000'000'000).description("");
  app.add_option("--image", survey.image_file, "Draw the wavefield and the shot gather in this PNG file");
  app.add_option("--traces", survey.traces_file, "Write the shot gather to this SEG-Y file");
  // Saves removing old files by hand; that gain has no figure. Off because a mistyped name would destroy a file. Turn
  // it on when the outputs' paths hold nothing of value. See journal/seismic-files.md.
  app.add_flag("--overwrite", survey.overwrite, "Replace output files even if this program did not write them");
  app.add_option("--source", given.sources, "A shot's position, in metres; once for each shot")->option_text("X,Y,Z");
  app.add_option("--receivers", given.receivers_file,
                 "Read the receivers' positions from this file: X Y Z on each line");
  app.add_option("--dt", given.milliseconds, "The time step, in ms; by default 0.9 of the stable limit")
      ->check(positive());
  app.add_option("--crash", given.crashes, "Kill a rank once, to see the recovery")->option_text("RANK@STEP ...");
  app.option_defaults()->always_capture_default();
  app.add_option("--steps", survey.steps, "Time steps")->check(some);
  app.add_option("--frequency", survey.frequency, "The source's peak frequency, in Hz")->check(positive());
  app.add_option("--shots", survey.shots, "Shots to run side by side, each on its share of the ranks")->check(some);
  app.add_option("--checkpoint-every", survey.checkpoint_every,
                 "Steps between checkpoints; by default, chosen from their cost")
      ->check(some);
  app.add_option("--checkpoint-dir", survey.checkpoint_directory, "Also keep checkpoints here, and resume from them");
  app.add_option("--checkpoint-copies", survey.checkpoint_copies,
                 "Keep this many copies of a checkpoint, in place of an erasure code")
      ->check(CLI::Range(1, 4));
  // Saves what checkpoints cost: 1.5% to 3.7% of the time, at the interval for a loss each ten minutes. Off because a
  // failure then costs the whole shot. Turn it on to time the exchange alone. See journal/useful-steps.md.
  app.add_flag("--no-checkpoints", survey.no_checkpoints,
               "Save no checkpoints, so that a failure starts the shot again");
  app.option_defaults()->always_capture_default(false);
}

void add_measuring_options(CLI::App& app, Survey& survey) {
  app.option_defaults()->group("Measuring");
  app.add_option("--noise-sources", survey.noise_sources, "Scatter N sources that keep firing, to fill the model")
      ->check(CLI::Range(0, 1'000'000))
      ->option_text("N");
  app.add_option("--time-from", survey.time_from, "Print the steps a second from this step to the last")
      ->check(CLI::NonNegativeNumber)
      ->option_text("STEP");
  app.add_option("--log-every", survey.log_every, "Print the step and the latest saved checkpoint this often")
      ->check(CLI::PositiveNumber)
      ->option_text("STEPS");
  app.add_option("--exchange-every", survey.exchange_every, "With 2, exchange twice as many cells half as often")
      ->check(CLI::Range(1, 2))
      ->option_text("STEPS=1");
}

Model make_model(Arguments& given, std::vector<std::string>& warnings) {
  ModelOptions& file = given.file;
  std::ranges::copy(given.size, file.size.begin());
  if (!given.spacing.empty()) file.spacing = {given.spacing.front(), given.spacing.back(), file.spacing[2]};
  if (!file.path.empty()) return read_model(file, warnings);

  Metres spacing = file.spacing;
  for (double& length : spacing)
    if (length == 0) length = given.spacing.empty() ? kDefaultSpacing : spacing[0];
  return given.uniform_speed > 0 ? uniform_model(file.size, spacing, given.uniform_speed)
                                 : layered_model(file.size, spacing);
}

}  // namespace

std::filesystem::path Survey::output(std::filesystem::path name, int shot) const {
  if (shots == 1 || name.empty()) return name;
  return name.replace_filename(fmt::format("{}-{}{}", name.stem().c_str(), shot + 1, name.extension().c_str()));
}

std::optional<Survey> read_survey(int argc, char** argv, int ranks, std::string& help) {
  Survey survey;
  Arguments given;
  CLI::App app("Simulates seismic shots: 3-D acoustic waves, 8th order in space.", "halyard-seismic");
  app.footer("Example:\n  halyard run -n 8 --restarts 3 -- halyard-seismic --image shot.png --traces shot.sgy");
  add_run_options(app, given, survey);
  add_model_options(app, given);
  add_measuring_options(app, survey);
  try {
    app.parse(argc, argv);
  } catch (const CLI::CallForHelp&) {
    help = app.help();
    return std::nullopt;
  }
  given.file.size_given = app.count("--size") > 0;
  if (app.count("--shots") == 0 && !given.sources.empty()) survey.shots = given.sources.size();

  for (const std::string& crash : given.crashes) survey.crashes.push_back(read_crash(crash, ranks, survey.steps));
  if (ranks % survey.shots) fail("{} ranks cannot be shared equally among {} shots", ranks, survey.shots);
  survey.model = make_model(given, survey.warnings);
  survey.sources = place_sources(survey.model, given.sources, survey.shots);
  survey.receivers = place_receivers(survey.model, given.receivers_file);
  survey.time_step = choose_time_step(survey, given.milliseconds / 1e3);
  survey.digest = digest_of(survey);
  warn_if_coarse(survey);
  for (int shot = 0; shot < survey.shots; ++shot) check_outputs(survey, shot, {given.file.path, given.receivers_file});
  if (!survey.traces_file.empty()) check_traces_fit(survey);
  return survey;
}

std::string describe(const Survey& survey, Point blocks) {
  const Model& model = survey.model;
  return fmt::format("{} cells of {} m in {} blocks, {:g} to {:g} m/s, a source of {:g} Hz, {} steps of {:g} ms\n",
                     fmt::join(model.size, "x"), cell_text(model), fmt::join(blocks, "x"), model.slowest, model.fastest,
                     survey.frequency, survey.steps, survey.time_step * 1e3);
}

}  // namespace seismic
