#include "launcher/planner/member_plan.h"

#include "launcher/planner/keeper_spread.h"
#include "launcher/planner/layout.h"
#include "launcher/planner/resize_plan.h"
#include "launcher/planner/room.h"
#include "launcher/record/input_holders.h"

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

constexpr const char* kCutShortByNotice =
    "it was ended by a signal before it had handed over all its files; keep the machine, or its --checkpoint-dir";

constexpr const char* kLastRelay = "it relays between two hosts that cannot reach each other, and no other host could";

// Neither of two hosts that are cut apart has a majority.
bool is_last_relay(const Situation& situation, Token host) {
  const auto could_stay = [&](const auto& each) {
    return each.first != host && each.second.stays() && situation.hears(each.first);
  };
  const Observation* seen = situation.survey.of(host);
  return seen && seen->report.relays && std::ranges::count_if(situation.record.members, could_stay) < 3;
}

bool has_room(const Situation& situation) {
  if (situation.record.has_tasks()) return fits_a_task(situation.record);
  // Only a save shows that the state can be cut anew.
  return lay_out(situation) || (situation.record.recut.has_saved && may_shrink(situation));
}

// A host whose ranks have all finished may go while the others run on. With notice it first waits for the job's status.
bool has_ranks(const Situation& situation, Token host) {
  const Observation* seen = situation.survey.of(host);
  const bool may_go = situation.hears(host) && (!seen->report.notice || seen->report.cannot_wait);
  return std::ranges::any_of(situation.record.worlds, [&](const auto& each) {
    return each.second.uses(host) && !(may_go && !each.second.closed && situation.has_finished(host, each.first));
  });
}

// Until the holders have written their new receipts, a later job would ask for the drained machine.
bool receipts_need(const Situation& situation, Token host) {
  if (situation.record.member(host)->leaving != Member::Leaving::kDrain) return false;
  return std::ranges::any_of(situation.record.catalog.latest_ring(), [&](Token holder) {
    if (holder == host || !situation.record.member(holder) || situation.silence_of(holder) >= situation.periods.silence)
      return false;
    const Observation* seen = situation.survey.of(holder);
    if (!seen) return true;
    const StoreReport& store = seen->report.store;
    return store.released && !store.is_stalled && std::ranges::count(*store.released, host) == 0;
  });
}

const LedgerReport* ledger_of(const Situation& situation, Token host) {
  const Observation* seen = situation.survey.of(host);
  return seen && seen->report.ledger ? &*seen->report.ledger : nullptr;
}

// Any one disk tells a later job which tasks are done, so a host whose disk is full vetoes nothing.
bool is_noted_by_a_stayer(const Situation& situation, const TaskSet& tasks) {
  const auto has_noted = [&](const auto& each) {
    const LedgerReport* ledger = ledger_of(situation, each.first);
    return each.second.stays() && situation.hears(each.first) && ledger && ledger->synced.includes(tasks);
  };
  return tasks.empty() || std::ranges::any_of(situation.record.members, has_noted);
}

bool has_done_tasks_to_hand_on(const Situation& situation, Token host) {
  const LedgerReport* ledger = ledger_of(situation, host);
  return ledger && !(ledger->to_hand_on && is_noted_by_a_stayer(situation, *ledger->to_hand_on));
}

bool done_tasks_need(const Situation& situation, Token host) {
  return situation.record.member(host)->leaving == Member::Leaving::kDrain &&
         has_done_tasks_to_hand_on(situation, host);
}

// A drain waits until this is false. A host with notice cannot.
bool may_have_the_only_files(const Situation& situation, Token host) {
  const Record& record = situation.record;
  if (std::ranges::none_of(record.members, [](const auto& each) { return each.second.stays(); })) return true;
  for (const auto& [world, stored] : record.catalog.worlds)
    for (const auto& [id, object] : stored.objects)
      if (object.saved && !object.saved->on_disk && !object.on_disk.empty()) return true;
  const Observation* seen = situation.survey.of(host);
  return !seen || seen->report.store.leaves_files || has_done_tasks_to_hand_on(situation, host);
}

