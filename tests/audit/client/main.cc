// The audit's client, written from the public headers and documents alone. docs/promises.md says how to run it.
//
// SIGUSR1 asks the process's team to finish. SIGUSR2 makes the process compute for a few seconds without a call.
// SIGALRM makes it recover its team. With an odd seed the desks are in registered memory, and otherwise in the heap.
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <optional>

#include "aftermath.h"
#include "variables.h"

namespace audit {
namespace {

Requests requests;

void work(const Team& team, Ledger& ledger, uint64_t seed, double until) {
  Drummer drummer(team, ledger);
  Sentries sentries(team, ledger);
  Aftermath aftermath(team, ledger, drummer, sentries);
  std::optional<Epoch> epoch;
  const auto errands = habits.errands ? std::make_unique<Errands>(team, ledger) : nullptr;
  for (bool broken = team.incarnation != 0;; broken = true) {
    std::vector<uint64_t> partings;
    if (broken) {
      if (errands) errands->before_recovery();
      partings = aftermath.recover(epoch ? &*epoch : nullptr);
      if (errands) errands->after_recovery();
    }
    try {
      return epoch.emplace(team, ledger, drummer, sentries, seed, partings).run(requests, until, errands.get());
    } catch (const CallFailed&) {
      aftermath.examine(epoch ? &*epoch : nullptr);
    } catch (const RollBack&) {
      aftermath.leave(&*epoch, false);
    }
  }
}

void join() {
  halyard_init_options options{};
  options.size = sizeof options;
  if (habits.variables) options.variables = &variables, options.variables_bytes = sizeof variables;
  options.set_up_despite_failure = habits.despite || habits.errands;
  must(halyard_init(&options));
}

void take_part(Ledger& ledger, int teams, uint64_t seed, double until) {
  join();
  const Team team(ledger, teams, seed % 2 == 1);
  int host = 0;
  must(halyard_host_of(team.ranks[team.me], &host));
  ledger.note("joined", R"("incarnation":%u,"host":%d,"team":%d,"ranks":%s,"direct":%d)", team.incarnation, host,
              team.number, listed(team.ranks).c_str(), habits.variables && team.direct());
  work(team, ledger, seed, until);
  uint64_t retransmits = 0;
  must(halyard_counter("retransmits", &retransmits));
  must(halyard_finalize());
  ledger.note("finished", R"("retransmits":%s)", std::to_string(retransmits).c_str());
}

}  // namespace
}  // namespace audit

int main(int count, char** arguments) {
  const char* rank = std::getenv("HALYARD_RANK");
  if (count < 5 || rank == nullptr) {
    std::fputs("usage: halyard run --restarts K ... -- audit_client FOLDER TEAMS SEED UNIX_TIME_TO_STOP [HABIT...]\n",
               stderr);
    return 2;
  }
  for (const char* habit : std::span(arguments + 5, count - 5)) audit::habits.take_up(habit);
  std::signal(SIGUSR1, [](int) { audit::requests.stop = true; });
  std::signal(SIGUSR2, [](int) { audit::requests.compute = true; });
  std::signal(SIGALRM, [](int) { audit::requests.roll_back = true; });
  audit::Ledger ledger(arguments[1], std::atoi(rank));
  try {
    audit::take_part(ledger, std::atoi(arguments[2]), std::strtoull(arguments[3], nullptr, 10),
                     std::atof(arguments[4]));
  } catch (const audit::CallFailed&) {
    audit::give_up(ledger);
  }
}
