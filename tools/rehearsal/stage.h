// Runs a program again and again, each time on scratch stores of its own.
#pragma once

#include <set>

#include "launcher/core/job_options.h"
#include "rehearsal/plan.h"
#include "rehearsal/repeated_input.h"
#include "rehearsal/written_files.h"

namespace halyard::rehearsal {

struct Disturbance {
  std::string name;  // completes "running the program ..."
  Stops stops{};
  archive::Stop::Kind kind = archive::Stop::kPause;
  Stops last_steps{};
  Duration pause = 1100ms;  // at each stop; it changes most lines that show whole seconds

  bool kills() const { return kind != archive::Stop::kPause; }
};

using Line = std::pair<Rank, std::string>;  // of the standard output

struct Run {
  archive::RehearsalFolder folder;
  std::vector<Line> lines{};
  size_t early_lines = 0;      // how many of those came before the second restart
  std::set<size_t> results{};  // which of them a restart printed from a loop's last step on
  Written written{};
  bool has_restarted = false;
  bool has_file_in_doubt = false;
  Duration took{};
};

constexpr const char* kInterrupted = "interrupted";

// Ends a rehearsal.
struct Failure {
  std::string text;
  int exit_status = 1;
};

class Stage {
 public:
  Stage(JobOptions options, std::vector<std::string> command);
  Stage(const Stage&) = delete;
  ~Stage();

  // Only the first run's standard output is shown. Throws a Failure if the job fails.
  Run run(const Disturbance& disturbance);

 private:
  const JobOptions options_;
  const std::vector<std::string> command_;
  const RepeatedInput input_;
  const std::filesystem::path scratch_;
  std::set<std::filesystem::path> changed_by_ranks_;  // in the first run
  int runs_ = 0;
};

}  // namespace halyard::rehearsal
