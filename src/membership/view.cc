#include "membership/view.h"

#include <algorithm>
#include <numeric>

#include "base/digest.h"

namespace halyard {

View::View(std::span<const Endpoint> endpoints, Rank own_rank, size_t most_voters)
    : endpoints_(endpoints), own_rank_(own_rank), by_host_(endpoints.size()), living_(endpoints.size(), true) {
  for (const Endpoint& endpoint : endpoints) {
    living_on_.resize(std::max<size_t>(living_on_.size(), endpoint.host + 1));
    ++living_on_[endpoint.host];
  }
  host_starts_.resize(host_count() + 1);
  std::partial_sum(living_on_.begin(), living_on_.end(), host_starts_.begin() + 1);
  std::vector<uint32_t> next = host_starts_;
  for (Rank rank = 0; rank < size(); ++rank) by_host_[next[host_of(rank)]++] = rank;
  counted_on_ = living_on_;

  std::vector<HostIndex> fit;
  for (HostIndex host = 0; host < host_count(); ++host)
    if (living_on_[host] > 0 || host_count() <= most_voters) fit.push_back(host);
  voters_.resize(std::min(fit.size(), most_voters));
  static_assert(thresholds::kMostVoters <= kNoPlace);
  place_of_.resize(host_count(), kNoPlace);
  for (size_t place = 0; place < voters_.size(); ++place) {
    // One of each run of adjacent hosts, but not at a fixed stride, since hosts may be dealt to racks in turn.
    const size_t first = place * fit.size() / voters_.size();
    voters_[place] = fit[first + mix(place, 0) % ((place + 1) * fit.size() / voters_.size() - first)];
    place_of_[voters_[place]] = place;
  }
}

std::span<const Rank> View::ranks_on(HostIndex host) const {
  return std::span(by_host_).subspan(host_starts_[host], host_starts_[host + 1] - host_starts_[host]);
}

std::optional<HostIndex> View::tie_breaker() const {
  for (const auto& [rank, failure] : failures_) {
    if (unstopped_.contains(rank) || !votes(host_of(rank))) continue;
    if (failure.rival == Standing::kNoRival || !votes(failure.rival) || counted_on(failure.rival) == 0) break;
    return failure.rival;
  }
  return std::nullopt;
}

std::optional<Verdict> View::verdict_on(Identity process) const {
  if (living(process)) return std::nullopt;
  return Verdict{process, failures_.at(process.rank).cause};
}

uint64_t View::round_of(uint64_t topic) const {
  const auto found = topics_.find(topic);
  return found == topics_.end() ? 0 : found->second.broadcast.round;
}

void View::add(const Verdict& verdict) {
  if (const Rank rank = verdict.process.rank; living(rank)) {
    failures_[rank] = {.cause = verdict.cause};
    if (!first_verdict_) first_verdict_ = verdict;
    living_[rank] = false;
    --living_on_[host_of(rank)];
    unstopped_.insert(rank);
    if (verdict.cause == HALYARD_CAUSE_UNREACHABLE) ++evictions_[host_of(rank)];
    digest_ ^= mix(rank, size());
    only_exits_ = only_exits_ && verdict.cause == HALYARD_CAUSE_EXITED;
    log_failure(rank);
    if (rank != own_rank_) changes_.emplace_back(verdict);
  }
  if (verdict.cause == HALYARD_CAUSE_EXITED) add(Standing{verdict.process, Standing::Kind::kExited});
}

void View::add(const Standing& standing) {
  const Rank rank = standing.process.rank;
  if (living(rank)) return;
  Failure& failure = failures_.at(rank);
  if (unstopped_.erase(rank) > 0) {
    failure.standing = standing.kind;
    --counted_on_[host_of(rank)];
    if (standing.kind == Standing::Kind::kExited && votes(host_of(rank))) exits_.push_back(host_of(rank));
    if (failure.cause != HALYARD_CAUSE_EXITED) log_failure(rank);  // otherwise the verdict says it
  }
  if (standing.rival != Standing::kNoRival && std::exchange(failure.rival, standing.rival) == Standing::kNoRival)
    log_failure(rank);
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
  for (const Standing& standing : datagram.standings) add(standing);
  for (const EpochBroadcast& broadcast : datagram.broadcasts) add(broadcast);
}

void View::log_failure(Rank rank) {
  failures_.at(rank).entry = log_size();
  log_.push_back({false, static_cast<uint64_t>(rank)});
}

uint32_t View::copy_log(uint32_t first, Datagram& datagram) const {
  constexpr size_t kLargestEntry = std::max(sizeof(Verdict) + sizeof(Standing), sizeof(EpochBroadcast));
  if (first_verdict_) datagram.verdicts.push_back(*first_verdict_);
  uint32_t next = first;
  for (; next < log_size() && datagram.room() >= kLargestEntry; ++next) {
    const auto [is_topic, key] = log_[next];
    if (is_topic) {
      if (const Topic& topic = topics_.at(key); topic.entry == next) datagram.broadcasts.push_back(topic.broadcast);
    } else if (const auto rank = static_cast<Rank>(key); failures_.at(rank).entry == next) {
      copy_failure(rank, datagram);
    }
  }
  return next;
}

void View::copy_failure(Rank rank, Datagram& datagram) const {
  const Failure& failure = failures_.at(rank);
  datagram.verdicts.push_back({{rank}, failure.cause});
  if (failure.standing && (failure.rival != Standing::kNoRival || failure.cause != HALYARD_CAUSE_EXITED))
    datagram.standings.push_back({{rank}, *failure.standing, failure.rival});
}

std::optional<Update> View::take_change() {
  if (changes_.empty()) return std::nullopt;
  const Update update = changes_.front();
  changes_.pop_front();
  return update;
}

}  // namespace halyard
