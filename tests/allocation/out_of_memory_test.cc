// Fails each of rank 0's allocations in turn, in a job of its own. At both ranks the work must end in the right result
// or in an error: with no wrong byte, doubled signal, hang or abort.
#include <sys/mman.h>

#include <array>
#include <numeric>

#include "agent/forked_job.h"
#include "allocation/failing_allocator.h"

namespace halyard::test {
namespace {

constexpr int kRanks = 2;
constexpr int kStarved = 0;

// One rank's calls. After an error, the rest are skipped.
class Calls {
 public:
  Calls(int own, long successes, Shortage shortage) : rank(own), successes_(successes), shortage_(shortage) {}

  long successes() const { return successes_; }

  // Ends the set-up.
  void begin(const ForkedJob& job) const {
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    job.meet();
    if (rank == kStarved) fail_allocations(successes_, shortage_);
  }

  template <typename Call>
  bool make(const Call& call) {
    if (status == HALYARD_OK) status = call();
    if (status != HALYARD_OK) restore_allocations();
    return status == HALYARD_OK;
  }

  // A transfer that fails has either done nothing or left the process unable to do more, so it can be made again.
  template <typename Call>
  bool make_or_repeat(const Call& call) {
    if (status != HALYARD_OK || make(call)) return status == HALYARD_OK;
    return (status = call()) == HALYARD_OK;
  }

  const int rank;
  const int peer = 1 - rank;
  halyard_status status = HALYARD_OK;

 private:
  long successes_;
  Shortage shortage_;
};

// The check that follows the work. It may allocate.
using Check = std::function<void()>;

bool has_left_the_job() { return halyard_quiet_ranks(kDefault, nullptr, 0) != HALYARD_OK; }

class OutOfMemory : public testing::TestWithParam<std::tuple<Route, Shortage>> {
 protected:
  // A rank that is still in the job stays until the other has finished, so its exit ends none of the other's waits.
  // Returns the number of jobs.
  static long for_each_allocation(const std::function<void(const ForkedJob&, Calls&, Check&)>& work) {
    const auto [route, shortage] = GetParam();
    auto* failed = static_cast<bool*>(mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0));
    *failed = true;
    long successes = 0;
    for (; std::exchange(*failed, false) && !HasFailure(); ++successes) {
      SCOPED_TRACE("after " + std::to_string(successes) + " allocations");
      ForkedJob job(kRanks, route.settings + std::string(" HALYARD_HEAP_SIZE=16MiB HALYARD_ARENA_SIZE=64MiB"));
      job.start([&, shortage = shortage](int rank) {
        Calls calls(rank, successes, shortage);
        Check check = [] {};
        work(job, calls, check);
        if (restore_allocations()) *failed = true;
        EXPECT_THAT(calls.status,
                    testing::AnyOf(HALYARD_OK, HALYARD_NO_RESOURCES, HALYARD_PEER_FAILED, HALYARD_MISMATCH));
        job.next_stage();
        await_that([&] { return job.stage() == kRanks || has_left_the_job(); });
        check();
      });
      job.expect_all_to_succeed();
    }
    munmap(failed, 1);
    return successes;
  }
};

struct Inbox {
  static constexpr size_t kPuts = 4;
  static constexpr size_t kBytes = 600'000;  // several fragments, and more than a socket takes at once
  std::array<std::array<uint8_t, kBytes>, kPuts> data;
  std::array<uint64_t, kPuts> arrived;
  std::array<uint8_t, kBytes> table;
  uint64_t count;

