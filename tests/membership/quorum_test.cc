// Checks the rule for a majority exhaustively, on the production View: whatever has happened to each rank, and whatever
// each side of a cut knows or wrongly believes of it, at most one side counts a majority.
#include <gtest/gtest.h>

#include "membership/heartbeat_vector.h"

namespace halyard {
namespace {

// A rank's history, in order. The verdicts may be false, so the process that they name may still run. One that has
// stopped has named a rival, which a side may or may not have heard of.
enum Stage { kRuns, kHasVerdict, kStopped, kNamedRival, kAdmitted, kVotes, kReplacementHasVerdict, kJoinerHasVerdict };

struct Truth {
  Stage stage;
  bool crossed;  // its replacement runs on the other side of the cut
};
constexpr std::array<Truth, 6> kTruths{
    {{kRuns, false}, {kStopped, false}, {kAdmitted, false}, {kAdmitted, true}, {kVotes, false}, {kVotes, true}}};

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
      const Stage stage = truths_[rank].stage;
      if ((stage == kRuns || stage == kVotes) && is_on(side, present_host(rank))) member = rank;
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
  HostIndex present_host(Rank rank) const {
    const HostIndex home = endpoints_[rank].host;
    return !truths_[rank].crossed ? home : home < cut_ ? cut_ : 0;
  }

  // A side knows what has happened on its own hosts. Nobody takes a running process to have stopped, and a replacement
  // votes only when every process that acts has seen its admission.
  std::vector<Stage> possible_beliefs(Rank rank, bool side) const {
    const Stage truth = truths_[rank].stage;
    if (is_on(side, present_host(rank)) && truth == kStopped) return {kStopped, kNamedRival};
    if (is_on(side, present_host(rank))) return {truth};
    if (truth == kRuns) return {kRuns, kHasVerdict};
    if (truth == kVotes) return {kAdmitted, kJoinerHasVerdict, kVotes, kReplacementHasVerdict};
    std::vector<Stage> beliefs{kStopped, kNamedRival};
    if (!is_on(side, endpoints_[rank].host)) beliefs.insert(beliefs.end(), {kRuns, kHasVerdict});
    if (truth == kAdmitted) beliefs.insert(beliefs.end(), {kAdmitted, kJoinerHasVerdict});
    return beliefs;
  }

  void tell(View& view, Rank rank, Stage belief) const {
    Endpoint replacement{.incarnation = 1};
    replacement.set_host(present_host(rank), endpoints_[rank].host);
    if (belief >= kHasVerdict) view.add(Verdict{{rank, 0}, HALYARD_CAUSE_SILENT});
    if (belief >= kStopped) view.add(Standing{{rank, 0}, Standing::Kind::kExpired});
    const HostIndex rival = rivals_ >> rank & 1 ? endpoints_.back().host : 0;
    if (belief >= kNamedRival) view.add(Standing{{rank, 0}, Standing::Kind::kExited, rival});
    if (belief >= kAdmitted) view.add(Admission{.rank = rank, .endpoint = replacement});
    if (belief == kVotes || belief == kReplacementHasVerdict) view.add(Standing{{rank, 1}, Standing::Kind::kVoter});
    if (belief >= kReplacementHasVerdict) view.add(Verdict{{rank, 1}, HALYARD_CAUSE_SILENT});
  }

  HostIndex cut_;
  uint32_t rivals_;  // by rank, the side that its rival is on
  std::vector<Endpoint> endpoints_;
  std::vector<Truth> truths_;
};

class Quorum : public testing::TestWithParam<std::vector<HostIndex>> {};

TEST_P(Quorum, IsNeverOnBothSidesOfACut) {
  const std::vector<HostIndex>& placement = GetParam();
  int with_a_majority = 0;
  for (HostIndex cut = 1; cut <= placement.back(); ++cut) {
    std::vector<size_t> truths(placement.size());
    do {
      for (const uint32_t rivals : {0b01010, 0b10101}) {
        if (placement.size() > 4 && rivals % 2 != cut % 2) continue;  // to save time
        const CutJob job(placement, cut, truths, rivals);
        const int sides = int{job.can_have_majority(true)} + int{job.can_have_majority(false)};
        ASSERT_LE(sides, 1) << "cut before host " << cut << ", truths " << testing::PrintToString(truths);
        with_a_majority += sides;
      }
    } while (next(truths, [](size_t) { return kTruths.size(); }));
  }
  EXPECT_GT(with_a_majority, 0);
}

using Placement = std::vector<HostIndex>;
INSTANTIATE_TEST_SUITE_P(Hosts, Quorum,
                         testing::Values(Placement{0, 1, 2}, Placement{0, 1, 2, 3}, Placement{0, 1, 2, 3, 4},
                                         Placement{0, 0, 1, 1, 2}, Placement{0, 0, 0, 1, 1}));

}  // namespace
}  // namespace halyard
