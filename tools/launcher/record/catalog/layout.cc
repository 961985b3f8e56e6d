#include "launcher/record/catalog/layout.h"

#include <optional>
#include <set>

#include "launcher/record/record.h"

namespace halyard::launcher::record {
namespace {

// In a small job four data shards and one parity shard cost 25% more than a single copy, and survive two losses.
constexpr int kNarrowDataShards = 4;
constexpr int kNarrowLosses = 2;
// The wide code is for jobs from this size, while they have a host for each shard.
constexpr size_t kWideFromHosts = 32;

// With 16 data shards, these lose a checkpoint at most 0.4% of the time if each host goes with a chance of a tenth.
int wide_losses(size_t hosts) { return 9 + (hosts >= 128) + (hosts >= 400) + (hosts >= 2000); }

int hosts_in(const Ring& ring) { return static_cast<int>(std::ssize(ring) - std::ranges::count(ring, kNoToken)); }

struct Code {
  int data;
  int losses;

  // The owner's copy is one way to restore a part, so the shards need survive one loss fewer.
  size_t shards() const { return losses == 0 ? 0 : data + losses - 1; }
};

Code code_for(const Ring& ring, Redundancy wanted) {
  const int others = wanted.hosts_lost == Redundancy::kNone ? 0 : hosts_in(ring) - 1;
  int losses = std::min<int>(wanted.hosts_lost, kMostHostsLost);
  if (losses == 0) {
    const Code wide{kMostDataShards, wide_losses(ring.size())};
    if (!wanted.copies && ring.size() >= kWideFromHosts && others >= static_cast<int>(wide.shards())) return wide;
    losses = kNarrowLosses;
  }
  losses = std::min(losses, others);
  const int widest = losses > kNarrowDataShards ? kMostDataShards : kNarrowDataShards;
  return {wanted.copies ? 1 : std::min(widest, others - losses + 1), losses};
}

const Seat& seat_of(const StoreLayout& layout, Rank rank) {
  return *std::prev(std::ranges::upper_bound(layout.seats, rank % layout.ranks, {}, &Seat::first));
}

// The ranks of a vacant place are dealt to the hosts that follow it.
size_t owners_place(const Ring& ring, const StoreLayout& layout, Rank rank) {
  const Seat& seat = seat_of(layout, rank);
  size_t place = seat.place;
  if (ring[place] != kNoToken) return place;
  for (int left = (rank - seat.first) % hosts_in(ring) + 1; left > 0; left -= ring[place] != kNoToken)
    place = (place + 1) % ring.size();
  return place;
}

// The places in the ring of a part's holders, the owner's first.
using Places = std::vector<size_t>;

Places spaced_evenly(size_t holders, size_t first, size_t places) {
  Places spaced(holders);
  for (size_t holder = 0; holder < holders; ++holder) spaced[holder] = (first + holder * places / holders) % places;
  return spaced;
}

bool is_relieved(const StoreLayout& layout, Token host) { return std::ranges::binary_search(layout.relieved, host); }

// Holders begin with different ones of the hosts that follow, so that those share the load.
std::optional<size_t> stand_in(const Ring& ring, const StoreLayout& layout, const Places& places, size_t holder) {
  for (size_t tries = 0; tries < kFarthestStandIn; ++tries) {
    const size_t place = (places[holder] + 1 + (holder + tries) % kFarthestStandIn) % ring.size();
    if (ring[place] != kNoToken && !is_relieved(layout, ring[place]) && std::ranges::count(places, place) == 0)
      return place;
  }
  return std::nullopt;
}

bool has_relief(const Ring& ring, const StoreLayout& layout, Redundancy wanted) {
  return !layout.relieved.empty() && ring.size() >= kLeastRingForRelief && wanted.hosts_lost == 0 &&
         code_for(ring, wanted).data == kMostDataShards;
}

// As in a full ring, but for stand-ins. Nothing if a vacant place has none.
std::optional<Places> usual_places(const Ring& ring, const StoreLayout& layout, Redundancy wanted, Rank rank) {
  const Places even = spaced_evenly(code_for(ring, wanted).shards() + 1, seat_of(layout, rank).place, ring.size());
  const bool relieves = has_relief(ring, layout, wanted);
  Places places = even;
  places[0] = owners_place(ring, layout, rank);
  for (size_t holder = 1; holder < places.size(); ++holder) {
    const Token host = ring[even[holder]];
    const bool is_vacant = host == kNoToken || even[holder] == places[0];
    if (!is_vacant && !(relieves && is_relieved(layout, host))) continue;
    const std::optional<size_t> other = stand_in(ring, layout, places, holder);
    if (!other && is_vacant) return std::nullopt;
    places[holder] = other.value_or(even[holder]);
  }
  return places;
}

// The ring without its vacancies, as a new job on those hosts would have it.
class ClosedRing {
 public:
  explicit ClosedRing(const Ring& ring) {
    for (size_t place = 0; place < ring.size(); ++place)
      if (ring[place] != kNoToken) taken_.push_back(place);
  }

  Places spread(size_t holders, size_t owners_place) const {
    Places places = spaced_evenly(holders, position_of(owners_place), taken_.size());
    for (size_t& place : places) place = taken_[place];
    return places;
  }

