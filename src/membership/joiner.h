// A replacement's search for an introducer: any member, which admits it once the rank's holder has a verdict.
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
  // The processes to send a join request to now. Their endpoints may be stale, so in time this tries every rank.
  std::vector<Seed> take_seeds(Time now);
  // What a join request asks for: the next incarnation, or incarnation 0 just to learn who holds the rank.
  Admission request() const;

  void answered_by(Rank introducer, Time now);
  // Records a join request from another joiner, whose endpoint is newer than any other known for that rank.
  void met(const Admission& other_joiner, Time now) {
    other_joiners_[other_joiner.rank] = {other_joiner.endpoint, now};
  }
  // The join failed. After a verdict this waits until the rank can be given out again, and then for a random time, in
  // case a rival for the same rank is about to retry too.
  void start_over(Time now);

  bool granted() const { return view_.living(rank_) && view_.holder(rank_).incarnation > 0 && is_mine(); }
  // Whether another process holds the rank, and has stayed alive for longer than any verdict could take.
  bool refused(Time now) const;
  // Replacements on this host that are known to have been admitted. If no member is left, no one else may know of them,
  // so this joiner must detect their exits itself.
  std::vector<Identity> exits_to_monitor() const;
  // Whether every rank is known to have exited, so that no introducer exists, and this joiner has the lowest rank.
  bool must_admit_itself(Time now);

 private:
  struct OtherJoiner {
    Endpoint endpoint;
    Time asked_at;
  };

  std::vector<Rank> nearest_seeds() const;
  std::vector<Rank> seeds_in_large_job(Time now);
  void add_lapsed_joiners(std::vector<Seed>& seeds, Time now);
  bool is_mine() const { return view_.endpoint(rank_).token == endpoint_.token; }
  // Whether the rank's holder was admitted, but lost its introducer and is sending join requests again.
  bool holder_is_rejoining(Rank rank) const;

  const Timing& timing_;
  const View& view_;
  Rank rank_;
  Endpoint endpoint_;
  std::vector<Rank> untried_;  // seeds; the next to try is last
  Rank next_seed_;
  Time next_distant_seed_at_;
  uint32_t search_rounds_ = 0;
  uint32_t distant_hosts_tried_ = 0;
  std::map<Rank, OtherJoiner> other_joiners_;
  Rank last_reminded_ = kNoRank;
  Rank introducer_ = kNoRank;
  Time answered_at_ = kLongAgo;
  Time quiet_until_;
  Identity rival_;
  Time rival_since_ = kNever;
  Time no_member_since_ = kNever;
};

}  // namespace halyard
