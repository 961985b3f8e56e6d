// The audit's client, written from the public headers and documents alone. docs/promises.md says how to run it.
//
// SIGUSR1 asks the process's team to finish. SIGUSR2 makes the process compute for a few seconds without a call.
// SIGALRM makes it recover its team. With an odd seed the peer areas are in registered memory, and otherwise in the
// heap.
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

void work(const Team& team, Recorder& recorder, uint64_t seed, double until) {
  BackgroundWriter writer(team, recorder);
  WaitingThreads waiters(team, recorder);
  FailureChecks failure_checks(team, recorder, writer, waiters);
  std::optional<Epoch> epoch;
  const auto rare_calls = variants.rare_calls ? std::make_unique<RareCalls>(team, recorder) : nullptr;
  for (bool broken = team.incarnation != 0;; broken = true) {
    std::vector<uint64_t> partings;
    if (broken) {
      if (rare_calls) rare_calls->before_recovery();
      partings = failure_checks.recover(epoch ? &*epoch : nullptr);
      if (rare_calls) rare_calls->after_recovery();
    }
    try {
      return epoch.emplace(team, recorder, writer, waiters, seed, partings).run(requests, until, rare_calls.get());
    } catch (const CallFailed&) {
      failure_checks.examine(epoch ? &*epoch : nullptr);
    } catch (const RollBack&) {
      failure_checks.leave(&*epoch, false);
    }
  }
}

void join() {
  halyard_init_options options{};
  options.size = sizeof options;
  if (variants.variables) options.variables = &variables, options.variables_bytes = sizeof variables;
  options.set_up_despite_failure = variants.despite || variants.rare_calls;
  must(halyard_init(&options));
}

void take_part(Recorder& recorder, int teams, uint64_t seed, double until) {
  join();
  const Team team(recorder, teams, seed % 2 == 1);
  int host = 0;
  must(halyard_host_of(team.ranks[team.me], &host));
  recorder.note("joined", R"("incarnation":%u,"host":%d,"team":%d,"ranks":%s,"direct":%d)", team.incarnation, host,
                team.number, listed(team.ranks).c_str(), variants.variables && team.direct());
  work(team, recorder, seed, until);
  uint64_t retransmits = 0;
  must(halyard_counter("retransmits", &retransmits));
  must(halyard_finalize());
  recorder.note("finished", R"("retransmits":%s)", std::to_string(retransmits).c_str());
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
  std::signal(SIGALRM, [](int) { audit::requests.roll_back = true; });
  audit::Recorder recorder(arguments[1], std::atoi(rank));
  try {
    audit::take_part(recorder, std::atoi(arguments[2]), std::strtoull(arguments[3], nullptr, 10),
                     std::atof(arguments[4]));
  } catch (const audit::CallFailed&) {
    audit::give_up(recorder);
  }
}
