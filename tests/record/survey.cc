// What a long queue of tasks, or one very large world, costs the launchers' network.
#include <fmt/format.h>

#include "record/pool.h"
#include "record/trial.h"

namespace halyard::sim {

namespace {

// A length, a channel and a proof, and then the headers of TCP, IP and Ethernet, if each message is a packet.
constexpr int kFrameBytes = 21;
constexpr int kPacketBytes = kFrameBytes + 66;

// Runs for that many seconds, and prints the most that each kind of host sends or receives in any one of them.
double meter(Pool& pool, std::string_view name, int seconds) {
  constexpr int kSlices = 10;
  std::vector<std::array<std::array<double, kSlices>, 2>> totals(pool.machines().size());
  std::array<double, 3> most{};
  for (const auto& each : pool.machines()) each->sent = each->received = {};
  for (int slice = 0; slice < seconds * kSlices; ++slice) {
    pool.run_for(1000ms / kSlices);
    for (size_t index = 0; index < totals.size(); ++index) {
      const Machine& host = *pool.machines()[index];
      double& peak = most[host.node->leads(pool.now() + host.clock_offset) ? 2 : pool.record().is_keeper(host.token)];
      for (const int way : {0, 1}) {
        const Machine::Traffic& traffic = way == 0 ? host.sent : host.received;
        const double bits = 8 * static_cast<double>(traffic.bytes + traffic.messages * kPacketBytes);
        peak = std::max(peak, bits - std::exchange(totals[index][way][slice % kSlices], bits));
      }
    }
  }
  fmt::print(
      "{}, kbit in the busiest second: {:.0f} for an ordinary host, {:.0f} for a keeper, {:.0f} for the leader\n", name,
      most[0] / 1e3, most[1] / 1e3, most[2] / 1e3);
  std::fflush(stdout);
  return std::max(most[1], most[2]);
}

}  // namespace

double run_traffic(int hosts) {
  Dice dice(1);
  Pool pool(dice, hosts, 5, {}, 4 * hosts);
  pool.judges_admissions = false;
  pool.run_for(6s);
  double most = meter(pool, "at rest", 3);
  pool.save_interval = 5s;
  most = std::max(most, meter(pool, "saving", 6));
  demand(!pool.record().catalog.of(0).objects.empty(), "the world saves");
  pool.save_interval = 1h;
  for (const bool leads : {false, true}) {
    const Incarnation before = pool.record().worlds.at(0).incarnation;
    pool.switch_off(leads ? pool.machine(pool.record().keepers[0]) : *pool.machines()[1]);
    most = std::max(most, meter(pool, leads ? "a lost leader" : "a lost host", 9));
    demand(pool.all_step() && pool.record().worlds.at(0).incarnation == before + 1, "a loss costs one restart");
  }
  return most;
}

double run_survey(int ranks_per_task, int minutes, int seconds_between_saves) {
  Dice dice(1);
  Pool pool(dice, 1000, 5, {.count = 100'000, .ranks = ranks_per_task}, 4096);
  pool.task_length = 1min;
  pool.save_interval = 1s * seconds_between_saves;
  pool.has_faults = false;
  pool.run_for(30s);  // no task ends sooner
  for (const auto& each : pool.machines()) each->sent = each->received = {};
  const Time began = pool.now();
  pool.run_for(1min * minutes);
  const Tasks& tasks = pool.record().tasks;
  demand(!tasks.done.empty() && tasks.failed.empty(), "tasks are done");
  const auto has_saved = [](const auto& each) { return !each.second.objects.empty(); };
  demand(seconds_between_saves == 0 || pool.record().ending ||
             2 * std::ranges::count_if(pool.record().catalog.worlds, has_saved) > std::ssize(pool.record().worlds),
         "tasks save");

  const double seconds = in_seconds(pool.now() - began);
  const auto rate = [&](const Machine::Traffic& traffic, int overhead) {
    return 8 * static_cast<double>(traffic.bytes + traffic.messages * overhead) / seconds;
  };
  const auto total = [&](const auto& machine) {
    return rate(machine->sent, kFrameBytes) + rate(machine->received, kFrameBytes);
  };
  std::vector<const Machine*> machines;
  for (const auto& each : pool.machines()) machines.push_back(each.get());
  std::ranges::sort(machines, std::greater(), total);
  fmt::print("{} tasks in {:.0f} s and {} versions\n", tasks.done.size(), seconds, pool.record().version);
  for (const auto& [name, host] :
       {std::pair("busiest", machines[0]), {"second", machines[1]}, {"median", machines[500]}})
    fmt::print("{} host, Mbit/s: {:.3f} out and {:.3f} in; with packet headers {:.3f} and {:.3f}\n", name,
               rate(host->sent, kFrameBytes) / 1e6, rate(host->received, kFrameBytes) / 1e6,
               rate(host->sent, kPacketBytes) / 1e6, rate(host->received, kPacketBytes) / 1e6);
  double most = 0;
  for (const Machine* each : machines)
    most = std::max({most, rate(each->sent, kFrameBytes), rate(each->received, kFrameBytes)});
  return most;
}

}  // namespace halyard::sim