// For a host that is let go.
void fail_unfinished_drains(const Situation& situation, Token host, Entry& entry) {
  if (situation.record.member(host)->leaving != Member::Leaving::kNotice) return;
  for (const DrainRequest& request : unanswered_drains(situation))
    if (request.host == host && may_have_the_only_files(situation, host))
      entry.push_back(Refusal{request.id, kCutShortByNotice});
}

bool checkpoints_need(const Situation& situation, Token host) {
  return store_needs(situation.record, host) || receipts_need(situation, host) || done_tasks_need(situation, host) ||
         handover_needs(situation.record, situation.survey, host);
}

// For anything but its vote.
bool is_needed(const Situation& situation, Token host) {
  const Record& record = situation.record;
  for (const auto& [id, world] : record.worlds)
    if (std::ranges::count(world.stragglers, host, &Straggler::host) > 0 && !has_cleared(situation, host, id))
      return true;
  if (const Observation* seen = situation.survey.of(host);
      seen && seen->report.store.searching && !seen->report.store.is_stalled)
    return true;
  if (record.member(host)->leaving == Member::Leaving::kDrain && trial_needs_drained_hosts(situation)) return true;
  return has_ranks(situation, host) || checkpoints_need(situation, host) || input_needs(record, host);
}

// No world misses such a host, so it stays a member.
bool has_gone_after_finishing(const Situation& situation, Token host) {
  const auto awaits_it = [&](const auto& each) {
    return each.second.uses(host) && !situation.has_finished(host, each.first);
  };
  return situation.silence_of(host) > situation.periods.unwatched_silence && situation.record.is_placed(host) &&
         std::ranges::none_of(situation.record.worlds, awaits_it);
}

std::string obstacle_to_hand_over(const Situation& situation) {
  for (const auto& [world, stored] : situation.record.catalog.worlds)
    for (const auto& [id, object] : stored.objects)
      if (const std::optional<Saved>& saved = object.saved;
          saved && ((!saved->on_disk && !object.on_disk.empty() && saved->layout == stored.current_layout()) ||
                    awaits_lost_disks(situation.record, object)))
        return saved->remark;
  for (const auto& [host, seen] : situation.survey.hosts)
    if (situation.hears(host) && !seen.report.store.drain_error.empty()) return seen.report.store.drain_error;
  for (const auto& [host, seen] : situation.survey.hosts)
    if (!seen.report.store.search_error.empty() && handover_needs(situation.record, situation.survey, host))
      return seen.report.store.search_error + ", so nobody knows what it holds";
  for (const auto& [host, member] : situation.record.members)
    if (done_tasks_need(situation, host) && !situation.record.is_placed(host))
      return "no host that stays can record in its --checkpoint-dir which tasks are done";
  return "";
}

bool may_vote(const Situation& situation, const Member& member) {
  return (!member.silent || situation.record.has_tasks()) && !has_gone_after_finishing(situation, member.token());
}

std::vector<Token> keepers_with_an_index(const Situation& situation) {
  std::vector<const Member*> hosts;
  for (const auto& [host, member] : situation.record.members)
    if (member.stays() && member.index != kNoHost && may_vote(situation, member)) hosts.push_back(&member);
  std::ranges::stable_sort(hosts, {}, &Member::index);
  std::vector<RingHost> ring;
  ring.reserve(hosts.size());
  for (const Member* host : hosts) ring.push_back({host->token(), situation.hears(host->token())});
  return spread_keepers(ring, situation.record.keepers);
}

