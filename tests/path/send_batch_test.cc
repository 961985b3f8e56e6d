#include "path/send_batch.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <deque>

#include "support/pattern.h"
#include "support/unordered.h"

namespace halyard {
namespace {

bool has_io_uring() {
  io_uring_params parameters{.flags = 1U << 7};  // IORING_SETUP_SUBMIT_ALL, which old headers lack
  static const long ring = syscall(SYS_io_uring_setup, 1, &parameters);  // closing it would interrupt a test
  return ring >= 0;
}

// As a container's profile does.
void forbid(uint32_t system_call) {
  sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, system_call, 0, 1),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog filter{std::size(rules), rules};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) != 0) _exit(2);
}

class SendBatches : public testing::Test {
 protected:
  struct Line {
    Path near;
    Path far;
    Bytes expected;
  };

  void SetUp() override {
    if (!has_io_uring()) GTEST_SKIP() << "this machine has no io_uring";
  }

  void open(size_t count) {
    while (lines.size() < count) {
      int ends[2];
      ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
      lines.push_back({{Fd(ends[0]), false, Settings{}, 1, staging}, {Fd(ends[1]), false, Settings{}, 2, staging}, {}});
    }
  }

  void lend(Line& line, size_t bytes) {
    const uint64_t head = sources.size();
    const ByteView body = std::as_bytes(std::span(sources.emplace_back(test::pattern(head, bytes))));
    line.near.send(bytes_of(head), body, true);
    for (const ByteView part : {bytes_of(head), body})
      line.expected.insert(line.expected.end(), part.begin(), part.end());
  }

  // As the agent does. The sources are then overwritten, since they were borrowed only until the flush.
  size_t fire_and_flush() {
    std::vector<Path*> dirty;
    for (Line& line : lines)
      if (line.near.dirty()) dirty.push_back(&line.near);
    const size_t fired = batch->submit(dirty);
    for (Path* path : dirty)
      if (path->dirty()) path->flush();
    for (auto& source : sources) std::ranges::fill(source, 0);
    return fired;
  }

  static bool delivers(Line& line) {
    Bytes all;
    for (Bytes piece(70'001);;) {
      line.near.flush();
      const size_t count = line.far.receive(piece);
      if (count == 0) return all == std::exchange(line.expected, {});
      all.insert(all.end(), piece.begin(), piece.begin() + count);
    }
  }

  void deliver_without(uint32_t system_call) {
    forbid(system_call);
    open(3);
    for (int round = 0; round < 2; ++round) {
      for (Line& line : lines) lend(line, 30'000);
      if (fire_and_flush() != 0 || !std::ranges::all_of(lines, delivers)) _exit(1);
    }
    _exit(0);
  }

  StagingBuffer staging;
  std::optional<SendBatch> batch{true};
  std::deque<Line> lines;
  std::deque<std::vector<uint8_t>> sources;
};

TEST_F(SendBatches, SendNothingBeforeTheyAreSubmittedAndThenEachPathsOwnBytes) {
  open(40);  // more than the ring holds
  for (size_t index = 0; index < lines.size(); ++index) lend(lines[index], index * 1001);
  for (Line& line : lines) EXPECT_EQ(line.far.readable(), 0U);
  EXPECT_EQ(fire_and_flush(), lines.size());
  for (Line& line : lines) EXPECT_EQ(line.far.readable(), line.expected.size());
  EXPECT_TRUE(std::ranges::all_of(lines, delivers));
}

TEST_F(SendBatches, KeepTheOrderOfSeveralFramesOnOnePath) {
  open(2);
  for (const size_t bytes : {10, 20'000, 30'000, 10, 40'000})
    for (Line& line : lines) lend(line, bytes);
  EXPECT_EQ(fire_and_flush(), 2U);
  EXPECT_TRUE(std::ranges::all_of(lines, delivers));
}

TEST_F(SendBatches, NeverWaitForAFullSocketAndKeepWhatItDidNotTake) {
  open(3);
  for (const std::byte filler{}; send(lines[0].near.socket().get(), &filler, 1, 0) == 1;)
    lines[0].expected.push_back(filler);
  lend(lines[0], 50'000);
  lend(lines[1], 8 * kMiB);
  lend(lines[2], 50'000);
  EXPECT_EQ(fire_and_flush(), 3U);
  EXPECT_TRUE(lines[0].near.blocked() && lines[1].near.blocked() && !lines[2].near.blocked());
  EXPECT_FALSE(lines[0].near.broken());
  EXPECT_TRUE(std::ranges::all_of(lines, delivers));
}

TEST_F(SendBatches, BreakOnlyThePathWhoseFarEndHasClosedAndRaiseNoSignal) {
  open(2);
  lines[0].far.hang_up();
  for (Line& line : lines) lend(line, 50'000);
  EXPECT_EQ(fire_and_flush(), 2U);
  EXPECT_TRUE(lines[0].near.broken());
  EXPECT_TRUE(!lines[1].near.broken() && delivers(lines[1]));
}

TEST_F(SendBatches, InterruptNobodyOnceTheyHaveEnded) {
  open(2);
  for (Line& line : lines) lend(line, 10);
  EXPECT_EQ(fire_and_flush(), 2U);
  batch.reset();
  epoll_event event{};
  EXPECT_EQ(epoll_wait(Fd(epoll_create1(0)).get(), &event, 1, 500), 0);
}

// It is the thread sanitizer that would object.
TEST_F(SendBatches, MayLieWhereAnotherThreadsMemoryWas) {
  open(2);
  for (Line& line : lines) lend(line, 10);
  const auto use_and_unmap_unseen = [] {
    std::array<void*, 256> pages{};
    for (void*& page : pages) page = mmap(nullptr, getpagesize(), PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    for (void* page : pages) syscall(SYS_munmap, page, long{getpagesize()});
  };
  test::in_turn_but_unordered(use_and_unmap_unseen, [&] { EXPECT_EQ(fire_and_flush(), 2U); });
  EXPECT_TRUE(std::ranges::all_of(lines, delivers));
}

#ifdef __SANITIZE_THREAD__
TEST_F(SendBatches, AreReportedWhenTwoThreadsShareOneWithoutALock) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // the sanitizer may check nothing in a child that has only forked
  open(6);
  for (Line& line : lines) lend(line, 10);
  const auto submit = [&](size_t first) { batch->submit(std::array{&lines[first].near, &lines[first + 1].near}); };
  EXPECT_DEATH((submit(0), test::in_turn_but_unordered([&] { submit(2); }, [&] { submit(4); }), _exit(1)), "data race");
}
#endif

TEST_F(SendBatches, LeaveEverythingToPlainSendsWhereTheyAreForbidden) {
  EXPECT_EXIT(deliver_without(SYS_io_uring_setup), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(deliver_without(SYS_io_uring_enter), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace halyard
