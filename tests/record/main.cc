// record_sim [--early-set-up] WEATHER FIRST-SEED SEEDS [HOSTS]. A run of one seed is traced.
// record_sim survey RANKS-PER-TASK MINUTES [SECONDS-BETWEEN-SAVES]. It fails if the record takes 1 Mbit/s to or from
// some host.
// record_sim traffic HOSTS. It fails if the record takes 10 Mbit in one second to or from a keeper.
#include <fmt/format.h>

#include <map>
#include <string>

#include "record/trial.h"

int main(int count, char** words) {
  using halyard::sim::Weather;
  const bool sets_up_early = count > 1 && words[1] == std::string("--early-set-up");
  if (sets_up_early) --count, ++words;
  const std::map<std::string, Weather> weathers{{"calm", Weather::kCalm},         {"full-link", Weather::kFullLink},
                                                {"moves", Weather::kMoves},       {"shutdown", Weather::kShutdown},
                                                {"cut", Weather::kCut},           {"storm", Weather::kStorm},
                                                {"apart", Weather::kApart},       {"task-storm", Weather::kTaskStorm},
                                                {"leader", Weather::kLostLeader}, {"early", Weather::kEarlyLoss},
                                                {"unsaved", Weather::kUnsaved},   {"together", Weather::kTogether},
                                                {"stopped", Weather::kStopped},   {"returning", Weather::kReturning}};
  if ((count == 4 || count == 5) && words[1] == std::string("survey"))
    return halyard::sim::run_survey(std::stoi(words[2]), std::stoi(words[3]), count == 5 ? std::stoi(words[4]) : 0) <
                   1e6
               ? 0
               : 1;
  if (count == 3 && words[1] == std::string("traffic"))
    return halyard::sim::run_traffic(std::stoi(words[2])) < 1e7 ? 0 : 1;
  const bool resizes = count == 4 && words[1] == std::string("resizing");
  if (count < 4 || count > 5 || !(resizes || weathers.contains(words[1]))) {
    fmt::print(
        stderr,
        "usage: record_sim calm|full-link|moves|unsaved|shutdown|cut|leader|together|early|storm|apart|task-storm|"
        "stopped|returning FIRST-SEED SEEDS [HOSTS]\n"
        "       record_sim survey RANKS-PER-TASK MINUTES [SECONDS-BETWEEN-SAVES]\n"
        "       record_sim resizing FIRST-SEED SEEDS\n"
        "       record_sim traffic HOSTS\n");
    return 2;
  }
  const uint64_t first = std::stoull(words[2]);
  const uint64_t seeds = std::stoull(words[3]);
  uint64_t finished = 0;
  uint64_t violations = 0;
  for (uint64_t seed = first; seed < first + seeds; ++seed) {
    try {
      finished += resizes ? halyard::sim::run_resizing(seed, seeds == 1)
                          : run_trial(weathers.at(words[1]), seed, count == 5 ? std::stoi(words[4]) : 0, seeds == 1,
                                      sets_up_early);
    } catch (const std::exception& broken) {
      fmt::print("seed {} breaks this: {}\n", seed, broken.what());
      std::fflush(stdout);
      violations += 1;
    }
  }
  fmt::print("{} seeds: {} ended, {} lost their majority, {} violations\n", seeds, finished,
             seeds - finished - violations, violations);
  return violations == 0 ? 0 : 1;
}
