#include "launcher/placement/coordinator.h"

#include <algorithm>

#include "base/digest.h"
#include "launcher/thresholds.h"

namespace halyard::launcher::placement {
namespace {

bool is_given_up(std::span<const FailedHost> failed, HostIndex host) {
  const auto found = std::ranges::find(failed, host, &FailedHost::host);
  return found != failed.end() && found->given_up;
}

}  // namespace

Duration stretched(Duration interval, Electorate electorate) {
  return electorate == Electorate::kVoters ? interval : interval * kSlowdownIfEveryHolderVotes;
}

void Coordinator::restart(const Placement& placement, Time now) {
  round_.reset();
  due_since_ = kNever;
  rest_until_ = {};
  given_way_to_ = {};
  trying_since_ = kNever;
  if (highest_number_ >= Ballot::kFirstOfEveryHolder) highest_number_ -= Ballot::kFirstOfEveryHolder;
  callers_.clear();
  std::erase_if(spares_, [&](const auto& spare) { return placement.index_of(spare.first).has_value(); });
  for (HostIndex host = 0; host < placement.host_count(); ++host) {
    if (placement.holder(host).since == placement.version()) unanswered_since_.erase(host);
    if (placement.held(host) || placement.ranks_on(host).empty())
      waiting_since_.erase(host);
    else
      waiting_since_.try_emplace(host, now);
  }
}

void Coordinator::handle(Token from, const Envelope& envelope, const Placement& placement, Time now) {
  const Body& body = envelope.body;
  const std::optional<HostIndex> host = placement.index_of(from);
  if (const auto* standby = std::get_if<Standby>(&body); standby && !host && standby->as_holder.token == from)
    spares_[from] = {*standby, now};
  if (!host) return;
  unanswered_since_.erase(*host);
  outlived_ranks_.insert(*host);
  heard_at_[*host] = now;
  if (std::holds_alternative<Attention>(body)) callers_[*host] = now;
  if (!round_) return;
  if (callers_.contains(*host)) add_to_survey(placement, *host);

  if (const auto* promise = std::get_if<Promise>(&body); promise && promise->ballot == round_->ballot) {
    round_->promises[*host] = {*promise, now};
  } else if (const auto* rejected = std::get_if<Rejected>(&body); rejected && rejected->promised > round_->ballot) {
    give_way_to(rejected->promised, now);
  } else if (const auto* accepted = std::get_if<Accepted>(&body); accepted && accepted->ballot == round_->ballot) {
    round_->accepted_by.insert(*host);
  }
}

void Coordinator::give_way_to(Ballot ballot, Time now) {
  highest_number_ = std::max(highest_number_, ballot.number);
  given_way_to_ = ballot;
  end_round(jittered(stretched(kCoordinatorStagger, ballot.electorate()), mix(self_, highest_number_)), now);
}

// Silence alone is not enough, since a launcher that is itself cut off would then slow down the next change.
bool Coordinator::has_lost_voters(const Placement& placement, std::span<const FailedHost> failed, Time now) const {
  const size_t total = placement.total_votes(Electorate::kVoters);
  if (!round_ || round_->electorate() != Electorate::kVoters || now - trying_since_ < kPeerSilence ||
      total == placement.total_votes(Electorate::kEveryHolder))
    return false;
  size_t lost = 0;
  for (const FailedHost& each : failed)
    if (const auto heard = heard_at_.find(each.host); heard == heard_at_.end() || now - heard->second > kPeerSilence)
      lost += placement.votes_of(each.host);
  return !placement.is_majority(total - lost);
}

size_t Coordinator::count_spares(Time now, bool last_resort_too) const {
  return std::ranges::count_if(spares_, [&](const auto& spare) {
    return is_recent(spare.second, now) && (last_resort_too || !spare.second.standby.last_resort);
  });
}

bool Coordinator::is_recent(const Spare& spare, Time now) const {
  return now - spare.heard_at < standby_interval_ - kStandbyInterval + kPeerSilence;
}

bool Coordinator::has_callers(Time now) const {
  return std::ranges::any_of(callers_,
                             [&](const auto& caller) { return now - caller.second < 2 * kAttentionInterval; });
}

// Besides the voters, a round needs the hosts that are accused, want something or have a departure. If the spares may
// not cover those, it needs some that could take guests, and all of them once an earlier sample has had too little
// room.
std::set<HostIndex> Coordinator::hosts_to_survey(const Placement& placement, std::span<const FailedHost> failed,
                                                 Time now) const {
  std::set<HostIndex> hosts(placement.voters().begin(), placement.voters().end());
  for (const FailedHost& each : failed)
    if (placement.held(each.host)) hosts.insert(each.host);
  size_t guests = 0;
  std::set<HostIndex> in_need;
  for (const auto& [host, called_at] : callers_) in_need.insert(host);
  for (const Departure& departure : placement.departures()) in_need.insert(departure.host);
  const bool has_enough_spares = count_spares(now, true) >= in_need.size();
  for (const HostIndex host : in_need) {
    hosts.insert(host);
    if (!has_enough_spares) guests += placement.ranks_on(host).size();
  }
  for (const auto& [host, since] : waiting_since_) {
    if (now - since < timeouts_.for_spare || is_given_up(failed, host)) continue;
    guests +=
        guests_tried_at_ - since >= timeouts_.for_spare ? placement.host_count() : placement.ranks_on(host).size();
  }
  const size_t wanted = hosts.size() + kHostsAskedForEachGuest * guests;
  for (const HostIndex host : scattered_order(placement.host_count(), mix(self_, highest_number_, placement.version())))
    if (hosts.size() < wanted && placement.held(host)) hosts.insert(host);
  return hosts;
}

bool Coordinator::has_work(const Placement& placement, std::span<const FailedHost> failed, size_t position,
                           Time now) const {
  if (has_callers(now)) return true;
  if (position >= kCoordinators) return false;
  // A launcher that is alive and replacing its ranks needs only an occasional look.
  for (const FailedHost& each : failed) {
    const bool answers = outlived_ranks_.contains(each.host) && !unanswered_since_.contains(each.host);
    if (placement.held(each.host) && !each.given_up && (!answers || now >= rest_until_ + kStandbyInterval)) return true;
  }
  const bool any_spare = count_spares(now, true) > 0;
  for (HostIndex host = 0; any_spare && host < placement.host_count(); ++host)
    if (!placement.held(host) && !is_given_up(failed, host)) return true;
  return now - guests_tried_at_ >= kGuestRetry && std::ranges::any_of(waiting_since_, [&](const auto& entry) {
           return now - entry.second >= timeouts_.for_spare && !is_given_up(failed, entry.first);
         });
}

void Coordinator::advance(const Placement& placement, std::span<const FailedHost> failed, size_t position,
                          Ballot highest, Time now) {
  const auto is_well = [&](HostIndex host) { return !std::ranges::binary_search(failed, host, {}, &FailedHost::host); };
  std::erase_if(unanswered_since_, [&](const auto& entry) { return is_well(entry.first); });
  std::erase_if(outlived_ranks_, is_well);
  if (highest.electorate() == Electorate::kEveryHolder && highest.proposer != self_ && highest > given_way_to_)
    give_way_to(highest, now);
  if (has_lost_voters(placement, failed, now)) {
    highest_number_ = std::max(highest_number_, Ballot::kFirstOfEveryHolder);
    round_.reset();
  }
  if (!round_) {
    due_since_ = has_work(placement, failed, position, now) ? std::min(due_since_, now) : kNever;
    if (due_since_ == kNever) trying_since_ = kNever;
    if (due_since_ == kNever || now < rest_until_) return;
    if (now - due_since_ < kCoordinatorStagger * static_cast<int>(std::min(position, kCoordinators))) return;
    round_ = Round{.ballot = {std::max(highest_number_, highest.number) + 1, self_},
                   .began_at = now,
                   .surveyed = hosts_to_survey(placement, failed, now)};
    highest_number_ = round_->ballot.number;
    trying_since_ = std::min(trying_since_, now);
    return broadcast_round(placement, now);
  }

  // A host that is accused during a round is asked at once, and has the whole window in which to answer.
  for (const FailedHost& each : failed)
    if (placement.held(each.host) && add_to_survey(placement, each.host)) round_->majority_at = kNever;
  if (!round_->change) review_promises(placement, failed, now);
  if (!round_) return;
  size_t votes = 0;
  for (const HostIndex host : round_->accepted_by) votes += placement.votes_of(host, round_->electorate());
  if (round_->change && placement.is_majority(votes, round_->electorate())) {
    commit(placement, *round_->change);
    end_round(kRoundInterval, now);
  } else if (now - round_->sent_at >= stretched(kRoundResend, round_->electorate())) {
    broadcast_round(placement, now);
  }
}

bool Coordinator::add_to_survey(const Placement& placement, HostIndex host) {
  if (!round_ || round_->change || !round_->surveyed.insert(host).second) return false;
  send(placement.holder(host).token, placement, Prepare{round_->ballot});
  return true;
}

void Coordinator::send(Token to, const Placement& placement, Body body) {
  outgoing_.push_back({to, {placement.version(), std::move(body)}});
}

void Coordinator::broadcast_round(const Placement& placement, Time now) {
  if (!round_) return;
  round_->sent_at = now;
  const bool asks_everyone = round_->electorate() == Electorate::kEveryHolder;
  if (round_->change) {
    if (asks_everyone) return send(kEveryone, placement, Accept{round_->ballot, *round_->change});
    for (const HostIndex host : placement.voters())
      send(placement.holder(host).token, placement, Accept{round_->ballot, *round_->change});
    return;
  }
  send(kEverySpare, placement, Prepare{round_->ballot});
  for (const HostIndex host : round_->surveyed) send(placement.holder(host).token, placement, Prepare{round_->ballot});
  if (asks_everyone) send(kEveryone, placement, Prepare{round_->ballot});
}

// A hub takes its time over a message to everyone, so the launchers that have ranks to start get copies of their own.
void Coordinator::commit(const Placement& placement, const Change& change) {
  std::set<Token> concerned;
  for (const auto& [host, holder] : change.holders) concerned.insert(holder.token);
  const auto add_holder_of = [&](HostIndex host) {
    if (host < placement.host_count()) concerned.insert(placement.holder(host).token);
  };
  for (const auto& [rank, host] : change.ranks) add_holder_of(host);
  for (const auto& [host, question] : change.confirmations) add_holder_of(host);
  for (const Departure& departure : change.departures) add_holder_of(departure.host);
  for (const Token token : concerned)
    if (token != 0) send(token, placement, Commit{change});
  send(kEveryone, placement, Commit{change});
}

// Paxos would be safe with promises of any age, but the reports in them would be out of date.
void Coordinator::review_promises(const Placement& placement, std::span<const FailedHost> failed, Time now) {
  if (!round_) return;
  Round& round = *round_;
  const Duration lifetime = stretched(kPeerSilence, round.electorate());
  std::erase_if(round.promises, [&](const auto& entry) { return now - entry.second.heard_at > lifetime; });
  size_t votes = 0;
  for (const auto& [host, vote] : round.promises) votes += placement.votes_of(host, round.electorate());
  if (!placement.is_majority(votes, round.electorate())) {
    round.majority_at = kNever;
    if (now - round.began_at > lifetime) unanswered_since_.clear();  // it may be this launcher that is cut off
    return;
  }
  round.majority_at = std::min(round.majority_at, now);
  if (now - round.majority_at < kAnswerWindow && !everyone_answered(round, now)) return;

  // A change that some holder has accepted may have been chosen already, so it must be finished first.
  const auto latest =
      std::ranges::max_element(round.promises, {}, [](const auto& entry) { return entry.second.promise.accepted_in; });
  Change change = latest->second.promise.accepted;
  if (change.empty()) {
    const Survey survey = take_survey(placement, round, failed, now);
    change = plan(placement, survey);
    for (const Departure& refused : plan_departures(placement, survey, change))
      send(placement.holder(refused.host).token, placement, Answer{refused.id, 0});
    for (const auto& [host, report] : survey.reports)
      for (const auto& [id, kind] : report.questions)
        if (kind == Question::Kind::kRoomToLeave)
          send(placement.holder(host).token, placement, Answer{id, has_room_for(placement, survey, report.departure)});
    callers_.clear();
  }
  if (change.empty()) {
    trying_since_ = kNever;
    return end_round(kRoundInterval, now);
  }
  change.overrules = round.electorate() == Electorate::kEveryHolder;
  round.change = std::move(change);
  broadcast_round(placement, now);
}

bool Coordinator::everyone_answered(const Round& round, Time now) const {
  if (!std::ranges::all_of(round.surveyed, [&](HostIndex host) { return round.promises.contains(host); })) return false;
  return std::ranges::none_of(spares_, [&](const auto& spare) {
    return spare.second.heard_at < round.began_at && is_recent(spare.second, now);
  });
}

// A host is lost only if its launcher does not answer, and a majority has heard that all its ranks have failed. One
// launcher's word is not enough: behind a cut, its ranks may have reached a verdict that the job never heard.
Survey Coordinator::take_survey(const Placement& placement, const Round& round, std::span<const FailedHost> failed,
                                Time now) {
  Survey survey;
  std::map<HostIndex, size_t> votes_for_failure;
  size_t abstentions = 0;  // of hosts that have no rank left to hear a verdict
  for (const auto& [host, vote] : round.promises) {
    survey.reports[host] = vote.promise.report;
    if (!vote.promise.report.has_members) {
      abstentions += placement.votes_of(host, round.electorate());
      continue;
    }
    for (const HostIndex accused :
         std::set(vote.promise.report.failed_hosts.begin(), vote.promise.report.failed_hosts.end()))
      votes_for_failure[accused] += placement.votes_of(host, round.electorate());
  }
  for (const auto& [host, went_silent, given_up] : failed) {
    if (given_up) survey.given_up.insert(host);
    if (!round.surveyed.contains(host) || round.promises.contains(host)) continue;
    const Time since = unanswered_since_.try_emplace(host, round.majority_at).first->second;
    const bool machine_gone = went_silent && !outlived_ranks_.contains(host);
    if ((machine_gone || now - since >= timeouts_.for_holder) &&
        placement.is_majority(votes_for_failure[host], round.electorate(), abstentions))
      survey.lost.insert(host);
  }
  for (const auto& [host, since] : waiting_since_)
    if (now - since >= timeouts_.for_spare) survey.overdue.insert(host);
  if (!survey.overdue.empty()) guests_tried_at_ = now;
  std::erase_if(spares_, [&](const auto& spare) { return now - spare.second.heard_at >= kPeerSilence; });
  for (const auto& [token, spare] : spares_)
    if (spare.heard_at >= round.began_at) survey.spares.push_back(spare.standby);
  return survey;
}

void Coordinator::end_round(Duration pause, Time now) {
  round_.reset();
  due_since_ = kNever;
  rest_until_ = now + pause;
}

}  // namespace halyard::launcher::placement
