// Runs of small puts at a constant stride, which the library merges into larger frames.
#include <random>

#include "agent/forked_job.h"

namespace halyard::test {
namespace {

constexpr size_t kBytes = 1 << 20;

class Combining : public testing::TestWithParam<Route> {};

// Both ranks draw the same runs, so the target can work out what its memory must hold. Runs overlap, with a fence
// between them. Each ends in one of the ways in which a program can make its puts visible.
class RandomRuns {
 public:
  explicit RandomRuns(int rank) : rank_(rank) { EXPECT_OK(halyard_context_create(&contexts_[1])); }

  void round(uint64_t number) {
    const halyard_context context = contexts_[draw(2)];
    for (size_t runs = 1 + draw(4); runs > 0; --runs) {
      if (rank_ == 0) {
        ASSERT_OK(halyard_fence(context));
      }
      put_run(context);
    }
    const bool by_quiet = draw(2) != 0;
    if (rank_ == 0) {
      ASSERT_OK(by_quiet ? halyard_quiet(context) : halyard_fence(context));
      signal_to(1, word_, by_quiet ? other_than(context) : context);
      await(word_, number);
      ASSERT_OK(halyard_quiet(context));
    } else {
      await(word_, number);
      ASSERT_TRUE(std::ranges::equal(expected_, std::span(memory_, kBytes))) << "round " << number;
      signal_to(0, word_);
    }
  }

 private:
  size_t draw(size_t bound) { return random_() % bound; }
  halyard_context other_than(halyard_context context) const { return contexts_[context == contexts_[0]]; }

  void put_run(halyard_context context) {
    const size_t block = std::array<size_t, 6>{1, 4, 8, 100, 1024, 1025}[draw(6)];
    const size_t stride = block + draw(2) * draw(300);
    const size_t count = 1 + draw(std::min<size_t>(draw(2) ? 6 : 12'000, kBytes / 2 / stride));
    const size_t first = draw(kBytes / 2);
    const size_t skipped = draw(2 * count);
    std::vector<uint8_t> source(block);
    for (size_t index = 0; index < count; ++index) {
      if (index == skipped) continue;
      for (uint8_t& byte : source) byte = static_cast<uint8_t>(++fill_ % 251);
      std::ranges::copy(source, &expected_[first + index * stride]);
      if (rank_ == 0) {
        ASSERT_OK(halyard_put(context, memory_ + first + index * stride, source.data(), block, 1));
      }
    }
  }

  int rank_;
  uint8_t* memory_ = allocate<uint8_t>(kBytes);
  uint64_t* word_ = allocate<uint64_t>(1);
  std::vector<uint8_t> expected_ = std::vector<uint8_t>(kBytes);
  std::array<halyard_context, 2> contexts_{};
  std::mt19937_64 random_{5};
  uint64_t fill_ = 0;
};

TEST_P(Combining, KeepsEveryByteAndEveryFenceAndQuiet) {
  ForkedJob job(2, GetParam().settings);
  job.run([](int rank) {
    RandomRuns runs(rank);
    for (uint64_t number = 1; number <= 100; ++number) runs.round(number);
  });
}

TEST_P(Combining, SendsTheEndOfARunThoughTheSenderMakesNoFurtherCall) {
  constexpr uint64_t kWords = 3000;
  ForkedJob job(2, GetParam().settings);
  job.run([&](int rank) {
    auto* words = allocate<uint64_t>(kWords);
    if (rank == 1) return await(&words[kWords - 1], kWords), job.next_stage();
    for (uint64_t value = 1; value <= kWords; ++value)
      ASSERT_OK(halyard_put(kDefault, &words[value - 1], &value, 8, 1));
    job.await_stage(1);
  });
}

INSTANTIATE_TEST_SUITE_P(Routes, Combining, testing::Values(kTcp, kImpaired), testing::PrintToStringParamName());

}  // namespace
}  // namespace halyard::test
