// Properties of the rule, on random trees of checkpoints whose true parents the test knows.
#include "archive/rule.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "archive/sealed_block.h"

namespace halyard::archive {
namespace {

constexpr int kForests = 300;

struct Forest {
  // Each timeline begins afresh or from any earlier checkpoint, and goes up or down.
  Forest(uint64_t seed, size_t timelines) : random(seed) {
    for (uint64_t job = 1; job <= timelines; ++job) {
      std::optional<size_t> parent;
      if (!labels.empty() && random() % 8 != 0) parent = random() % labels.size();
      const Label from = parent ? labels[*parent] : Label();
      Timeline timeline = parent ? Timeline::after(from, job, random()) : Timeline::afresh(job, random());
      if (parent && random() % 6 == 0) timeline.follow_choice(job, from.step);
      Odometer odometer(from);
      const uint64_t stride = random() % 2 ? 1 : -1;
      for (uint64_t saves = 1 + random() % 3, count = from.point.count, step = from.step; saves > 0; --saves) {
        odometer.pass(step += stride * (random() % 4));
        labels.push_back(timeline.label(count += 1 + random() % 5, step, odometer.distance()));
        parents.push_back(std::exchange(parent, labels.size() - 1));
      }
    }
  }

  bool descends(size_t later, size_t earlier) const {
    for (auto each = parents[later]; each; each = parents[*each])
      if (*each == earlier) return true;
    return false;
  }

