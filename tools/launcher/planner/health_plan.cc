#include "launcher/planner/health_plan.h"

namespace halyard::launcher::record {
namespace {

// A sick host's disk does not learn that the work has gone on. So such disks must be too few to resume a job.
bool can_do_without(const Record& record, Token host) {
  const size_t well = std::ranges::count_if(record.keepers, [&](Token keeper) {
    return keeper != host && record.member(keeper) && !record.member(keeper)->sick;
  });
  return 2 * well > record.keepers.size();
}

// A complaint does not say which end is at fault. It is the one that has a part in the most, and else the accused.
Token likeliest_culprit(const Situation& situation) {
  const auto counts = [&](Token host) {
    const Member* member = situation.record.member(host);
    return member && !member->sick && situation.hears(host);
  };
  std::map<Token, std::pair<size_t, size_t>> parts;  // in all, and as the accused
  for (const auto& [host, seen] : situation.survey.hosts) {
    for (const Token accused : seen.report.store.unresponsive) {
      if (!counts(host) || !counts(accused) || seen.report.store.is_stalled) continue;
      ++parts[host].first;
      ++parts[accused].first;
      ++parts[accused].second;
    }
  }
  const auto most = std::ranges::max_element(parts, {}, [](const auto& each) { return each.second; });
  return most == parts.end() ? kNoToken : most->first;
}

}  // namespace

// Only giving it shards again shows whether it is well. That holds up saves if it is not, so each rest is twice as
// long.
bool HealthPlan::has_rested(const Situation& situation, Token host) {
  Rest& rest = rests_[host];
  if (rest.until == kNever)
    rest.until = situation.survey.now + situation.periods.startup * (1 << std::min(++rest.count, kRestDoublings));
  return situation.survey.now >= rest.until;
}

Entry HealthPlan::next_step(const Situation& situation) {
  const Record& record = situation.record;
  std::erase_if(rests_, [&](const auto& each) { return !record.member(each.first); });
  Token culprit = likeliest_culprit(situation);
  complaints_since_ = culprit == kNoToken ? kNever : std::min(complaints_since_, situation.survey.now);
  // Meanwhile the other complaints come in, and those about a cut that has healed are withdrawn.
  if (culprit != kNoToken && situation.since(complaints_since_) < situation.periods.startup / 6) culprit = kNoToken;

  for (const auto& [host, known] : record.members) {
    if (!situation.hears(host)) continue;
    const bool stalled = situation.survey.of(host)->report.store.is_stalled;
    const bool sick = known.sick ? !has_rested(situation, host) || stalled
                                 : (stalled || host == culprit) && can_do_without(record, host);
    const bool takes_no_ranks = stalled || situation.survey.of(host)->report.lacks_ports;
    if (sick == known.sick && takes_no_ranks == known.stalled) continue;
    if (sick && !known.sick) rests_[host].until = kNever;
    Member member = known;
    member.sick = sick;
    member.stalled = takes_no_ranks;
    return {SetMember{member}};
  }
  return {};
}

}  // namespace halyard::launcher::record
