// What halyard-seismic is to do, as its command line gives it.
#pragma once

#include <filesystem>
#include <optional>

#include "output_file.h"
#include "survey.h"

namespace seismic {

constexpr Maker kMaker{"halyard-seismic", "HALYARD-SEISMIC", "SYNTHETIC SHOT GATHER"};

struct Crash {
  int rank;
  int step;
  bool operator==(const Crash&) const = default;
};

struct Options : Survey {
  int time_from = -1;         // the first step that is timed, if any is
  int log_every = 0;          // steps from one line of the log to the next; 0 for no log
  int checksum_every = 0;     // steps from one print of this rank's share of the checksum to the next; 0 for none
  int checkpoint_every = 0;   // 0 lets the library choose
  int checkpoint_copies = 0;  // 0 for the library's erasure code
  bool no_checkpoints = false;
  bool interleave = false;  // every rank works on every shot, in turn
  std::string checkpoint_directory;
  bool has_input_files = false;
  std::vector<Crash> crashes;
  std::string image_file;
  std::string traces_file;
  bool overwrite = false;  // the outputs may replace files that this program did not write

  // `name` is image_file or traces_file. With several shots, each has its own number before the extension.
  std::filesystem::path output(std::filesystem::path name, int shot) const;
};

// Throws one sentence if the survey cannot be run by this many ranks. Returns nothing, but `help`, after --help.
std::optional<Options> read_options(int argc, char** argv, int ranks, std::string& help);

}  // namespace seismic
