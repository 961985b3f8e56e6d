#include "memory/segment.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "memory/gatehouse.h"

namespace halyard {
namespace {

using Posture = Sleepers::Posture;

class SharedSegment : public testing::Test {
 protected:
  static std::byte& first_byte(const Segment& segment) { return segment.region(Address::kHeap)[0]; }

  // A process that is inside its gate, and stays there.
  pid_t stuck_writer(Identity identity) {
    const pid_t child = fork();
    if (child == 0) alarm(60), pause(), _exit(0);
    EXPECT_EQ(theirs.gate(*gatehouse.admit(identity, child)).enter(), Gate::Place::kSeat);
    return child;
  }

  Fd file = Segment::make_file(1 * kMiB);
  Segment own{file};
  Segment theirs{file};
  Gatehouse gatehouse{own, file};
};

TEST_F(SharedSegment, CanBeAbandonedUnderAThreadThatIsWritingToIt) {
  std::byte& written = theirs.region(Address::kArena)[0];  // the thread sanitizer follows only the ends of a mapping
  std::atomic<bool> abandoned = false;
  std::jthread writer([&] {
    for (bool last = false; !last;) {
      last = abandoned.load(std::memory_order_relaxed);  // a real writer is not ordered after it either
      written = last ? std::byte{2} : std::byte{1};
    }
  });
  theirs.abandon();
  abandoned.store(true, std::memory_order_relaxed);
  writer.join();
  EXPECT_EQ(written, std::byte{2});
  EXPECT_NE(own.region(Address::kArena)[0], std::byte{2});
}

TEST_F(SharedSegment, CanBeReleasedWithItsGateStillClosedAndItsOwnerUnharmed) {
  first_byte(own) = std::byte{1};
  theirs.gate(7).close();
  theirs.abandon();
  theirs.release(7);
  EXPECT_FALSE(theirs.gate(7).is_open());
  theirs.gate(8).close();
  EXPECT_TRUE(own.gate(8).is_open());
  EXPECT_EQ(first_byte(own), std::byte{1});
}

TEST_F(SharedSegment, ClosesAFailedWritersGateAndAdmitsOnlyLaterIncarnations) {
  const uint32_t failed = *gatehouse.admit({1, 0}, getpid());
  const uint32_t other = *gatehouse.admit({2, 0}, getpid());
  EXPECT_EQ(gatehouse.admit({1, 0}, getpid()), failed);
  gatehouse.shut_out({1, 1});
  EXPECT_FALSE(theirs.gate(failed).is_open());
  EXPECT_TRUE(theirs.gate(other).is_open());
  EXPECT_FALSE(gatehouse.admit({1, 0}, getpid()));
  EXPECT_FALSE(gatehouse.admit({1, 1}, getpid()));
  EXPECT_TRUE(theirs.gate(*gatehouse.admit({1, 2}, getpid())).is_open());
}

TEST_F(SharedSegment, KeepsAGateOccupiedUntilTheLastThreadHasLeftInEitherOrder) {
  Gate& gate = theirs.gate(0);
  for (const int first : {0, 1}) {
    const std::array places{gate.enter(), gate.enter()};
    gate.leave(places[first]);
    EXPECT_TRUE(own.gate(0).occupied());
    gate.leave(places[1 - first]);
    EXPECT_FALSE(own.gate(0).occupied());
  }
}

TEST_F(SharedSegment, KillsAFailedWriterThatStaysInsideItsGate) {
  const pid_t writer = stuck_writer({1, 0});
  gatehouse.shut_out({1, 0});
  int status = 0;
  waitpid(writer, &status, 0);
  EXPECT_EQ(WTERMSIG(status), SIGKILL);
}

TEST_F(SharedSegment, IsWithdrawnWithItsContentsByAnOwnerThatMayNotKill) {
  const pid_t writer = stuck_writer({1, 0});
  first_byte(theirs) = std::byte{1};
  gatehouse.shut_out_everyone();
  first_byte(theirs) = std::byte{2};
  EXPECT_EQ(first_byte(own), std::byte{1});
  EXPECT_FALSE(gatehouse.admit({5, 0}, getpid()));
  EXPECT_EQ(waitpid(writer, nullptr, WNOHANG), 0);
  kill(writer, SIGKILL);
  waitpid(writer, nullptr, 0);
}

TEST_F(SharedSegment, CannotBeShrunkByASharer) { EXPECT_NE(ftruncate(file.get(), 0), 0); }

TEST_F(SharedSegment, ShowsAWriterWhatASleeperWaitsForAndWakesItOnce) {
  const Interest interest{Interest::Kind::kWord, Address(0, 8), {nullptr, 6, HALYARD_GE, HALYARD_WORD_I32}};
  {
    const Sleepers::Rest rest(own.sleepers(), interest, Posture::kPolling);
    EXPECT_FALSE(theirs.sleepers().wake([](const Interest&) { return false; }));
    const auto same = [](const Interest& seen) {
      return seen.address.offset() == 8 && seen.condition.value == 6 && seen.condition.compare == HALYARD_GE &&
             seen.condition.type == HALYARD_WORD_I32;
    };
    EXPECT_TRUE(theirs.sleepers().wake(same));
    EXPECT_FALSE(theirs.sleepers().wake(same));
    EXPECT_TRUE(own.sleepers().rouse()) << "the writer may have died before it rang";
  }
  EXPECT_FALSE(theirs.sleepers().any());
}

TEST_F(SharedSegment, OnceExposedMakesNapsThatGrowWithTheWait) {
  const Sleepers::Rest rest(own.sleepers(), {}, Posture::kOnFutex);
  EXPECT_FALSE(rest.nap(0s));
  theirs.sleepers().expose();
  EXPECT_EQ(rest.nap(10ms), 500us);
  EXPECT_EQ(rest.nap(320ms), 10ms);
  EXPECT_EQ(rest.nap(1h), 50ms);
}

TEST_F(SharedSegment, DoesNotLetAThreadSleepThroughAWakeUpThatCameJustBefore) {
  Sleepers::Rest rest(own.sleepers(), {}, Posture::kOnFutex);
  EXPECT_FALSE(theirs.sleepers().wake([](const Interest&) { return true; }));
  const Time deadline = now() + 60s;
  rest.sleep_on_futex(deadline);
  EXPECT_LT(now(), deadline);
}

}  // namespace
}  // namespace halyard
