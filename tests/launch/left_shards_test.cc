#include "launcher/left_shards.h"

#include <gtest/gtest.h>

namespace halyard::launcher {
namespace {

// A launcher on one host, which so sends nothing.
class LeftParts : public testing::Test, rendezvous::Rendezvous::Listener {
 protected:
  static LeftPart part(Incarnation incarnation, uint64_t generation, uint32_t twin = 0) {
    return {.object = 7, .rank = 0, .incarnation = incarnation, .generation = generation, .twin = twin};
  }
  void leave(const LeftPart& left) { shards.keep(left, make_memory_file("part", 1)); }
  std::vector<LeftPart> kept() const {
    std::vector<LeftPart> parts;
    for (const OfferedPart& offer : shards.list(part(0, 0))) parts.push_back(offer.part);
    return parts;
  }

  JobOptions options;
  Settings settings;
  Self self{options, settings, 100, 0};
  Loop loop;
  rendezvous::Rendezvous rendezvous{loop, self, *this};
  LeftShards shards{loop, self, rendezvous, [](const LeftPart&) {}};

 private:
  void on_begin(const IpAddress&, bool) override {}
  void on_gathered(rendezvous::Topic, ByteView) override {}
  void on_absence() override {}
  void on_relayed(JobId, const Verdict&, Identity) override {}
  void on_founder(const rendezvous::Founder&) override {}
  void on_given_up(std::span<const Rank>) override {}
  void on_finalized(JobId) override {}
  void on_ending(const Ending&) override {}
  void on_all_heard() override {}
  void on_hosts_lost() override {}
  void on_remark(std::string_view) override {}
};

TEST_F(LeftParts, AreAtMostTheTwoNewestGenerationsOfAnObject) {
  for (Incarnation incarnation = 0; incarnation < 10; ++incarnation) leave(part(incarnation, incarnation + 1));
  EXPECT_EQ(kept(), (std::vector{part(8, 9), part(9, 10)}));
}

TEST_F(LeftParts, AreKeptOnceThoughEachReplacementLeavesTheSameGeneration) {
  for (Incarnation incarnation = 0; incarnation < 10; ++incarnation) leave(part(incarnation, 1));
  EXPECT_EQ(kept(), std::vector{part(9, 1)});
}

TEST_F(LeftParts, GoWhenAReplacementHasSavedThatObjectAndNotItsTwin) {
  leave(part(0, 1));
  leave(part(0, 2, 1));
  shards.note_taken_over(part(1, 3));
  EXPECT_EQ(kept(), std::vector{part(0, 2, 1)});
  shards.note_taken_over(part(1, 4, 1));
  EXPECT_TRUE(shards.empty());
}

TEST_F(LeftParts, PassOnlyOverLaterProcessesOfTheirRankAndJobThatAreAllKnownToHaveSavedNothing) {
  leave(part(0, 1));
  shards.note_saved_nothing({.job = 0, .rank = 0, .incarnation = 2});
  shards.note_saved_nothing({.job = 0, .rank = 1, .incarnation = 1});
  shards.note_saved_nothing({.job = 1, .rank = 0, .incarnation = 1});
  EXPECT_EQ(kept(), std::vector{part(0, 1)});
  shards.note_saved_nothing({.job = 0, .rank = 0, .incarnation = 1});
  EXPECT_EQ(kept(), std::vector{part(2, 1)});
}

}  // namespace
}  // namespace halyard::launcher
