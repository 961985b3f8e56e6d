#include "launcher/planner/standstill.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace halyard::launcher::record {
namespace {

constexpr int kStandstillStatus = 124;  // as timeout(1) gives
constexpr size_t kMostPlacesNamed = 8;

std::string describe_places(const std::map<Standstill::Position, TaskSet>& places) {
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

}  // namespace

std::optional<Cause> find_standstill(const Situation& situation, WorldId id) {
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

  std::map<Standstill::Position, TaskSet> places;
  for (const Standstill* each : all)
    for (const auto& [place, ranks] : each->ranks) places[place].add(ranks);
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
               .text = fmt::format("no rank has {}: {}",
                                   is_in_loop ? "taken a step within HALYARD_STEP_TIMEOUT"
                                              : "come to a loop or to its end within HALYARD_OUTSIDE_TIMEOUT",
                                   describe_places(places))};
}

}  // namespace halyard::launcher::record
