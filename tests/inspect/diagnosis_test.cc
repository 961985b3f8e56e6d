#include "inspect/diagnosis.h"

#include <gmock/gmock.h>

#include <random>

#include "halyard/wait.h"
#include "inspect/wording.h"

namespace halyard::inspect {
namespace {

using testing::ElementsAre;

constexpr Time kPresent = Time(100s);
constexpr uint64_t kTopic = 5;
constexpr Address kWord(Address::kHeap, 64);

// A job in which every rank is computing, until it is told otherwise.
struct FakeJob {
  explicit FakeJob(Rank size) {
    survey.ranks.resize(size);
    for (Rank each = 0; each < size; ++each) {
      Snapshot snapshot;
      snapshot.facts = {.rank = each, .ranks = size, .started = kPresent};
      snapshot.taken_at = kPresent;
      survey.add(snapshot);
    }
  }

  Snapshot& operator[](Rank rank) { return survey.ranks[rank].value(); }

  void stop(Rank rank, Duration ago) {
    (*this)[rank].condition = Condition::kStopped;
    const auto* clock = std::ranges::find(kCounterTable, &Counters::clock_ns, &CounterInfo::field);
    (*this)[rank].counters[clock - kCounterTable.begin()] = (kPresent - ago).time_since_epoch().count();
  }

  void wait(Rank rank, Activity activity, const std::vector<Rank>& named, uint64_t round = 0, Duration age = 1s) {
    SeenWait wait{{.activity = activity,
                   .rank_count = static_cast<uint32_t>(named.size()),
                   .awaited = {round == 0 ? 0 : kTopic, round},
                   .since = kPresent - age,
                   .words = 1,
                   .compare = HALYARD_GE,
                   .word = kWord,
                   .last_word = kWord}};
    std::ranges::copy(named, wait.ranks.begin());
    (*this)[rank].waits.push_back(wait);
    (*this)[rank].progress_counters = {wait.awaited};
  }

  void wrote(Rank writer, Rank target, uint32_t count) {
    (*this)[writer].recent_writes.push_back({kWord, target, count});
  }

  std::vector<std::string> headlines() const {
    const Diagnosis diagnosis = diagnose(survey, kStuckAfter);
    std::vector<std::string> lines;
    lines.reserve(diagnosis.findings.size());
    for (const Finding& finding : diagnosis.findings) lines.push_back(headline(finding, diagnosis, survey));
    return lines;
  }

