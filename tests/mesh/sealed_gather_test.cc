#include "bootstrap/sealed_gather.h"

#include <gtest/gtest.h>

namespace halyard {
namespace {

// Of a job of one, whose launcher may change what it carries.
struct Carrier final : Allgather {
  Rank rank() const override { return 0; }
  Rank size() const override { return 1; }
  void gather(ByteView mine, ByteSpan all, Time /*deadline*/) override {
    carried.assign(mine.begin(), mine.end());
    copy_bytes(mine, all);
    change(all);
  }

  std::function<void(ByteSpan)> change = [](ByteSpan) {};
  Bytes carried;
};

constexpr uint64_t kGathered = 0x1122334455667788;

uint64_t gather_through(Carrier& carrier, SealedGather&& rounds = {}) {
  return rounds.gather(carrier, Secret("ours"), kGathered, kNever).at(0);
}

TEST(SealedGathers, ShowNothingAndSurviveAnyOneFlipButNotOneInEachCopy) {
  Carrier carrier;
  ASSERT_EQ(gather_through(carrier), kGathered);
  EXPECT_TRUE(std::ranges::search(carrier.carried, bytes_of(kGathered)).empty());
  for (size_t bit = 0, bytes = carrier.carried.size(); bit < 8 * bytes; ++bit) {
    const auto mask = static_cast<std::byte>(1 << bit % 8);
    carrier.change = [&](ByteSpan all) { all[bit / 8] ^= mask; };
    ASSERT_EQ(gather_through(carrier), kGathered);
    carrier.change = [&](ByteSpan all) { all[bit / 8] ^= mask, all[(bit / 8 + bytes / 2) % bytes] ^= mask; };
    ASSERT_THROW(gather_through(carrier), Error);
  }
}

TEST(SealedGathers, TakeNoItemOfAnEarlierRoundOrJob) {
  Carrier carrier;
  SealedGather rounds;
  rounds.gather(carrier, Secret("ours"), kGathered, kNever);
  carrier.change = [earlier = carrier.carried](ByteSpan all) { copy_bytes(earlier, all); };
  EXPECT_THROW(gather_through(carrier, std::move(rounds)), Error);
  EXPECT_THROW(SealedGather().gather(carrier, Secret("ours"), kGathered + 1, kNever), Error);
}

}  // namespace
}  // namespace halyard
