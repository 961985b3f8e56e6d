// The placement: which launcher holds each host index, and on which host each rank runs. Every launcher keeps a copy.
// It changes only by numbered steps that the launchers have agreed on, so two copies of one version are equal.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "base/endpoint.h"
#include "launcher/encoding.h"
#include "launcher/launch.h"

namespace halyard::launcher {

using Token = uint64_t;  // random and never zero; names one launcher process

// The short form of a token that a rank's endpoint carries.
inline uint32_t launcher_id_of(Token token) { return static_cast<uint32_t>(token) | 1; }

}  // namespace halyard::launcher

namespace halyard::launcher::placement {

using Version = uint64_t;
constexpr Version kNoVersion = 0;
constexpr Version kFirstVersion = 1;

struct Holder {
  Token token = 0;                // zero if the index has no holder
  Version since = kFirstVersion;  // the version in which the index last changed hands
  uint64_t hub_port = 0;          // where this launcher can serve a backup hub; zero if it cannot
  IpAddress hub_address{};
  // A digest of the command that the index was first started with, which differs only with --mixed. In a spare's offer
  // it is that of its own.
  uint64_t command = 0;
  uint64_t input = 0;          // a digest of this launcher's own input, if that is a file too large to be copied
  uint64_t replaces_none = 0;  // it began the job without --restarts, so its ranks wait for no replacement
};

struct HolderChange {
  HostIndex host = 0;
  Holder holder;
};

struct RankMove {
  Rank rank = kNoRank;
  HostIndex host = 0;
};

struct Confirmation {
  HostIndex host = 0;
  uint32_t question = 0;
};

// A holder's reservation for stopping ranks that run. A move must be safe together with all those ahead of it in the
// placement, and has room beside them.
struct Departure {
  enum class Kind : uint32_t {
    kNone,
    kGuests,    // those of its guests that can go home
    kToSpare,   // all its ranks, if a spare is free that is not one of last resort
    kAnywhere,  // all its ranks, if there is a spare or room on the other hosts
    kNotice,    // all its ranks, whether or not there is room
  };

  HostIndex host = 0;
  uint32_t id = 0;  // among its holder's questions
  Kind kind = Kind::kNone;

  bool operator==(const Departure&) const = default;
};

// One step from a version to the next.
struct Change {
  std::vector<HolderChange> holders;
  std::vector<RankMove> ranks;
  // Holders that asked whether they still hold their indices. Saying so takes a version, although it alters nothing.
  // Otherwise their removal, accepted by a few launchers just before those were cut off, could be finished much later.
  std::vector<Confirmation> confirmations;
  // Each replaces its host's earlier one, and goes last. A host's departure also ends when its index changes hands.
  std::vector<Departure> departures;
  // Every holder has voted on it. It then overrules whatever the voters alone may have chosen from the same version on.
  uint8_t overrules = 0;
  HALYARD_FIELDS(holders, ranks, confirmations, departures, overrules)

  bool empty() const { return holders.empty() && ranks.empty() && confirmations.empty() && departures.empty(); }
};

// A whole placement, for a launcher that has none or has missed a change.
struct Snapshot {
  std::vector<Holder> holders;  // by host
  std::vector<RankMove> guests;
  std::vector<Departure> departures;
  HALYARD_FIELDS(holders, guests, departures)
};

// Every host index once, starting from `first`. It steps by about the golden section of the job, so that no two in a
// row are neighbours, and the first few dozen are spread evenly.
std::vector<HostIndex> scattered_order(HostIndex hosts, HostIndex first);

// Who decides on a change. It is every holder only when too many of the voters have been lost.
enum class Electorate { kVoters, kEveryHolder };

// A rank's *home* is the host that it started on. On any other host it is a *guest*.
class Placement {
 public:
  // Entries that name no rank or host of this job are ignored, here and in `apply`.
  Placement(const JobOptions& options, Version version, const Snapshot& snapshot);

  void apply(const Change& change);
  Snapshot snapshot() const;

  Version version() const { return version_; }
  // Whether it descends from a change that every holder voted on.
  bool has_overruled() const;
  HostIndex host_count() const { return holders_.size(); }
  const Holder& holder(HostIndex host) const { return holders_[host]; }
  bool held(HostIndex host) const { return holders_[host].token != 0; }
  std::optional<HostIndex> index_of(Token token) const;

  HostIndex host_of(Rank rank) const { return host_of_[rank]; }
  HostIndex home_of(Rank rank) const { return options_->host_of(rank); }
  std::span<const Rank> ranks_on(HostIndex host) const { return ranks_on_[host]; }
  // Whether `rank` is a guest whose home has a holder again, which is not about to leave.
  bool can_go_home(Rank rank) const { return has_home_elsewhere(rank) && !is_leaving(home_of(rank)); }
  bool any_can_go_home() const;

  // In the order in which they were reserved.
  std::span<const Departure> departures() const { return departures_; }
  // Its kind is kNone if the host has none.
  Departure departure_of(HostIndex host) const;
  bool is_leaving(HostIndex host) const { return departure_of(host).kind > Departure::Kind::kGuests; }
  // The ranks that may be stopped for it.
  std::vector<Rank> leavers_of(const Departure& departure) const;

  bool runs_ranks(HostIndex host) const { return held(host) && !ranks_on_[host].empty(); }

  // The holders that vote on the next change, in the order in which they take turns as coordinator. In a small job they
  // are all the holders, and in a large one a sample that is spread evenly over the indices.
  std::span<const HostIndex> voters() const { return std::span(held_).first(voter_count_); }
  std::span<const HostIndex> other_holders() const { return std::span(held_).subspan(voter_count_); }
  bool is_voter(HostIndex host) const { return std::ranges::count(voters(), host) > 0; }
  // A voter has one vote for each of its ranks, which is also how the ranks count their own majority.
  size_t votes_of(HostIndex host, Electorate electorate = Electorate::kVoters) const {
    return (electorate == Electorate::kVoters ? is_voter(host) : held(host)) ? ranks_on_[host].size() : 0;
  }
  size_t total_votes(Electorate electorate) const {
    return electorate == Electorate::kVoters ? total_votes_ : all_votes_;
  }
  bool is_majority(size_t votes, Electorate electorate = Electorate::kVoters, size_t abstentions = 0) const {
    return 2 * votes > total_votes(electorate) - abstentions;
  }

 private:
  bool has_home_elsewhere(Rank rank) const { return host_of(rank) != home_of(rank) && held(home_of(rank)); }
  void reserve(std::span<const Departure> departures);
  void move(std::span<const RankMove> moves);
  void choose_voters();

  const JobOptions* options_;
  Version version_;
  std::vector<Holder> holders_;
  std::vector<HostIndex> host_of_;
  std::vector<Departure> departures_;

  // Derived from those above.
  std::vector<std::vector<Rank>> ranks_on_;
  std::unordered_map<Token, HostIndex> index_of_;
  std::vector<RankMove> guests_;
  std::vector<HostIndex> held_;  // the voters come first
  size_t voter_count_ = 0;
  size_t total_votes_ = 0;
  size_t all_votes_ = 0;
};

}  // namespace halyard::launcher::placement
