// Each mistake gets an error that says what is wrong, and changes nothing.
#include "api/ring.h"

namespace halyard::test {
namespace {

#define EXPECT_REFUSED(call, status, words)                 \
  do {                                                      \
    EXPECT_STATUS(call, status);                            \
    EXPECT_THAT(last_message(), testing::HasSubstr(words)); \
  } while (false)
#define EXPECT_INVALID(call, words) EXPECT_REFUSED(call, HALYARD_INVALID_ARGUMENT, words)

constexpr auto kAdd = HALYARD_SIGNAL_ADD;
constexpr halyard_strides kTwoWords{8, {2, 1}, {8, 0}, {16, 0}};

class BadInput : public testing::Test {
 protected:
  void TearDown() override {
    quiet_and_sync();
    EXPECT_EQ(std::ranges::count(words, 0U), std::ssize(words));
    EXPECT_EQ(std::ranges::count(local, 7U), std::ssize(local));
  }

  Symmetric<uint64_t> words{8};
  uint64_t local[4] = {7, 7, 7, 7};
  const int peer = next_rank();
};

TEST_F(BadInput, ARankOutOfRange) {
  for (const int rank : {-1, job_size(), INT32_MAX, INT32_MIN}) {
    const std::string named = "no rank " + std::to_string(rank);
    const halyard_wait_options options{.size = sizeof options, .ranks = &rank, .rank_count = 1};
    void* pointer = nullptr;
    int number = 0;
    EXPECT_INVALID(halyard_put(kDefault, &words[0], local, 8, rank), named);
    EXPECT_INVALID(halyard_put_nbi(kDefault, &words[0], local, 0, rank), named);
    EXPECT_INVALID(halyard_put_signal(kDefault, &words[0], local, 8, &words[7], 1, kAdd, rank), named);
    EXPECT_INVALID(halyard_put_strided(kDefault, &words[0], local, &kTwoWords, &words[7], 1, kAdd, rank), named);
    EXPECT_INVALID(halyard_get(kDefault, local, &words[0], 8, rank), named);
    EXPECT_INVALID(halyard_get_strided(kDefault, local, &words[0], &kTwoWords, rank), named);
    EXPECT_INVALID(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, &words[0], 8, 1, 0, local, rank), named);
    EXPECT_INVALID(halyard_quiet_ranks(kDefault, &rank, 1), named);
    EXPECT_INVALID(halyard_wait(&words[0], HALYARD_EQ, 0, &options, local), named);
    EXPECT_INVALID(halyard_connect(&rank, 1), named);
    EXPECT_INVALID(halyard_host_of(rank, &number), named);
    EXPECT_INVALID(halyard_pointer_to(&words[0], rank, &pointer), named);
  }
}

TEST_F(BadInput, AnAddressOutsideTheSymmetricRegions) {
  constexpr auto kOutside = "not inside one symmetric region";
  const halyard_strides far_apart{8, {2, 1}, {8, 0}, {size_t{1} << 50, 0}};
  const halyard_strides overflowing{8, {3, 1}, {8, 0}, {size_t{1} << 63, 0}};
  for (uint64_t* outside : {&local[3], static_cast<uint64_t*>(nullptr)}) {
    EXPECT_INVALID(halyard_put(kDefault, outside, local, 8, peer), kOutside);
    EXPECT_INVALID(halyard_put_signal(kDefault, outside, local, 8, &words[7], 1, kAdd, peer), kOutside);
    EXPECT_INVALID(halyard_put_signal(kDefault, &words[0], local, 8, outside, 1, kAdd, peer), kOutside);
    EXPECT_INVALID(halyard_get(kDefault, local, outside, 8, peer), kOutside);
    EXPECT_INVALID(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, outside, 8, 1, 0, nullptr, peer), kOutside);
    EXPECT_INVALID(halyard_wait(outside, HALYARD_EQ, 7, nullptr, nullptr), kOutside);
    EXPECT_INVALID(halyard_is_symmetric(outside, 1), kOutside);
  }
  for (const size_t bytes : {size_t{1} << 50, SIZE_MAX}) {
    EXPECT_INVALID(halyard_put(kDefault, &words[0], local, bytes, peer), kOutside);
    EXPECT_INVALID(halyard_get_nbi(kDefault, local, &words[0], bytes, peer), kOutside);
  }
  EXPECT_INVALID(halyard_put_strided(kDefault, &words[0], local, &far_apart, nullptr, 0, kAdd, peer), kOutside);
  EXPECT_INVALID(halyard_get_strided(kDefault, local, &words[0], &overflowing, peer), "past the end of memory");
  EXPECT_OK(halyard_is_symmetric(words.data(), words.size_bytes()));
}

// The library's own memory lies there.
TEST_F(BadInput, AnAddressJustBeforeTheHeap) {
  const uintptr_t heap = reinterpret_cast<uintptr_t>(words.data()) & ~((uintptr_t{2} << 20) - 1);
  auto* before = reinterpret_cast<uint64_t*>(heap - 8);
  EXPECT_INVALID(halyard_is_symmetric(before, 8), "not inside");
  EXPECT_INVALID(halyard_put(kDefault, before, local, 8, peer), "not inside");
  EXPECT_INVALID(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, before, 8, 1, 0, nullptr, peer), "not inside");
}

