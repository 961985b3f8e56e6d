#include "memory/segment.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "agent/local_peer.h"
#include "memory/guard_table.h"

namespace halyard {
namespace {

using SleepState = WaitQueue::SleepState;

class SharedSegment : public testing::Test {
 protected:
  static std::byte& first_byte(const Segment& segment) { return segment.region(Address::kHeap)[0]; }

  // A process that is inside its writer guard, and stays there.
  pid_t stuck_writer(Identity identity) {
    const pid_t child = fork();
    if (child == 0) alarm(60), pause(), _exit(0);
    EXPECT_EQ(theirs.writer_guard(*guard_table.admit(identity, child)).enter(), WriterGuard::Entry::kByFlag);
    return child;
  }

  Fd file = Segment::make_file({.heap = 1 * kMiB});
  Segment own{file};
  Segment theirs{file};
  GuardTable guard_table{own, file};
};

TEST_F(SharedSegment, CanBeDetachedUnderAThreadThatIsWritingToIt) {
  std::byte& written = theirs.region(Address::kArena)[0];  // the thread sanitizer follows only the ends of a mapping
  std::atomic<bool> detached = false;
  std::jthread writer([&] {
    for (bool last = false; !last;) {
      last = detached.load(std::memory_order_relaxed);  // a real writer is not ordered after it either
      written = last ? std::byte{2} : std::byte{1};
    }
  });
  theirs.detach();
  detached.store(true, std::memory_order_relaxed);
  writer.join();
  EXPECT_EQ(written, std::byte{2});
  EXPECT_NE(own.region(Address::kArena)[0], std::byte{2});
}

TEST_F(SharedSegment, CanBeReleasedWithItsGuardStillClosedAndItsOwnerUnharmed) {
  first_byte(own) = std::byte{1};
  theirs.writer_guard(7).close();
  theirs.detach();
  theirs.release(7);
  EXPECT_FALSE(theirs.writer_guard(7).is_open());
  theirs.writer_guard(8).close();
  EXPECT_TRUE(own.writer_guard(8).is_open());
  EXPECT_EQ(first_byte(own), std::byte{1});
}

TEST_F(SharedSegment, ClosesAFailedWritersGuardAndAdmitsOnlyLaterIncarnations) {
  const uint32_t failed = *guard_table.admit({1, 0}, getpid());
  const uint32_t other = *guard_table.admit({2, 0}, getpid());
  EXPECT_EQ(guard_table.admit({1, 0}, getpid()), failed);
  guard_table.revoke({1, 1});
  EXPECT_FALSE(theirs.writer_guard(failed).is_open());
  EXPECT_TRUE(theirs.writer_guard(other).is_open());
  EXPECT_FALSE(guard_table.admit({1, 0}, getpid()));
  EXPECT_FALSE(guard_table.admit({1, 1}, getpid()));
  EXPECT_TRUE(theirs.writer_guard(*guard_table.admit({1, 2}, getpid())).is_open());
}

TEST_F(SharedSegment, KeepsAGuardOccupiedUntilTheLastThreadHasLeftInEitherOrder) {
  WriterGuard& writer_guard = theirs.writer_guard(0);
  for (const int first : {0, 1}) {
    const std::array places{writer_guard.enter(), writer_guard.enter()};
    writer_guard.leave(places[first]);
    EXPECT_TRUE(own.writer_guard(0).occupied());
    writer_guard.leave(places[1 - first]);
    EXPECT_FALSE(own.writer_guard(0).occupied());
  }
}

TEST_F(SharedSegment, KillsAFailedWriterThatStaysInsideItsGuard) {
  const pid_t writer = stuck_writer({1, 0});
  guard_table.revoke({1, 0});
  int status = 0;
  waitpid(writer, &status, 0);
  EXPECT_EQ(WTERMSIG(status), SIGKILL);
}

TEST_F(SharedSegment, IsMadePrivateWithItsContentsByAnOwnerThatMayNotKill) {
  const pid_t writer = stuck_writer({1, 0});
  first_byte(theirs) = std::byte{1};
  guard_table.revoke_all();
  first_byte(theirs) = std::byte{2};
  EXPECT_EQ(first_byte(own), std::byte{1});
  EXPECT_FALSE(guard_table.admit({5, 0}, getpid()));
  EXPECT_EQ(waitpid(writer, nullptr, WNOHANG), 0);
  kill(writer, SIGKILL);
  waitpid(writer, nullptr, 0);
}

TEST_F(SharedSegment, TakesNoStoreThroughAPointerOfTheProcessThatAnEvictedOwnerNames) {
  theirs.writer_guard(*guard_table.admit({1, 0}, getpid())).note_pointer();
  guard_table.revoke_all(Identity{1, 0});
  first_byte(theirs) = std::byte{1};
  EXPECT_EQ(first_byte(own), std::byte{0});
}

// No process has that id, so none is killed. One after another, these writers would take 5 s.
TEST_F(SharedSegment, WaitsOnlyOnceForManyWritersThatKeepTheirPointers) {
  constexpr Rank kWriters = 500;
  for (Rank rank = 0; rank < kWriters; ++rank)
    theirs.writer_guard(*guard_table.admit({rank, 0}, INT32_MAX)).note_pointer();
  const Time began = now();
  for (Rank rank = 0; rank < kWriters; ++rank) guard_table.close({rank, 0});
  for (Rank rank = 0; rank < kWriters; ++rank) guard_table.revoke({rank, 0});
  EXPECT_LT(now() - began, 3s);
}

TEST_F(SharedSegment, CannotBeShrunkByASharer) { EXPECT_NE(ftruncate(file.get(), 0), 0); }

TEST_F(SharedSegment, ShowsAWriterWhatASleeperWaitsForAndWakesItOnce) {
  const WakeCondition interest{WakeCondition::Kind::kWord, Address(0, 8), {nullptr, 6, HALYARD_GE, HALYARD_WORD_I32}};
  {
    const WaitQueue::Entry rest(own.wait_queue(), interest, SleepState::kPolling);
    EXPECT_FALSE(theirs.wait_queue().wake([](const WakeCondition&) { return false; }));
    const auto same = [](const WakeCondition& seen) {
      return seen.address.offset() == 8 && seen.condition.value == 6 && seen.condition.compare == HALYARD_GE &&
             seen.condition.type == HALYARD_WORD_I32;
    };
    EXPECT_TRUE(theirs.wait_queue().wake(same));
    EXPECT_FALSE(theirs.wait_queue().wake(same));
    EXPECT_TRUE(own.wait_queue().wake_all()) << "the writer may have died before it rang";
  }
  EXPECT_FALSE(theirs.wait_queue().any());
}

TEST_F(SharedSegment, OnceExposedMakesTimedSleepsThatGrowWithTheWait) {
  const WaitQueue::Entry rest(own.wait_queue(), {}, SleepState::kOnFutex);
  EXPECT_EQ(rest.sleep_limit(0s), 50ms) << "another thread may store to the word";
  theirs.wait_queue().expose();
  EXPECT_EQ(rest.sleep_limit(10ms), 500us);
  EXPECT_EQ(rest.sleep_limit(320ms), 10ms);
  EXPECT_EQ(rest.sleep_limit(1h), 50ms);
}

TEST_F(SharedSegment, MakesTimedSleepsOnTheLibrarysWordsForARevokedWriterButNotForAPointer) {
  const WaitQueue::Entry rest(own.wait_queue(), {.is_librarys = true}, SleepState::kOnFutex);
  theirs.wait_queue().expose();
  EXPECT_FALSE(rest.sleep_limit(0s));
  guard_table.admit({1, 0}, getpid());
  guard_table.revoke({1, 0}, false);
  EXPECT_TRUE(rest.sleep_limit(0s));
}

// The writer could mark a later sleeper as woken, and die before it has woken it.
TEST_F(SharedSegment, MakesTimedSleepsOnceARevokedWriterMayStillRun) {
  const WaitQueue::Entry rest(own.wait_queue(), {}, SleepState::kOnFutex);
  guard_table.admit({1, 0}, getpid());
  guard_table.admit({2, 0}, getpid());
  guard_table.revoke({1, 0}, true);
  EXPECT_EQ(rest.sleep_limit(0s), 50ms);
  guard_table.revoke({2, 0}, false);
  EXPECT_EQ(rest.sleep_limit(0s), 500us);
}

// No verdict would follow to wake a sleeper that it had marked, if it died before the system call.
TEST_F(SharedSegment, HasNoSleeperMarkedAsWokenByARevokedWriter) {
  const MappingHandle handle;
  const Doorbell doorbell(Secret("secret"), getpid());
  const auto is_left_asleep_by = [&](const LocalPeer& writer) {
    const WaitQueue::Entry rest(own.wait_queue(), {}, SleepState::kPolling);
    writer.wake(doorbell, true);
    return own.wait_queue().wake([](const WakeCondition&) { return true; });
  };
  const LocalPeer writer({0, 0}, file, *guard_table.admit({1, 0}, getpid()), getpid(), handle);
  EXPECT_FALSE(is_left_asleep_by(writer));
  guard_table.revoke({1, 0}, false);
  EXPECT_TRUE(is_left_asleep_by(writer));
}

TEST_F(SharedSegment, DoesNotLetAThreadSleepThroughAWakeUpThatCameJustBefore) {
  WaitQueue::Entry rest(own.wait_queue(), {}, SleepState::kOnFutex);
  EXPECT_FALSE(theirs.wait_queue().wake([](const WakeCondition&) { return true; }));
  const Time deadline = now() + 60s;
  rest.sleep_on_futex(deadline);
  EXPECT_LT(now(), deadline);
}

}  // namespace
}  // namespace halyard