  Survey survey;
};

TEST(Diagnosis, ADeadlockIsNotCertainWhileOneOfItsRanksHasAThreadThatDoesNotWait) {
  FakeJob job(2);
  for (const Rank rank : {0, 1}) {
    job.wait(rank, Activity::kWait, {1 - rank});
    job[rank].threads = 1;
  }
  EXPECT_THAT(job.headlines(), ElementsAre(testing::StartsWith("deadlock")));
  job[1].threads = 2;
  EXPECT_THAT(job.headlines(), ElementsAre(testing::StartsWith("probably a deadlock")));
}

TEST(Diagnosis, FollowsAHaloExchangeAcrossFourThousandRanks) {
  constexpr Rank kSide = 16;
  constexpr Rank kLate = 17;
  FakeJob job(kSide * kSide * kSide);
  job.stop(kLate, 1200ms);
  for (Rank rank = 0; rank < job.survey.size(); ++rank) {
    std::vector<Rank> neighbours;
    uint64_t distance = 0;
    for (const Rank stride : {1, kSide, kSide * kSide}) {
      const Rank at = rank / stride % kSide;
      const Rank apart = std::abs(at - kLate / stride % kSide);
      distance += std::min(apart, kSide - apart);
      for (const Rank step : {1, kSide - 1}) neighbours.push_back(rank + ((at + step) % kSide - at) * stride);
    }
    if (rank != kLate) job.wait(rank, Activity::kHalo, neighbours, distance);
  }
  EXPECT_THAT(
      job.headlines(),
      ElementsAre("rank 17 has been stopped for 1.2 s; 6 ranks wait on it and 18 on them, with 4071 more behind"));
}

TEST(Diagnosis, ShortWaitsAreNoFindingUnlessTheyLeadToAHaltedRank) {
  FakeJob job(2);
  job.wait(0, Activity::kHalo, {1}, 3, 2ms);
  EXPECT_THAT(job.headlines(), ElementsAre());
  job.stop(1, 3ms);
  EXPECT_THAT(job.headlines(), ElementsAre("rank 1 has been stopped for 3 ms; 1 rank waits on it"));
}

TEST(Diagnosis, ANeighbourThatHasDoneItsPartIsNotLate) {
  FakeJob job(3);
  job.wait(0, Activity::kHalo, {1, 2}, 3);
  job[1].progress_counters = {{kTopic, 3}};
  job[2].progress_counters = {{kTopic, 2}};
  EXPECT_THAT(job.headlines(), ElementsAre("rank 2 is running, but late; 1 rank waits on it"));
}

TEST(Diagnosis, AStripThatWasSentAndHasNotComeIsTheNetworksFault) {
  FakeJob job(4);
  job.wait(0, Activity::kHalo, {1, 2}, 3);
  job.wait(3, Activity::kHalo, {0}, 4);
  job[1].progress_counters = job[2].progress_counters = {{kTopic, 3}};
  job[2].overdue_acks = {{kPresent - 900ms, 0, 2}};
  EXPECT_THAT(job.headlines(), ElementsAre("rank 0 waits on the network: rank 2 (host 0) has had no answer from rank "
                                           "0 (host 0) for 0.9 s; 1 rank waits on it"));
}

TEST(Diagnosis, AQuietDoesNotDependOnWhatItsPeerWaitsFor) {
  FakeJob job(3);
  job.wait(0, Activity::kQuiet, {1});
  job.wait(1, Activity::kWait, {2});
  EXPECT_THAT(job.headlines(),
              ElementsAre("rank 0 waits on the network", "rank 2 is running, but late; 1 rank waits on it"));
}

TEST(Diagnosis, WritersThatAreNotInLockStepAreAllSuspected) {
  FakeJob job(20);
  job.wait(0, Activity::kWait, {});
  job.wrote(4, 0, 100);
  job.wrote(9, 0, 200);
  EXPECT_THAT(job.headlines(), ElementsAre("ranks 4 and 9 are running, but late; 1 rank probably waits on them"));
}

TEST(Diagnosis, BlamesTheOnlyRunningRankWhenPastWritesExplainNothing) {
  FakeJob job(3);
  for (const Rank rank : {0, 1}) {
    job.wait(rank, Activity::kWait, {});
    job.wrote(rank, 1 - rank, 1);
  }
  EXPECT_THAT(job.headlines(), ElementsAre("rank 2 is running, but late; 2 ranks probably wait on it"));
}

TEST(Diagnosis, DoesNotGuessAmongManyRanks) {
  FakeJob job(20);
  job.wait(3, Activity::kWait, {});
  EXPECT_THAT(job.headlines(),
              ElementsAre("rank 3 waits for a word with no known writer, and 19 ranks could still write it"));
}

// Pages are read while they change, and come from other hosts, so any mixture of them must get an answer.
TEST(Diagnosis, EveryStuckRankIsAccountedForInAnyJob) {
  for (unsigned seed = 0; seed < 3000; ++seed) {
    std::minstd_rand random(seed + 1);
    const auto size = static_cast<Rank>(1 + random() % 14);
    const auto any_rank = [&] { return static_cast<Rank>(random() % size); };
    FakeJob job(size);
    std::set<Rank> stuck;
    for (Rank count = 0; count < 2 * size; ++count) {
      std::vector<Rank> named(random() % 3);
      std::ranges::generate(named, any_rank);
      const Rank rank = any_rank();
      const bool is_long = job[rank].waits.empty() && random() % 8 != 0;
      const auto activity = static_cast<Activity>(random() % static_cast<unsigned>(Activity::kPut));
      job.wait(rank, activity, named, random() % 3, is_long ? 1s : 1ms);
      if (is_long) stuck.insert(rank);
      job.wrote(any_rank(), any_rank(), random() % 4);
    }
    if (random() % 4 == 0) job[any_rank()].overdue_acks = {{kPresent - 1s, any_rank(), 1}};
    if (random() % 4 == 0) job.stop(any_rank(), 1s);
    if (random() % 4 == 0) job.survey.ranks[any_rank()].reset();

    job.headlines();
    for (const Finding& finding : diagnose(job.survey, kStuckAfter).findings) {
      for (const Rank rank : finding.ranks) stuck.erase(rank);
      for (const std::vector<Rank>& ring : finding.rings)
        for (const Rank rank : ring) stuck.erase(rank);
    }
    ASSERT_THAT(stuck, ElementsAre()) << "seed " << seed;
  }
}

TEST(Encoding, AnAnswerThatIsCutShortOrDamagedIsRefusedOrHarmless) {
  FakeJob job(3);
  job.wait(0, Activity::kHalo, {1, 2}, 3);
  job.wrote(0, 1, 1);
  job[0].overdue_acks = {{kPresent - 1s, 2, 1}};
  const Bytes whole = encode({&job[0], 1});
  ASSERT_THAT(decode(whole, 3).value().at(0).waits.at(0).named(), ElementsAre(1, 2));
  EXPECT_FALSE(decode(whole, 2));

  for (size_t at = 0; at < whole.size(); ++at) {
    EXPECT_FALSE(decode(ByteView(whole).first(at), 3)) << at;
    Bytes damaged = whole;
    damaged[at] ^= std::byte{0x30};
    for (const Snapshot& snapshot : decode(damaged, 3).value_or(std::vector<Snapshot>())) job[0] = snapshot;
    job.headlines();
  }
}

TEST(Wording, ListsOfRanksStayShort) {
  EXPECT_EQ(ranks_text(std::vector{7, 4, 5, 6, 9, 10}), "ranks 4-7, 9 and 10");
  EXPECT_EQ(ranks_text(std::vector{0, 2, 4, 6, 8, 10, 12, 14}), "ranks 0, 2, 4, 6, 8, 10 and 2 more");
}

}  // namespace
}  // namespace halyard::inspect
