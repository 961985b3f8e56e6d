// `halyard check`: launches the workers, injects the faults, and judges the records.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "check/judge.h"
#include "check/schedule.h"
#include "check/workload.h"
#include "launcher/launch.h"

namespace halyard::check {

struct Options {
  JobOptions job{.ranks = 8, .restarts = JobOptions::kEndlessRestarts};
  Workload workload{.groups = 0};                       // 0 groups lets `run` choose
  std::vector<std::string> faults;                      // empty for the load's default kinds
  std::vector<std::filesystem::path> records_to_judge;  // if there are any, no job is run
  double corrupt = 0;                                   // is added to HALYARD_IMPAIR
  JudgeOptions judging;
  bool json = false;
  std::string worker;  // set only in a rank, to its workload as JSON
};

// Prints the report, and returns the exit status.
int run(Options options);

}  // namespace halyard::check