  std::mt19937_64 random;
  std::vector<Label> labels;
  std::vector<std::optional<size_t>> parents;
};

std::vector<Label> line_of(uint64_t job, std::optional<Label> from, std::initializer_list<uint64_t> steps) {
  const Timeline timeline = from ? Timeline::after(*from, job, job) : Timeline::afresh(job, job);
  Odometer odometer(from.value_or(Label()));
  std::vector<Label> labels;
  for (uint64_t count = from ? from->point.count : 0; const uint64_t step : steps)
    odometer.pass(step), labels.push_back(timeline.label(++count, step, odometer.distance()));
  return labels;
}

TEST(Rule, LabelsKnowExactlyTheirAncestors) {
  for (int seed = 0; seed < kForests; ++seed) {
    const Forest forest(seed, 20);
    for (size_t one = 0; one < forest.labels.size(); ++one)
      for (size_t other = 0; other < forest.labels.size(); ++other)
        ASSERT_EQ(is_ancestor(forest.labels[one], forest.labels[other]), forest.descends(other, one)) << seed;
  }
}

TEST(Rule, ADescendantComesFirstEvenIfDistancesWereGuessed) {
  for (int seed = 0; seed < kForests; ++seed) {
    Forest forest(seed, 12);
    for (Label& label : forest.labels) label.distance = seed % 2 ? label.distance : forest.random() % 10;
    const std::vector<size_t> order = choose(forest.labels);
    ASSERT_EQ(order.size(), forest.labels.size());
    for (size_t first = 0; first < order.size(); ++first)
      for (size_t second = first + 1; second < order.size(); ++second)
        ASSERT_FALSE(forest.descends(order[second], order[first])) << seed;
  }
}

TEST(Rule, TheChoiceIsTheSameInWhateverOrderAndPlacesTheyAreFound) {
  for (int seed = 0; seed < kForests; ++seed) {
    Forest forest(seed, 12);
    std::vector<Label>& all = forest.labels;
    const Label best = all[choose(all)[0]];
    for (const Label& other : all) ASSERT_EQ(beats(best, other), other != best) << seed;
    const Wish wish{.job = 99, .has_step = seed % 2 != 0, .step = all[forest.random() % all.size()].step};
    const Label wished = all[choose(all, wish).at(0)];
    std::ranges::shuffle(all, forest.random);
    std::vector<Label> winners;
    for (const auto place : {std::span(all).first(all.size() / 2), std::span(all).subspan(all.size() / 2)})
      if (const std::vector<size_t> order = choose(place, wish); !order.empty()) winners.push_back(place[order[0]]);
    ASSERT_EQ(winners[choose(winners, wish).at(0)], wished) << seed;
  }
}

TEST(Rule, OnlyAncestorsBeforeTheNearestAreSuperseded) {
  for (int seed = 0; seed < kForests; ++seed) {
    Forest forest(seed, 15);
    const size_t latest = forest.random() % forest.labels.size();
    const std::vector<Fate> fates = retain(forest.labels, forest.labels[latest]);
    for (size_t each = 0; each < fates.size(); ++each) {
      const Fate as_ancestor = forest.parents[latest] == each ? Fate::kFallback : Fate::kSuperseded;
      const Fate otherwise = each == latest ? Fate::kLatest : Fate::kOtherBranch;
      ASSERT_EQ(fates[each], forest.descends(latest, each) ? as_ancestor : otherwise) << seed;
    }
  }
}

TEST(Rule, WorkThatIsLeftBehindIsAlwaysNamed) {
  for (int seed = 0; seed < kForests; ++seed) {
    Forest forest(seed, 1 + seed % 4);
    const size_t chosen = forest.random() % forest.labels.size();
    size_t left = 0;
    for (size_t each = 0; each < forest.labels.size(); ++each) left += each != chosen && !forest.descends(chosen, each);
    const std::optional<size_t> named = passed_over(forest.labels, forest.labels[chosen]);
    ASSERT_EQ(named.has_value(), left > 0) << seed;
    ASSERT_TRUE(!named || (*named != chosen && !forest.descends(chosen, *named))) << seed;
  }
}

TEST(Rule, AForgottenAncestorLosesAndStays) {
  std::vector<Label> labels = line_of(1, {}, {5});
  for (uint64_t job = 2; job <= kMostTimelines + 2; ++job) labels.push_back(line_of(job, labels.back(), {5})[0]);
  EXPECT_EQ(labels.back().ancestry.size(), kMostTimelines);
  EXPECT_TRUE(beats(labels.back(), labels[0]));
  EXPECT_EQ(retain(labels, labels.back())[0], Fate::kOtherBranch);
  EXPECT_EQ(retain(labels, labels.back())[1], Fate::kSuperseded);
}

TEST(Rule, TheFurtherBranchWinsWhicheverWayItCounts) {
  EXPECT_TRUE(beats(line_of(1, {}, {60}).back(), line_of(2, {}, {2, 4, 6, 8, 10}).back()));
  EXPECT_TRUE(beats(line_of(1, {}, {1000, 100}).back(), line_of(2, {}, {1000, 990, 980, 970}).back()));
  EXPECT_TRUE(beats(line_of(1, {}, {3, ~uint64_t{4}}).back(), line_of(2, {}, {3, 2, 1, 0}).back()));
}

TEST(Rule, AChosenStepBeatsTheFurtherBranchFromThenOn) {
  std::vector<Label> labels = line_of(1, {}, {40, 60});
  const Wish wish{.job = 2, .has_step = 1, .step = 40};
  EXPECT_EQ(choose(labels, wish), std::vector<size_t>{0});
  Timeline timeline = Timeline::after(labels[0], 2, 2);
  timeline.follow_choice(7, 40);
  labels.push_back(timeline.label(3, 45, 45));
  EXPECT_EQ(choose(labels, wish), (std::vector<size_t>{2, 0}));  // a restart
  EXPECT_EQ(choose(labels)[0], 2u);                              // a later job
  EXPECT_EQ(choose(labels, {.job = 3, .has_step = 1, .step = 40}), (std::vector<size_t>{0, 2}));
  EXPECT_EQ(choose(labels, {.job = 3, .has_step = 1, .step = 60}), std::vector<size_t>{1});
  EXPECT_TRUE(choose(labels, {.job = 3, .has_step = 1, .step = 50}).empty());
  EXPECT_EQ(choose(labels, {.least_choice = 7}), std::vector<size_t>{2});
}

TEST(Rule, ARestartStaysOnTheBranchOfItsJob) {
  const std::vector labels{line_of(1, {}, {60})[0], line_of(2, {}, {10})[0]};
  EXPECT_EQ(choose(labels, {.job = 2}), (std::vector<size_t>{1, 0}));
  EXPECT_EQ(choose(labels, {.job = 3}), (std::vector<size_t>{0, 1}));
}

TEST(Label, SurvivesBothEncodings) {
  EXPECT_EQ(PackedLabel().unpacked(), std::nullopt);
  for (const Label& label : Forest(1, 200).labels) {
    EXPECT_EQ(PackedLabel::of(label).unpacked(), label);
    BlockWriter writer;
    put_label(writer, label);
    const Bytes block = std::move(writer).seal({}, 1);
    ValueReader whole = unseal({}, block).value();
    EXPECT_EQ(get_label(whole), label);
    ValueReader torn(ByteView(block).first(block.size() - 1).subspan(sizeof(BlockHead)));
    EXPECT_EQ(get_label(torn), std::nullopt);
  }
}

}  // namespace
}  // namespace halyard::archive
