#include <algorithm>
#include <atomic>
#include <cfenv>
#include <cmath>
#include <numeric>
#include <thread>

#include "collective/helpers.h"

namespace halyard::test {
namespace {

using namespace std::chrono_literals;

// Sizes on either side of what fits in an eager message, in a slot, and in a channel's whole ring.
constexpr std::array<size_t, 8> kSizes{0, 1, 3072, 3073, 65'536, 65'537, 262'145, 700'001};

TEST(Barrier, CompletesEveryonesWritesAndLetsNobodyThroughEarly) {
  auto* arrived = allocate<uint64_t>(2);
  for (uint64_t round = 0; round < 40; ++round) {
    if (round % job_size() == static_cast<uint64_t>(my_rank())) std::this_thread::sleep_for(1ms);
    for (int rank = 0; rank < job_size(); ++rank)
      ASSERT_OK(halyard_atomic_nbi(nullptr, HALYARD_ATOMIC_ADD, &arrived[round % 2], 8, 1, 0, nullptr, rank));
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    ASSERT_EQ(std::atomic_ref(arrived[round % 2]).load(), (round / 2 + 1) * job_size());
  }
  EXPECT_OK(halyard_free(arrived));
}

TEST(Broadcast, ReachesEveryoneFromAnyRoot) {
  for (const size_t bytes : kSizes) {
    for (const int root : {0, job_size() / 2, job_size() - 1}) {
      std::vector<uint8_t> data(bytes + 1, 0xEE);
      if (my_rank() == root) fill(data.data(), bytes, bytes + root);
      ASSERT_OK(halyard_broadcast(HALYARD_WORLD, data.data(), bytes, root));
      EXPECT_TRUE(is_filled(data.data(), bytes, bytes + root));
      EXPECT_EQ(data.back(), 0xEE);
    }
  }
}

TEST(Allgather, FollowsTheGroupsOrderAndWorksInPlace) {
  std::vector<int> backwards = ranks_from(0, job_size());
  std::ranges::reverse(backwards);
  const halyard_group group = make_group(backwards);
  for (const size_t bytes : {0, 1, 65'536 / job_size(), 65'536 / job_size() + 1, 70'001}) {
    std::vector<uint8_t> all(bytes * job_size(), 0xEE);
    uint8_t* mine = all.data() + (job_size() - 1 - my_rank()) * bytes;
    fill(mine, bytes, my_rank());
    ASSERT_OK(halyard_allgather(group, mine, all.data(), bytes));
    for (int member = 0; member < job_size(); ++member)
      EXPECT_TRUE(is_filled(all.data() + member * bytes, bytes, backwards[member]));
  }
  EXPECT_OK(halyard_group_destroy(group));
}

template <typename T>
void expect_reductions(halyard_datatype type) {
  const auto value = [](int rank) { return static_cast<T>(rank % 2 ? -rank : rank + 1); };
  std::vector<T> all;
  for (int rank = 0; rank < job_size(); ++rank) all.push_back(value(rank));
  const std::array<T, 3> expected{std::accumulate(all.begin(), all.end(), T()), std::ranges::min(all),
                                  std::ranges::max(all)};
  for (const halyard_reduction reduction : {HALYARD_SUM, HALYARD_MIN, HALYARD_MAX}) {
    std::array<T, 2> result{value(my_rank()), value(job_size() - 1 - my_rank())};
    ASSERT_OK(halyard_allreduce(HALYARD_WORLD, result.data(), result.data(), 2, type, reduction));
    EXPECT_THAT(result, testing::Each(expected[reduction]));
  }
}

TEST(Allreduce, KnowsEachTypeAndReduction) {
  expect_reductions<int32_t>(HALYARD_INT32);
  expect_reductions<uint32_t>(HALYARD_UINT32);
  expect_reductions<int64_t>(HALYARD_INT64);
  expect_reductions<uint64_t>(HALYARD_UINT64);
  expect_reductions<float>(HALYARD_FLOAT);
  expect_reductions<double>(HALYARD_DOUBLE);
}

template <typename T>
void expect_nan_to_propagate(halyard_datatype type, size_t count) {
  for (const halyard_reduction reduction : {HALYARD_MIN, HALYARD_MAX}) {
    std::vector<T> values(count, my_rank());
    values[my_rank()] = std::numeric_limits<T>::quiet_NaN();  // each member has it in another element
    ASSERT_OK(halyard_allreduce(HALYARD_WORLD, values.data(), values.data(), count, type, reduction));
    for (int rank = 0; rank < job_size(); ++rank) EXPECT_TRUE(std::isnan(values[rank])) << "from rank " << rank;
    EXPECT_EQ(values.back(), reduction == HALYARD_MIN ? 0 : job_size() - 1);
  }
}

TEST(Allreduce, MinAndMaxPropagateANanFromAnyMember) {
  for (const size_t count : {job_size() + 1, 50'000}) {
    expect_nan_to_propagate<float>(HALYARD_FLOAT, count);
    expect_nan_to_propagate<double>(HALYARD_DOUBLE, count);
  }
}

// A program that traps the exception would be ended.
TEST(Allreduce, MinAndMaxOfAQuietNanAreNoInvalidOperation) {
  for (const halyard_reduction reduction : {HALYARD_MIN, HALYARD_MAX}) {
    std::vector<double> values(100, -1.5 - my_rank());
    values[my_rank() % 50] = std::numeric_limits<double>::quiet_NaN();
    std::feclearexcept(FE_INVALID);
    ASSERT_OK(halyard_allreduce(HALYARD_WORLD, values.data(), values.data(), values.size(), HALYARD_DOUBLE, reduction));
    EXPECT_FALSE(std::fetestexcept(FE_INVALID));
    EXPECT_EQ(values.back(), reduction == HALYARD_MIN ? -0.5 - job_size() : -1.5);
  }
}

TEST(Allreduce, GivesEveryoneTheSameBits) {
  double sum = std::exp(my_rank() % 7 * 5.3) * (my_rank() % 2 ? -1 : 1);
  ASSERT_OK(halyard_allreduce(HALYARD_WORLD, &sum, &sum, 1, HALYARD_DOUBLE, HALYARD_SUM));
  std::vector<double> sums(job_size());
  ASSERT_OK(halyard_allgather(HALYARD_WORLD, &sum, sums.data(), sizeof sum));
  EXPECT_THAT(sums, testing::Each(sum));
}

// The order in which these are added shows in the last bits of their sum.
std::vector<double> uneven_values(size_t count) {
  std::vector<double> values(count);
  for (size_t at = 0; at < count; ++at) values[at] = std::exp((my_rank() * 31 + at % 97) % 23 * 0.7) / 3;
  return values;
}

void expect_the_same_everywhere(const std::vector<double>& own) {
  std::vector<double> firsts = own;
  ASSERT_OK(halyard_broadcast(HALYARD_WORLD, firsts.data(), firsts.size() * sizeof(double), 0));
  EXPECT_TRUE(own == firsts) << own.size();
}

// The counts go in one round, in two, along the tree of 19 members, and round the ring.
TEST(Allreduce, GivesTheSameBitsEverywhereAndEveryTimeThoughAMemberRoundsItsOwnWay) {
  for (const size_t count : {50, 9000, 35'000, 50'001}) {
    const std::vector<double> mine = uneven_values(count);
    std::array<std::vector<double>, 2> sums{mine, mine};
    std::fesetround(my_rank() == job_size() / 2 ? FE_UPWARD : FE_TONEAREST);
    EXPECT_OK(halyard_allreduce(HALYARD_WORLD, mine.data(), sums[0].data(), count, HALYARD_DOUBLE, HALYARD_SUM));
    EXPECT_OK(halyard_allreduce(HALYARD_WORLD, sums[1].data(), sums[1].data(), count, HALYARD_DOUBLE, HALYARD_SUM));
    std::fesetround(FE_TONEAREST);
    EXPECT_TRUE(sums[0] == sums[1]) << count;
    expect_the_same_everywhere(sums[0]);
  }
}

TEST(Collectives, GoRoundTheRingSeveralTimes) {
  if (job_size() > 5) GTEST_SKIP() << "it would take more data than a test should";
  const size_t share = 140'003;  // over two laps of two slots
  std::vector<int64_t> words(share * job_size());
  std::iota(&words[share * my_rank()], &words[share * my_rank()] + share, share * my_rank());
  ASSERT_OK(halyard_allgather(HALYARD_WORLD, &words[share * my_rank()], words.data(), share * 8));
  ASSERT_OK(halyard_allreduce(HALYARD_WORLD, words.data(), words.data(), words.size(), HALYARD_INT64, HALYARD_SUM));
  if (my_rank() != job_size() / 2) std::ranges::fill(words, -1);
  ASSERT_OK(halyard_broadcast(HALYARD_WORLD, words.data(), words.size() * 8, job_size() / 2));
  size_t wrong = 0;
  for (size_t at = 0; at < words.size(); ++at) wrong += words[at] != static_cast<int64_t>(at) * job_size();
  EXPECT_EQ(wrong, 0);
}

// A vector loop has a head and a tail, and the magnitudes' order is not that of the bits.
TEST(Allreduce, MinAndMaxAreRightAtEveryPosition) {
  const auto value = [](int rank, size_t at) { return static_cast<float>((rank * 7 + at * 13) % 19) - 9.5F; };
  for (const halyard_reduction reduction : {HALYARD_MIN, HALYARD_MAX}) {
    std::array<float, 77> floats;
    std::array<double, 77> doubles;
    for (size_t at = 0; at < floats.size(); ++at) doubles[at] = floats[at] = value(my_rank(), at);
    ASSERT_OK(halyard_allreduce(HALYARD_WORLD, &floats, &floats, floats.size(), HALYARD_FLOAT, reduction));
    ASSERT_OK(halyard_allreduce(HALYARD_WORLD, &doubles, &doubles, doubles.size(), HALYARD_DOUBLE, reduction));
    for (size_t at = 0; at < floats.size(); ++at) {
      float expected = value(0, at);
      for (int rank = 1; rank < job_size(); ++rank)
        expected = reduction == HALYARD_MIN ? std::min(expected, value(rank, at)) : std::max(expected, value(rank, at));
      EXPECT_EQ(floats[at], expected);
      EXPECT_EQ(doubles[at], expected);
    }
  }
}

TEST(Allreduce, IsRightIfItsBuffersOverlapInPart) {
  for (const size_t count : {3, 100, 1000, 100'000}) {
    for (const size_t shift : {0, 2}) {
      std::vector<int64_t> words(count + 2);
      std::iota(words.begin(), words.end(), -1);
      ASSERT_OK(halyard_allreduce(HALYARD_WORLD, &words[1], &words[shift], count, HALYARD_INT64, HALYARD_SUM));
      size_t wrong = 0;
      for (size_t i = 0; i < count; ++i) wrong += words[shift + i] != static_cast<int64_t>(i) * job_size();
      EXPECT_EQ(wrong, 0) << count << " " << shift;
    }
  }
}

TEST(Allgather, IsRightIfItsPartLiesInAnothersPlace) {
  for (const size_t count : {2, 100'000}) {
    std::vector<int> all(count * job_size() + 1, my_rank());
    ASSERT_OK(halyard_allgather(HALYARD_WORLD, &all[1], all.data(), count * sizeof(int)));
    size_t wrong = 0;
    for (size_t i = 0; i + 1 < all.size(); ++i) wrong += all[i] != static_cast<int>(i / count);
    EXPECT_EQ(wrong, 0) << count;
  }
}

TEST(Allreduce, NeverSplitsAnElement) {
  // Only a whole element has its mark in its last byte.
  const halyard_combine add = [](void* into, const void* from, size_t count, void* argument) {
    const size_t width = *static_cast<size_t*>(argument);
    for (size_t at = 0; at < count * width; ++at)
      if ((at + 1) % width != 0) static_cast<uint8_t*>(into)[at] += static_cast<const uint8_t*>(from)[at];
  };
  for (auto [count, width] : {std::pair<size_t, size_t>{0, 8}, {1024, 3}, {1025, 3}, {50'000, 7}, {2, 270'001}}) {
    std::vector<uint8_t> mine(count * width);
    std::vector<uint8_t> expected(mine.size());
    for (size_t at = 0; at < mine.size(); ++at) {
      const bool mark = (at + 1) % width == 0;
      mine[at] = mark ? 1 : pattern(1, at) + my_rank();
      expected[at] = mark ? 1 : pattern(1, at) * job_size() + job_size() * (job_size() - 1) / 2;
    }
    std::vector<uint8_t> result(mine.size());
    ASSERT_OK(halyard_allreduce_with(HALYARD_WORLD, mine.data(), result.data(), count, width, add, &width));
    EXPECT_TRUE(result == expected) << count << " of " << width;
  }
}

TEST(Collectives, DisagreementIsAnErrorEverywhereAndChangesNoData) {
  if (job_size() == 1) GTEST_SKIP();
  std::vector<int32_t> data(100'000, my_rank());
  const auto fresh = [] { return make_group(ranks_from(0, job_size())); };
  for (const int odd_one : {0, job_size() - 1}) {
    const bool odd = my_rank() == odd_one;
    void* memory = data.data();
    EXPECT_STATUS(halyard_broadcast(fresh(), memory, odd ? 400'000 : 4, 0), HALYARD_MISMATCH);
    EXPECT_STATUS(halyard_broadcast(fresh(), memory, 4, odd), HALYARD_MISMATCH);
    EXPECT_STATUS(halyard_allgather(fresh(), memory, memory, odd ? 8 : 4), HALYARD_MISMATCH);
    EXPECT_STATUS(halyard_allreduce(fresh(), memory, memory, 50'000, HALYARD_INT32, odd ? HALYARD_MIN : HALYARD_MAX),
                  HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), testing::HasSubstr("50000 elements of HALYARD_INT32 with HALYARD_MIN"));
    EXPECT_STATUS(odd ? halyard_sync(fresh()) : halyard_broadcast(fresh(), memory, 4, 0), HALYARD_MISMATCH);
    EXPECT_THAT(last_message(), testing::HasSubstr("rank " + std::to_string(odd_one) + " called a barrier"));
  }
  EXPECT_EQ(std::ranges::count(data, my_rank()), data.size());
  begin_another_job();
}

TEST(Collectives, RefuseBadArguments) {
  int64_t word = 0;
  const auto type = static_cast<halyard_datatype>(7);
  const auto reduction = static_cast<halyard_reduction>(3);
  const halyard_combine nothing = [](void*, const void*, size_t, void*) {};
  for (const halyard_status status : {
           halyard_broadcast(HALYARD_WORLD, &word, 8, job_size()),
           halyard_broadcast(HALYARD_WORLD, &word, 8, -1),
           halyard_broadcast(HALYARD_WORLD, nullptr, 8, 0),
           halyard_allgather(HALYARD_WORLD, &word, nullptr, 8),
           halyard_allgather(HALYARD_WORLD, &word, &word, SIZE_MAX),
           halyard_allreduce(HALYARD_WORLD, &word, &word, 1, type, HALYARD_SUM),
           halyard_allreduce(HALYARD_WORLD, &word, &word, 1, HALYARD_INT64, reduction),
           halyard_allreduce(HALYARD_WORLD, &word, &word, SIZE_MAX / 8 + 2, HALYARD_INT64, HALYARD_SUM),
           halyard_allreduce_with(HALYARD_WORLD, &word, &word, 1, 0, nothing, nullptr),
           halyard_allreduce_with(HALYARD_WORLD, &word, &word, 1, 8, nullptr, nullptr),
       })
    EXPECT_STATUS(status, HALYARD_INVALID_ARGUMENT);
  begin_another_job();
}

}  // namespace
}  // namespace halyard::test
