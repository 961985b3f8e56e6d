// Ranks 2 and 3 are a group, and have used rank 0, which is not in it. Rank 0 dies, in a job without restarts.
#include <functional>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

constexpr int kOutsider = 0;

void outlive_the_outsider(const std::function<void(uint64_t*)>& use, const std::function<void(halyard_group)>& go_on) {
  join();
  auto* word = allocate<uint64_t>();
  const halyard_group pair = make_group({my_rank() & ~1, my_rank() | 1});
  ASSERT_OK(halyard_sync(HALYARD_WORLD));
  use(word);
  halyard_sync(HALYARD_WORLD);
  if (my_rank() == kOutsider) crash();
  expect_blame(halyard_wait(word, HALYARD_EQ, UINT64_MAX, nullptr, nullptr), kOutsider);
  if (my_rank() >= 2) go_on(pair), halyard_sync(pair);
  EXPECT_STATUS(halyard_finalize(), HALYARD_PEER_FAILED);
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

TEST(Outsider, FailsEveryThreadsQuietsButNoBarrierOfTheOthers) {
  outlive_the_outsider(signal_the_outsider, [](halyard_group pair) {
    std::jthread([] { expect_blame(halyard_quiet(kDefault), kOutsider); }).join();
    expect_blame(halyard_quiet(kDefault), kOutsider);
    EXPECT_OK(halyard_barrier(pair));
    expect_blame(halyard_quiet(kDefault), kOutsider);
  });
}

TEST(Outsider, FailsAQuietAfterACallThatItFailed) {
  uint64_t* remote = nullptr;
  const auto go_on = [&](halyard_group pair) {
    for (int turn = 0; turn < 2; ++turn) {
      uint64_t value = 0;
      expect_blame(halyard_get(kDefault, &value, remote, sizeof value, kOutsider), kOutsider);
      expect_blame(halyard_quiet(kDefault), kOutsider);
      EXPECT_OK(halyard_barrier(pair));
    }
  };
  outlive_the_outsider([&](uint64_t* word) { remote = word; }, go_on);
}

}  // namespace
}  // namespace halyard::test
