#include "launcher/record/old_ranks.h"

#include "launcher/process/thresholds.h"
#include "membership/observer_graph.h"
#include "membership/thresholds.h"

namespace halyard::launcher::record {
namespace {

using Bound = Straggler::Bound;

// Ranks that have no majority among themselves are out so long after a survivor last heard one.
Duration end_after_contact(Duration failure_timeout) { return halyard::Timing(failure_timeout, {}, 0).lease_proof; }

// Any others hear within a lease that a survivor's ranks have gone, or have lost touch with those who know.
Duration end_after_desertion(Duration failure_timeout) {
  const halyard::Timing ranks(failure_timeout, {}, 0);
  return ranks.lease + ranks.lease_proof;
}

// For how long ranks may go on after they have ceased to be watched.
Duration longest_afterlife(bool is_task, bool may_have_finalized) {
  if (may_have_finalized) return kUnleasedAfterFinalize;
  return is_task ? kWarningOfCut : 0s;
}

bool cannot_decide_without(const World& world, std::span<const Token> keepers) {
  const size_t others = std::ranges::count_if(keepers, [&](Token keeper) { return !world.uses(keeper); });
  return 2 * others <= keepers.size();
}

// The index by which the ranks know each host. A task counts its own from 0.
std::map<Token, HostIndex> indexes_of(const World& world, bool is_task) {
  std::map<Token, HostIndex> indexes;
  for (const Share& share : world.placement) indexes.try_emplace(share.host, is_task ? indexes.size() : share.index);
  return indexes;
}

// A rank whose observers are all lost with it takes them for the majority, until it hears better.
bool are_outvoted(const World& world, bool is_task, const std::set<Token>& lost) {
  const std::map<Token, HostIndex> indexes = indexes_of(world, is_task);
  std::vector<Endpoint> endpoints;
  for (const Share& share : world.placement)
    endpoints.insert(endpoints.end(), share.ranks.count, Endpoint{.host = indexes.at(share.host)});
  const View view(endpoints, 0);
  std::set<HostIndex> gone;
  for (const Token host : lost) gone.insert(indexes.at(host));

  int64_t lead = 0;
  for (const HostIndex voter : view.voters()) lead += (gone.contains(voter) ? 1 : -1) * view.living_on(voter);
  const auto is_observed = [&](HostIndex host) {
    return std::ranges::any_of(first_neighbours(view, host), [&](HostIndex other) { return !gone.contains(other); });
  };
  return lead <= 0 && std::ranges::all_of(gone, is_observed);
}

}  // namespace

Time end_of_watched_ranks(const Record& record, const World& world, std::span<const Token> next_keepers,
                          Time lease_end) {
  const bool is_needed =
      !record.has_tasks() && cannot_decide_without(world, record.keepers) && cannot_decide_without(world, next_keepers);
  return is_needed ? kNever : lease_end + kWatchedBeyondLease;
}

void Vigil::note_end(const World& world, const Contacts& contacts, Time now) {
  if (std::exchange(latest_, world.incarnation) == world.incarnation) return;
  Ended& ended = ended_[world.incarnation];
  ended = {.at = now, .may_have_finalized = contacts.may_have_finalized || contacts.is_partial};
  for (const auto& [host, index] : indexes_of(world, is_task_)) {
    const auto heard = contacts.heard_at.find(index);
    if (contacts.is_partial)
      ended.heard_at[host] = now;
    else if (heard != contacts.heard_at.end())
      ended.heard_at[host] = std::min(heard->second, now);
  }
}

std::map<Incarnation, Outwaited> Vigil::review(const World& world, Time now) {
  std::map<Incarnation, Time> last_contacts;
  for (const Straggler& each : world.stragglers) {
    const auto ended = ended_.find(each.incarnation);
    if (each.bound == Bound::kLease || ended == ended_.end()) continue;
    Time& last = last_contacts.try_emplace(each.incarnation, kLongAgo).first->second;
    if (const auto heard = ended->second.heard_at.find(each.host); heard != ended->second.heard_at.end())
      last = std::max(last, heard->second);
  }
  std::erase_if(ended_, [&](const auto& each) { return each.first != latest_ && !last_contacts.contains(each.first); });

  due_ = kNever;
  std::map<Incarnation, Outwaited> outwaited;
  for (const auto& [incarnation, last_contact] : last_contacts) {
    const Ended& ended = ended_.at(incarnation);
    const Duration afterlife = longest_afterlife(is_task_, ended.may_have_finalized) + kClockMargin;
    const Time outvoted_at = last_contact + end_after_contact(failure_timeout_) + afterlife;
    const Time deserted_at = ended.at + end_after_desertion(failure_timeout_) + afterlife;
    if (now < outvoted_at) {
      outwaited[incarnation] = Outwaited::kNothing;
      due_ = std::min(due_, outvoted_at);
    } else if (now < deserted_at) {
      outwaited[incarnation] = Outwaited::kContact;
      due_ = std::min(due_, deserted_at);
    } else {
      outwaited[incarnation] = Outwaited::kDesertion;
    }
  }
  return outwaited;
}

Bound bound_for(const Record& record, const World& world, const std::set<Token>& lost) {
  const size_t hosts = world.hosts().size();
  if (lost.size() == hosts) return record.has_tasks() || hosts == 1 ? Bound::kClock : Bound::kAnothersClock;
  return world.finished.empty() && are_outvoted(world, record.has_tasks(), lost) ? Bound::kOwnLease : Bound::kVerdict;
}

// If keepers have gone on without any of a world's hosts, one of those has voted for such keepers, and so goes by its
// clock. Otherwise one has voted for the next incarnation, and so knew of the closing by then.
Time end_of_old_ranks(const Record& record, const Periods& periods, Bound bound, const StragglerFacts& facts) {
  const Time lease_end = facts.leased_at + periods.lease + kClockMargin;
  const bool is_outwaited = facts.is_deserted || (bound == Bound::kOwnLease && facts.is_outwaited_by_all);
  if (bound == Bound::kLease || periods.ranks_timeout == 0s || is_outwaited) return lease_end;
  if (record.has_tasks()) return lease_end + kWatchedBeyondLease;

  const Time told_by = facts.opened_at + periods.lease + kClockMargin;
  const Duration to_notice = end_after_desertion(periods.ranks_timeout) + kUnleasedAfterFinalize;
  if (bound == Bound::kClock) return std::max(lease_end + kWatchedBeyondLease, told_by);
  if (bound == Bound::kAnothersClock) return std::max(lease_end, told_by + kWatchedBeyondLease + to_notice);
  return std::max(lease_end, told_by + to_notice);
}

}  // namespace halyard::launcher::record
