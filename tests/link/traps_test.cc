// Races that could make a link break the contract, each staged by hand. The contract checker does most of the
// asserting: it throws at the first write that breaks a promise. The races that need real processes are in tests/agent.
#include <gtest/gtest.h>

#include "link/world.h"

namespace halyard::sim {
namespace {

constexpr StreamId kStream = kFirstContextStream;
constexpr Intent kStrip{.bytes = 64 * kKiB, .width = 8};
constexpr Intent kSmallPut{.bytes = 100, .width = 8};
constexpr PathModel kLossy{.jitter = 1ns};

class Trap : public testing::Test {
 protected:
  explicit Trap(Sequence first = 0) : world(1, first) {}

  bool eventually(FunctionRef<bool()> done) { return world.run(done, world.now + 60s); }
  bool signalled(const Record& record) {
    return eventually([&] { return record.updated; });
  }
  bool quiet(Process& process) {
    const OperationId end = process.begin_quiet(kStream);
    return eventually([&] { return process.complete_before(kStream, end); });
  }
  void stall(PathId path) { world.pipe(path, 0).stalled_until = kNever; }
  void wake(PathId path) { world.pipe(path, 0).stalled_until = {}; }
  // Lets the first `bytes` of the sender's traffic arrive, and no more.
  void stall_after(PathId path, size_t bytes) {
    world.now += 1ms;
    receiver.read(path, bytes, true);
    stall(path);
  }

  void TearDown() override { world.checker.check_untouched(); }

