// A rank fails at each point of a job's set-up, or of a later allocation, and the job comes back.
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <functional>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

constexpr size_t kWords = 3000;
constexpr int kSetUpCalls = 9;
constexpr int kCalls = kSetUpCalls + 4;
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

  void run() {
    start();
    set_up();
    if (incarnation_ == 0) {
      if (allocate_later() == HALYARD_OK) expect_blame(halyard_wait(words_, HALYARD_NE, 0, nullptr, nullptr), victim_);
      EXPECT_OK(halyard_free(later_));  // back to what a replacement has
    }
    if (my_rank() % 2 != victim_ % 2) {  // the unharmed half need not wait
      EXPECT_OK(in_half_->step(0));
      EXPECT_OK(halyard_barrier(half_));
    }
    for (const halyard_group group : {HALYARD_WORLD, inner_}) ASSERT_OK(recover(group));
    if (my_rank() % 2 == victim_ % 2) {
      ASSERT_OK(recover(half_));
    }
    use_everything();
    EXPECT_OK(halyard_finalize());
  }

 private:
  void reach_call() {
    if (calls_++ == point_ && incarnation_ == 0) harm_();
  }

  // Only a file can tell the victim's replacement, before it has joined, that it is one.
  void start() {
    const auto mark = std::filesystem::temp_directory_path() / ("halyard-set-up-" + std::to_string(getppid()));
    const bool first = my_rank() != victim_ || std::filesystem::create_directory(mark);
    if (first) reach_call();
    const halyard_init_options options{.size = sizeof options, .set_up_despite_failure = 1};
    incarnation_ = join(&options);
    if (first) return;
    if (incarnation_ == 0) crash();  // the first died too early for the job to notice
    std::filesystem::remove(mark);
  }

  void set_up() {
    const std::vector<int> all = ranks_from(0, job_size());
    uint64_t* spare = nullptr;
    const std::array<std::function<void()>, kSetUpCalls - 1> calls{
        [&] { spare = allocate<uint64_t>(kWords); },
        [&] { words_ = allocate<uint64_t>(kWords); },
        [&] { EXPECT_OK(halyard_free(spare)); },
        [&] { EXPECT_OK(halyard_register(registered_.data(), sizeof registered_)); },
        [&] { half_ = make_group(ranks_from(my_rank() % 2, job_size(), 2)); },
        [&] { EXPECT_OK(halyard_group_create_within(HALYARD_WORLD, all.data(), all.size(), 1, &inner_)); },
        [&] { in_half_.emplace(half_, torus(half_, 100)); },
        [&] { in_world_.emplace(HALYARD_WORLD, torus(HALYARD_WORLD, 200)); }};
    for (const auto& call : calls) reach_call(), call();
  }

  halyard_status allocate_later() {
    reach_call();
    if (const halyard_status status = halyard_sync(HALYARD_WORLD)) return status;
    reach_call();
    later_ = allocate<uint64_t>(kWords);
    reach_call();
    if (const halyard_status status = halyard_sync(HALYARD_WORLD)) return status;
    reach_call();
    return halyard_free(std::exchange(later_, nullptr));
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
  int calls_ = 0;
  uint32_t incarnation_ = 0;
  uint64_t* words_ = nullptr;
  uint64_t* later_ = nullptr;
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

// The free does not report the failure, so the quiet must say that the get was given up.
void lose_a_reply_in_a_free(bool recover_first) {
  constexpr int kSlow = 1;
  const halyard_init_options options{.size = sizeof options, .set_up_despite_failure = 1};
  const uint32_t incarnation = join(&options);
  auto* process = allocate<uint64_t>();
  auto* spare = allocate<uint64_t>();
  *process = getpid();
  uint64_t slow = 0;
  if (incarnation == 0) {
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    ASSERT_OK(halyard_get(nullptr, &slow, process, 8, kSlow));
    lose(2, HALYARD_WORLD);
  }
  uint64_t fetched = 0;
  if (my_rank() == 0) {
    kill(static_cast<pid_t>(slow), SIGSTOP);
    await_stopped(static_cast<pid_t>(slow));
    ASSERT_OK(halyard_get_nbi(nullptr, &fetched, process, 8, kSlow));
  }
  ASSERT_OK(halyard_free(spare));
  if (my_rank() == 0) kill(static_cast<pid_t>(slow), SIGCONT);
  if (recover_first) {
    ASSERT_OK(recover(HALYARD_WORLD));
  }
  if (my_rank() == 0) {
    const halyard_status status = halyard_quiet_ranks(nullptr, &kSlow, 1);
    EXPECT_STATUS(status, fetched == slow ? HALYARD_OK : HALYARD_PEER_FAILED);
    EXPECT_OK(halyard_quiet_ranks(nullptr, &kSlow, 1));
  }
  ASSERT_OK(recover(HALYARD_WORLD));
  EXPECT_OK(halyard_finalize());
}

TEST(Alone, AFreeThatGoesAheadDoesNotHideThatAReplyWasLost) { lose_a_reply_in_a_free(false); }
TEST(Alone, ARecoveryDoesNotHideThatAReplyWasLost) { lose_a_reply_in_a_free(true); }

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