  // Whether no run of adjacent hosts has more of them than `losses`, of the runs that are under a third of the hosts
  // and that `spread` survives.
  bool keeps_apart(Places places, size_t losses) const {
    const size_t hosts = taken_.size();
    const size_t run = std::min((hosts - 1) / 3, losses * hosts / places.size());
    for (size_t& place : places) place = position_of(place);
    std::ranges::sort(places);
    for (size_t first = 0; first < places.size(); ++first)
      if ((places[(first + losses) % places.size()] + hosts - places[first]) % hosts < run) return false;
    return true;
  }

 private:
  size_t position_of(size_t place) const { return std::ranges::lower_bound(taken_, place) - taken_.begin(); }

  Places taken_;
};

// A vacancy moves only its own shards, unless that would bring the part's holders too near each other.
Places places_of(const Ring& ring, const StoreLayout& layout, Redundancy wanted, Rank rank) {
  const std::optional<Places> usual = usual_places(ring, layout, wanted, rank);
  if (std::ranges::count(ring, kNoToken) == 0) return usual.value();
  const Code code = code_for(ring, wanted);
  const ClosedRing closed(ring);
  if (usual && closed.keeps_apart(*usual, code.losses)) return *usual;
  return closed.spread(code.shards() + 1, owners_place(ring, layout, rank));
}

}  // namespace

Ring ring_for(const Record& record, const Ring& before) {
  // Where no restart can follow, one host's notice ends the job, and the others' disks are no better than its own.
  const auto stays = [&](const Member& member) {
    const bool ends_job =
        member.leaving == Member::Leaving::kNotice && member.index != kNoHost && !record.outlives_failures();
    return (member.stays() || ends_job) && !member.silent && !member.sick;
  };
  const bool any_stays = std::ranges::any_of(record.members, [&](const auto& each) { return stays(each.second); });
  Ring ring(record.hosts, kNoToken);
  // In a pool every member runs tasks, and so brings state of its own.
  if (record.has_tasks()) {
    const size_t staying = std::ranges::count_if(record.members, [&](const auto& each) { return stays(each.second); });
    ring.resize(std::max({ring.size(), before.size(), staying}), kNoToken);
  }
  std::set<Token> spares;
  for (const auto& [token, member] : record.members) {
    if (any_stays && !stays(member)) continue;
    if (member.index < ring.size() && ring[member.index] == kNoToken)
      ring[member.index] = token;
    else
      spares.insert(token);
  }
  ring.resize(std::max(ring.size(), std::min<size_t>(kNarrowLosses + 1, hosts_in(ring) + spares.size())), kNoToken);
  for (size_t place = 0; place < std::min(ring.size(), before.size()); ++place)
    if (ring[place] == kNoToken && spares.erase(before[place]) > 0) ring[place] = before[place];
  for (Token& host : ring)
    if (host == kNoToken && !spares.empty()) host = spares.extract(spares.begin()).value();
  return ring;
}

Heirs heirs_in(const Record& record, const Ring& ring) {
  if (record.outlives_failures()) return {};
  Heirs heirs;
  for (const Token host : ring) {
    const Member* member = record.member(host);
    if (member && member->stays()) heirs.hosts.push_back(host);
    heirs.leavers += member && !member->stays();
  }
  return heirs.leavers == 0 || heirs.hosts.empty() ? Heirs() : heirs;
}

bool Heirs::are_needed(const Ring& ring, Redundancy wanted) const {
  return !hosts.empty() && wanted.hosts_lost != Redundancy::kNone && leavers > disk_losses_survived(ring, wanted);
}

std::vector<Seat> seats_for(const World& world, const Ring& ring) {
  std::vector<Seat> seats;
  seats.reserve(world.placement.size());
  for (const Share& share : world.waits() ? world.former : world.placement) {
    size_t place = share.index % ring.size();
    if (ring[place] != share.host)
      if (const auto found = std::ranges::find(ring, share.host); found != ring.end()) place = found - ring.begin();
    seats.push_back({share.ranks.first, static_cast<uint32_t>(place)});
  }
  return seats;
}

int losses_survived(const Ring& ring, Redundancy wanted) { return code_for(ring, wanted).losses; }

double size_of_shards(const Ring& ring, Redundancy wanted) {
  const Code code = code_for(ring, wanted);
  return static_cast<double>(code.shards()) / code.data;
}

int disk_losses_survived(const Ring& ring, Redundancy wanted) {
  return std::min(losses_survived(ring, wanted), (hosts_in(ring) - 1) / 2);
}

Token owner_of(const Ring& ring, const StoreLayout& layout, Rank rank) {
  return ring[owners_place(ring, layout, rank)];
}

std::vector<Holder> holders_of(const Ring& ring, const StoreLayout& layout, Redundancy wanted, Rank rank) {
  const Code code = code_for(ring, wanted);
  std::vector<Holder> holders;
  for (const size_t place : places_of(ring, layout, wanted, rank)) {
    const bool is_whole = holders.empty() || code.data == 1;
    const Shard shard{static_cast<uint8_t>(code.data), static_cast<uint8_t>(holders.size() - 1)};
    holders.push_back({ring[place], is_whole ? kWhole : shard});
  }
  if (const std::vector<Token>& heirs = layout.heirs.hosts; layout.heirs.are_needed(ring, wanted))
    if (const Holder heir{heirs[rank % heirs.size()], kWhole}; std::ranges::count(holders, heir) == 0)
      holders.push_back(heir);
  return holders;
}

}  // namespace halyard::launcher::record
