// Checks the rule for a majority exhaustively, on the production View: whatever has happened to each rank, and whatever
// each side of a cut knows or wrongly believes of it, at most one side counts a majority.
#include <gtest/gtest.h>

#include "membership/heartbeat_vector.h"

namespace halyard {
namespace {

// A rank's history, in order. The verdicts may be false, so the process that they name may still run. One that has
// stopped has named a rival, which a side may or may not have heard of.
enum Stage { kRuns, kHasVerdict, kStopped, kNamedRival };

constexpr std::array kTruths{kRuns, kStopped};

// Counts through every choice of one digit below each limit. Returns false after the last.
bool next(std::vector<size_t>& digits, FunctionRef<size_t(size_t)> limit) {
  for (size_t place = 0; place < digits.size(); ++place) {
    if (++digits[place] < limit(place)) return true;
    digits[place] = 0;
  }
  return false;
}

// The hosts below `cut_` are one side.
class CutJob {
 public:
  CutJob(const std::vector<HostIndex>& placement, HostIndex cut, const std::vector<size_t>& truths, uint32_t rivals)
      : cut_(cut), rivals_(rivals) {
    for (size_t rank = 0; rank < placement.size(); ++rank) {
      endpoints_.push_back({.host = placement[rank]});
      truths_.push_back(kTruths[truths[rank]]);
    }
  }

  bool can_have_majority(bool side) const {
    Rank member = kNoRank;
    std::vector<std::vector<Stage>> beliefs;
    for (Rank rank = 0; rank < std::ssize(truths_); ++rank) {
      const Stage stage = truths_[rank];
      if (stage == kRuns && is_on(side, endpoints_[rank].host)) member = rank;
      beliefs.push_back(possible_beliefs(rank, side));
    }
    if (member == kNoRank) return false;
    std::vector<size_t> choice(truths_.size());
    do {
      View view(endpoints_, member);
      for (Rank rank = 0; rank < view.size(); ++rank) tell(view, rank, beliefs[rank][choice[rank]]);
      const Timing timing(2s, 60s, view.host_count());
      const JobClock clock(Time(1h), timing.tick);
      HeartbeatVector vector(timing, view, clock, member);
      for (Rank rank = 0; rank < view.size(); ++rank)
        if (is_on(side, view.host_of(rank))) vector.note_alive(rank, 1s);
      if (vector.quorum_since(Time(1h))) return true;
    } while (next(choice, [&](size_t rank) { return beliefs[rank].size(); }));
    return false;
  }

 private:
  bool is_on(bool side, HostIndex host) const { return (host < cut_) == side; }

  // A side knows what has happened on its own hosts. Nobody takes a running process to have stopped.
  std::vector<Stage> possible_beliefs(Rank rank, bool side) const {
    const Stage truth = truths_[rank];
    if (is_on(side, endpoints_[rank].host) && truth == kStopped) return {kStopped, kNamedRival};
    if (is_on(side, endpoints_[rank].host)) return {truth};
    if (truth == kRuns) return {kRuns, kHasVerdict};
    return {kRuns, kHasVerdict, kStopped, kNamedRival};
  }

  void tell(View& view, Rank rank, Stage belief) const {
    if (belief >= kHasVerdict) view.add(Verdict{{rank, 0}, HALYARD_CAUSE_SILENT});
    if (belief >= kStopped) view.add(Standing{{rank, 0}, Standing::Kind::kExpired});
    const HostIndex rival = rivals_ >> rank & 1 ? endpoints_.back().host : 0;
    if (belief >= kNamedRival) view.add(Standing{{rank, 0}, Standing::Kind::kExited, rival});
  }

  HostIndex cut_;
  uint32_t rivals_;  // by rank, the side that its rival is on
  std::vector<Endpoint> endpoints_;
  std::vector<Stage> truths_;
};

class Quorum : public testing::TestWithParam<std::vector<HostIndex>> {};

TEST_P(Quorum, IsNeverOnBothSidesOfACut) {
  const std::vector<HostIndex>& placement = GetParam();
  int with_a_majority = 0;
  for (HostIndex cut = 1; cut <= placement.back(); ++cut) {
    std::vector<size_t> truths(placement.size());
    do {
      for (uint32_t rivals = 0; rivals < 1U << placement.size(); ++rivals) {
        const CutJob job(placement, cut, truths, rivals);
        const int sides = int{job.can_have_majority(true)} + int{job.can_have_majority(false)};
        ASSERT_LE(sides, 1) << "cut before host " << cut << ", truths " << testing::PrintToString(truths);
        with_a_majority += sides;
      }
    } while (next(truths, [](size_t) { return kTruths.size(); }));
  }
  EXPECT_GT(with_a_majority, 0);
}

TEST(Voters, LeaveNoMajorityOnceAllTheirRanksHaveExited) {
  std::vector<Endpoint> endpoints(3 * thresholds::kMostVoters);
  for (HostIndex host = 0; host < endpoints.size(); ++host) endpoints[host].host = host;
  const Rank own = View(endpoints, 0).votes(0) ? 1 : 0;
  View view(endpoints, own);
  const Timing timing(2s, 60s, view.host_count());
  const JobClock clock(Time(1h), timing.tick);
  HeartbeatVector vector(timing, view, clock, own);
  vector.note_alive(static_cast<Rank>(view.voters().back()), 1s);
  for (const HostIndex voter : view.voters()) {
    view.add(Verdict{{static_cast<Rank>(voter)}, HALYARD_CAUSE_EXITED});
    EXPECT_EQ(vector.quorum_since(Time(1h)), view.place_of(voter) == view.voters().size() - 2);
  }
  vector.note_exit(view.voters().back(), false, Time(1h) + 1s);
  EXPECT_FALSE(vector.quorum_since(Time(1h))) << "both sides of a cut may have heard of that exit";
}

// A tie does not show that two sides know of the same ranks that never counted.
TEST(Voters, AloneCanBreakATie) {
  std::vector<Endpoint> endpoints(3 * thresholds::kMostVoters);
  for (HostIndex host = 0; host < endpoints.size(); ++host) endpoints[host].host = host;
  View view(endpoints, 100);
  const Identity bystander{view.votes(0) ? 1 : 0};
  view.add(Verdict{bystander, HALYARD_CAUSE_UNREACHABLE});
  view.add(Standing{bystander, Standing::Kind::kExited, view.voters().back()});
  EXPECT_EQ(view.tie_breaker(), std::nullopt);
}

// A fair sample gives one zone of three over half about once in 5,000 sizes. A fixed stride gives it all.
TEST(Voters, AreAFairSampleWhenHostsAreDealtToZonesInTurn) {
  for (HostIndex hosts = thresholds::kMostVoters; hosts <= 2048; ++hosts) {
    std::vector<Endpoint> endpoints(hosts);
    for (HostIndex host = 0; host < hosts; ++host) endpoints[host].host = host;
    const View view(endpoints, 0);
    for (const HostIndex zones : {3, 4}) {
      std::vector<size_t> held(zones);
      for (const HostIndex voter : view.voters()) ++held[voter % zones];
      EXPECT_LT(5 * std::ranges::max(held), 3 * view.voters().size()) << hosts << " hosts in " << zones << " zones";
    }
  }
}

using Placement = std::vector<HostIndex>;
INSTANTIATE_TEST_SUITE_P(Hosts, Quorum,
                         testing::Values(Placement{0, 1, 2}, Placement{0, 1, 2, 3}, Placement{0, 1, 2, 3, 4},
                                         Placement{0, 0, 1, 1, 2}, Placement{0, 0, 0, 1, 1}));

}  // namespace
}  // namespace halyard
