// A member dies while long data is on its way round the ring, or once its group has changed to the butterfly.
#include <sys/mman.h>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

constexpr int kVictim = 2;

// The survivors give their buffers back to the kernel at once, so the library would crash if it used them again.
TEST(Unreplaced, AReductionThatLosesAMemberHalfWayFailsAndLetsGoOfItsBuffers) {
  join();
  constexpr size_t kBytes = size_t{16} << 20;
  auto* memory =
      static_cast<char*>(mmap(nullptr, 2 * kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  const halyard_combine die_half_way = [](void*, const void*, size_t, void* pieces) {
    if (++*static_cast<int*>(pieces) == 20 && my_rank() == kVictim) crash();
  };
  int pieces = 0;
  EXPECT_STATUS(halyard_allreduce_with(HALYARD_WORLD, memory, memory + kBytes, kBytes, 1, die_half_way, &pieces),
                HALYARD_PEER_FAILED);
  ASSERT_EQ(mprotect(memory, 2 * kBytes, PROT_NONE), 0);
  EXPECT_STATUS(halyard_sync(HALYARD_WORLD), HALYARD_PEER_FAILED);
  EXPECT_STATUS(halyard_finalize(), HALYARD_PEER_FAILED);
}

// Rank 1 is no partner of the victim's, and a survivor may be told while it is still in the victim's last call.
TEST(Unreplaced, AButterflyThatLosesAMemberFailsAtEveryOther) {
  join();
  constexpr int kCalls = 300;
  halyard_status status = HALYARD_OK;
  int calls = 0;
  for (; status == HALYARD_OK; ++calls) {
    if (calls == kCalls && my_rank() == kVictim) crash();
    int32_t sum = calls;
    status = halyard_allreduce(HALYARD_WORLD, &sum, &sum, 1, HALYARD_INT32, HALYARD_SUM);
    EXPECT_EQ(sum, status == HALYARD_OK ? calls * job_size() : calls);
  }
  EXPECT_STATUS(status, HALYARD_PEER_FAILED);
  EXPECT_THAT(calls, testing::AnyOf(kCalls, kCalls + 1));
  EXPECT_STATUS(halyard_finalize(), HALYARD_PEER_FAILED);
}

}  // namespace
}  // namespace halyard::test
