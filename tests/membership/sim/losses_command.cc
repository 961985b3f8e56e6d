#include "membership/sim/losses_command.h"

#include <malloc.h>

#include <cmath>
#include <ctime>
#include <map>

#include "membership/sim/large_losses.h"

namespace halyard::sim {
namespace {

constexpr const char* kUsage = R"(usage: membership_sim losses [NAME=NUMBER...]
  hosts=1000 lost=1    the job's hosts, of four ranks each, and how many are cut off
  adjacent=0           1 if they are the first hosts, and not scattered
  spread=0             the milliseconds over which the machines' filters start
  filters=0            0: the lost machines drop everything; every machine drops: 1 outgoing, 2 incoming, 3 both
  contact=0 lag=20     the most milliseconds that a new route takes to open, and a process to get a core
  exit=0               if not 0, programs exit within so many milliseconds of their error, as with --restarts
  seed=1 seeds=1       the first seed, and how many
  costs=0              1 to print each process's traffic, memory and processor time as well
)";

double shown(Duration span) { return span == Duration::max() ? INFINITY : in_seconds(span); }

// Prints the mean cost of a process in each simulated second. The memory and the processor time include
// the simulator's own.
void meter(World& world) {
  world.after(1s, [&world, before = world.traffic, started = std::clock()] {
    const auto each = [&](auto total) {
      return static_cast<double>(total) / static_cast<double>(world.processes.size());
    };
    fmt::print("  a process in this second: {:.0f} datagrams, {:.0f} bytes, {:.0f} KiB held, {:.2f} ms\n",
               each(world.traffic.datagrams - before.datagrams), each(world.traffic.bytes - before.bytes),
               each(mallinfo2().uordblks + mallinfo2().hblkhd) / 1024,
               each(std::clock() - started) * 1e3 / CLOCKS_PER_SEC);
    uint64_t all = 0;
    uint64_t most = 0;
    for (const auto& [host, bytes] : std::exchange(world.wire_bytes, {})) all += bytes, most = std::max(most, bytes);
    fmt::print("    kbit that a host sends to others: {:.0f} on average, {} at most\n", each(all) * 4 / 125,
               most / 125);
    std::fflush(stdout);
    meter(world);
  });
}

}  // namespace

int run_losses_command(int count, char** arguments) {
  std::map<std::string, int> options{{"hosts", 1000}, {"lost", 1},    {"adjacent", 0}, {"spread", 0},
                                     {"filters", 0},  {"contact", 0}, {"lag", 20},     {"seed", 1},
                                     {"seeds", 1},    {"costs", 0},   {"exit", 0}};
  for (const std::string word : std::span(arguments + 1, count - 1)) {
    const size_t equals = word.find('=');
    const auto option = options.find(word.substr(0, equals));
    if (equals == std::string::npos || option == options.end()) return fmt::print(stderr, "{}", kUsage), 2;
    option->second = std::stoi(word.substr(equals + 1));
  }
  const LargeLoss loss{.hosts = options["hosts"],
                       .lost = options["lost"],
                       .adjacent = options["adjacent"] != 0,
                       .spread = 1ms * options["spread"],
                       .filters = static_cast<LargeLoss::Filters>(options["filters"]),
                       .first_contact = 1ms * options["contact"],
                       .lag = 1ms * options["lag"]};
  bool holds = true;
  for (int seed = options["seed"]; seed < options["seed"] + options["seeds"]; ++seed) {
    HaloJob job(seed, loss);
    if (options["costs"] != 0) {
      job.world().wire_bytes.clear();
      meter(job.world());
      job.world().run_for(1s);  // the first line is the idle job's
    }
    job.world().exit_within = 1ms * options["exit"];
    const LargeLossOutcome outcome = job.suffer_loss();
    if (options["costs"] != 0) job.world().run_for(1s);
    fmt::print("seed {}: {} healthy ranks lost, answer {:.2f} s, exclusion {:.2f} s{}\n", seed,
               outcome.healthy_ranks_lost, shown(outcome.slowest_answer), shown(outcome.slowest_exclusion),
               outcome.violations.empty() ? "" : "; " + outcome.violations.front());
    std::fflush(stdout);
    holds = holds && outcome.is_flawless();
  }
  return !holds;
}

}  // namespace halyard::sim
