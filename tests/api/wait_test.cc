#include <chrono>
#include <thread>

#include "api/ring.h"

namespace halyard::test {
namespace {

using namespace std::chrono_literals;

constexpr halyard_wait_options kBrief{.size = sizeof(halyard_wait_options), .timeout_ns = 1000};

// Asks by every route, which must all agree.
bool holds(const halyard_condition& condition) {
  int any = -1;
  int all = -1;
  EXPECT_OK(halyard_test_any(&condition, 1, nullptr, &any, nullptr));
  EXPECT_OK(halyard_test_all(&condition, 1, nullptr, &all));
  EXPECT_EQ(any, all);
  const halyard_status expected = any ? HALYARD_OK : HALYARD_TIMED_OUT;
  EXPECT_STATUS(halyard_wait_any(&condition, 1, &kBrief, nullptr), expected);
  EXPECT_STATUS(halyard_wait_all(&condition, 1, &kBrief), expected);
  if (condition.type != HALYARD_WORD_U64) return any;

  const auto* word = static_cast<const uint64_t*>(condition.word);
  uint64_t seen = ~*word;
  EXPECT_OK(halyard_test(word, condition.compare, condition.value, nullptr, &all, &seen));
  EXPECT_EQ(std::pair(all, seen), std::pair(any, *word));
  EXPECT_STATUS(halyard_wait(word, condition.compare, condition.value, &kBrief, nullptr), expected);
  return any;
}

template <typename Word>
void try_every_comparison(halyard_word_type type) {
  const Symmetric<Word> words(3);
  words[0] = words[2] = 0x55;
  const Word values[] = {0, 1, static_cast<Word>(-1), std::numeric_limits<Word>::min(),
                         std::numeric_limits<Word>::max()};
  for (const Word left : values) {
    words[1] = left;
    for (const Word right : values) {
      const bool truth[] = {left == right, left != right, left > right, left >= right, left < right, left <= right};
      for (const auto compare : {HALYARD_EQ, HALYARD_NE, HALYARD_GT, HALYARD_GE, HALYARD_LT, HALYARD_LE})
        EXPECT_EQ(holds({&words[1], static_cast<uint64_t>(right), compare, type}), truth[compare])
            << left << " against " << right << " by comparison " << compare;
    }
  }
}

TEST(WaitOptions, MayEndWhereAnOlderHeadersDid) {
  const Symmetric<uint64_t> words(1);
  const halyard_wait_options options{.size = offsetof(halyard_wait_options, is_slice), .timeout_ns = 1};
  EXPECT_STATUS(halyard_wait(&words[0], HALYARD_EQ, 1, &options, nullptr), HALYARD_TIMED_OUT);
}

TEST(Wait, ComparesEveryTypeOfWordAsCDoes) {
  try_every_comparison<uint64_t>(HALYARD_WORD_U64);
  try_every_comparison<int64_t>(HALYARD_WORD_I64);
  try_every_comparison<uint32_t>(HALYARD_WORD_U32);
  try_every_comparison<int32_t>(HALYARD_WORD_I32);
  try_every_comparison<uint16_t>(HALYARD_WORD_U16);
  try_every_comparison<int16_t>(HALYARD_WORD_I16);
}

TEST(Wait, TimesOutNoSoonerThanAskedAndLeavesTheJobUsable) {
  const Symmetric<uint64_t> word(1);
  const int rank = previous_rank();
  const halyard_wait_options options{.size = sizeof options, .ranks = &rank, .rank_count = 1, .timeout_ns = 30'000'000};
  const auto began = std::chrono::steady_clock::now();
  EXPECT_STATUS(halyard_wait(word.data(), HALYARD_NE, 0, &options, nullptr), HALYARD_TIMED_OUT);
  EXPECT_GE(std::chrono::steady_clock::now() - began, 30ms);
  quiet_and_sync();

  ASSERT_OK(halyard_put_signal(kDefault, nullptr, nullptr, 0, word.data(), 42, HALYARD_SIGNAL_SET, next_rank()));
  const halyard_wait_options for_ever{.size = sizeof options, .timeout_ns = UINT64_MAX};
  uint64_t seen = 0;
  ASSERT_OK(halyard_wait(word.data(), HALYARD_NE, 0, &for_ever, &seen));
  EXPECT_EQ(seen, 42U);
}

TEST(Wait, ForAnyGivesTheFirstThatHoldsAndForAllNeedsEach) {
  const Symmetric<uint64_t> words(3);
  std::vector<halyard_condition> conditions;
  for (const uint64_t& word : words) conditions.push_back({&word, 1, HALYARD_EQ, HALYARD_WORD_U64});
  for (const size_t raised : {2, 1, 0}) {
    int met = -1;
    EXPECT_OK(halyard_test_all(conditions.data(), 3, nullptr, &met));
    EXPECT_EQ(met, 0);
    EXPECT_STATUS(halyard_wait_all(conditions.data(), 3, &kBrief), HALYARD_TIMED_OUT);
    quiet_and_sync();
    if (my_rank() == 0) std::this_thread::sleep_for(20ms);  // so that the next rank is asleep
    signal_to(next_rank(), &words[raised]);
    size_t index = 9;
    ASSERT_OK(halyard_wait_any(conditions.data(), raised + 1, nullptr, &index));
    EXPECT_EQ(index, raised);
    EXPECT_OK(halyard_test_any(conditions.data(), 3, nullptr, &met, &index));
    EXPECT_EQ(std::pair(met, index), std::pair(1, raised));
  }
  EXPECT_OK(halyard_wait_all(conditions.data(), 3, nullptr));
  EXPECT_OK(halyard_wait_all(nullptr, 0, nullptr));
}

TEST(Wait, ByTestingAloneKeepsAnExchangeGoing) {
  const Symmetric<uint64_t> word(1);
  for (uint64_t round = 1; round <= 100; ++round) {
    signal_to(next_rank(), word.data());
    for (int met = 0; !met;) ASSERT_OK(halyard_test(word.data(), HALYARD_GE, round, nullptr, &met, nullptr));
  }
}

TEST(Wait, IsWokenByAPlainPutAStridedOneOrAnAtomic) {
  const Symmetric<uint64_t> words(3 * 5000);
  const Symmetric<uint64_t> woken(1);
  const std::vector<uint64_t> ones(5000, 1);
  const halyard_strides shape{8, {2, 1}, {8, 0}, {16, 0}};
  const std::function<halyard_status()> writes[] = {
      [&] { return halyard_put(kDefault, &words[0], ones.data(), 8 * ones.size(), 0); },
      [&] { return halyard_put_strided(kDefault, &words[7498], ones.data(), &shape, nullptr, 0, {}, 0); },
      [&] { return halyard_atomic(kDefault, HALYARD_ATOMIC_OR, &words[12'500], 4, 1, 0, nullptr, 0); }};
  for (size_t index = 0; index < 3; ++index) {
    if (my_rank() == job_size() - 1) {
      std::this_thread::sleep_for(100ms);  // outlasts delayed acknowledgements, which would wake rank 0 too
      ASSERT_OK(writes[index]());
    }
    // Any other write to rank 0 would wake it too, so the rest keep still until it is up.
    if (my_rank() == 0) await(&words[5000 * index + 2500], 1);
    for (int rank = 0; my_rank() == 0 && rank < job_size(); ++rank) signal_to(rank, woken.data());
    await(woken.data(), index + 1);
  }
}

TEST(Wait, NeverSeesHalfOfAWordThatALongPutIsWriting) {
  constexpr uint64_t kEveryByte = 0x0101'0101'0101'0101;
  const Symmetric<uint64_t> words(40'000);
  for (uint64_t round = 1; round <= 30; ++round) {
    const std::vector<uint64_t> source(words.size(), round * kEveryByte);
    ASSERT_OK(halyard_put(kDefault, words.data(), source.data(), words.size_bytes(), next_rank()));
    for (size_t index = round; index < words.size(); index += 31) {
      uint64_t seen = 0;
      ASSERT_OK(halyard_wait(&words[index], HALYARD_NE, (round - 1) * kEveryByte, nullptr, &seen));
      ASSERT_EQ(seen, round * kEveryByte);
    }
    quiet_and_sync();
  }
}

}  // namespace
}  // namespace halyard::test
