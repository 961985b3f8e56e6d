#include "launcher/placement/planner.h"

#include <algorithm>
#include <tuple>

#include "launcher/thresholds.h"

namespace halyard::launcher::placement {
namespace {

class Planner {
 public:
  Planner(const Placement& placement, const Survey& survey) : placement_(placement), survey_(survey) {
    for (const HostIndex host : survey.lost) holders_[host] = {};
    for (const auto& [host, report] : survey.reports)
      if (report.leaving) holders_[host] = {};
  }

  Change plan() {
    assign_spares();
    send_guests_home();
    spread_over_survivors();
    Change change;
    for (const auto& [host, holder] : holders_) change.holders.push_back({host, holder});
    for (const auto& [rank, host] : moves_) change.ranks.push_back({rank, host});
    for (const auto& [host, report] : survey_.reports)
      for (const auto& [id, kind] : report.questions)
        if (kind == Question::Kind::kStillHolder && !holders_.contains(host))
          change.confirmations.push_back({host, id});
    return change;
  }

 private:
  bool will_be_held(HostIndex host) const {
    const auto changed = holders_.find(host);
    return changed != holders_.end() ? changed->second.token != 0 : placement_.held(host);
  }
  // A host that is about to leave gets no more ranks.
  bool stays(HostIndex host) const {
    const auto report = survey_.reports.find(host);
    return !placement_.is_leaving(host) &&
           (report == survey_.reports.end() || report->second.departure.kind != Departure::Kind::kNotice);
  }
  bool wants_holder(HostIndex host) const {
    return host < placement_.host_count() && !will_be_held(host) && !survey_.given_up.contains(host);
  }
  uint64_t command_of(HostIndex host) const { return placement_.holder(host).command; }
  // A launcher starts every rank with its own command. One that no index began with is taken to be meant for any.
  bool suits(const Standby& spare, HostIndex host) const {
    if (spare.as_holder.command == command_of(host)) return true;
    for (HostIndex other = 0; other < placement_.host_count(); ++other)
      if (spare.as_holder.command == command_of(other)) return false;
    return true;
  }

  // A spare takes the index that it prefers if that has no holder. Otherwise an index whose ranks are not running comes
  // before one whose ranks are guests elsewhere. A spare of last resort is used only when no other is left.
  void assign_spares() {
    std::vector<HostIndex> unheld;
    for (HostIndex host = 0; host < placement_.host_count(); ++host)
      if (wants_holder(host)) unheld.push_back(host);
    std::stable_partition(unheld.begin(), unheld.end(),
                          [&](HostIndex host) { return !placement_.ranks_on(host).empty(); });

    for (const bool last_resort : {false, true}) {
      std::vector<const Standby*> unassigned;
      for (const Standby& spare : survey_.spares) {
        if ((spare.last_resort != 0) != last_resort || placement_.index_of(spare.as_holder.token)) continue;
        if (wants_holder(spare.preferred) && !placement_.ranks_on(spare.preferred).empty() &&
            suits(spare, spare.preferred))
          holders_[spare.preferred] = spare.as_holder;
        else
          unassigned.push_back(&spare);
      }
      for (const HostIndex host : unheld) {
        if (unassigned.empty()) break;
        if (!wants_holder(host)) continue;
        const auto spare = std::ranges::max_element(unassigned, {}, [&](const Standby* each) {
          return std::tuple(suits(*each, host), each->as_holder.command == command_of(host), each->preferred == host);
        });
        if (!suits(**spare, host)) continue;
        holders_[host] = (*spare)->as_holder;
        unassigned.erase(spare);
      }
    }
  }

  // Only a guest that is not running may move: one that its host has released, or one whose host is gone.
  void send_guests_home() {
    const auto send_home = [&](Rank rank, HostIndex from) {
      const HostIndex home = placement_.home_of(rank);
      if (home != from && will_be_held(home) && (holders_.contains(home) || stays(home))) moves_[rank] = home;
    };
    for (HostIndex host = 0; host < placement_.host_count(); ++host) {
      const bool none_running = holders_.contains(host) || !placement_.held(host);
      const auto report = survey_.reports.find(host);
      for (const Rank rank : placement_.ranks_on(host))
        if (none_running || (report != survey_.reports.end() && std::ranges::count(report->second.released, rank)))
          send_home(rank, host);
    }
  }

  // Nobody can measure a rank that is gone, so each is taken to be as large as the largest that still runs.
  std::map<HostIndex, uint64_t> room_for_guests() const {
    uint64_t rank_bytes = 1;
    for (const auto& [host, report] : survey_.reports)
      rank_bytes = std::max(rank_bytes, report.capacity.largest_rank_bytes);
    std::map<HostIndex, uint64_t> room;
    for (const auto& [host, report] : survey_.reports) {
      const uint64_t usable = report.capacity.free_bytes / 100 * kPercentOfFreeMemoryForGuests;
      const uint64_t guests = std::min(usable / rank_bytes, report.capacity.most_guests);
      if (guests > 0 && !holders_.contains(host) && stays(host)) room[host] = guests;
    }
    return room;
  }

