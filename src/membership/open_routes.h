// Finds out whether the network has opened its route to a machine that data has yet to reach. A first contact's grace
// is for a route that is slow to open, and such a route carries nothing. So while probes are answered, missing data has
// no excuse.
#pragma once

#include <map>

#include "base/endpoint.h"
#include "membership/thresholds.h"

namespace halyard {

class OpenRoutes {
 public:
  explicit OpenRoutes(const Timing& timing) : timing_(timing) {}

  // Returns whether the machine is to be probed now. It is forgotten once this is no longer called.
  bool ask(const Endpoint& machine, Time now) {
    std::erase_if(routes_, [&](const auto& entry) { return entry.second.asked_at < now - timing_.pause_gap; });
    if (routes_.size() >= thresholds::kMostRoutesInQuestion && !routes_.contains(machine_of(machine))) return false;
    Time& asked_at = routes_.try_emplace(machine_of(machine), Route{.silent_since = now}).first->second.asked_at;
    if (asked_at > now - timing_.fast_heartbeat / 2) return false;
    asked_at = now;
    return true;
  }

  void note_answer(const Endpoint& machine, Time now) {
    const auto found = routes_.find(machine_of(machine));
    if (found == routes_.end()) return;
    Route& route = found->second;
    // A route that has been slow may stall again, so it must settle first.
    if (is_silent(route, now)) route.open_since = now + timing_.settling;
    if (route.open_since == kNever) route.open_since = now;
    route.silent_since = now;
  }

  // From when the route counts as open, or kNever if it is silent now.
  Time open_since(const Endpoint& machine, Time now) const {
    const auto found = routes_.find(machine_of(machine));
    return found != routes_.end() && !is_silent(found->second, now) ? found->second.open_since : kNever;
  }

 private:
  struct Route {
    Time asked_at = kLongAgo;
    Time silent_since;
    Time open_since = kNever;
  };

  bool is_silent(const Route& route, Time now) const { return route.silent_since < now - timing_.pause_gap; }

  const Timing& timing_;
  std::map<MachineId, Route> routes_;
};

}  // namespace halyard
