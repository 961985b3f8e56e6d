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

void Coordinator::restart(const Placement& placement, Time now) {
  round_.reset();
  due_since_ = kNever;
  rest_until_ = attention_until_ = {};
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
  if (std::holds_alternative<Attention>(body)) attention_until_ = now + 2 * kAttentionInterval;
  if (!round_) return;

  if (const auto* promise = std::get_if<Promise>(&body); promise && promise->ballot == round_->ballot) {
    round_->promises[*host] = {*promise, now};
  } else if (const auto* rejected = std::get_if<Rejected>(&body); rejected && rejected->promised > round_->ballot) {
    highest_number_ = std::max(highest_number_, rejected->promised.number);
    end_round(jittered(kCoordinatorStagger, mix(self_, highest_number_)), now);
  } else if (const auto* accepted = std::get_if<Accepted>(&body); accepted && accepted->ballot == round_->ballot) {
    round_->accepted_by.insert(*host);
  }
}

size_t Coordinator::spares(Time now) const {
  return std::ranges::count_if(spares_, [&](const auto& spare) { return now - spare.second.heard_at < kPeerSilence; });
}

bool Coordinator::has_work(const Placement& placement, std::span<const FailedHost> failed, size_t position,
                           Time now) const {
  if (attention_until_ > now) return true;
  if (position >= kCoordinators) return false;
  // A launcher that is alive and replacing its ranks needs only an occasional look.
  for (const FailedHost& each : failed) {
    const bool answers = outlived_ranks_.contains(each.host) && !unanswered_since_.contains(each.host);
    if (placement.held(each.host) && !each.given_up && (!answers || now >= rest_until_ + kStandbyInterval)) return true;
  }
  const bool any_spare = spares(now) > 0;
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
  if (!round_) {
    due_since_ = has_work(placement, failed, position, now) ? std::min(due_since_, now) : kNever;
    if (due_since_ == kNever || now < rest_until_) return;
    if (now - due_since_ < kCoordinatorStagger * static_cast<int>(std::min(position, kCoordinators))) return;
    round_ = Round{.ballot = {std::max(highest_number_, highest.number) + 1, self_}, .began_at = now};
    highest_number_ = round_->ballot.number;
    return broadcast_round(placement, now);
  }

  if (!round_->change) review_promises(placement, failed, now);
  if (!round_) return;
  size_t votes = 0;
  for (const HostIndex host : round_->accepted_by) votes += placement.votes_of(host);
  if (round_->change && placement.is_majority(votes)) {
    send(kEveryone, placement, Commit{*round_->change});
    end_round(kRoundInterval, now);
  } else if (now - round_->sent_at >= kRoundResend) {
    broadcast_round(placement, now);
  }
}

void Coordinator::send(Token to, const Placement& placement, Body body) {
  outgoing_.push_back({to, {placement.version(), std::move(body)}});
}

void Coordinator::broadcast_round(const Placement& placement, Time now) {
  if (!round_) return;
  round_->sent_at = now;
  if (round_->change)
    send(kEveryone, placement, Accept{round_->ballot, *round_->change});
  else
    send(kEveryone, placement, Prepare{round_->ballot});
}

// Paxos would be safe with promises of any age, but the reports in them would be out of date.
void Coordinator::review_promises(const Placement& placement, std::span<const FailedHost> failed, Time now) {
  if (!round_) return;
  Round& round = *round_;
  std::erase_if(round.promises, [&](const auto& entry) { return now - entry.second.heard_at > kPeerSilence; });
  size_t votes = 0;
  for (const auto& [host, vote] : round.promises) votes += placement.votes_of(host);
  if (!placement.is_majority(votes)) {
    round.majority_at = kNever;
    if (now - round.began_at > kPeerSilence) unanswered_since_.clear();  // it may be this launcher that is cut off
    return;
  }
  round.majority_at = std::min(round.majority_at, now);
  if (now - round.majority_at < kAnswerWindow && !everyone_answered(placement, round, now)) return;

  // A change that some holder has accepted may have been chosen already, so it must be finished first.
  const auto latest =
      std::ranges::max_element(round.promises, {}, [](const auto& entry) { return entry.second.promise.accepted_in; });
  Change change = latest->second.promise.accepted;
  if (change.empty()) {
    const Survey survey = take_survey(placement, round, failed, now);
    change = plan(placement, survey);
    for (const auto& [host, report] : survey.reports)
      for (const auto& [id, kind] : report.questions)
        if (kind != Question::Kind::kStillHolder)
          send(placement.holder(host).token, placement, Answer{id, answer(placement, survey, host, kind)});
    attention_until_ = {};
  }
  if (change.empty()) return end_round(kRoundInterval, now);
  round.change = std::move(change);
  broadcast_round(placement, now);
}

bool Coordinator::everyone_answered(const Placement& placement, const Round& round, Time now) const {
  for (HostIndex host = 0; host < placement.host_count(); ++host)
    if (placement.held(host) && !round.promises.contains(host)) return false;
  return std::ranges::none_of(spares_, [&](const auto& spare) {
    return spare.second.heard_at < round.began_at && now - spare.second.heard_at < kPeerSilence;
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
      abstentions += placement.votes_of(host);
      continue;
    }
    for (const HostIndex accused :
         std::set(vote.promise.report.failed_hosts.begin(), vote.promise.report.failed_hosts.end()))
      votes_for_failure[accused] += placement.votes_of(host);
  }
  for (const auto& [host, went_silent, given_up] : failed) {
    if (given_up) survey.given_up.insert(host);
    if (!placement.held(host) || round.promises.contains(host)) continue;
    const Time since = unanswered_since_.try_emplace(host, round.majority_at).first->second;
    const bool machine_gone = went_silent && !outlived_ranks_.contains(host);
    if ((machine_gone || now - since >= timeouts_.for_holder) &&
        placement.is_majority(votes_for_failure[host], abstentions))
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