  World world;
  Process& sender = world.side(0);
  Process& receiver = world.side(1);
};

TEST_F(Trap, ALateDuplicateLeavesAReusedBufferAlone) {
  const PathId slow = world.open({}, 0);
  world.open({}, 1);
  stall(slow);
  const Record& first = sender.issue(kStream, 0, kStrip);
  ASSERT_TRUE(signalled(first));
  const Record& second = sender.issue(kStream, 0, kStrip);
  ASSERT_EQ(second.place, first.place);
  wake(slow);
  ASSERT_TRUE(quiet(sender));
  world.run_for(1s);
  EXPECT_GT(receiver.counters().duplicates.get(), 0U);
}

TEST_F(Trap, TheRestOfAHalfReadFragmentGoesNowhereOnceItsCopyIsComplete) {
  const PathId slow = world.open({}, 0);
  world.open({}, 1);
  const Record& put = sender.issue(kStream, 0, kStrip);
  stall_after(slow, 20'003);
  ASSERT_NE(put.place[0], std::byte{0});
  ASSERT_TRUE(signalled(put));
  wake(slow);
  receiver.read(slow, 10'000, true);
  receiver.read(slow, 10'000, false);
  ASSERT_TRUE(quiet(sender));
}

TEST_F(Trap, TheRestOfAHalfReadReplyGoesNowhereOnceItHasBeenCancelled) {
  const PathId path = world.open({}, 0);
  const Record& get = receiver.issue(kStream, 0, {.kind = Intent::Kind::kGet, .bytes = 64 * kKiB, .misalignment = 3});
  ASSERT_TRUE(eventually([&] { return sender.link().in_flight(); }));
  stall_after(path, 20'003);
  ASSERT_NE(get.place[0], std::byte{0});
  SourceCopies copies;
  ASSERT_TRUE(receiver.detached(kStream, get.operation_id + 1, copies));
  wake(path);
  receiver.read(path, 10'001, true);
  receiver.read(path, 10'001, false);
  ASSERT_TRUE(quiet(receiver));
}

TEST_F(Trap, ABlockingPutIsSentAgainAsItWasWhenItReturned) {
  const PathId path = world.open(kLossy, 0);
  for (const size_t bytes : {size_t{8}, 64 * kKiB, 3 * size_t{kMaxPayload}}) {
    Record& put = sender.issue(kStream, 0, {.bytes = bytes, .width = 8, .blocking = true});
    ASSERT_TRUE(eventually([&] { return sender.admitted(put); }));
    world.pipe(path, 0).lose_frames();
    ASSERT_TRUE(signalled(put));
  }
  EXPECT_GE(sender.counters().retransmits.get(), 3U);
}

// The other half of this case, a path that keeps what its socket did not take, is in tests/path.
TEST_F(Trap, AFreedSourceIsNotSentAgainWhenTheSlowPathThatFirstCarriedItBreaks) {
  const PathId slow = world.open({}, 0);
  world.open({}, 1);
  sender.issue(kStream, 0, kStrip);
  stall_after(slow, 20'000);
  ASSERT_TRUE(quiet(sender));
  const uint64_t retransmits = sender.counters().retransmits.get();
  world.reset(slow, 0, 0s);
  world.run_for(1s);
  EXPECT_EQ(sender.counters().retransmits.get(), retransmits);
}

TEST_F(Trap, TheLastFrameIsSentAgainThoughNothingFollowsItAndNobodyQuiets) {
  const PathId path = world.open(kLossy, 0);
  const Record& put = sender.issue(kStream, 0, kSmallPut);
  world.pipe(path, 0).lose_frames();
  EXPECT_TRUE(signalled(put));
}

TEST_F(Trap, AQuietReturnsThoughEveryAcknowledgementSoFarWasLost) {
  const PathId path = world.open(kLossy, 0);
  world.pipe(path, 1).model.drop = 1;
  const Record& put = sender.issue(kStream, 0, kSmallPut);
  const OperationId end = sender.begin_quiet(kStream);
  world.run_for(1s);
  ASSERT_TRUE(put.updated);
  ASSERT_FALSE(sender.complete_before(kStream, end));
  world.pipe(path, 1).model.drop = 0;
  EXPECT_TRUE(eventually([&] { return sender.complete_before(kStream, end); }));
}

TEST_F(Trap, TwoProcessesThatFloodEachOtherWithPutsAndGetsBothFinish) {
  world.open({.capacity = 64 * kKiB}, 0);
  for (size_t bytes = 0; bytes < 3 * kWindowBytes; bytes += kMaxPayload) {
    for (Process* process : {&sender, &receiver}) {
      process->issue(kStream, 0, {.kind = Intent::Kind::kGet, .bytes = kMaxPayload});
      process->issue(kStream, 0, {.bytes = kMaxPayload, .width = 8});
    }
  }
  ASSERT_TRUE(sender.link().send_queue().has_queue() && receiver.link().send_queue().has_queue());
  EXPECT_TRUE(quiet(sender));
  EXPECT_TRUE(quiet(receiver));
}

TEST_F(Trap, FragmentsHeldBehindAFenceLeaveRoomForTheOneThatTheyWaitFor) {
  const PathId path = world.open({.capacity = 4 * kWindowBytes, .jitter = 1ns}, 0);
  Epoch epoch = 0;
  for (const size_t bytes : {size_t{0}, kSmallPayloadBytes}) {  // the window fills with fragments, then with bytes
    sender.issue(kStream, epoch++, kStrip);
    world.pipe(path, 0).lose_frames();
    while (!sender.link().send_queue().has_queue()) sender.issue(kStream, epoch, {.bytes = bytes, .width = 8});
    ASSERT_TRUE(quiet(sender));
  }
  EXPECT_GT(receiver.counters().held_fragments.get(), kWindowFragments);
}

class TrapAtTheWrap : public Trap {
 protected:
  TrapAtTheWrap() : Trap(Sequence{0} - 20) {}
};

TEST_F(TrapAtTheWrap, FencesAndDuplicatesAreStillToldApartWhenSequenceNumbersWrap) {
  world.open({.jitter = 2ms, .duplicate = 1}, 0);
  for (Epoch count = 0; count < 100; ++count) sender.issue(kStream, count / 40, kSmallPut);
  ASSERT_TRUE(quiet(sender));
  world.run_for(1s);
  EXPECT_GE(receiver.counters().duplicates.get(), 100U);
}

TEST_F(Trap, AWordIsWrittenWholeWhereverAReadSplitsIt) {
  const PathId path = world.open({}, 0);
  for (const bool direct : {false, true}) {
    for (size_t misalignment = 0; misalignment < 8; ++misalignment) {
      for (size_t step = 1; step < 12; ++step) {
        sender.issue(kStream, 0, {.bytes = 45, .misalignment = misalignment});
        world.now += 1ms;
        while (world.pipe(path, 0).unread() != 0) receiver.read(path, step, direct);
        ASSERT_TRUE(quiet(sender));
      }
    }
  }
}

// What the simulator has found.
using Regression = Trap;

TEST_F(Regression, APathThatOnceFailedAProbeForAnotherIsStillWatchedWhenItIsUsed) {
  const PathId usual = world.open(kLossy, 0);
  const PathId spare = world.open(kLossy, 1);
  world.pipe(spare, 0).model.drop = 1;
  stall(usual);
  sender.issue(kStream, 0, kSmallPut);
  world.run_for(1s);
  wake(usual);
  ASSERT_TRUE(quiet(sender));
  world.reset(usual, 0, 0s);

  const Record& put = sender.issue(kStream, 0, kSmallPut);
  world.pipe(spare, 0).model.drop = 0;
  EXPECT_TRUE(signalled(put));
}

TEST_F(Regression, ABlackHoleIsNoticedThoughItsBacklogKeepsEveryFragmentOut) {
  const PathId only = world.open({.capacity = 0}, 0);
  stall(only);
  receiver.issue(kStream, 0, kSmallPut);
  ASSERT_TRUE(eventually([&] { return world.pipe(only, 0).blocked(); }));  // by an acknowledgement
  sender.issue(kStream, 0, kStrip);
  EXPECT_TRUE(eventually([&] { return sender.link().recovery().needs_new_path(); }));
}

TEST_F(Regression, ASuspectPathThatIsTheLastOneLeftCanStillBeFoundStuck) {
  const PathId suspect = world.open(kLossy, 0);
  const PathId spare = world.open(kLossy, 1);
  world.pipe(suspect, 0).model.drop = 1;
  sender.issue(kStream, 0, kSmallPut);
  ASSERT_TRUE(quiet(sender));
  ASSERT_TRUE(sender.link().paths().is_suspect(suspect));

  world.pipe(suspect, 0).model.drop = 0;
  stall(suspect);
  world.reset(spare, 0, 0s);
  sender.issue(kStream, 0, kSmallPut);
  EXPECT_TRUE(eventually([&] { return sender.link().recovery().needs_new_path(); }));
}

TEST_F(Regression, AContextThatTakesOverAStreamKeepsItsFirstFenceWhenTheWindowIsFull) {
  const PathId path = world.open({}, 0);
  sender.issue(kStream, 1, kSmallPut);  // the old context had fenced once
  ASSERT_TRUE(quiet(sender));
  stall(path);
  sender.issue(kStream + 1, 0, {.bytes = kWindowBytes});
  sender.issue(kStream, 0, {.bytes = kMaxPayload});
  sender.issue(kStream, 1, kSmallPut);
  wake(path);
  ASSERT_TRUE(quiet(sender));
  const OperationId end = sender.begin_quiet(kStream + 1);
  EXPECT_TRUE(eventually([&] { return sender.complete_before(kStream + 1, end); }));
}

}  // namespace
}  // namespace halyard::sim
