#include "inspect/stall.h"

#include <gtest/gtest.h>

namespace halyard::inspect {
namespace {

using enum Span::Kind;

// Three ranks on hosts whose clocks are hours apart. Times are from 2 s before the survey.
class Stalls : public testing::Test {
 protected:
  Stalls() {
    for (Rank number = 0; number < 3; ++number) {
      Snapshot& rank = survey_.ranks.emplace_back(Snapshot()).value();
      rank.facts.rank = number;
      rank.facts.host = number;
      rank.taken_at = Time(1h * (number + 1));
      rank.to_unix_time = 100h - rank.taken_at.time_since_epoch();
    }
  }
  Span& add(Rank number, Span::Kind kind, uint64_t step, Duration from, Duration length, Duration waited) {
    Snapshot& rank = survey_.ranks[number].value();
    return rank.spans.emplace_back(Span{rank.taken_at - 2s + from, length, waited, step, kind});
  }
  void add_waiting_step(Rank rank, uint64_t step, Duration from, Duration length) {
    add(rank, kStep, step, from, length, length - 1ms);
    add(rank, kWait, step, from + 1ms, length - 1ms, length - 1ms);
  }
  std::string verdict(const std::set<Rank>& stopped = {}) const {
    return account(find_origin(survey_, find_slow_step(survey_, 100ms, 10s).value(), stopped), survey_);
  }

  Survey survey_;
};

TEST_F(Stalls, TheRankThatDidNotWaitIsNamedWithItsInnermostSpan) {
  add_waiting_step(0, 8, 1ms, 301ms);
  add(0, kStep, 2, -1s, 90ms, 0s);
  add(1, kStep, 7, 0ms, 300ms, 1ms);
  add(1, kNamed, 0, -1s, 2s, 50ms).name = {"shot"};
  add(1, kNamed, 7, 1ms, 290ms, 0s).name = {"read"};
  add(1, kNamed, 7, 2ms, 5ms, 0s).name = {"open"};
  add_waiting_step(2, 8, 1ms, 302ms);
  EXPECT_EQ(verdict(),
            "the stall began at rank 1, process 0 on  (host 1), which was busy for 0.3 s in step 7, in 'read'");
}

TEST_F(Stalls, OneThatWasHeldUpInAWaitIsFoundByBeingBehindUnlessItWasSeenToStop) {
  add_waiting_step(0, 8, 1ms, 299ms);
  add_waiting_step(1, 7, 0ms, 302ms);
  add_waiting_step(2, 7, 0ms, 301ms);
  EXPECT_TRUE(verdict().starts_with("the stall probably began at rank 2,")) << verdict();
  EXPECT_TRUE(verdict({1}).starts_with("the stall began at rank 1,")) << verdict({1});
}

TEST_F(Stalls, RanksThatWereAllBusyAreNotToldApart) {
  for (Rank rank = 0; rank < 3; ++rank)
    add(rank, kStep, 7, 0ms, 300ms + rank * 1ms, 0s), add(rank, kSave, 7, 0ms, 290ms, 0s);
  EXPECT_TRUE(verdict().ends_with("in step 7, saving; ranks 0 and 1 took about as long")) << verdict();
}

TEST_F(Stalls, NeitherAnOldStepNorAWaitBetweenLoopsIsSlow) {
  add(0, kStep, 7, -20s, 1s, 0s);
  add(1, kBetweenLoops, 99, 0s, 1s, 950ms);
  EXPECT_FALSE(find_slow_step(survey_, 100ms, 10s));
  add(2, kBetweenLoops, 99, 0s, 1s, 850ms);
  EXPECT_EQ(find_slow_step(survey_, 100ms, 10s).value().rank, 2);
}

}  // namespace
}  // namespace halyard::inspect
