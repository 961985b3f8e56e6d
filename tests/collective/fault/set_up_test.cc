// A rank fails at each point of a job's set-up, or of a later allocation, and the job comes back.
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <functional>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

constexpr size_t kWords = 3000;
constexpr int kCalls = 13;
constexpr int kInner = 4;  // of 11 ranks, it has a parent and a child in the world's tree
constexpr int kLatecomer = 2;

void raise_after(std::chrono::microseconds delay, int signal) {
  sigevent event{.sigev_signo = signal, .sigev_notify = SIGEV_SIGNAL};
  const itimerspec when{.it_value = {delay / 1s, 1 + 1000 * (delay % 1s).count()}};
  timer_t timer{};
  ASSERT_EQ(timer_create(CLOCK_MONOTONIC, &event, &timer), 0);
  ASSERT_EQ(timer_settime(timer, 0, &when, nullptr), 0);
}

void pass_round_the_ring(uint64_t* memory) {
  std::vector<uint64_t> mine(kWords);
  fill(mine.data(), 8 * kWords, my_rank());
  ASSERT_OK(halyard_barrier(HALYARD_WORLD));
  ASSERT_OK(halyard_put(nullptr, memory, mine.data(), 8 * kWords, (my_rank() + 1) % job_size()));
  ASSERT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_TRUE(is_filled(memory, 8 * kWords, (my_rank() + job_size() - 1) % job_size()));
}

// It makes every set-up call, and later allocates and frees once more. Each of the job's first processes runs `harm`
// just before call number `point`.
class Program {
 public:
  Program(int victim, int point, std::function<void()> harm) : victim_(victim), point_(point), harm_(std::move(harm)) {}

  // Only a file can tell the victim, before it has joined, that it has been started again.
  void run() {
    const auto mark = std::filesystem::temp_directory_path() / ("halyard-set-up-" + std::to_string(getppid()));
    const bool is_victim = my_rank() == victim_;
    is_first_ = !is_victim || std::filesystem::create_directory(mark);
    if (!is_first_) std::filesystem::remove(mark);

    int32_t is_doomed = is_victim && is_first_;
    halyard_status status = make_calls();
    if (!status) status = halyard_allreduce(HALYARD_WORLD, &is_doomed, &is_doomed, 1, HALYARD_INT32, HALYARD_MAX);
    if (!status && is_doomed) status = halyard_wait(words_, HALYARD_NE, 0, nullptr, nullptr);
    if (status) {
      // A call on the unharmed half may name a member that has exited since. The world names the first to fail.
      ASSERT_STATUS(status, HALYARD_PEER_FAILED);
      expect_blame(job_size() > 0 ? halyard_sync(HALYARD_WORLD) : status, victim_);
      start_again();
    }
    use_everything();
    EXPECT_OK(halyard_finalize());
  }

 private:
  static halyard_status allocate_words(uint64_t*& words) {
    return halyard_alloc(8 * kWords, 0, reinterpret_cast<void**>(&words));
  }

  static halyard_status make_exchange(std::optional<Exchange>& exchange, halyard_group group, size_t bytes) {
    halyard_status status = HALYARD_OK;
    exchange.emplace(group, torus(group, bytes), &status);
    return status;
  }

  halyard_status make_calls() {
    if (point_ == 0 && is_first_) harm_();
    TRY(halyard_init(nullptr));
    is_first_ &= learn_about_the_job() == 0;
    const std::vector<int> all = ranks_from(0, job_size());
    const std::vector<int> half = ranks_from(my_rank() % 2, job_size(), 2);
    uint64_t* spare = nullptr;
    const std::array<std::function<halyard_status()>, kCalls - 1> calls{
        [&] { return allocate_words(spare); },
        [&] { return allocate_words(words_); },
        [&] { return halyard_free(spare); },
        [&] { return halyard_register(registered_.data(), sizeof registered_); },
        [&] { return halyard_group_create(half.data(), half.size(), 0, &half_); },
        [&] { return halyard_group_create_within(HALYARD_WORLD, all.data(), all.size(), 1, &inner_); },
        [&] { return make_exchange(in_half_, half_, 100); },
        [&] { return make_exchange(in_world_, HALYARD_WORLD, 200); },
        [&] { return halyard_sync(HALYARD_WORLD); },
        [&] { return allocate_words(spare); },
        [&] { return halyard_sync(HALYARD_WORLD); },
        [&] { return halyard_free(spare); }};
    for (int call = 1; call < kCalls; ++call) {
      if (call == point_ && is_first_) harm_();
      TRY(calls[call - 1]());
    }
    return HALYARD_OK;
  }

  void use_everything() {
    for (const halyard_group group : {inner_, half_}) EXPECT_OK(halyard_barrier(group));
    for (uint64_t* memory : {words_, registered_.data(), allocate<uint64_t>(kWords)}) pass_round_the_ring(memory);
    EXPECT_OK(in_half_->step(1));
    EXPECT_OK(in_world_->step(2));
    EXPECT_OK(halyard_barrier(make_group(ranks_from(0, job_size()), 2)));
  }

  const int victim_;
  const int point_;
  const std::function<void()> harm_;
  bool is_first_ = true;
  uint64_t* words_ = nullptr;
  std::array<uint64_t, kWords> registered_{};
  halyard_group half_ = nullptr;
  halyard_group inner_ = nullptr;
  std::optional<Exchange> in_half_;
  std::optional<Exchange> in_world_;
};

using Call = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(SetUp, Call, testing::Range(0, kCalls));

TEST_P(Call, IsNeverMadeByTheTopOfTheTree) {
  const auto harm = [] {
    if (my_rank() == 0) crash();
  };
  Program(0, GetParam(), harm).run();
}

// The victim has done its part, and stops before the last rank comes. If the call has one round, it then ends well for
// all but the victim's child.
TEST_P(Call, IsLeftHalfDone) {
  const auto harm = [] {
    if (my_rank() == kInner) raise_after(150ms, SIGSTOP), raise_after(600ms, SIGKILL);
    if (my_rank() == kLatecomer) std::this_thread::sleep_for(300ms);
  };
  Program(kInner, GetParam(), harm).run();
}

using Moment = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(SetUp, Moment, testing::Range(0, 1000));

// The number chooses the victim, the call, and how far into it.
TEST_P(Moment, OfAKill) {
  const int victim = GetParam() % 11;
  const int point = GetParam() % kCalls;
  const auto harm = [&] {
    if (my_rank() == victim) raise_after(GetParam() * (point == 0 ? 40us : 1us), SIGKILL);
  };
  Program(victim, point, harm).run();
}

}  // namespace
}  // namespace halyard::test
