// What a recorder writes, as a reader sees it.
#include <gmock/gmock.h>

#include <barrier>
#include <thread>

#include "inspect/reader.h"
#include "memory/segment.h"
#include "status/wait_recorder.h"

namespace halyard::inspect {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

class Page : public testing::Test {
 protected:
  Page() { regions_.add(ByteSpan(memory_.data(), memory_.size())); }

  Snapshot read(Detail detail = Detail::kEvents) const { return Reader::open(recorder_.file()).value().read(detail); }
  uint64_t& word() const { return *reinterpret_cast<uint64_t*>(memory_.data()); }

  // One try at a wait for the word, which ends in vain.
  void time_out(Time from, Time to, const WaitReason& reason = {}) {
    WaitRecorder wait_recorder(recorder_, regions_, reason, {&condition_, 1});
    wait_recorder.tick(from);
    wait_recorder.tick(to);
    wait_recorder.note_unsatisfied();
  }

  const std::array<Endpoint, 26> endpoints_{};
  const Fd file_ = make_memory_file(Segment::kFileName, 4 * kKiB);
  const Mapping memory_{file_, Mapping::Access::kReadWrite};
  Regions regions_;
  Recorder recorder_{Job{.secret = Secret("test"), .endpoints = endpoints_}, file_, memory_.data()};
  const halyard_condition condition_{memory_.data(), 6, HALYARD_GE, HALYARD_WORD_U64};
  const WaitReason plain_{};
  const Time start_ = now() + 1h;  // so that nothing goes stale by the real clock
};

TEST_F(Page, ALongStepOutlastsAnyNumberOfShortOnes) {
  Time time = start_;
  for (uint64_t step = 0; step < 10'000; ++step) {
    recorder_.note_halo_start(time, step);
    time += step == 7 ? 20ms : 3ms;
  }
  const Span oldest = read().spans.at(0);
  EXPECT_EQ(std::pair(oldest.step, oldest.length), std::pair(uint64_t{7}, Duration(20ms)));
}

TEST_F(Page, AShortWaitIsNeverShownAndALongOneHasTheWordsPresentValue) {
  {
    WaitRecorder wait_recorder(recorder_, regions_, plain_, {&condition_, 1});
    wait_recorder.tick(start_);
    wait_recorder.tick(start_ + 5us);
    EXPECT_THAT(read().waits, IsEmpty());
    wait_recorder.tick(start_ + 1ms);
    word() = 5;
    EXPECT_THAT(read().waits, ElementsAre(Field(&SeenWait::seen, 5)));
  }
  EXPECT_THAT(read().waits, IsEmpty());
  EXPECT_THAT(read().events, ElementsAre(Field(&Event::amount, 1'000'000)));
}

TEST_F(Page, TriesThatTimeOutMakeOneWaitAndOneEvent) {
  for (int tries = 0; tries < 2000; ++tries) time_out(start_ + tries * 50ms, start_ + (tries + 1) * 50ms);
  EXPECT_THAT(read().waits, ElementsAre(Field(&SeenWait::since, start_)));
  EXPECT_THAT(read().events, IsEmpty());

  { const WaitRecorder satisfied_at_once(recorder_, regions_, plain_, {&condition_, 1}); }
  EXPECT_THAT(read().waits, IsEmpty());
  EXPECT_THAT(read().events, ElementsAre(Field(&Event::amount, Duration(100s).count())));
}

TEST_F(Page, ATryAfterALongGapIsANewWait) {
  time_out(start_, start_ + 1ms);
  time_out(start_ + 1s, start_ + 2s);
  EXPECT_THAT(read().waits, ElementsAre(Field(&SeenWait::since, start_ + 1s)));
}

TEST_F(Page, PollingCountsOnlySinceTheWordLastMoved) {
  time_out(start_, start_, {Activity::kPoll});
  ++word();
  time_out(start_ + 10ms, start_ + 10ms, {Activity::kPoll});
  time_out(start_ + 20ms, start_ + 20ms, {Activity::kPoll});
  EXPECT_THAT(read().waits, ElementsAre(Field(&SeenWait::since, start_ + 10ms)));
}

TEST_F(Page, ScatteredWritesDoNotWipeOutALoopsSignals) {
  const Address signal(Address::kHeap, 0);
  for (uint64_t step = 0; step < 10; ++step) {
    for (Rank rank = 0; rank < 26; ++rank)
      for (int twice = 0; twice < 2; ++twice) recorder_.note_put(rank, signal + 64, kKiB, &signal);
    for (uint64_t word = 1; word < 5000; ++word) recorder_.note_put(3, signal + 8 * (5000 * step + word), 8, nullptr);
  }
  const auto is_whole = [&](const RecentWrite& print) {
    return print.word.bits() == signal.bits() && print.count == 20;
  };
  EXPECT_EQ(std::ranges::count_if(read(Detail::kRecentWrites).recent_writes, is_whole), 26);
}

TEST_F(Page, ARingThatIsBeingWrittenIsReadWithNoGapAndNothingTorn) {
  const std::jthread writer([&](const std::stop_token& stop) {
    for (uint64_t count = 1; !stop.stop_requested(); ++count) recorder_.note_get(0, Address(count), count);
  });
  for (int full_reads = 0; full_reads < 300;) {
    const std::vector<Event> events = read().events;
    for (size_t index = 0; index < events.size(); ++index) {
      ASSERT_EQ(events[index].amount, events[0].amount + index);
      ASSERT_EQ(events[index].address.bits(), events[index].amount);
    }
    full_reads += !events.empty();
  }
}

TEST_F(Page, ThreadsThatRecordAtOnceLoseNoEventAndMixNone) {
  constexpr uint64_t kEach = 500;  // so that both threads' fit in the ring
  for (uint64_t round = 1; round <= 200; ++round) {
    recorder_.note_time(start_ + round * 1ms);
    std::atomic<int> ready = 0;
    const auto record = [&](Rank thread) {
      for (++ready; ready != 2;) std::this_thread::yield();
      for (uint64_t count = 0; count < kEach; ++count) recorder_.note_get(thread, Address(round), 2 * count + thread);
    };
    {
      const std::jthread other(record, 1);
      record(0);
    }
    std::array<uint64_t, 2> counts{};
    for (const Event& event : read().events) {
      if (event.address.bits() != round) continue;
      ASSERT_EQ(event.amount, 2 * counts.at(event.peer)++ + event.peer);
    }
    ASSERT_THAT(counts, ElementsAre(kEach, kEach));
  }
}

// The two threads take turns, so every event is interleaved.
TEST_F(Page, ThreadsThatFloodTheRingAreSampledUntilTheClockIsRead) {
  constexpr uint64_t kEach = StatusPage::kEvents + 4 * thresholds::kTransfersPerSample;
  recorder_.note_time(start_);
  std::barrier turn(2);
  const auto record = [&](Rank thread) {
    for (uint64_t count = 0; count < 2 * kEach; ++count, turn.arrive_and_wait()) {
      if (std::cmp_not_equal(count % 2, thread)) continue;
      recorder_.note_put(thread, Address(), 16, nullptr);
      recorder_.count_direct_write(16);
    }
    if (thread == 1) return;
    recorder_.note_time(start_ + 1ms);
    recorder_.note_get(0, Address(), 77);
  };
  {
    const std::jthread one(record, 0);
    const std::jthread other(record, 1);
  }
  const std::vector<Event> events = read().events;
  EXPECT_EQ(events.back().amount, 77);
  EXPECT_NEAR(recorder_.counters().direct_writes.get(), 2 * kEach, 2 * thresholds::kTransfersPerSample);
  EXPECT_EQ(flood.skips, 0);  // a third thread is not affected
}

TEST_F(Page, MoreWaitingThreadsThanSlotsLeaveNothingTornOrBehind) {
  std::vector<std::jthread> threads;
  for (uint64_t each = 1; each <= 2 * StatusPage::kWaits; ++each)
    threads.emplace_back([&, each](const std::stop_token& stop) {
      const halyard_condition condition{memory_.data(), each, HALYARD_GE, HALYARD_WORD_U64};
      const WaitReason reason{.awaited = {each, each}};
      while (!stop.stop_requested()) {
        WaitRecorder wait_recorder(recorder_, regions_, reason, {&condition, 1});
        wait_recorder.tick(start_);
        wait_recorder.show();
        std::this_thread::sleep_for(100us);
      }
    });
  for (size_t seen = 0; seen < 5000;) {
    for (const SeenWait& wait : read(Detail::kBrief).waits) {
      ASSERT_EQ(wait.value, wait.awaited.topic);
      ++seen;
    }
  }
  threads.clear();
  EXPECT_THAT(read().waits, IsEmpty());
}

TEST_F(Page, AFileThatIsNotAPageIsRefused) {
  EXPECT_FALSE(Reader::open(file_));
  EXPECT_FALSE(Reader::open(make_memory_file("test", StatusPage::bytes_for(1))));
}

}  // namespace
}  // namespace halyard::inspect