  void expect_whole_or_unsignalled(const std::vector<uint8_t>& sent) {
    for (size_t put = 0; put < kPuts; ++put) {
      const uint64_t signals = std::atomic_ref(arrived[put]).load();
      EXPECT_LE(signals, 1U) << "put " << put;
      EXPECT_TRUE(signals == 0 || std::memcmp(data[put].data(), sent.data(), kBytes) == 0) << "put " << put;
    }
    EXPECT_LE(std::atomic_ref(count).load(), 1U);
  }
};

void put_in_every_way(Calls& calls, Inbox& inbox, const std::vector<uint8_t>& sent) {
  const auto put = [&](auto function, size_t index) {
    calls.make_or_repeat([&] {
      return function(kDefault, &inbox.data[index], sent.data(), Inbox::kBytes, &inbox.arrived[index], 1,
                      HALYARD_SIGNAL_ADD, calls.peer);
    });
  };
  put(halyard_put_signal_nbi, 0);
  put(halyard_put_signal, 1);
  calls.make([] { return halyard_fence(kDefault); });
  put(halyard_put_signal_nbi, 2);
  const halyard_strides rows{1000, {Inbox::kBytes / 1000, 1}, {1000, 0}, {1000, 0}};
  calls.make_or_repeat([&] {
    return halyard_put_strided(kDefault, &inbox.data[3], sent.data(), &rows, &inbox.arrived[3], 1, HALYARD_SIGNAL_ADD,
                               calls.peer);
  });
}

TEST_P(OutOfMemory, Transfers) {
  const std::vector<uint8_t> sent = pattern(1, Inbox::kBytes);
  std::vector<uint8_t> fetched(Inbox::kBytes);
  for_each_allocation([&](const ForkedJob& job, Calls& calls, Check& check) {
    Inbox& inbox = *allocate<Inbox>();
    std::ranges::copy(sent, inbox.table.begin());
    check = [&] {
      inbox.expect_whole_or_unsignalled(sent);
      EXPECT_TRUE(is_zero(fetched)) << "a get went on writing after it had returned";
    };
    calls.begin(job);
    put_in_every_way(calls, inbox, sent);
    uint64_t old = 0;
    calls.make_or_repeat(
        [&] { return halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, &inbox.count, 8, 1, 0, &old, calls.peer); });
    EXPECT_EQ(old, 0U);
    if (calls.make_or_repeat(
            [&] { return halyard_get(kDefault, fetched.data(), &inbox.table, Inbox::kBytes, calls.peer); })) {
      EXPECT_TRUE(fetched == sent);
    }
    std::memset(fetched.data(), 0, fetched.size());
    calls.make_or_repeat([] { return halyard_quiet(kDefault); });
    for (const uint64_t& word : inbox.arrived)
      calls.make_or_repeat([&] { return halyard_wait(&word, HALYARD_NE, 0, nullptr, nullptr); });
  });
}

TEST_P(OutOfMemory, Collectives) {
  constexpr size_t kCount = 20'000;  // too many for one message
  std::vector<uint64_t> mine(kCount), all(kRanks * kCount);
  std::iota(mine.begin(), mine.end(), 1);
  for_each_allocation([&](const ForkedJob& job, Calls& calls, Check&) {
    calls.begin(job);
    for (const size_t count : {size_t{1}, kCount}) {
      if (calls.make([&] {
            return halyard_allreduce(HALYARD_WORLD, mine.data(), all.data(), count, HALYARD_UINT64, HALYARD_SUM);
          })) {
        EXPECT_TRUE(all[0] == kRanks && all[count - 1] == kRanks * count);
      }
      if (calls.make([&] { return halyard_allgather(HALYARD_WORLD, mine.data(), all.data(), 8 * count); })) {
        EXPECT_TRUE(std::equal(&all[count], &all[2 * count - 1], mine.begin()));
      }
      all[count - 1] = calls.rank + 10;
      if (calls.make([&] { return halyard_broadcast(HALYARD_WORLD, all.data(), 8 * count, 1); })) {
        EXPECT_EQ(all[count - 1], 11U);
      }
    }
    void* block = nullptr;
    calls.make([&] { return halyard_alloc(100, 0, &block); });
    calls.make([&] { return halyard_free(block); });
    calls.make([] { return halyard_barrier(HALYARD_WORLD); });
  });
}

TEST_P(OutOfMemory, Halo) {
  constexpr size_t kBytes = 100'000;
  const std::array strips{pattern(1, kBytes), pattern(2, kBytes), pattern(3, kBytes)};
  for_each_allocation([&](const ForkedJob& job, Calls& calls, Check&) {
    const halyard_edge edge{calls.peer, 0, 0, kBytes, kBytes};
    halyard_halo halo = nullptr;
    ASSERT_OK(halyard_halo_create(HALYARD_WORLD, &edge, 1, &halo));
    calls.begin(job);
    for (const std::vector<uint8_t>& strip : strips) {
      void* outbox = nullptr;
      const void* inbox = nullptr;
      if (calls.make([&] { return halyard_halo_outbox(halo, 0, &outbox); })) std::memcpy(outbox, strip.data(), kBytes);
      calls.make([&] { return halyard_halo_start(halo); });
      calls.make([&] { return halyard_halo_wait(halo); });
      if (calls.make([&] { return halyard_halo_inbox(halo, 0, &inbox); })) {
        EXPECT_EQ(std::memcmp(inbox, strip.data(), kBytes), 0);
      }
    }
    calls.make([&] { return halyard_halo_destroy(halo); });
  });
}

TEST_P(OutOfMemory, Checkpoint) {
  const std::array saved{pattern(1, 50'000), pattern(2, 50'000)};
  std::vector<uint8_t> state(saved[0].size());
  for_each_allocation([&](const ForkedJob& job, Calls& calls, Check&) {
    halyard_checkpoint checkpoint = nullptr;
    uint64_t step = 0;
    ASSERT_OK(halyard_checkpoint_create(HALYARD_WORLD, nullptr, &checkpoint));
    ASSERT_OK(halyard_checkpoint_add(checkpoint, "state", state.data(), state.size()));
    ASSERT_STATUS(halyard_checkpoint_restore(checkpoint, &step), HALYARD_NO_CHECKPOINT);
    std::ranges::copy(saved[calls.rank], state.begin());
    calls.begin(job);
    calls.make([&] { return halyard_checkpoint_save(checkpoint, 5); });
    std::memset(state.data(), 0, state.size());
    calls.make([&] { return halyard_checkpoint_wait(checkpoint); });
    if (calls.make([&] { return halyard_checkpoint_restore(checkpoint, &step); })) {
      EXPECT_TRUE(step == 5 && state == saved[calls.rank]);
    }
    calls.make([&] { return halyard_checkpoint_destroy(checkpoint); });
  });
}

