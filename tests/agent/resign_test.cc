#include <thread>

#include "forked_job.h"

namespace halyard::test {
namespace {

TEST(Resign, FailsABlockedCallHereAndTellsTheOthers) {
  for (const Route& route : {kShm, kTcp}) {
    ForkedJob job(2, route.settings);
    job.start([&](int rank) {
      void* word = nullptr;
      ASSERT_OK(halyard_alloc(sizeof(uint64_t), 0, &word));
      job.next_stage();
      job.await_stage(2);
      std::jthread resigning;
      if (rank == 0) resigning = std::jthread([] { EXPECT_STATUS(halyard_resign(), HALYARD_OK); });
      EXPECT_STATUS(halyard_wait(static_cast<uint64_t*>(word), HALYARD_EQ, 1, nullptr, nullptr), HALYARD_PEER_FAILED);
      EXPECT_EQ(halyard_last_error()->rank, 0);
      int out = -1;
      ASSERT_OK(halyard_is_out(&out));
      EXPECT_EQ(out, rank == 0);
      job.next_stage();
      job.await_stage(4);  // so it is not rank 0's exit that rank 1 has noticed
    });
    job.expect_all_to_succeed();
  }
}

}  // namespace
}  // namespace halyard::test
