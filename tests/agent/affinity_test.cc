#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "agent/forked_job.h"

namespace {
std::atomic<int> affinities_set;
}

// It takes the place of the C library's, for the library too.
extern "C" [[gnu::visibility("default")]] int sched_setaffinity(pid_t thread, size_t bytes,
                                                                const cpu_set_t* cores) noexcept {
  ++affinities_set;
  return static_cast<int>(syscall(SYS_sched_setaffinity, thread, bytes, cores));
}

namespace halyard::test {
namespace {

// A mask that the library saved and restored could undo a change that somebody made in between.
TEST(Waiting, NeverSetsAnAffinity) {
  cpu_set_t cores;
  ASSERT_EQ(sched_getaffinity(0, sizeof cores, &cores), 0);
  if (CPU_COUNT(&cores) < 2) GTEST_SKIP() << "it needs two cores";
  for (int core = 0; CPU_COUNT(&cores) > 2; ++core) CPU_CLR(core, &cores);
  ForkedJob job(2, kShm.settings);
  const auto body = [&](int) {
    for (int round = 0; round < 200; ++round) ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    EXPECT_EQ(affinities_set.load(), 0);
  };
  job.run(body, [&](int) {
    ASSERT_EQ(sched_setaffinity(0, sizeof cores, &cores), 0);
    affinities_set = 0;
  });
}

}  // namespace
}  // namespace halyard::test
