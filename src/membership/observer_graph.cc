#include "membership/observer_graph.h"

#include <algorithm>
#include <bit>

#include "base/digest.h"
#include "membership/thresholds.h"

namespace halyard {
namespace {

// The seeds of the three rings' shuffles. With these, no host in a job of 5 to 1,024 has fewer than four neighbours.
constexpr std::array kRings{0, 9, 10};

// A shuffle of 0 to size - 1 that takes no memory: a Feistel network, repeated until the result is in range.
class Ring {
 public:
  Ring(uint32_t size, int seed) : size_(size), half_bits_((std::bit_width(size) + 1) / 2), seed_(seed) {}

  uint32_t member_at(uint32_t place) const { return shuffle(place, {0, 1, 2, 3}); }
  uint32_t place_of(uint32_t member) const { return shuffle(member, {3, 2, 1, 0}); }

 private:
  uint32_t shuffle(uint32_t value, std::array<int, 4> rounds) const {
    const uint32_t mask = (1U << half_bits_) - 1;
    do {
      std::array halves{value & mask, value >> half_bits_};
      for (const int round : rounds) halves[round % 2] ^= mix(seed_, round, halves[1 - round % 2]) & mask;
      value = halves[0] | halves[1] << half_bits_;
    } while (value >= size_);
    return value;
  }

  uint32_t size_;
  uint32_t half_bits_;
  int seed_;
};

using Presence = FunctionRef<bool(uint32_t)>;

template <typename T>
std::vector<T> sorted_once_each(std::vector<T> values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
  return values;
}

// The nearest member that is present, on each side of `member` in each ring.
std::vector<uint32_t> ring_neighbours(uint32_t size, std::span<const int> rings, uint32_t member, Presence present) {
  std::vector<uint32_t> neighbours;
  for (const int seed : rings) {
    const Ring ring(size, seed);
    const uint32_t start = ring.place_of(member);
    for (const uint32_t step : {1U, size - 1}) {
      uint32_t place = (start + step) % size;
      while (place != start && !present(ring.member_at(place))) place = (place + step) % size;
      if (place != start) neighbours.push_back(ring.member_at(place));
    }
  }
  return sorted_once_each(std::move(neighbours));
}

std::vector<uint32_t> neighbours(uint32_t size, uint32_t member, Presence present) {
  if (size > thresholds::kFewEnoughToMesh) return ring_neighbours(size, kRings, member, present);
  std::vector<uint32_t> all;
  for (uint32_t other = 0; other < size; ++other)
    if (other != member && present(other)) all.push_back(other);
  return all;
}

std::vector<Rank> observers_on_own_host(const View& view, Rank rank, bool one_ring) {
  const std::span<const Rank> ranks = view.ranks_on(view.host_of(rank));
  const uint32_t own = std::ranges::lower_bound(ranks, rank) - ranks.begin();
  const auto living = [&](uint32_t index) { return view.living(ranks[index]); };
  std::vector<Rank> observers;
  for (const uint32_t index : one_ring ? ring_neighbours(ranks.size(), std::span(kRings).first(1), own, living)
                                       : neighbours(ranks.size(), own, living))
    observers.push_back(ranks[index]);
  return observers;
}

Rank place_among_living(const View& view, Rank rank) {
  return std::ranges::count_if(view.ranks_on(view.host_of(rank)),
                               [&](Rank other) { return other < rank && view.living(other); });
}

Rank living_rank_at(const View& view, HostIndex host, Rank place) {
  return *std::ranges::find_if(view.ranks_on(host), [&](Rank rank) { return view.living(rank) && place-- == 0; });
}

}  // namespace

std::vector<Rank> fixed_observers(const View& view, Rank rank) {
  const HostIndex host = view.host_of(rank);
  // Remote observers add the rest.
  const bool one_ring =
      view.host_count() > thresholds::kFewEnoughToMesh && view.ranks_on(host).size() <= thresholds::kFewEnoughToMesh;
  std::vector<Rank> observers = observers_on_own_host(view, rank, one_ring);
  if (view.host_count() == 1) return observers;

  const Rank place = place_among_living(view, rank);
  const Rank here = std::max(view.living_on(host), place + 1);
  for (const HostIndex other :
       neighbours(view.host_count(), host, [&](HostIndex h) { return view.living_on(h) > 0; })) {
    const Rank there = view.living_on(other);
    if (place < thresholds::kMostObservedOnOneHost * there)
      observers.push_back(living_rank_at(view, other, place % there));
    for (Rank far = place + here; far < std::min(there, thresholds::kMostObservedOnOneHost * here); far += here)
      observers.push_back(living_rank_at(view, other, far));
  }
  return sorted_once_each(std::move(observers));
}

std::vector<Rank> observers_to_tell(std::span<const Endpoint> endpoints, Rank rank, FunctionRef<bool(Rank)> failed) {
  View view(endpoints, rank);
  std::vector<Rank> observers = fixed_observers(view, rank);
  if (view.host_count() == 1) return observers;  // the other local ranks see the exit themselves

  for (Rank other = 0; other < view.size(); ++other)
    if (other != rank && failed(other)) view.add(Verdict{{other, 0}, HALYARD_CAUSE_EXITED});
  for (const Rank observer : fixed_observers(view, rank)) observers.push_back(observer);
  // When few ranks are left, missing one exit can cost them their majority, so all of them are told.
  for (Rank other = 0; other < view.size() && view.living_count() <= thresholds::kFewEnoughToTellAll; ++other)
    if (other != rank && view.living(other)) observers.push_back(other);
  return sorted_once_each(std::move(observers));
}

std::vector<Rank> exit_observers(const View& view, Rank rank) { return observers_on_own_host(view, rank, true); }

std::vector<HostIndex> first_neighbours(const View& view, HostIndex host) {
  return neighbours(view.host_count(), host, [&](HostIndex other) { return !view.ranks_on(other).empty(); });
}

}  // namespace halyard
