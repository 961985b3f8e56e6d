#include "launcher/placement/placement.h"

#include <array>
#include <numeric>
#include <utility>

#include "base/assert.h"
#include "base/digest.h"
#include "launcher/thresholds.h"

namespace halyard::launcher::placement {

namespace {

// Whether steps of `stride` reach every host, put no two voters closer than half of their mean distance, and put fewer
// than half of them in any run of two fifths of the hosts.
bool scatters_well(HostIndex hosts, HostIndex stride) {
  std::array<HostIndex, kMostVoters> places{};
  for (HostIndex steps = 0; steps < kMostVoters; ++steps) places[steps] = uint64_t{steps} * stride % hosts;
  std::ranges::sort(places);
  const auto span = [&](size_t first, size_t count) {
    return (places[(first + count - 1) % kMostVoters] + hosts - places[first]) % hosts;
  };
  for (size_t first = 0; first < kMostVoters && hosts > kMostVoters; ++first)
    if (span(first, 2) < hosts / (2 * kMostVoters) || span(first, kMostVoters / 2) < hosts * 2 / 5) return false;
  return std::gcd(stride, hosts) == 1;
}

// The search starts at the golden section, whose multiples spread most evenly round a ring.
HostIndex stride_for(HostIndex hosts) {
  for (HostIndex stride = std::max<HostIndex>(1, hosts * 38 / 100); stride < hosts; ++stride)
    if (scatters_well(hosts, stride)) return stride;
  return 1;
}

constexpr int kLowBits = 48;  // of a version

// Voters that were cut off may have gone on from `version` by steps of one. The high bits put this one beyond all of
// theirs. The low ones are a digest, so that two lines of versions which are each overruled never share a number.
Version overruling_version(Version version) {
  return ((version >> kLowBits) + 1) << kLowBits | mix(version, 1) >> (64 - kLowBits + 1);
}

}  // namespace

std::vector<HostIndex> scattered_order(HostIndex hosts, HostIndex first) {
  const HostIndex stride = stride_for(hosts);
  std::vector<HostIndex> order;
  for (HostIndex host = first % hosts; order.size() < hosts; host = (host + stride) % hosts) order.push_back(host);
  return order;
}

Placement::Placement(const JobOptions& options, Version version, const Snapshot& snapshot)
    : options_(&options), version_(version), holders_(snapshot.holders) {
  holders_.resize(options.hosts);
  for (Rank rank = 0; rank < options.ranks; ++rank) host_of_.push_back(home_of(rank));
  reserve(snapshot.departures);
  move(snapshot.guests);
}

void Placement::apply(const Change& change) {
  version_ = change.overrules ? overruling_version(version_) : version_ + 1;
  reserve(change.departures);
  for (const auto& [host, holder] : change.holders) {
    if (host >= host_count()) continue;
    const uint64_t first_command = std::exchange(holders_[host], holder).command;
    holders_[host].command = first_command;
    holders_[host].since = version_;
    reserve(std::array{Departure{.host = host}});
  }
  move(change.ranks);
}

bool Placement::has_overruled() const { return version_ >> kLowBits != 0; }

void Placement::reserve(std::span<const Departure> departures) {
  for (const Departure& departure : departures) {
    std::erase_if(departures_, [&](const Departure& each) { return each.host == departure.host; });
    if (departure.kind != Departure::Kind::kNone && departure.host < host_count()) departures_.push_back(departure);
  }
}

Departure Placement::departure_of(HostIndex host) const {
  const auto found = std::ranges::find(departures_, host, &Departure::host);
  return found == departures_.end() ? Departure{.host = host} : *found;
}

std::vector<Rank> Placement::leavers_of(const Departure& departure) const {
  std::vector<Rank> ranks = ranks_on_[departure.host];
  if (departure.kind == Departure::Kind::kGuests)
    std::erase_if(ranks, [&](Rank rank) { return !has_home_elsewhere(rank); });
  return ranks;
}

void Placement::move(std::span<const RankMove> moves) {
  for (const auto& [rank, host] : moves)
    if (rank >= 0 && rank < options_->ranks && host < host_count()) host_of_[rank] = host;

  ranks_on_.assign(host_count(), {});
  guests_.clear();
  for (Rank rank = 0; rank < options_->ranks; ++rank) {
    ranks_on_[host_of(rank)].push_back(rank);
    if (host_of(rank) != home_of(rank)) guests_.push_back({rank, host_of(rank)});
  }
  index_of_.clear();
  for (HostIndex host = 0; host < host_count(); ++host) {
    if (!held(host)) continue;
    HALYARD_ASSERT(!index_of_.contains(holders_[host].token));  // a launcher holds one index at most
    index_of_[holders_[host].token] = host;
  }
  choose_voters();
}

// The order starts far from host 0, which usually serves the rendezvous.
void Placement::choose_voters() {
  held_.clear();
  voter_count_ = total_votes_ = all_votes_ = 0;
  size_t with_votes = 0;
  for (const HostIndex host : scattered_order(host_count(), host_count() / 2)) {
    if (!held(host)) continue;
    held_.push_back(host);
    all_votes_ += ranks_on_[host].size();
    if (with_votes == kMostVoters) continue;
    voter_count_ = held_.size();
    total_votes_ = all_votes_;
    if (runs_ranks(host)) ++with_votes;
  }
}

Snapshot Placement::snapshot() const { return {holders_, guests_, departures_}; }

std::optional<HostIndex> Placement::index_of(Token token) const {
  const auto found = index_of_.find(token);
  if (found == index_of_.end()) return std::nullopt;
  return found->second;
}

bool Placement::any_can_go_home() const {
  return std::ranges::any_of(guests_, [&](const RankMove& guest) { return can_go_home(guest.rank); });
}

}  // namespace halyard::launcher::placement
