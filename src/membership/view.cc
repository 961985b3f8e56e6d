#include "membership/view.h"

#include <algorithm>
#include <map>
#include <numeric>

#include "base/assert.h"
#include "base/digest.h"

namespace halyard {

View::View(std::span<const Endpoint> endpoints, Rank own_rank)
    : endpoints_(endpoints),
      own_rank_(own_rank),
      by_home_(endpoints.size()),
      living_(endpoints.size(), true),
      replaced_(endpoints.size()),
      living_count_(size()) {
  for (const Endpoint& endpoint : endpoints) {
    living_on_.resize(std::max<size_t>({living_on_.size(), endpoint.home() + 1, endpoint.host + 1}));
    ++living_on_[endpoint.home()];
  }
  home_starts_.resize(host_count() + 1);
  std::partial_sum(living_on_.begin(), living_on_.end(), home_starts_.begin() + 1);
  std::vector<uint32_t> next = home_starts_;
  for (Rank rank = 0; rank < size(); ++rank) by_home_[next[endpoints[rank].home()]++] = rank;

  // The endpoints that a replacement starts with may already show ranks that have moved.
  for (Rank rank = 0; rank < size(); ++rank) {
    const Endpoint& endpoint = endpoints[rank];
    if (endpoint.host == endpoint.home()) continue;
    --living_on_[endpoint.home()];
    ++living_on_[endpoint.host];
    relocate(rank, endpoint.home(), endpoint.host);
  }
  voters_on_ = counted_on_ = living_on_;
}

HostIndex View::host_of(Rank rank) const {
  const auto found = away_from_home_.find(rank);
  return found == away_from_home_.end() ? endpoints_[rank].home() : found->second;
}

std::span<const Rank> View::ranks_on(HostIndex host) const {
  if (const auto found = changed_hosts_.find(host); found != changed_hosts_.end()) return found->second;
  return std::span(by_home_).subspan(home_starts_[host], home_starts_[host + 1] - home_starts_[host]);
}

bool View::has_stopped(Identity process) const {
  return verdict_on(process) && (process != holder(process.rank) || !unstopped_.contains(process.rank));
}

std::optional<HostIndex> View::last_host(Rank rank) const {
  const Record& record = records_.at(rank);
  return record.located ? std::optional(record.endpoint.host) : std::nullopt;
}

View::Votes View::votes_of(HostIndex host) const {
  const auto found = split_hosts_.find(host);
  return found == split_hosts_.end() ? Votes{voters_on_[host]} : found->second.votes;
}

std::optional<HostIndex> View::tie_breaker(FunctionRef<bool(HostIndex)> is_heard) const {
  Rank lowest = size();
  for (const auto& [rank, record] : records_)
    if (has_stopped(holder(rank)) || (!is_voter(rank) && is_heard(record.endpoint.host)))
      lowest = std::min(lowest, rank);
  if (lowest == size()) return std::nullopt;
  const HostIndex rival = records_.at(lowest).rival;
  return rival != Standing::kNoRival && counted_on(rival) > 0 ? std::optional(rival) : std::nullopt;
}

bool View::is_voter(Rank rank) const { return living(rank) && (!replaced_[rank] || records_.at(rank).voted); }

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

uint64_t View::round_of(uint64_t topic) const {
  const auto found = topics_.find(topic);
  return found == topics_.end() ? 0 : found->second.broadcast.round;
}

void View::add(const Verdict& verdict) {
  const Rank rank = verdict.process.rank;
  if (!verdict_on(verdict.process)) {
    Endpoint last = endpoint(rank);
    last.incarnation = verdict.process.incarnation;
    record(rank, last, verdict.cause, false);
    only_exits_ = only_exits_ && verdict.cause == HALYARD_CAUSE_EXITED;
    if (rank != own_rank_) changes_.emplace_back(verdict);
  }
  if (verdict.cause == HALYARD_CAUSE_EXITED) add(Standing{verdict.process, Standing::Kind::kExited});
}

void View::add(const Standing& standing) {
  add_standing(standing);
  const Rank rank = standing.process.rank;
  if (standing.rival != Standing::kNoRival && standing.process == last_to_stop(rank) &&
      std::exchange(records_.at(rank).rival, standing.rival) == Standing::kNoRival)
    log_record(rank);
}

// The process whose rival counts for the rank: its stopped holder, or the one that a joiner is replacing.
std::optional<Identity> View::last_to_stop(Rank rank) const {
  if (living(rank) && !is_voter(rank)) return Identity{rank, holder(rank).incarnation - 1};
  return has_stopped(holder(rank)) ? std::optional(holder(rank)) : std::nullopt;
}

void View::add_standing(const Standing& standing) {
  const Rank rank = standing.process.rank;
  const bool joins = standing.kind == Standing::Kind::kVoter;
  if (standing.process != holder(rank) || (joins ? !living(rank) || is_voter(rank) : !unstopped_.contains(rank)))
    return;
  Record& record = records_.at(rank);
  const HostIndex host = record.endpoint.host;
  record.standing = standing.kind;
  if (joins) {
    record.voted = true;
    record.rival = Standing::kNoRival;
    ++voters_on_[host];
  } else {
    unstopped_.erase(rank);
    --counted_on_[host];
    if (standing.kind == Standing::Kind::kExited && record.voted) exits_.push_back(host);
  }
  if (joins || record.cause != HALYARD_CAUSE_EXITED) log_record(rank);  // otherwise the verdict says it
  if (split_hosts_.contains(host)) count_votes(host);
}

void View::add(const Admission& admission) {
  const Identity newcomer{admission.rank, admission.endpoint.incarnation};
  if (newcomer.incarnation == 0 || verdict_on(newcomer)) return;
  if (living(newcomer)) {
    // Two introducers admitted two joiners as the same incarnation. Processes may know of either, so both must fail.
    if (endpoint(newcomer.rank).token != admission.endpoint.token) add(Verdict{newcomer, HALYARD_CAUSE_UNREACHABLE});
    return;
  }
  add(Verdict{{newcomer.rank, newcomer.incarnation - 1}, admission.cause});
  record(newcomer.rank, admission.endpoint, admission.cause, true);
  admissions_.push_back(admission.endpoint.host);
  if (newcomer.rank != own_rank_) changes_.emplace_back(admission);
}

void View::add(const EpochBroadcast& broadcast) {
  const auto found = topics_.find(broadcast.topic);
  if (found != topics_.end() && found->second.broadcast.round >= broadcast.round) return;
  topics_[broadcast.topic] = {broadcast, log_size()};
  log_.push_back({true, broadcast.topic});
  urgent_log_size_ = log_size();
  changes_.emplace_back(broadcast);
}

void View::add_updates_of(const Datagram& datagram) {
  for (const Verdict& verdict : datagram.verdicts) add(verdict);
  for (const Admission& admission : datagram.admissions) add(admission);
  for (const Standing& standing : datagram.standings) add(standing);
  for (const EpochBroadcast& broadcast : datagram.broadcasts) add(broadcast);
}

void View::record(Rank rank, const Endpoint& endpoint, halyard_cause cause, bool living) {
  // A rank's history only moves forward: to a later incarnation, or from alive to failed.
  HALYARD_ASSERT(endpoint.incarnation > holder(rank).incarnation ||
                 (endpoint.incarnation == holder(rank).incarnation && living_[rank] && !living));
  HALYARD_ASSERT(!living || !living_[rank]);  // a replacement is admitted only after its predecessor's verdict
  const HostIndex old_host = host_of(rank);
  const HostIndex new_host = living ? endpoint.host : endpoints_[rank].home();
  const bool same_process = endpoint.incarnation == holder(rank).incarnation;
  const bool was_voter = is_voter(rank);
  const bool inherits = living && records_.contains(rank) && endpoint.incarnation == holder(rank).incarnation + 1;
  const HostIndex rival = inherits ? records_.at(rank).rival : Standing::kNoRival;
  // A later incarnation is admitted only when this one has stopped, so it takes its place in the count.
  const HostIndex counted_host = this->endpoint(rank).host;
  counted_on_[counted_host] -= int{living_[rank] || unstopped_.erase(rank) > 0};
  ++counted_on_[endpoint.host];
  if (!living) unstopped_.insert(rank);
  voters_on_[old_host] -= int{was_voter};
  living_on_[old_host] -= int{living_[rank]};
  living_on_[new_host] += int{living};
  living_count_ += int{living} - int{living_[rank]};
  HALYARD_ASSERT(living_on_[old_host] >= 0 && living_on_[new_host] <= living_count_);
  if (living_[rank] && cause == HALYARD_CAUSE_UNREACHABLE) ++evictions_[old_host];
  if (new_host != old_host) relocate(rank, old_host, new_host);

  digest_ ^= digest_of(rank);
  living_[rank] = living;
  replaced_[rank] = endpoint.incarnation != 0;
  records_[rank] = {.endpoint = endpoint,
                    .cause = cause,
                    .rival = rival,
                    .voted = same_process && was_voter,
                    .located = living || same_process};
  digest_ ^= digest_of(rank);
  log_record(rank);
  if (split_hosts_.contains(counted_host)) count_votes(counted_host);
  if (living) count_votes(new_host);
}

void View::log_record(Rank rank) {
  records_.at(rank).entry = log_size();
  log_.push_back({false, static_cast<uint64_t>(rank)});
  // A new vote matters only in a failure, which takes many heartbeats to be decided.
  if (records_.at(rank).standing != Standing::Kind::kVoter) urgent_log_size_ = log_size();
}

void View::relocate(Rank rank, HostIndex from, HostIndex to) {
  const auto editable = [&](HostIndex host) -> std::vector<Rank>& {
    const std::span<const Rank> ranks = ranks_on(host);
    return changed_hosts_.try_emplace(host, ranks.begin(), ranks.end()).first->second;
  };
  const size_t removed = std::erase(editable(from), rank);
  HALYARD_ASSERT(removed == 1);
  std::vector<Rank>& ranks = editable(to);
  ranks.insert(std::ranges::lower_bound(ranks, rank), rank);
  if (to == endpoints_[rank].home())
    away_from_home_.erase(rank);
  else
    away_from_home_[rank] = to;
}

void View::count_votes(HostIndex host) {
  std::map<uint32_t, Votes> by_launcher;  // if only that machine has been heard
  const auto count = [&](Rank rank) {
    Votes& votes = by_launcher.try_emplace(endpoint(rank).launcher_id, Votes{0, counted_on_[host]}).first->second;
    votes.in_favour += int{is_voter(rank)};
    --votes.against;
  };
  for (const Rank rank : ranks_on(host))
    if (living(rank)) count(rank);
  const bool living_apart = by_launcher.size() > 1;
  for (const Rank rank : unstopped_)
    if (endpoint(rank).host == host) count(rank);

  const auto margin = [](const auto& entry) { return entry.second.in_favour - entry.second.against; };
  if (by_launcher.size() > 1)
    split_hosts_[host] = {std::ranges::min_element(by_launcher, {}, margin)->second, living_apart};
  else
    split_hosts_.erase(host);
}

uint64_t View::digest_of(Rank rank) const {
  if (!records_.contains(rank)) return 0;
  return mix(rank, holder(rank).incarnation, living(rank), living(rank) ? endpoint(rank).token : 0);
}

uint32_t View::copy_log(uint32_t first, Datagram& datagram) const {
  uint32_t next = first;
  for (; next < log_size() && datagram.room() >= sizeof(Admission) + sizeof(Standing); ++next) {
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
  if (const std::optional<Identity> stopped = last_to_stop(rank); stopped && record.rival != Standing::kNoRival)
    datagram.standings.push_back({*stopped, record.standing.value_or(Standing::Kind::kExited), record.rival});
  else if (record.standing && (living(rank) || record.cause != HALYARD_CAUSE_EXITED))
    datagram.standings.push_back({holder(rank), *record.standing});
}

std::optional<Update> View::take_change() {
  if (changes_.empty()) return std::nullopt;
  const Update update = changes_.front();
  changes_.pop_front();
  return update;
}

}  // namespace halyard
