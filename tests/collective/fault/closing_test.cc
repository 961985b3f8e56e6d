#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

// Each pair reduces in a group of its own, and the last rank crashes. The first of a pair to hear of that is slow to
// rejoin, and its partner, asleep in the ring, must not wait for it.
TEST(Restart, WakesACallThatSleepsInAGroupWhichHasLostNobody) {
  if (join(&kWillRejoin) == 0) {
    const bool is_victim = my_rank() == job_size() - 1;
    const halyard_group pair = is_victim ? nullptr : make_group({my_rank() & ~1, my_rank() | 1});
    halyard_status status = halyard_sync(HALYARD_WORLD);
    if (is_victim) std::this_thread::sleep_for(300ms), crash();
    for (std::vector<double> values(1 << 20); status == HALYARD_OK;) {
      const auto began = std::chrono::steady_clock::now();
      status = halyard_allreduce(pair, values.data(), values.data(), values.size(), HALYARD_DOUBLE, HALYARD_SUM);
      EXPECT_LT(std::chrono::steady_clock::now() - began, 6s);
    }
    std::this_thread::sleep_for(8s);
    ASSERT_OK(halyard_rejoin());
  }
  EXPECT_OK(halyard_finalize());
}

}  // namespace
}  // namespace halyard::test
