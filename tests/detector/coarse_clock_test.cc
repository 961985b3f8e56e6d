// When a virtual machine runs again, its coarse clocks show the time of its pause until the next scheduler tick.
#include <ctime>

#include "detector/detector_job.h"

namespace {

std::atomic<bool> ticks_have_stopped = false;
timespec last_tick;
timespec date_of_last_tick;

}  // namespace

extern "C" int __real_clock_gettime(clockid_t clock, timespec* time);

extern "C" int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  if (!ticks_have_stopped || (clock != CLOCK_MONOTONIC_COARSE && clock != CLOCK_REALTIME_COARSE))
    return __real_clock_gettime(clock, time);
  *time = clock == CLOCK_MONOTONIC_COARSE ? last_tick : date_of_last_tick;
  return 0;
}

namespace halyard {
namespace {

// The listener keeps the detector from running, as the pause would.
TEST(CoarseClock, ThatHasYetToShowAPauseKeepsNoLeaseAlive) {
  DetectorJob job(2, 2);
  job.start_all();
  job[0].told.fencing_takes = 4s;
  clock_gettime(CLOCK_MONOTONIC_COARSE, &last_tick);
  clock_gettime(CLOCK_REALTIME_COARSE, &date_of_last_tick);
  ticks_have_stopped = true;
  job[1].detector.reset();
  while (!job[0].detector->lease_in_question() && job[0].told.record().verdicts.empty())
    std::this_thread::sleep_for(10ms);
  EXPECT_TRUE(job[0].told.record().verdicts.empty()) << "the lease outlasted the pause";
  ticks_have_stopped = false;
}

// A thread that has just seen the lease hold does not read the clocks again at once.
TEST(CoarseClock, ALeaseThatHeldAtTheLastLookIsNotConfirmedOnceItHasRunOut) {
  DetectorJob job(2, 2);
  job.start_all();
  job[0].told.fencing_takes = 4s;
  job[1].detector.reset();
  const FailureDetector& detector = *job[0].detector;
  while (detector.confirm_lease() && job[0].told.record().verdicts.empty()) {
    ASSERT_FALSE(detector.lease_in_question() && detector.confirm_lease() && detector.lease_in_question());
    std::this_thread::sleep_for(10ms);
  }
}

}  // namespace
}  // namespace halyard
