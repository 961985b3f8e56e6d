#include "membership/view.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"

namespace halyard {

View::View(std::span<const Endpoint> endpoints, Rank own_rank)
    : endpoints_(endpoints),
      own_rank_(own_rank),
      by_host_(endpoints.size()),
      living_(endpoints.size(), true),
      living_count_(size()) {
  for (const Endpoint& endpoint : endpoints) {
    if (endpoint.host >= living_on_.size()) living_on_.resize(endpoint.host + 1);
    ++living_on_[endpoint.host];
  }
  host_starts_.resize(host_count() + 1);
  std::partial_sum(living_on_.begin(), living_on_.end(), host_starts_.begin() + 1);
  std::vector<uint32_t> next = host_starts_;
  for (Rank rank = 0; rank < size(); ++rank) by_host_[next[host_of(rank)]++] = rank;
}

std::span<const Rank> View::ranks_on(HostIndex host) const {
  return std::span(by_host_).subspan(host_starts_[host], host_starts_[host + 1] - host_starts_[host]);
}

Identity View::holder(Rank rank) const {
  const auto found = records_.find(rank);
  return {rank, found == records_.end() ? 0 : found->second.endpoint.incarnation};
}

const Endpoint& View::endpoint(Rank rank) const {
  const auto found = records_.find(rank);
  return found == records_.end() ? endpoints_[rank] : found->second.endpoint;
}

std::optional<Verdict> View::verdict_on(Identity process) const {
  if (process > holder(process.rank) || living(process)) return std::nullopt;
  return Verdict{process, records_.at(process.rank).cause};
}

std::optional<Verdict> View::latest_verdict(Rank rank) const {
  if (!records_.contains(rank)) return std::nullopt;
  return verdict_on({rank, holder(rank).incarnation - Incarnation{living(rank)}});
}

void View::add(const Verdict& verdict) {
  const Rank rank = verdict.process.rank;
  if (verdict_on(verdict.process)) return;
  Endpoint last = endpoint(rank);
  last.incarnation = verdict.process.incarnation;
  record(rank, last, verdict.cause, false);
  if (rank != own_rank_) changes_.emplace_back(verdict);
}

void View::add(const Admission& admission) {
  const Identity newcomer{admission.rank, admission.endpoint.incarnation};
  if (newcomer.incarnation == 0 || verdict_on(newcomer)) return;
  if (living(newcomer)) {
    // Two sponsors admitted two claimants at once. Some have heard of one and some of the other, so both must go.
    if (endpoint(newcomer.rank).token != admission.endpoint.token) add(Verdict{newcomer, HALYARD_CAUSE_UNREACHABLE});
    return;
  }
  add(Verdict{{newcomer.rank, newcomer.incarnation - 1}, admission.cause});
  record(newcomer.rank, admission.endpoint, admission.cause, true);
  if (newcomer.rank != own_rank_) changes_.emplace_back(admission);
}

void View::add(const EpochBroadcast& broadcast) {
  const auto found = topics_.find(broadcast.topic);
  if (found != topics_.end() && found->second.broadcast.round >= broadcast.round) return;
  topics_[broadcast.topic] = {broadcast, log_size()};
  log_.push_back({true, broadcast.topic});
  changes_.emplace_back(broadcast);
}

void View::add_updates_of(const Datagram& datagram) {
  for (const Verdict& verdict : datagram.verdicts) add(verdict);
  for (const Admission& admission : datagram.admissions) add(admission);
  for (const EpochBroadcast& broadcast : datagram.broadcasts) add(broadcast);
}

void View::record(Rank rank, const Endpoint& endpoint, halyard_cause cause, bool living) {
  const int change = int{living} - int{living_[rank]};
  living_on_[host_of(rank)] += change;
  living_count_ += change;

  digest_ ^= digest_of(rank);
  living_[rank] = living;
  records_[rank] = {endpoint, cause, log_size()};
  digest_ ^= digest_of(rank);
  log_.push_back({false, static_cast<uint64_t>(rank)});
}

uint64_t View::digest_of(Rank rank) const {
  if (!records_.contains(rank)) return 0;
  return mix(rank, holder(rank).incarnation, living(rank), living(rank) ? endpoint(rank).token : 0);
}

uint32_t View::copy_log(uint32_t first, Datagram& datagram) const {
  uint32_t next = first;
  for (; next < log_size() && datagram.room() >= sizeof(Admission); ++next) {
    const auto [is_topic, key] = log_[next];
    if (is_topic) {
      if (const Topic& topic = topics_.at(key); topic.entry == next) datagram.broadcasts.push_back(topic.broadcast);
    } else if (const auto rank = static_cast<Rank>(key); records_.at(rank).entry == next) {
      copy_update_about(rank, datagram);
    }
  }
  return next;
}

void View::copy_update_about(Rank rank, Datagram& datagram) const {
  const auto found = records_.find(rank);
  if (found == records_.end()) return;
  const Record& record = found->second;
  if (living(rank))
    datagram.admissions.push_back({rank, record.cause, record.endpoint});
  else
    datagram.verdicts.push_back({holder(rank), record.cause});
}

std::optional<Update> View::take_change() {
  if (changes_.empty()) return std::nullopt;
  const Update update = changes_.front();
  changes_.pop_front();
  return update;
}

}  // namespace halyard
