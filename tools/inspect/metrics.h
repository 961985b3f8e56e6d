// The numbers by which an operator watches a job. Each launcher keeps them in a file in memory, for `halyard top`.
#pragma once

#include <sys/types.h>

#include <limits>
#include <string>

#include "common/json.h"

namespace halyard::inspect {

// One table gives their storage, names and help. As in Prometheus, the name of a counter ends in _total.
#define HALYARD_METRICS(X)                                                                      \
  X(step, "The step that the program last gave its checkpoint object.")                         \
  X(steps_per_second, "Steps a second over the last 5 s, with those that are repeated.")        \
  X(step_seconds, "The mean time of a step over the last 5 s.")                                 \
  X(slowest_step_seconds, "The slowest step of the last 5 to 10 s, with the one under way.")    \
  X(computing_ratio, "The share of the last 5 s that this host's first rank spent computing.")  \
  X(waiting_ratio, "The share that it spent waiting for other ranks.")                          \
  X(saving_ratio, "The share that it spent saving checkpoints.")                                \
  X(checkpoint_step, "The step of the latest checkpoint that is saved.")                        \
  X(checkpoint_age_seconds, "The time since the launcher learnt of that checkpoint.")           \
  X(restarts_total, "Restarts after a failure, of the job or of any task. Moves do not count.") \
  X(ranks, "The size of the job, or of its pool.")                                              \
  X(hosts, "The machines that hold a host index.")                                              \
  X(spares, "The machines that stand by.")                                                      \
  X(tasks_done, "Tasks that have succeeded.")                                                   \
  X(tasks_running, "Tasks that have a place.")                                                  \
  X(tasks_waiting, "Tasks that have yet to get one.")                                           \
  X(tasks_failed, "Tasks that have been given up.")

// One that is not known, or does not apply to the job, is NaN.
struct Metrics {
  static constexpr const char* kFileName = "halyard-metrics-2";  // the number rises with any change of the table

#define HALYARD_FIELD(name, help) double name = std::numeric_limits<double>::quiet_NaN();
  HALYARD_METRICS(HALYARD_FIELD)
#undef HALYARD_FIELD
};

// In Prometheus's text format, version 0.0.4.
std::string exposition_of(const Metrics& metrics);

// Those of a launcher on this machine, which may be parts of two updates. Null if the process has none.
Json metrics_in_json(pid_t launcher);

}  // namespace halyard::inspect