// This takes hundreds of jobs, and the route makes no difference to a file.
using DiskOutOfMemory = OutOfMemory;
INSTANTIATE_TEST_SUITE_P(, DiskOutOfMemory, testing::Values(std::tuple(kShm, Shortage::kBrief)));

struct KeptInFiles {
  void open(Calls& calls, const std::string& directory) {
    const halyard_checkpoint_options options{.size = sizeof options, .directory = directory.c_str()};
    calls.make([&] { return halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint); });
    calls.make([&] { return halyard_checkpoint_add(checkpoint, "state", state.data(), sizeof state); });
  }

  void save_and_destroy(Calls& calls) {
    state.fill(7 + calls.rank);
    calls.make([&] { return halyard_checkpoint_save(checkpoint, 5); });
    calls.make([&] { return halyard_checkpoint_wait(checkpoint); });
    calls.make([&] { return halyard_checkpoint_destroy(checkpoint); });
  }

  halyard_checkpoint checkpoint = nullptr;
  uint64_t step = 0;
  std::array<uint64_t, 100> state{};
};

// The last job that writes has no allocation fail, and each later job reads a copy of its files.
TEST_P(DiskOutOfMemory, Directory) {
  const auto root = std::filesystem::temp_directory_path() / ("halyard-allocation-" + std::to_string(getpid()));
  KeptInFiles kept;
  const long writers = for_each_allocation([&](const ForkedJob& job, Calls& calls, Check&) {
    kept.open(calls, root / std::to_string(calls.successes()));
    ASSERT_STATUS(halyard_checkpoint_restore(kept.checkpoint, &kept.step), HALYARD_NO_CHECKPOINT);
    calls.begin(job);
    kept.save_and_destroy(calls);
  });
  const std::string written = root / std::to_string(writers - 1);
  for_each_allocation([&](const ForkedJob& job, Calls& calls, Check&) {
    const std::string copy = root / ("copy-" + std::to_string(calls.successes()));
    if (calls.rank == 0) std::filesystem::copy(written, copy, std::filesystem::copy_options::recursive);
    calls.begin(job);
    kept.open(calls, copy);
    if (calls.make([&] { return halyard_checkpoint_restore(kept.checkpoint, &kept.step); })) {
      EXPECT_TRUE(kept.step == 5 && kept.state.back() == 7U + calls.rank);
    }
  });
  std::filesystem::remove_all(root);
}

TEST_P(OutOfMemory, Groups) {
  for_each_allocation([&](const ForkedJob& job, Calls& calls, Check&) {
    const std::array ranks{1, 0};
    const halyard_edge edge{calls.rank, 0, 0, 100, 100};
    halyard_group group = nullptr;
    halyard_halo halo = nullptr;
    halyard_context context = nullptr;
    calls.begin(job);
    calls.make_or_repeat([&] { return halyard_context_create(&context); });
    calls.make([&] { return halyard_group_create(ranks.data(), ranks.size(), 0, &group); });
    calls.make([&] { return halyard_halo_create(group, &edge, 1, &halo); });
    calls.make([&] { return halyard_halo_destroy(halo); });
    calls.make([&] { return halyard_group_destroy(group); });
  });
}

// The library's own threads allocate while the program makes no call.
TEST(ThreadsOutOfMemory, IdleProcessIsNotEndedAndItsPeerIsAnswered) {
  ForkedJob job(kRanks, "");
  job.start([&](int rank) {
    const uint64_t* never = allocate<uint64_t>();
    job.meet();
    if (rank == kStarved) {
      fail_allocations(0, Shortage::kLasting);
      await_that(has_left_the_job);
    }
    const halyard_status status = halyard_wait(never, HALYARD_NE, 0, nullptr, nullptr);
    restore_allocations();
    EXPECT_STATUS(status, rank == kStarved ? HALYARD_NO_RESOURCES : HALYARD_PEER_FAILED);
    job.meet();
    EXPECT_NE(halyard_finalize(), HALYARD_OK);
  });
  job.expect_all_to_succeed();
}

INSTANTIATE_TEST_SUITE_P(, OutOfMemory,
                         testing::Combine(testing::Values(kShm, kTcp),
                                          testing::Values(Shortage::kBrief, Shortage::kLasting)));

}  // namespace
}  // namespace halyard::test
