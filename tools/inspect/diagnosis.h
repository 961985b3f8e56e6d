// Follows a job's waits to their causes.
#pragma once

#include "inspect/survey.h"
#include "inspect/thresholds.h"

namespace halyard::inspect {

// The ranks that one wait is blocked on.
struct Dependence {
  enum class Basis {
    kKnown,          // the library made the wait, or the program named the ranks
    kRecentWriters,  // they are the ones who usually write the word
    kElimination,    // it could be anyone, and they are the only ones who are not waiting themselves
  };

  const SeenWait* wait = nullptr;
  std::vector<Rank> on;  // empty if it could be almost anyone
  Basis basis = Basis::kKnown;
  bool network = false;  // they have done their part, or need do nothing, and what is missing is on its way
};

struct Finding {
  enum class Cause {
    kGone,
    kHalted,
    kUnseen,
    kNetwork,        // `ranks` are the waiters
    kLate,           // `ranks` are running
    kUnknownWriter,  // `ranks` are the waiters
    kDeadlock,       // each of `ranks` waits on the next, and the last on the first
  };

  Cause cause{};
  std::vector<Rank> ranks;
  // The waiting ranks by distance: those that wait on `ranks`, those that wait on those, and so on. All the members of
  // one collective call are at the same distance.
  std::vector<std::vector<Rank>> rings;
  bool certain = true;  // every wait of the first ring is known to depend on them
};

struct Diagnosis {
  std::vector<Finding> findings;               // the most serious first; empty if nothing is stuck
  std::vector<std::vector<Dependence>> waits;  // by rank, the longest first; they point into the survey
  size_t free_ranks = 0;                       // those that are running, and not stuck in a wait
};

// A wait that is shorter than `stuck_after` is taken to be normal, unless it leads to a rank that has halted.
Diagnosis diagnose(const Survey& survey, Duration stuck_after);

}  // namespace halyard::inspect
