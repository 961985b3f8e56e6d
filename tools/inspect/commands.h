// `halyard top`, `halyard why` and `halyard trace`. Each prints its answer, and throws if it cannot find the job.
#pragma once

#include <optional>
#include <string>

#include "inspect/top.h"

namespace halyard::inspect {

struct Options {
  JobChoice choice;
  bool json = false;
  // top
  Duration interval = 1s;
  std::optional<unsigned> count;  // of samples; 0 for no limit
  Order order = Order::kSlowest;
  // why
  Duration stuck_after = kStuckAfter;
  bool all = false;
  // trace
  std::string file;
  Duration slower_than{};  // if not zero, it waits for such a step
};

// Whether `halyard top` takes over the terminal.
bool is_live(const Options& options);
// Says so, or throws if a fixed number of samples was wanted.
void report_end_of_job(const Options& options);

void run_top(const Options& options);
// Returns the exit status: this for a deadlock that involves no guess, and otherwise 0.
constexpr int kDeadlockStatus = 3;
int run_why(const Options& options);
void run_trace(const Options& options);

}  // namespace halyard::inspect
