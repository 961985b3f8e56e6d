#include "membership/joiner.h"

#include <algorithm>
#include <utility>

#include "base/digest.h"
#include "membership/observer_graph.h"

namespace halyard {
namespace {

constexpr size_t kDoorsAtOnce = 8;
constexpr size_t kExitsAtOnce = 8;

}  // namespace

// The rank's watchers come first, because this host is already in touch with theirs.
Joiner::Joiner(const Timing& timing, const View& view, Rank rank, const Endpoint& endpoint, Time now)
    : timing_(timing),
      view_(view),
      rank_(rank),
      endpoint_(endpoint),
      untried_(fixed_watchers(view, rank)),
      sweep_(rank),
      next_stranger_at_(now + timing.farewell),
      quiet_until_(now) {}

std::vector<Joiner::Door> Joiner::take_doors(Time now) {
  if (now < quiet_until_) return {};
  if (now - answered_at_ < timing_.farewell) return {{sponsor_, view_.endpoint(sponsor_)}};

  std::vector<Door> doors;
  const auto add = [&](Rank rank) {
    doors.push_back({rank, view_.endpoint(rank)});
    // The launcher may have known of a later claimant than the last sponsor did.
    if (view_.first_endpoint(rank).token != view_.endpoint(rank).token)
      doors.push_back({rank, view_.first_endpoint(rank)});
  };
  const bool few = !timing_.large_network;
  if (!few && untried_.empty()) untried_ = doors_in_large_job(now);
  for (; !untried_.empty() && doors.size() < kDoorsAtOnce; untried_.pop_back()) add(untried_.back());
  for (Rank tried = 0; few && tried < view_.size() && doors.size() < kDoorsAtOnce && now > quiet_until_; ++tried) {
    sweep_ = (sweep_ + 1) % view_.size();
    if (sweep_ != rank_) add(sweep_);
  }
  auto fellow = fellows_.begin();
  for (size_t count = 0; fellow != fellows_.end() && count < kDoorsAtOnce; ++fellow, ++count)
    doors.push_back({fellow->first, fellow->second});
  return doors;
}

// A large network pays dearly for each new pair of hosts, and a host that was cut off must not swamp it when the cut
// heals. So the claimants of a host keep to their watchers, and try one strange host a second, all the same one.
std::vector<Rank> Joiner::doors_in_large_job(Time now) {
  std::vector<Rank> ranks = fixed_watchers(view_, rank_);
  if (now < next_stranger_at_) return ranks;
  next_stranger_at_ = now + timing_.farewell;
  const std::span<const Rank> strangers = view_.ranks_on(mix(endpoint_.host, strangers_tried_++) % view_.host_count());
  std::ranges::remove_copy(strangers, std::back_inserter(ranks), rank_);
  return ranks;
}

Admission Joiner::request() const {
  Admission request{.rank = rank_, .endpoint = endpoint_};
  const std::optional<Verdict> verdict = view_.latest_verdict(rank_);
  if (verdict && (granted() || !view_.living(rank_))) {
    request.cause = verdict->cause;
    request.endpoint.incarnation = verdict->process.incarnation + 1;
  }
  return request;
}

void Joiner::answered_by(Rank sponsor, Time now) {
  sponsor_ = sponsor;
  answered_at_ = now;
  const Identity rival = view_.living(rank_) && !granted() ? view_.holder(rank_) : Identity{};
  if (std::exchange(rival_, rival) != rival) rival_since_ = rival.rank == kNoRank ? kNever : now;
}

void Joiner::start_over(Time now) {
  answered_at_ = kLongAgo;
  if (granted()) return;  // only the sponsor was lost
  const uint64_t luck = mix(endpoint_.token, view_.holder(rank_).incarnation);
  quiet_until_ = now + Duration(luck % (timing_.farewell.count() + 1));
}

bool Joiner::refused(Time now) const {
  return timing_.enforced && rival_since_ <= std::min(now, answered_at_) - 2 * timing_.linger;
}

bool Joiner::holder_knocks(Rank rank) const {
  if (rank == rank_) return granted();
  const auto fellow = fellows_.find(rank);
  return fellow != fellows_.end() && view_.living(rank) && view_.holder(rank).incarnation > 0 &&
         view_.endpoint(rank).token == fellow->second.token;
}

std::vector<Identity> Joiner::exits_to_watch() const {
  std::vector<Identity> watched;
  for (const Rank rank : view_.ranks_on(endpoint_.host)) {
    if (watched.size() == kExitsAtOnce) break;
    if (view_.living(rank) && view_.holder(rank).incarnation > 0 && !holder_knocks(rank))
      watched.push_back(view_.holder(rank));
  }
  return watched;
}

bool Joiner::must_found(Time now) {
  const auto knocking =
      std::ranges::count_if(fellows_, [&](const auto& fellow) { return holder_knocks(fellow.first); });
  const bool deserted = view_.living_count() == int{granted()} + knocking && now - answered_at_ > timing_.farewell &&
                        (fellows_.empty() || fellows_.begin()->first >= rank_);
  deserted_since_ = deserted ? std::min(deserted_since_, now) : kNever;
  // One of the others may have been admitted just before the last sponsor went. By now it would have answered, or have
  // knocked again and told the rest which incarnations are used.
  return deserted && (view_.size() == 1 || now - deserted_since_ >= timing_.farewell + 2 * timing_.beat);
}

}  // namespace halyard
