// A replacement's search for a sponsor: any living process, which admits it once the rank's holder has failed.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "membership/thresholds.h"
#include "membership/view.h"

namespace halyard {

class Joiner {
 public:
  Joiner(const Timing& timing, const View& view, Rank rank, const Endpoint& endpoint, Time now);

  struct Seed {
    Rank rank;
    Endpoint endpoint;
  };
  // Whom to knock at now. The cards may be stale, so in time it tries every rank.
  std::vector<Seed> take_seeds(Time now);
  // What a knock asks for: the next incarnation, or 0 merely to ask who holds the rank.
  Admission request() const;

  void answered_by(Rank introducer, Time now);
  // Another claimant knocked here. Its card is newer than any that this process has for that rank.
  void met(const Admission& other_joiner) { other_joiners_[other_joiner.rank] = other_joiner.endpoint; }
  // The admission came to nothing. After a verdict, waits a random while, in case a rival is about to try again too.
  void start_over(Time now);

  bool granted() const { return view_.living(rank_) && view_.holder(rank_).incarnation > 0 && is_mine(); }
  // Another process holds the rank, and has outlived any doubt.
  bool refused(Time now) const;
  // Replacements on this host that this process has heard were admitted. With no sponsor left, nobody else may know of
  // them, so it must see their exits for itself.
  std::vector<Identity> exits_to_monitor() const;
  // Every rank is known to have exited, so there is no sponsor, and of the claimants this one is to go first.
  bool must_admit_itself(Time now);

 private:
  std::vector<Rank> nearest_seeds() const;
  std::vector<Rank> seeds_in_large_job(Time now);
  bool is_mine() const { return view_.endpoint(rank_).token == endpoint_.token; }
  // The rank's holder was admitted, but lost its sponsor and is knocking again.
  bool holder_is_rejoining(Rank rank) const;

  const Timing& timing_;
  const View& view_;
  Rank rank_;
  Endpoint endpoint_;
  std::vector<Rank> untried_;  // the next is last
  Rank next_seed_;
  Time next_distant_seed_at_;
  uint32_t distant_hosts_tried_ = 0;
  std::map<Rank, Endpoint> other_joiners_;
  Rank introducer_ = kNoRank;
  Time answered_at_ = kLongAgo;
  Time quiet_until_;
  Identity rival_;
  Time rival_since_ = kNever;
  Time no_member_since_ = kNever;
};

}  // namespace halyard
