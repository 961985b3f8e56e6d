// Ranks 2 and 3 are a group, and have used rank 0, which is not in it. Rank 0 dies, and only its own group recovers.
#include <functional>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

constexpr int kOutsider = 0;

void outlive_the_outsider(const std::function<void(uint64_t*)>& use, const std::function<void(halyard_group)>& go_on) {
  const halyard_init_options resilient{.size = sizeof resilient, .set_up_despite_failure = 1};
  const uint32_t incarnation = join(&resilient);
  auto* word = allocate<uint64_t>();
  const halyard_group pair = make_group({my_rank() & ~1, my_rank() | 1});
  if (incarnation == 0) {
    ASSERT_OK(halyard_sync(HALYARD_WORLD));
    use(word);
    halyard_sync(HALYARD_WORLD);
    if (my_rank() == kOutsider) crash();
    expect_blame(halyard_wait(word, HALYARD_EQ, UINT64_MAX, nullptr, nullptr), kOutsider);
  }
  if (my_rank() < 2)
    EXPECT_OK(recover(pair));
  else
    go_on(pair);
  EXPECT_OK(halyard_finalize());
}

void expect_a_good_quiet(halyard_group) { EXPECT_OK(halyard_quiet(kDefault)); }
void signal_the_outsider(uint64_t* word) { signal_to(kOutsider, word); }

TEST(Outsider, FailsNoQuietAfterBlockingCallsThatReturned) {
  const auto read = [](uint64_t* word) {
    uint64_t value = 0;
    EXPECT_OK(halyard_get(kDefault, &value, word, sizeof value, kOutsider));
    EXPECT_OK(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, word, sizeof value, 1, 0, &value, kOutsider));
  };
  outlive_the_outsider(read, expect_a_good_quiet);
}

TEST(Outsider, FailsNoQuietAfterABarrier) {
  const auto write = [](uint64_t* word) {
    signal_the_outsider(word);
    EXPECT_OK(halyard_barrier(HALYARD_WORLD));
  };
  outlive_the_outsider(write, expect_a_good_quiet);
}

TEST(Outsider, FailsQuietsUntilTheThreadHasBeenToldAndHasRecovered) {
  outlive_the_outsider(signal_the_outsider, [](halyard_group pair) {
    EXPECT_OK(recover(pair));
    expect_blame(halyard_quiet(kDefault), kOutsider);
    expect_blame(halyard_quiet(kDefault), kOutsider);
    EXPECT_OK(recover(pair));
    EXPECT_OK(halyard_quiet(kDefault));
  });
}

TEST(Outsider, StillFailsTheQuietOfAThreadThatWasNotTold) {
  outlive_the_outsider(signal_the_outsider, [](halyard_group pair) {
    std::jthread([&] {
      expect_blame(halyard_quiet(kDefault), kOutsider);
      EXPECT_OK(recover(pair));
      EXPECT_OK(halyard_quiet(kDefault));
    }).join();
    expect_blame(halyard_quiet(kDefault), kOutsider);
  });
}

TEST(Outsider, FailsNoLaterWorkerOnceOneWasToldAndAnotherThreadHasRecovered) {
  outlive_the_outsider(signal_the_outsider, [](halyard_group pair) {
    std::jthread([] { expect_blame(halyard_quiet(kDefault), kOutsider); }).join();
    EXPECT_OK(recover(pair));
    std::jthread(expect_a_good_quiet, pair).join();
  });
}

TEST(Outsider, FailsAQuietAfterACallThatItFailed) {
  uint64_t* remote = nullptr;
  const auto go_on = [&](halyard_group pair) {
    for (int turn = 0; turn < 2; ++turn) {
      uint64_t value = 0;
      expect_blame(halyard_get(kDefault, &value, remote, sizeof value, kOutsider), kOutsider);
      expect_blame(halyard_quiet(kDefault), kOutsider);
      EXPECT_OK(recover(pair));
    }
  };
  outlive_the_outsider([&](uint64_t* word) { remote = word; }, go_on);
}

// Rank 0 is replaced and the world recovers. Then rank 3 is replaced, and only `own_group` recovers.
void follow_the_outsiders_replacement(const std::vector<int>& own_group) {
  const halyard_init_options resilient{.size = sizeof resilient, .set_up_despite_failure = 1};
  const uint32_t incarnation = join(&resilient);
  auto* word = allocate<uint64_t>();
  const bool is_member = std::ranges::count(own_group, my_rank()) > 0;
  const halyard_group own = is_member ? make_group(own_group) : nullptr;
  if (incarnation == 0) lose(kOutsider, HALYARD_WORLD);
  if (incarnation == 0 || my_rank() == kOutsider) {
    ASSERT_OK(recover(HALYARD_WORLD));
    lose(3, HALYARD_WORLD);
  }
  if (is_member) {
    ASSERT_OK(recover(own));
    uint64_t value = 1;
    EXPECT_OK(halyard_get(kDefault, &value, word, sizeof value, kOutsider)) << "the outsider is out of reach";
    EXPECT_EQ(value, 0U);
    EXPECT_OK(halyard_quiet(kDefault));
  }
  EXPECT_OK(halyard_finalize());
}

TEST(Outsider, ThatWasReplacedEarlierIsReachedByAReplacement) { follow_the_outsiders_replacement({2, 3}); }
TEST(Outsider, ThatWasReplacedEarlierIsReachedByAGroupWithNoSurvivor) { follow_the_outsiders_replacement({3}); }

}  // namespace
}  // namespace halyard::test
