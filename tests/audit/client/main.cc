// The audit's client, written from the public headers and documents alone. ../README.md says how to run it.
//
// SIGUSR1 asks the process's team to finish. SIGUSR2 makes the process compute for a few seconds without a call.
// With an odd seed the peer areas are in registered memory, and otherwise in the heap.
//
// After a failure the process rejoins, so that it is not ended in the middle of its checks. Each incarnation of it has
// a record of its own.
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <optional>

#include "failure_checks.h"
#include "variables.h"

namespace audit {
namespace {

Requests requests;

// Returns whether the work is done, and not cut short by a failure.
bool work(const Team& team, Recorder& recorder, uint64_t seed, double until) {
  BackgroundWriter writer(team, recorder);
  WaitingThreads waiters(team, recorder);
  std::optional<Epoch> epoch;
  const auto rare_calls = variants.rare_calls ? std::make_unique<RareCalls>(team, recorder) : nullptr;
  try {
    epoch.emplace(team, recorder, writer, waiters, seed).run(requests, until, rare_calls.get());
    return true;
  } catch (const CallFailed&) {
    FailureChecks(team, recorder, writer, waiters).examine(epoch ? &*epoch : nullptr);
    if (rare_calls) rare_calls->after_a_failure();
    return false;
  }
}

halyard_status join() {
  halyard_init_options options{};
  options.size = sizeof options;
  if (variants.variables) options.variables = &variables, options.variables_bytes = sizeof variables;
  options.will_rejoin = 1;
  return halyard_init(&options);
}

// Half of the time it is on a thread that has made no other call.
halyard_status rejoin(const Recorder& recorder) {
  const auto call = [&] { return halyard_rejoin() == HALYARD_OK ? HALYARD_OK : note_failure(recorder); };
  return std::async(one_in(2) ? std::launch::async : std::launch::deferred, call).get();
}

bool take_part(Recorder& recorder, int teams, uint64_t seed, double until) {
  const Team team(recorder, teams, seed % 2 == 1);
  int host = 0;
  must(halyard_host_of(team.ranks[team.me], &host));
  recorder.note("joined", R"("incarnation":%u,"host":%d,"team":%d,"ranks":%s,"direct":%d)", team.incarnation, host,
                team.number, listed(team.ranks).c_str(), variants.variables && team.direct());
  if (!work(team, recorder, seed, until)) return false;
  uint64_t retransmits = 0;
  must(halyard_counter("retransmits", &retransmits));
  must(halyard_finalize());
  recorder.note("finished", R"("retransmits":%s)", std::to_string(retransmits).c_str());
  return true;
}

}  // namespace
}  // namespace audit

int main(int count, char** arguments) {
  const char* rank = std::getenv("HALYARD_RANK");
  if (count < 5 || rank == nullptr) {
    std::fputs("usage: halyard run --restarts K ... -- audit_client FOLDER TEAMS SEED UNIX_TIME_TO_STOP [VARIANT...]\n",
               stderr);
    return 2;
  }
  for (const char* variant : std::span(arguments + 5, count - 5)) audit::variants.enable(variant);
  std::signal(SIGUSR1, [](int) { audit::requests.stop = true; });
  std::signal(SIGUSR2, [](int) { audit::requests.compute = true; });
  for (bool is_first = true;; is_first = false) {
    audit::Recorder recorder(arguments[1], std::atoi(rank));
    if (!is_first && audit::rejoin(recorder) != HALYARD_OK) continue;
    try {
      if (is_first) audit::must(audit::join());
      if (audit::take_part(recorder, std::atoi(arguments[2]), std::strtoull(arguments[3], nullptr, 10),
                           std::atof(arguments[4])))
        return 0;
    } catch (const audit::CallFailed&) {
      audit::note_failure(recorder);
    }
  }
}