  // Each rank goes to the host with the fewest ranks, among those with its command. Of those, it takes the one that is
  // farthest from its home, since hosts with neighbouring indices tend to fail together.
  void spread_over_survivors() {
    const HostIndex hosts = placement_.host_count();
    std::map<HostIndex, uint64_t> room = room_for_guests();
    std::map<HostIndex, size_t> added;
    for (HostIndex host = 0; host < hosts; ++host) {
      const bool left = survey_.reports.contains(host) && holders_.contains(host);
      if (!wants_holder(host) || !(left || survey_.overdue.contains(host))) continue;
      const auto cost = [&](const auto& entry) {
        const HostIndex survivor = entry.first;
        return std::tuple(command_of(survivor) != command_of(host),
                          placement_.ranks_on(survivor).size() + added[survivor],
                          (survivor + hosts - (host + hosts / 2) % hosts) % hosts);
      };
      for (const Rank rank : placement_.ranks_on(host)) {
        if (moves_.contains(rank) || room.empty()) continue;
        const auto best = std::ranges::min_element(room, {}, cost);
        if (command_of(best->first) != command_of(host)) break;
        moves_[rank] = best->first;
        ++added[best->first];
        if (--best->second == 0) room.erase(best);
      }
    }
  }

  const Placement& placement_;
  const Survey& survey_;
  std::map<HostIndex, Holder> holders_;  // those that change
  std::map<Rank, HostIndex> moves_;
};

bool needs_room(const Departure& departure) {
  return departure.kind == Departure::Kind::kToSpare || departure.kind == Departure::Kind::kAnywhere;
}

// The placement that would follow if every host that is about to leave did so now.
Placement after_departures(Placement placement, Survey survey) {
  for (const Departure& departure : placement.departures())
    if (placement.is_leaving(departure.host)) survey.reports[departure.host].leaving = 1;
  placement.apply(Planner(placement, survey).plan());
  return placement;
}

size_t count_ranks_without_holder(const Placement& placement) {
  size_t ranks = 0;
  for (HostIndex host = 0; host < placement.host_count(); ++host)
    if (!placement.held(host)) ranks += placement.ranks_on(host).size();
  return ranks;
}

size_t count_indices_without_holder(const Placement& placement) {
  size_t indices = 0;
  for (HostIndex host = 0; host < placement.host_count(); ++host) indices += !placement.held(host);
  return indices;
}

}  // namespace

Change plan(const Placement& placement, const Survey& survey) { return Planner(placement, survey).plan(); }

// It compares the outcomes with and without this departure, so that it takes no room that others have been promised.
bool has_room_for(const Placement& placement, const Survey& survey, const Departure& departure) {
  if (!needs_room(departure)) return true;
  // If no rank is left anywhere, only the launchers that saw the ranks exit can bring the job back. A spare cannot.
  if (std::ranges::none_of(survey.reports, [&](const auto& each) {
        return each.first != departure.host && each.second.has_members && !each.second.leaving &&
               !placement.is_leaving(each.first);
      }))
    return false;
  Survey usable = survey;
  const bool needs_spare = departure.kind == Departure::Kind::kToSpare;
  if (needs_spare) std::erase_if(usable.spares, [](const Standby& each) { return each.last_resort; });
  const auto outcome_with = [&](const Departure& reserved) {
    Placement with = placement;
    with.apply({.departures = {reserved}});
    return after_departures(std::move(with), usable);
  };
  const Placement staying = outcome_with({.host = departure.host});
  const Placement leaving = outcome_with(departure);
  if (const auto report = survey.reports.find(departure.host); report != survey.reports.end())
    if (const uint64_t input = report->second.needed_input;
        input != 0 && leaving.holder(leaving.host_of(0)).input != input)
      return false;
  if (needs_spare) return count_indices_without_holder(leaving) <= count_indices_without_holder(staying);
  return count_ranks_without_holder(leaving) <= count_ranks_without_holder(staying) &&
         (leaving.held(departure.host) || leaving.ranks_on(departure.host).empty());
}

// Notices come first, since they cannot wait.
std::vector<Departure> plan_departures(const Placement& placement, const Survey& survey, Change& change) {
  std::vector<Departure> wanted;
  for (const auto& [host, report] : survey.reports)
    if (report.departure.host == host && report.departure != placement.departure_of(host) && !report.leaving)
      wanted.push_back(report.departure);
  const auto urgency = [](const Departure& each) {
    return each.kind == Departure::Kind::kNone ? 0 : each.kind == Departure::Kind::kNotice ? 1 : 2;
  };
  std::ranges::stable_sort(wanted, {}, urgency);

  std::vector<Departure> refused;
  for (const Departure& departure : wanted) {
    bool has_room = !needs_room(departure);
    if (!has_room) {
      Placement reserved = placement;
      reserved.apply({.departures = change.departures});
      has_room = has_room_for(reserved, survey, departure);
    }
    (has_room ? change.departures : refused).push_back(departure);
  }
  return refused;
}

}  // namespace halyard::launcher::placement
