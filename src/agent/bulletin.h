// What this process has been told about the others. Its lock is taken last, after any other.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

#include "agent/watch.h"
#include "base/function_ref.h"

namespace halyard {

// What this process knows of a rank.
struct Standing {
  Incarnation incarnation = 0;     // the newest heard of
  bool alive = true;               // of that incarnation
  std::optional<Verdict> failure;  // the latest, until it is forgiven
};

class Bulletin {
 public:
  explicit Bulletin(std::span<const Card> first_cards) : first_cards_(first_cards) {}

  // Rises after each change. It is zero in a job where nothing has happened, which lets most calls skip the rest.
  uint64_t news() const { return news_.load(); }

  Card card(Rank rank) const;
  Standing standing(Rank rank) const;
  bool is_current(Identity process) const;
  std::vector<Verdict> verdicts() const;
  // Throws if this process has stopped for a reason that is no verdict, such as a lack of descriptors.
  std::optional<Verdict> out() const;
  std::optional<Notice> notice(uint64_t topic) const;

  // Throws if this process has stopped, or if `chosen` picks a rank whose failure is unforgiven: the earliest such.
  void check(FunctionRef<bool(Rank)> chosen) const;
  // Throws if `chosen` picks a rank that has failed since `news` was read, even if that has been forgiven.
  void check_since(uint64_t news, FunctionRef<bool(Rank)> chosen) const;
  // Throws if this process has stopped, or if that incarnation is not the living one.
  void check(Identity process) const;

  void record(const Verdict& verdict);
  void record(Rank rank, const Card& replacement);
  void record(const Notice& notice);
  // From now on every check throws `reason`: this process is out, or cannot go on.
  void stop(const Error& reason);
  // False if that incarnation has failed too.
  bool forgive(Identity replacement);

 private:
  struct Change {
    Card card;
    std::optional<Verdict> latest;
    uint64_t failed_at = 0;   // the news that `latest` made
    bool unforgiven = false;  // whether `latest` is; a recovery asks this of hundreds of ranks at each piece of news
  };

  Standing standing_locked(Rank rank) const;
  Change& change(Rank rank);

  std::span<const Card> first_cards_;
  std::atomic<uint64_t> news_{0};
  mutable std::mutex lock_;
  std::map<Rank, Change> changes_;
  std::vector<Verdict> verdicts_;
  std::vector<Verdict> unforgiven_;
  std::map<uint64_t, Notice> notices_;
  std::optional<Error> stopped_;
};

}  // namespace halyard
