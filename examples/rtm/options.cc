#include "options.h"

#include <xxhash.h>

#include <cstring>

#include <CLI/CLI.hpp>
#include <sstream>

#include "errors.h"

namespace seismic {
namespace {

std::optional<int> launchers_number(const char* name) {
  const char* text = std::getenv(name);
  if (!text || !*text) return std::nullopt;
  int number = -1;
  std::istringstream in(text);
  if (!(in >> number) || !in.eof() || number < 0) fail("{} is '{}', which is not a number from 0", name, text);
  return number;
}

// They are written as "3, 7-9, 12".
std::optional<std::vector<int>> launchers_ranges(const char* name) {
  const char* text = std::getenv(name);
  if (!text) return std::nullopt;
  std::vector<int> numbers;
  std::istringstream in(text);
  for (int first = 0; in >> first; in.ignore()) {
    int last = first;
    if (in.peek() == '-') in.ignore() >> last;
    while (first <= last) numbers.push_back(first++);
  }
  return numbers;
}

Crash read_crash(const std::string& text, int ranks) {
  Crash crash{};
  char at = 0, colon = 0;
  std::istringstream in(text);
  std::getline(in >> crash.rank >> at >> crash.shot >> colon, crash.stage, ':');
  const bool is_loop = crash.stage == "record" || crash.stage == "forward" || crash.stage == "backward";
  const bool is_moment = crash.stage == "between" || crash.stage == "stack" || crash.stage == "written";
  if (is_loop) in >> crash.step;
  if (!in || !in.eof() || at != '@' || colon != ':' || !(is_loop || is_moment) || crash.rank >= ranks ||
      std::min({crash.rank, crash.shot, crash.step}) < 0)
    fail("--crash {} is not RANK@SHOT:PLACE, with a rank below {}; --help lists the places", text, ranks);
  return crash;
}

void add_options(CLI::App& app, Options& options, std::vector<std::string>& crashes) {
  const auto some = CLI::Range(1, 10'000'000).description("");
  app.add_option("--image", options.image_file, "Draw the model and the stacked image in this PNG file");
  app.add_option("--segy", options.segy_file, "Write the stacked image to this SEG-Y file");
  // Saves removing old files by hand; that gain has no figure. Off because a mistyped name would destroy a file. Turn
  // it on when the outputs' paths hold nothing of value. See journal/seismic-files.md.
  app.add_flag("--overwrite", options.overwrite, "Replace output files even if this program did not write them");
  auto* traces = app.add_option("--traces", options.traces_files,
                                "Migrate these SEG-Y traces: one file, or one for each shot; by default, simulate some")
                     ->option_text("FILE ...");
  app.add_option("--origin", options.origin, "Where the model's first column is, in the traces' coordinates, in metres")
      ->delimiter(',')
      ->expected(2)
      ->needs(traces)
      ->option_text("X,Y");
  app.add_option("--shots", options.shots, "Shots to migrate; by default all of --traces, or one for each task, or 12")
      ->check(some);
  app.add_option("--frequency", options.frequency, "The source's peak frequency, in Hz")
      ->check(positive())
      ->capture_default_str();
  app.add_option("--steps", options.steps, "Time steps in each loop; by default, enough for the traces")->check(some);
  app.add_option("--dt", options.milliseconds, "The time step, in ms; by default 0.9 of the stable limit")
      ->check(positive());
  app.add_option("--shot-dir", options.shot_directory, "Where tasks leave their images; all hosts must share it")
      ->capture_default_str();
  app.add_flag("--stack-only", options.stack_only, "Migrate nothing, and stack the images that tasks have left");
  app.add_option("--checkpoint-every", options.checkpoint_every,
                 "Steps between checkpoints; by default, chosen from their cost")
      ->check(some);
  app.add_option("--crash", crashes,
                 "Kill a rank once, at record:STEP, forward:STEP, between, backward:STEP, stack or written")
      ->option_text("RANK@SHOT:PLACE ...");
  add_model_options(app, options.model);
}

}  // namespace

Options read_options(int argc, char** argv, int ranks) {
  Options options;
  for (int index = 1; index < argc; ++index)
    options.command = XXH3_64bits_withSeed(argv[index], std::strlen(argv[index]), options.command);
  // A redo leaves the survey before it behind, even if that is unfinished.
  if (const char* redo = std::getenv("HALYARD_REDONE_AT"))
    options.command = XXH3_64bits_withSeed(redo, std::strlen(redo), options.command);
  std::vector<std::string> crashes;
  CLI::App app("Makes an image of the earth from seismic shots, by reverse-time migration.", "halyard-rtm");
  app.footer("Example:\n  halyard run -n 4 --restarts 3 -- halyard-rtm --image migration.png");
  add_options(app, options, crashes);
  try {
    app.parse(argc, argv);
    options.task = launchers_number("HALYARD_TASK");
    options.done_before = launchers_ranges("HALYARD_DONE_BEFORE");
    options.tasks = launchers_number("HALYARD_TASKS");
    for (const std::string& text : crashes)
      if (const Crash crash = read_crash(text, ranks); crash.shot == options.task.value_or(crash.shot))
        options.crashes.push_back(crash);
  } catch (const CLI::CallForHelp&) {
    options.help = app.help();
  } catch (const std::exception& error) {
    options.complaint = error.what();
  }
  return options;
}

}  // namespace seismic
