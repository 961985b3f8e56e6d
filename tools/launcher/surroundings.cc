#include "launcher/surroundings.h"

#include <csignal>

namespace halyard::launcher {

bool Surroundings::has_ranks() const {
  return std::ranges::any_of(worlds_, [](auto& each) { return !each.second.ranks().empty(); });
}

bool Surroundings::keeps_checkpoints() const {
  return std::ranges::any_of(worlds_, [](const auto& each) { return each.second.keeps_checkpoints(); });
}

bool Surroundings::was_aborted() const {
  return std::ranges::any_of(worlds_, [](const auto& each) { return each.second.was_aborted(); });
}

std::vector<const record::WorldReport*> Surroundings::reports() const {
  std::vector<const record::WorldReport*> reports;
  for (const auto& [id, world] : worlds_)
    if (world.report()) reports.push_back(world.report());
  return reports;
}

void Surroundings::signal_ranks(int signal) {
  for (auto& [id, world] : worlds_) world.ranks().signal_all(signal);
  // These have left it to their launcher to say what the signal means.
  for (auto& [id, world] : worlds_)
    for (auto& [rank, process] : world.ranks().processes())
      if (signal == SIGTERM && process.is_resilient()) process.kill_soon();
}

void Surroundings::give_notice(const Cause& notice, int signal, Time now) {
  for (auto& [id, world] : worlds_) world.give_notice(notice, signal, now);
}

void Surroundings::cut_core_dumps_short() {
  for (auto& [id, world] : worlds_) world.ranks().cut_core_dumps_short();
}

}  // namespace halyard::launcher
