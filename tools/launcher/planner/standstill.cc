#include "launcher/planner/standstill.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace halyard::launcher::record {
namespace {

constexpr int kStandstillStatus = 124;  // as timeout(1) gives
constexpr size_t kMostPlacesNamed = 8;

using Places = std::map<Standstill::Position, TaskSet>;

std::string describe_places(const Places& places) {
  std::vector<std::string> parts;
  size_t unnamed = 0;
  for (const auto& [place, ranks] : places) {
    if (parts.size() < kMostPlacesNamed)
      parts.push_back(fmt::format("rank{} {} {}", ranks.size() == 1 ? "" : "s", ranks.text(), place.words));
    else
      unnamed += ranks.size();
  }
  if (unnamed > 0) parts.push_back(fmt::format("{} more elsewhere", unnamed));
  return fmt::format("{}", fmt::join(parts, "; "));
}

std::optional<Cause> blame_likeliest(const Situation& situation, const World& world, const Places& places,
                                     std::string_view what) {
  if (places.empty()) return std::nullopt;
  const TaskSet& suspects = places.begin()->second;
  const auto is_suspect = [&](const Share& share) {
    return !suspects.within(share.ranks.first, share.ranks.end()).empty();
  };
  const auto share = std::ranges::find_if(world.placement, is_suspect);
  if (share == world.placement.end()) return std::nullopt;
  Rank rank = share->ranks.first;
  while (!suspects.contains(rank)) ++rank;
  return Cause{.kind = situation.record.outlives_failures() ? Cause::Kind::kVerdict : Cause::Kind::kFatal,
               .rank = rank,
               .host = share->host,
               .exit_status = kStandstillStatus,
               .text = fmt::format("{}: {}", what, describe_places(places))};
}

std::optional<Cause> find_still_world(const Situation& situation, WorldId id) {
  const World& world = situation.record.worlds.at(id);
  std::vector<const Standstill*> all;
  for (const Share& share : world.placement) {
    if (std::ranges::count(world.finished, share.host) > 0) continue;  // it has left the job
    const WorldReport* report = situation.report_of(share.host, id);
    if (!situation.hears(share.host) && situation.has_finished(share.host, id)) continue;
    if (!report || !report->standstill || !situation.hears(share.host)) return std::nullopt;
    all.push_back(&*report->standstill);
  }
  const bool is_in_loop = std::ranges::any_of(all, &Standstill::is_in_loop);
  if (!std::ranges::all_of(all, is_in_loop ? &Standstill::is_past_step_timeout : &Standstill::is_past_outside_timeout))
    return std::nullopt;

  Places places;
  for (const Standstill* each : all)
    for (const auto& [place, ranks] : each->ranks) places[place].add(ranks);
  return blame_likeliest(situation, world, places,
                         is_in_loop ? "no rank has taken a step within HALYARD_STEP_TIMEOUT"
                                    : "no rank has come to a loop or to its end within HALYARD_OUTSIDE_TIMEOUT");
}

std::optional<Cause> find_stuck_save(const Situation& situation, WorldId id) {
  const World& world = situation.record.worlds.at(id);
  TaskSet stuck;
  for (const Share& share : world.placement)
    if (const WorldReport* report = situation.report_of(share.host, id);
        report && report->standstill && situation.hears(share.host))
      stuck.add(report->standstill->stuck);
  if (stuck.empty()) return std::nullopt;
  return blame_likeliest(situation, world, {{{.words = "waiting for the program's own files or functions"}, stuck}},
                         "a save or a restore has not got on within the deadlines, or HALYARD_STARTUP_TIMEOUT");
}

// Members that all wait in the library may be waiting for another group, which gets on.
std::optional<Cause> find_still_group(const Situation& situation, WorldId id) {
  const World& world = situation.record.worlds.at(id);
  std::map<uint64_t, StillGroup> groups;
  for (const Share& share : world.placement) {
    const WorldReport* report = situation.report_of(share.host, id);
    if (!report || report->still_groups.empty() || !situation.hears(share.host)) continue;
    for (const auto& [digest, part] : report->still_groups) {
      StillGroup& group = groups[digest];
      group.members = part.members;
      group.awaited.add(part.awaited);
      for (const auto& [place, ranks] : part.ranks) group.ranks[place].add(ranks);
    }
  }
  for (const auto& [digest, group] : groups) {
    TaskSet still;
    for (const auto& [place, ranks] : group.ranks) still.add(ranks);
    if (still.empty() || still.size() != group.members || std::cmp_equal(group.members, world.ranks)) continue;
    if (!group.ranks.begin()->first.waits_in_library || still.includes(group.awaited))
      return blame_likeliest(situation, world, group.ranks,
                             "no rank of one group has taken a step within HALYARD_STEP_TIMEOUT");
  }
  return std::nullopt;
}

}  // namespace

// With no restart to follow, the other groups are left to finish first.
std::optional<Cause> find_standstill(const Situation& situation, WorldId id) {
  if (std::optional<Cause> stuck = find_stuck_save(situation, id)) return stuck;
  const std::optional<Cause> whole = find_still_world(situation, id);
  return whole || situation.record.restarts == 0 ? whole : find_still_group(situation, id);
}

}  // namespace halyard::launcher::record
