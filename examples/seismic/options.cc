#include "options.h"

#include <CLI/CLI.hpp>
#include <sstream>

#include "errors.h"
#include "model_options.h"
#include "positions.h"
#include "segy_traces.h"

namespace seismic {
namespace {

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

// Finds now what would otherwise be found after the run.
void check_outputs(const Options& survey, int shot, std::initializer_list<std::string> inputs) {
  const auto image = survey.output(survey.image_file, shot), traces = survey.output(survey.traces_file, shot);
  if (same_file(image, traces) && !is_character_file(image)) fail("--image and --traces both name {}", image.string());
  for (const auto& output : {image, traces}) {
    if (output.empty()) continue;
    for (const std::string& input : inputs)
      if (same_file(output, input)) fail("writing {} would destroy the input {}", output.string(), input);
    check_output(kMaker, output, survey.overwrite);
  }
}

// The options that are not fields of Options as they stand.
struct Arguments : ModelArguments {
  double milliseconds = 0;
  std::vector<std::string> sources;
  std::string receivers_file;
  std::vector<std::string> crashes;
};

void add_run_options(CLI::App& app, Arguments& given, Options& survey) {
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
  // On 216 small machines two shots make 1.2 times the steps in all. Off because a rank then holds every shot, and
  // one machine gains nothing. Turn it on when ranks spend much of a step waiting. See journal/step-at-size.md.
  app.add_flag("--interleave", survey.interleave,
               "Run the shots in turn on all the ranks: one computes while another's cells travel");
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

void add_measuring_options(CLI::App& app, Options& survey) {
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
  app.add_option("--checksum-every", survey.checksum_every, "Have each rank print its share of the checksum this often")
      ->check(CLI::PositiveNumber)
      ->option_text("STEPS");
  app.add_option("--exchange-every", survey.exchange_every, "With 2, exchange twice as many cells half as often")
      ->check(CLI::Range(1, 2))
      ->option_text("STEPS=1");
  app.add_option("--bits", survey.bits, "Round the ghost cells to so many bits, which changes the result")
      ->check(CLI::Range(2, 15))
      ->option_text("N");
  app.add_option("--sponge-cost", survey.sponge_cost,
                 "Compute each absorbing cell N times, to make it as dear as a PML's")
      ->check(CLI::Range(1, 100))
      ->option_text("N=1");
  // With --sponge-cost it gains what well-chosen cuts do. Off so that measured cuts can be compared with declared
  // ones.
  app.add_flag("--cut-by-cost", survey.cuts_by_cost, "Tell the library what the absorbing cells cost");
  app.add_option("--blocks", survey.blocks, "Cut each axis into so many blocks; 0 lets the library choose")
      ->delimiter('x')
      ->check(CLI::Range(0, 1'000'000))
      ->option_text("XxYxZ");
}

}  // namespace

std::filesystem::path Options::output(std::filesystem::path name, int shot) const {
  if (shots == 1 || name.empty()) return name;
  return name.replace_filename(fmt::format("{}-{}{}", name.stem().c_str(), shot + 1, name.extension().c_str()));
}

std::optional<Options> read_options(int argc, char** argv, int ranks, std::string& help) {
  Options survey;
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
  if (app.count("--shots") == 0 && !given.sources.empty()) survey.shots = given.sources.size();

  for (const std::string& crash : given.crashes) survey.crashes.push_back(read_crash(crash, ranks, survey.steps));
  if (!survey.interleave && ranks % survey.shots != 0)
    fail("{} ranks cannot be shared equally among {} shots", ranks, survey.shots);
  survey.model = make_model(given, survey.warnings);
  survey.sources = place_sources(survey.model, given.sources, survey.shots);
  survey.receivers = place_receivers(survey.model, given.receivers_file);
  survey.time_step = choose_time_step(survey, given.milliseconds / 1e3);
  survey.digest = digest_of(survey);
  survey.has_input_files = !given.file.path.empty() || !given.receivers_file.empty();
  warn_if_coarse(survey);
  for (int shot = 0; shot < survey.shots; ++shot) check_outputs(survey, shot, {given.file.path, given.receivers_file});
  if (!survey.traces_file.empty()) check_traces_fit(survey);
  return survey;
}

}  // namespace seismic
