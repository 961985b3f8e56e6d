#include <algorithm>
#include <thread>

#include "collective/helpers.h"

namespace halyard::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

int next_rank() { return (my_rank() + 1) % job_size(); }
bool is_last() { return my_rank() == job_size() - 1; }

TEST(Heap, HonoursSizeAndAlignment) {
  for (const size_t alignment : {0, 1, 8, 4096, 2 << 20}) {
    for (const size_t bytes : {0, 1, 4097}) {
      void* memory = nullptr;
      ASSERT_OK(halyard_alloc(bytes, alignment, &memory));
      EXPECT_EQ(reinterpret_cast<uintptr_t>(memory) % std::max<size_t>(alignment, 64), 0);
      size_t size = 99;
      EXPECT_OK(halyard_allocation_size(memory, &size));
      EXPECT_EQ(size, bytes);
      EXPECT_OK(halyard_free(memory));
    }
  }
}

// The put comes straight after the allocation, so a slow rank that zeroed late would wipe it out.
TEST(Heap, IsZeroBeforeAnyPeerWrites) {
  constexpr size_t kWords = 3000;
  for (uint64_t round = 1; round <= 20; ++round) {
    if (round % job_size() == static_cast<uint64_t>(my_rank())) std::this_thread::sleep_for(2ms);
    auto* words = allocate<uint64_t>(kWords);
    ASSERT_OK(halyard_put(HALYARD_DEFAULT_CONTEXT, words, &round, sizeof round, next_rank()));
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    EXPECT_EQ(words[0], round);
    EXPECT_EQ(std::count(words, words + kWords, 0), kWords - 1);

    // Left in flight, for halyard_free to complete.
    const std::vector<uint64_t> dirt(kWords, ~uint64_t{0});
    ASSERT_OK(halyard_sync(HALYARD_WORLD));
    ASSERT_OK(halyard_put_nbi(HALYARD_DEFAULT_CONTEXT, words, dirt.data(), kWords * 8, next_rank()));
    ASSERT_OK(halyard_free(words));
  }
}

TEST(Heap, SaysWhenItIsFull) {
  void* memory = nullptr;
  EXPECT_STATUS(halyard_alloc(size_t{1} << 50, 0, &memory), HALYARD_HEAP_FULL);
  EXPECT_THAT(last_message(), HasSubstr("HALYARD_HEAP_SIZE"));
  EXPECT_STATUS(halyard_alloc(SIZE_MAX, 0, &memory), HALYARD_HEAP_FULL);
  EXPECT_EQ(memory, nullptr);
}

TEST(Heap, RefusesBadArguments) {
  void* memory = nullptr;
  size_t size = 0;
  char* block = allocate<char>(100);
  EXPECT_STATUS(halyard_free(block + 64), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_free(&size), HALYARD_INVALID_ARGUMENT);
  EXPECT_OK(halyard_free(block));
  EXPECT_STATUS(halyard_free(block), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_allocation_size(block, &size), HALYARD_INVALID_ARGUMENT);
  EXPECT_OK(halyard_free(nullptr));

  block = allocate<char>(100);
  EXPECT_STATUS(halyard_alloc(8, 3, &memory), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_alloc(8, size_t{2} << 30, &memory), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_alloc(8, 0, nullptr), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_register(block, 10), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_register(nullptr, 10), HALYARD_INVALID_ARGUMENT);
  begin_another_job();
}

TEST(Heap, DisagreementIsAnErrorEverywhereAndChangesNoMemory) {
  if (job_size() == 1) GTEST_SKIP();
  char* first = nullptr;
  char* second = nullptr;
  void* memory = nullptr;
  std::array<char, 16> local;
  const std::vector<std::function<halyard_status()>> calls{
      [&] { return halyard_alloc(is_last() ? 101 : 100, 0, &memory); },
      [&] { return halyard_alloc(is_last() ? SIZE_MAX : 100, 0, &memory); },
      [&] { return halyard_alloc(100, my_rank() == 0 ? 128 : 0, &memory); },
      [&] { return halyard_free(is_last() ? first : second); },
      [&] { return is_last() ? halyard_free(first) : halyard_alloc(100, 0, &memory); },
      [&] { return is_last() ? halyard_sync(HALYARD_WORLD) : halyard_free(first); },
      [&] { return halyard_register(local.data(), is_last() ? 8 : 16); },
  };
  for (const auto& call : calls) {
    first = allocate<char>(64);
    second = allocate<char>(64);
    *first = *second = 1;
    EXPECT_STATUS(call(), HALYARD_MISMATCH);
    if (&call == calls.data()) {
      EXPECT_THAT(last_message(), testing::AllOf(HasSubstr("100 bytes"), HasSubstr("101 bytes")));
    }
    EXPECT_STATUS(halyard_is_symmetric(local.data(), 8), HALYARD_INVALID_ARGUMENT);
    EXPECT_EQ(*first + *second, 2);
    EXPECT_STATUS(halyard_alloc(64, 0, &memory), HALYARD_MISMATCH);
    EXPECT_EQ(memory, nullptr);
    begin_another_job();
  }
}

TEST(Heap, RegisteredMemoryCanBeWrittenAtOnce) {
  static std::array<int, 3> region{-1, -1, -1};
  const int self = my_rank();
  ASSERT_OK(halyard_register(region.data(), sizeof region));
  ASSERT_OK(halyard_put(HALYARD_DEFAULT_CONTEXT, &region[1], &self, sizeof self, next_rank()));
  ASSERT_OK(halyard_barrier(HALYARD_WORLD));
  EXPECT_THAT(region, testing::ElementsAre(-1, (self + job_size() - 1) % job_size(), -1));
}

}  // namespace
}  // namespace halyard::test
