#include "launcher/record/member_plan.h"

#include "launcher/record/layout.h"
#include "launcher/record/room.h"

namespace halyard::launcher::record {
namespace {

std::vector<DrainRequest> unanswered_drains(const Situation& situation) {
  std::vector<DrainRequest> requests;
  for (const auto& [host, seen] : situation.survey.hosts)
    for (const DrainRequest& request : seen.report.drains)
      if (situation.hears(host) && situation.record.member(request.host) &&
          std::ranges::count(situation.record.refusals, request.id, &Refusal::drain) == 0)
        requests.push_back(request);
  return requests;
}

constexpr const char* kNowhereToGo = "no spare is free, and every other host is leaving or has no room for its ranks";

bool has_room(const Situation& situation) {
  return situation.record.has_tasks() ? fits_a_task(situation.record) : lay_out(situation).has_value();
}

bool is_placed(const Record& record, Token host) {
  return std::ranges::any_of(record.worlds, [&](const auto& each) { return each.second.uses(host); });
}

bool may_leave(const Situation& situation, Token host) {
  const Record& record = situation.record;
  for (const auto& [id, world] : record.worlds)
    if (std::ranges::count(world.stragglers, host, &Straggler::host) > 0 && !has_cleared(situation, host, id))
      return false;
  return !record.is_keeper(host) && !store_needs(record, host);
}

}  // namespace

bool has_cleared(const Situation& situation, Token host, WorldId id) {
  const World& world = situation.record.worlds.at(id);
  const Observation* seen = situation.survey.of(host);
  if (!seen || seen->version < world.closed_in) return false;
  const WorldReport* report = seen->report.of(id);
  return !report || report->oldest_process >= world.incarnation + world.closed;
}

Entry plan_members(const Situation& situation) {
  const Record& record = situation.record;
  Entry entry;
  for (const auto& [host, seen] : situation.survey.hosts) {
    const Member* known = record.member(host);
    const Departure* departure = known ? nullptr : record.departure_of(host);
    // A lost host comes back only once it knows that it was lost, and so has given up its ranks.
    if (!known && (!situation.hears(host) || (departure && (!departure->lost || seen.version < departure->version))))
      continue;
    Member member = known ? *known : Member{.applicant = seen.applicant};
    if (seen.report.notice) member.leaving = Member::Leaving::kNotice;
    member.proven |= member.index != kNoHost && std::ranges::any_of(seen.report.worlds, &WorldReport::watched);
    member.shunned |= seen.report.is_slow && member.index != kNoHost && record.restarts > 0 && entry.empty() &&
                      situation.has_free_spare();
    if (!known || member.leaving != known->leaving || member.proven != known->proven ||
        member.shunned != known->shunned)
      entry.push_back(SetMember{member});
  }
  return entry;
}

// One at a time, so that each is weighed with those before it.
Entry plan_drains(const Situation& situation) {
  const Record& record = situation.record;
  const std::vector<DrainRequest> requests = unanswered_drains(situation);
  for (const DrainRequest& request : requests) {
    if (!record.member(request.host)->stays()) continue;
    if (record.restarts == 0) return {Refusal{request.id, "the job was not started with --restarts"}};
    if (const std::string* objection = situation.objection()) return {Refusal{request.id, *objection}};
    Record without = record;
    Member& leaver = without.members.at(request.host);
    leaver.leaving = Member::Leaving::kDrain;
    if (has_room({without, situation.survey, situation.periods})) return {SetMember{leaver}};
    if (situation.is_settled()) return {Refusal{request.id, kNowhereToGo}};
  }

  const auto draining = std::ranges::find_if(record.members, [](const auto& each) {
    return each.second.leaving == Member::Leaving::kDrain && each.second.index != kNoHost;
  });
  if (draining == record.members.end() || !situation.is_settled() || has_room(situation)) return {};
  Member stayer = draining->second;
  stayer.leaving = Member::Leaving::kNo;
  Entry entry{SetMember{stayer}};
  for (const DrainRequest& request : requests)
    if (request.host == stayer.token()) entry.push_back(Refusal{request.id, kNowhereToGo});
  return entry;
}

// Newcomers are taken in the order of their tokens, which is random.
Entry plan_keepers(const Situation& situation, WantedKeepers& wanted) {
  const Record& record = situation.record;
  std::vector<Token> keepers;
  const auto fill_up_to = [&](size_t count, bool with_spares) {
    const auto fits = [&](const Member* member) {
      return keepers.size() < count && member && member->stays() && (member->index == kNoHost) == with_spares;
    };
    for (const Token keeper : record.keepers)
      if (fits(record.member(keeper))) keepers.push_back(keeper);
    for (const auto& [host, member] : record.members)
      if (fits(&member) && !record.is_keeper(host) && situation.hears(host)) keepers.push_back(host);
  };
  fill_up_to(kMostKeepers, false);
  fill_up_to(keepers.size() | 1, true);

  // One more vote beside an even number needs no larger majority, and so can only help.
  if (record.keepers.size() % 2 == 0 && keepers.size() == record.keepers.size() + 1 &&
      std::ranges::equal(record.keepers, std::span(keepers).first(record.keepers.size())))
    return {SetKeepers{keepers}};
  // A leaver's vote may be all that makes up for a keeper that has just crashed, and does not yet count as silent.
  if (wanted.keepers != keepers) wanted = {keepers, situation.survey.now, record.version};
  const size_t heard = std::ranges::count_if(keepers, [&](Token keeper) {
    const Observation* seen = situation.survey.of(keeper);
    return situation.hears(keeper) && seen->heard_at >= wanted.since && seen->version >= wanted.in_version;
  });
  if (2 * heard <= keepers.size() || std::ranges::is_permutation(keepers, record.keepers)) return {};
  return {SetKeepers{keepers}};
}

Entry plan_departures(const Situation& situation) {
  const Record& record = situation.record;
  Entry entry;
  for (const auto& [host, member] : record.members) {
    const bool lost = situation.silence_of(host) > situation.periods.spare_silence;
    if ((member.stays() && !lost) || is_placed(record, host)) continue;
    const bool leaves = !member.stays() && may_leave(situation, host);
    if (lost || leaves) entry.push_back(Departure{host, member.index, !leaves, record.version + 1});
  }
  return entry;
}

}  // namespace halyard::launcher::record