// Spares are taken in the order of their tokens, which is random.
std::vector<Token> best_keepers(const Situation& situation) {
  const Record& record = situation.record;
  std::vector<Token> keepers = keepers_with_an_index(situation);
  const auto fill_up_to = [&](size_t count, const auto& suits) {
    const auto fits = [&](const Member* member) {
      return keepers.size() < count && member && suits(*member) && may_vote(situation, *member);
    };
    for (const Token keeper : record.keepers)
      if (fits(record.member(keeper))) keepers.push_back(keeper);
    for (const auto& [host, member] : record.members)
      if (member.stays() && fits(&member) && !record.is_keeper(host) && situation.hears(host)) keepers.push_back(host);
  };
  const size_t with_index = keepers.size();
  const size_t full = std::min(std::max<size_t>(with_index, record.hosts) | 1, kMostKeepers);
  fill_up_to(full, [](const Member& each) { return each.stays() && each.index == kNoHost; });
  const size_t staying = keepers.size();
  if (staying == 0) return {};
  const auto leaves_slowly = [&](Member::Leaving why) {
    return [&situation, why](const Member& each) {
      const Observation* seen = situation.survey.of(each.token());
      return each.leaving == why && situation.silence_of(each.token()) < situation.periods.silence &&
             !(seen && seen->report.cannot_wait) && is_needed(situation, each.token());
    };
  };
  fill_up_to(full, leaves_slowly(Member::Leaving::kDrain));
  // Machines with notice may all go at any moment, so the rest must be a majority.
  fill_up_to(std::min(full, 2 * staying - 1), leaves_slowly(Member::Leaving::kNotice));
  if (keepers.size() % 2 == 0 && keepers.size() > with_index) keepers.pop_back();
  return keepers;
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
    member.has_input = seen.report.has_input;
    member.forgoes_input = seen.report.forgoes_input;
    member.proven |= member.index != kNoHost && std::ranges::any_of(seen.report.worlds, &WorldReport::watched);
    member.shunned |= seen.report.is_slow && member.index != kNoHost && record.restarts > 0 && entry.empty() &&
                      !situation.is_pinned(host) && situation.has_free_spare();
    if (!known || member.leaving != known->leaving || member.proven != known->proven ||
        member.has_input != known->has_input || member.forgoes_input != known->forgoes_input ||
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
    if (is_last_relay(situation, request.host)) {
      if (situation.is_settled()) return {Refusal{request.id, kLastRelay}};
      continue;
    }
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

// The host stays as a spare, since its files may be the only ones that would outlive the job.
Entry plan_blocked_drains(const Situation& situation, Time& blocked_since) {
  const std::string obstacle = situation.record.has_drain() ? obstacle_to_hand_over(situation) : "";
  blocked_since = obstacle.empty() ? kNever : std::min(blocked_since, situation.survey.now);
  if (obstacle.empty() || situation.since(blocked_since) < situation.periods.startup) return {};
  Entry entry;
  for (const DrainRequest& request : unanswered_drains(situation)) {
    Member stayer = *situation.record.member(request.host);
    if (stayer.leaving != Member::Leaving::kDrain || !checkpoints_need(situation, request.host)) continue;
    stayer.leaving = Member::Leaving::kNo;
    entry.push_back(SetMember{stayer});
    entry.push_back(Refusal{request.id, obstacle + "; keep the machine until that is put right"});
  }
  return entry;
}

Entry plan_keepers(const Situation& situation, WantedKeepers& wanted) {
  const Record& record = situation.record;
  const std::vector<Token> keepers = best_keepers(situation);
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
    if ((member.stays() && !lost) || has_ranks(situation, host)) continue;
    // Only a drained host itself can say that it has handed everything over, and a new leader must hear that anew.
    const bool is_unknown = member.leaving == Member::Leaving::kDrain && !situation.survey.of(host);
    const bool leaves = !member.stays() && !is_unknown && !record.is_keeper(host) && !is_needed(situation, host);
    // One that has yet to find this leader would not be told, and may know no launcher that stays.
    if (!lost && !(leaves && situation.hears(host))) continue;
    if (leaves) fail_unfinished_drains(situation, host, entry);
    entry.push_back(Departure{host, member.index, !leaves, record.version + 1});
  }
  return entry;
}

}  // namespace halyard::launcher::record
