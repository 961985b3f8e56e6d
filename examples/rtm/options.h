// What halyard-rtm is to do, as its command line and its launcher say.
#pragma once

#include "model_options.h"
#include "output_file.h"

namespace seismic {

constexpr Maker kMaker{"halyard-rtm", "HALYARD-RTM", "MIGRATED IMAGE"};

struct Crash {
  int rank;
  int shot;
  std::string stage;
  int step;
  bool operator==(const Crash&) const = default;
};

// A number that is 0 was not given.
struct Options {
  ModelArguments model{.size = {300, 1, 120}};
  std::vector<std::string> traces_files;
  std::vector<double> origin;
  int shots = 0;
  int steps = 0;
  double milliseconds = 0;
  double frequency = 18;

  std::string image_file;
  std::string segy_file;
  bool overwrite = false;

  std::optional<int> task;
  std::optional<int> tasks;
  std::optional<std::vector<int>> done_before;  // for a task of --redo: those that will not run again
  uint64_t command = 0;                         // a digest of the arguments, and of any --redo
  std::string shot_directory = "rtm-shots";
  bool stack_only = false;

  int checkpoint_every = 0;
  std::vector<Crash> crashes;  // one for each incarnation

  std::string help;       // if it was asked for
  std::string complaint;  // if the command line is wrong
};

// It reads no file.
Options read_options(int argc, char** argv, int ranks);

}  // namespace seismic