TEST_F(BadInput, AMisalignedWord) {
  auto* askew = reinterpret_cast<uint64_t*>(reinterpret_cast<char*>(&words[6]) + 4);
  const halyard_condition odd{reinterpret_cast<char*>(&words[6]) + 1, 0, HALYARD_EQ, HALYARD_WORD_U16};
  EXPECT_INVALID(halyard_put_signal(kDefault, &words[0], local, 8, askew, 1, kAdd, peer), "not aligned");
  EXPECT_INVALID(halyard_put_strided(kDefault, &words[0], local, &kTwoWords, askew, 1, kAdd, peer), "not aligned");
  EXPECT_INVALID(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, askew, 8, 1, 0, nullptr, peer), "not aligned");
  EXPECT_INVALID(halyard_wait(askew, HALYARD_EQ, 0, nullptr, nullptr), "not aligned");
  EXPECT_INVALID(halyard_wait_any(&odd, 1, nullptr, nullptr), "not aligned");
}

TEST_F(BadInput, ASignalThatOverlapsItsDataByEvenOneByte) {
  char* signal = reinterpret_cast<char*>(&words[2]);
  for (char* data : {signal - 7, signal, signal + 7})
    EXPECT_INVALID(halyard_put_signal(kDefault, data, local, 8, &words[2], 1, kAdd, peer), "inside the data");
  EXPECT_INVALID(halyard_put_strided(kDefault, &words[0], local, &kTwoWords, &words[2], 1, kAdd, peer), "inside the");
  const uint64_t zero = 0;
  for (char* data : {signal - 8, signal + 8})
    EXPECT_OK(halyard_put_signal(kDefault, data, &zero, 8, &words[2], 0, kAdd, peer));
}

TEST_F(BadInput, ANullWhereSomethingIsNeeded) {
  EXPECT_INVALID(halyard_put(kDefault, &words[0], nullptr, 8, peer), "NULL");
  EXPECT_INVALID(halyard_get(kDefault, nullptr, &words[0], 8, peer), "NULL");
  EXPECT_INVALID(halyard_put_strided(kDefault, &words[0], local, nullptr, nullptr, 0, kAdd, peer), "NULL");
  EXPECT_INVALID(halyard_quiet_ranks(kDefault, nullptr, 1), "NULL");
  EXPECT_INVALID(halyard_context_create(nullptr), "NULL");
  EXPECT_INVALID(halyard_wait_all(nullptr, 1, nullptr), "NULL");
  EXPECT_INVALID(halyard_test(&words[0], HALYARD_EQ, 0, nullptr, nullptr, nullptr), "NULL");
  EXPECT_INVALID(halyard_rank(nullptr), "NULL");
  EXPECT_INVALID(halyard_counter(nullptr, local), "NULL");
}

TEST_F(BadInput, AChoiceThatDoesNotExist) {
  const halyard_condition no_type{&words[0], 0, HALYARD_EQ, static_cast<halyard_word_type>(7)};
  const halyard_wait_options unsized{};
  EXPECT_INVALID(halyard_atomic(kDefault, static_cast<halyard_atomic_op>(7), &words[0], 8, 1, 0, local, peer), "7 is");
  EXPECT_INVALID(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, &words[0], 2, 1, 0, local, peer), "4 or 8 bytes");
  EXPECT_INVALID(halyard_wait(&words[0], static_cast<halyard_compare>(6), 0, nullptr, local), "not a comparison");
  EXPECT_INVALID(halyard_wait_any(&no_type, 1, nullptr, nullptr), "not a word type");
  EXPECT_INVALID(halyard_wait_any(nullptr, 0, nullptr, nullptr), "never end");
  EXPECT_INVALID(halyard_wait(&words[0], HALYARD_EQ, 0, &unsized, local), "size");
  EXPECT_INVALID(halyard_context_destroy(kDefault), "default context");
  EXPECT_INVALID(halyard_counter("retransmit", local), "retransmits");
  EXPECT_INVALID(halyard_init(nullptr), "already");
}

TEST_F(BadInput, AFullHeap) {
  void* memory = nullptr;
  for (const size_t bytes : {size_t{1} << 50, SIZE_MAX})
    EXPECT_REFUSED(halyard_alloc(bytes, 0, &memory), HALYARD_HEAP_FULL, "HALYARD_HEAP_SIZE");
  EXPECT_EQ(memory, nullptr);
}

TEST(BadCollectiveCall, RanksThatDisagreeAboutAnAllocation) {
  if (job_size() == 1) return;
  void* memory = nullptr;
  EXPECT_REFUSED(halyard_alloc(my_rank() == 1 ? 200 : 100, 0, &memory), HALYARD_MISMATCH, "200");
  EXPECT_EQ(memory, nullptr);
  begin_another_job();
}

// A word that is aligned on one rank would not be on another.
TEST(BadCollectiveCall, RanksThatRegisterRegionsAlignedDifferently) {
  if (job_size() == 1) return;
  alignas(8) static char memory[100];
  EXPECT_REFUSED(halyard_register(memory + (my_rank() == 1 ? 4 : 0), 64), HALYARD_MISMATCH, "halyard_register");
  EXPECT_STATUS(halyard_is_symmetric(memory + 8, 1), HALYARD_INVALID_ARGUMENT);
  begin_another_job();
}

}  // namespace
}  // namespace halyard::test
