#include <numeric>

#include "api/ring.h"

namespace halyard::test {
namespace {

constexpr size_t kLargest = 5'000'003;  // more than a window
constexpr size_t kSizes[] = {0, 1, 7, 8, 9, 17, 255, 4096, 4097, 65'536, 262'143, 262'144, 262'145, 600'001, kLargest};
constexpr size_t kMargin = 16;

// `place` holds the pattern, and the bytes around it are untouched. Clears it for the next round.
void expect_only(std::span<uint8_t> place, uint64_t seed) {
  EXPECT_TRUE(holds_pattern(place, seed)) << place.size() << " bytes";
  EXPECT_TRUE(is_zero({place.data() - kMargin, kMargin}) && is_zero({place.data() + place.size(), kMargin}));
  std::ranges::fill(place, 0);
}

TEST(Put, OfAnySizeAndAlignmentHasLandedWhenTheSendersQuietReturns) {
  const Symmetric<uint8_t> buffer(kLargest + 3 * kMargin);
  for (const auto put : {halyard_put, halyard_put_nbi}) {
    for (const size_t bytes : kSizes) {
      const auto place = buffer.subspan(kMargin + bytes % 11, bytes);
      auto source = pattern(my_rank() + bytes, bytes);
      ASSERT_OK(put(kDefault, place.data(), source.data(), bytes, next_rank()));
      if (put == halyard_put) std::ranges::fill(source, 0);
      quiet_and_sync();
      expect_only(place, previous_rank() + bytes);
      quiet_and_sync();
    }
  }
}

TEST(Transfer, WithTheCallersOwnRankMayOverlapItself) {
  constexpr size_t kWords = 40'000;
  const Symmetric<uint64_t> words(2 * kWords + 2);
  const halyard_strides strides{8, {kWords / 2, 2}, {16, 8 * kWords}, {16, 8 * kWords}};
  for (int call = 0; call < 6; ++call) {
    for (const size_t up : {0, 2}) {
      std::iota(words.begin(), words.end(), 0);
      uint64_t* const to = &words[up];
      const uint64_t* const from = &words[2 - up];
      if (call < 2)
        ASSERT_OK((call == 0 ? halyard_put : halyard_put_nbi)(kDefault, to, from, 16 * kWords, my_rank()));
      else if (call < 4)
        ASSERT_OK((call == 2 ? halyard_get : halyard_get_nbi)(kDefault, to, from, 16 * kWords, my_rank()));
      else if (call == 4)
        ASSERT_OK(halyard_put_strided(kDefault, to, from, &strides, nullptr, 0, HALYARD_SIGNAL_SET, my_rank()));
      else
        ASSERT_OK(halyard_get_strided(kDefault, to, from, &strides, my_rank()));
      ASSERT_OK(halyard_quiet(kDefault));
      size_t wrong = 0;
      for (size_t i = 0; i < 2 * kWords; ++i) wrong += to[i] != i + (call < 4 || i % 2 == 0 ? 2 - up : up);
      EXPECT_EQ(wrong, 0) << "call " << call << ", up " << up;
    }
  }
}

TEST(PutSignal, OfAnySizeHasLandedWhenItsSignalIsSeen) {
  const Symmetric<uint8_t> buffer(kLargest + 3 * kMargin);
  const Symmetric<uint64_t> words(2);
  uint64_t round = 0;
  for (const auto put : {halyard_put_signal, halyard_put_signal_nbi}) {
    for (const size_t bytes : kSizes) {
      const auto place = buffer.subspan(kMargin + bytes % 7, bytes);
      auto source = pattern(my_rank() + ++round, bytes);
      const bool set = round % 2 == 0;
      ASSERT_OK(put(kDefault, place.data(), source.data(), bytes, &words[0], set ? round : 1,
                    set ? HALYARD_SIGNAL_SET : HALYARD_SIGNAL_ADD, next_rank()));
      if (put == halyard_put_signal) std::ranges::fill(source, 0);
      ASSERT_OK(halyard_wait(&words[0], HALYARD_EQ, round, nullptr, nullptr));
      expect_only(place, previous_rank() + round);
      signal_to(previous_rank(), &words[1]);
      await(&words[1], round);
      if (put == halyard_put_signal_nbi) {
        ASSERT_OK(halyard_quiet(kDefault));
      }
    }
  }
}

TEST(PutSignal, FromEveryRankToOneWordIsCountedExactly) {
  constexpr uint64_t kEach = 6000;  // more than a window's worth of fragments
  const Symmetric<uint64_t> count(1);
  for (uint64_t sent = 0; sent < kEach; ++sent) signal_to(0, count.data());
  quiet_and_sync();
  EXPECT_EQ(count[0], my_rank() == 0 ? kEach * job_size() : 0);
}

TEST(Get, OfAnySizeAndAlignmentFillsJustItsDestination) {
  const Symmetric<uint8_t> buffer(kLargest + kMargin);
  std::vector<uint8_t> local(kLargest + 3 * kMargin);
  for (const auto get : {halyard_get, halyard_get_nbi}) {
    for (const size_t bytes : kSizes) {
      std::ranges::copy(pattern(my_rank() + bytes, bytes), buffer.begin() + bytes % 5);
      quiet_and_sync();
      const auto place = std::span(local).subspan(kMargin + bytes % 11, bytes);
      ASSERT_OK(get(kDefault, place.data(), &buffer[bytes % 5], bytes, next_rank()));
      if (get == halyard_get_nbi) {
        ASSERT_OK(halyard_quiet(kDefault));
      }
      expect_only(place, next_rank() + bytes);
      quiet_and_sync();
    }
  }
}

// What `to` holds after a strided copy.
void copy_blocks(std::span<uint8_t> to, const size_t (&to_stride)[2], std::span<const uint8_t> from,
                 const size_t (&from_stride)[2], const halyard_strides& strides) {
  for (size_t j = 0; j < strides.count[1]; ++j)
    for (size_t i = 0; i < strides.count[0]; ++i)
      std::copy_n(&from[i * from_stride[0] + j * from_stride[1]], strides.block_bytes,
                  &to[i * to_stride[0] + j * to_stride[1]]);
}

constexpr size_t kGridBytes = 1'000'000;
constexpr halyard_strides kShapes[] = {
    {8, {30, 20}, {8, 240}, {512, 16'000}},                  // a face of a grid
    {3, {5, 4}, {40, 5}, {7, 100}},                          // transposed, and aligned to nothing
    {4, {20'000, 1}, {8, 0}, {12, 0}},                       // a row that needs several fragments
    {5, {15'000, 2}, {5, 80'000}, {11, 200'000}},            // such rows, packed at this end
    {20'000, {4, 2}, {30'000, 130'000}, {25'000, 110'000}},  // the last block of each row has a fragment to itself
    {300'001, {2, 1}, {300'001, 0}, {400'000, 0}},           // blocks larger than a fragment
    {16, {1, 7}, {0, 16}, {SIZE_MAX, 32}},                   // a stride that is never taken
    {0, {3, 3}, {8, 24}, {8, 24}},                           // nothing at all
    {8, {0, 3}, {8, 24}, {8, 24}},
};

TEST(PutStrided, FillsItsBlocksAndNothingBetweenThemBeforeItsSignal) {
  const Symmetric<uint8_t> grid(kGridBytes);
  const Symmetric<uint64_t> arrived(1);
  uint64_t round = 0;
  for (const halyard_strides& shape : kShapes) {
    for (uint64_t* signal : {arrived.data(), static_cast<uint64_t*>(nullptr)}) {
      ASSERT_OK(halyard_put_strided(kDefault, grid.data(), pattern(my_rank(), kGridBytes).data(), &shape, signal, 1,
                                    HALYARD_SIGNAL_ADD, next_rank()));
      std::vector<uint8_t> expected(kGridBytes);
      copy_blocks(expected, shape.remote_stride, pattern(previous_rank(), kGridBytes), shape.local_stride, shape);
      signal ? await(signal, ++round) : quiet_and_sync();
      EXPECT_TRUE(std::ranges::equal(grid, expected)) << "blocks of " << shape.block_bytes;
      std::ranges::fill(grid, 0);
      quiet_and_sync();
    }
  }
  EXPECT_EQ(arrived[0], round);
}

TEST(PutStrided, MayHaveItsSignalBetweenItsBlocks) {
  const Symmetric<uint64_t> words(3);
  const uint64_t source[] = {5, 6};
  const halyard_strides shape{8, {2, 1}, {8, 0}, {16, 0}};
  ASSERT_OK(halyard_put_strided(kDefault, &words[0], source, &shape, &words[1], 9, HALYARD_SIGNAL_SET, next_rank()));
  await(&words[1], 9);
  EXPECT_THAT(std::vector(words.begin(), words.end()), testing::ElementsAre(5, 9, 6));
}

TEST(GetStrided, FillsItsBlocksAndNothingBetweenThem) {
  const Symmetric<uint8_t> grid(kGridBytes);
  std::ranges::copy(pattern(my_rank(), kGridBytes), grid.begin());
  quiet_and_sync();
  for (const halyard_strides& shape : kShapes) {
    std::vector<uint8_t> got(kGridBytes);
    std::vector<uint8_t> expected(kGridBytes);
    ASSERT_OK(halyard_get_strided(kDefault, got.data(), grid.data(), &shape, next_rank()));
    copy_blocks(expected, shape.local_stride, pattern(next_rank(), kGridBytes), shape.remote_stride, shape);
    EXPECT_TRUE(got == expected) << "blocks of " << shape.block_bytes;
  }
}

template <typename Word>
void try_every_atomic(decltype(halyard_atomic)* atomic) {
  constexpr Word kHigh = Word{1} << (8 * sizeof(Word) - 1);
  const struct {
    halyard_atomic_op op;
    Word operand, expected, after;
  } steps[] = {
      {HALYARD_ATOMIC_SET, kHigh | 12, 0, kHigh | 12},
      {HALYARD_ATOMIC_ADD, kHigh | 1, 0, 13},
      {HALYARD_ATOMIC_AND, 6, 0, 4},
      {HALYARD_ATOMIC_OR, 5, 0, 5},
      {HALYARD_ATOMIC_XOR, kHigh | 6, 0, kHigh | 3},
      {HALYARD_ATOMIC_COMPARE_SWAP, 9, 3, kHigh | 3},
      {HALYARD_ATOMIC_COMPARE_SWAP, 9, kHigh | 3, 9},
      {HALYARD_ATOMIC_READ, 77, 0, 9},
  };
  const Symmetric<Word> words(3);
  Word before = 0;
  for (const auto& step : steps) {
    Word fetched[2] = {1, 1};
    ASSERT_OK(atomic(kDefault, step.op, &words[1], sizeof(Word), step.operand, step.expected, fetched, next_rank()));
    if (atomic == halyard_atomic_nbi) {
      ASSERT_OK(halyard_quiet(kDefault));
    }
    EXPECT_THAT(fetched, testing::ElementsAre(std::exchange(before, step.after), 1)) << "operation " << step.op;
  }
  quiet_and_sync();
  EXPECT_THAT(std::vector(words.begin(), words.end()), testing::ElementsAre(0, 9, 0));
}

TEST(Atomic, EachOperationChangesJustItsWordAndFetchesTheOldValue) {
  for (const auto atomic : {halyard_atomic, halyard_atomic_nbi}) {
    try_every_atomic<uint32_t>(atomic);
    try_every_atomic<uint64_t>(atomic);
  }
}

TEST(Atomic, FetchingAddsFromEveryRankHandOutEachTicketOnce) {
  constexpr size_t kEach = 3000;  // more requests than may be open at once
  const Symmetric<uint64_t> counter(1);
  const Symmetric<uint32_t> taken(kEach * job_size());
  std::vector<uint64_t> tickets(kEach);
  for (uint64_t& ticket : tickets)
    ASSERT_OK(halyard_atomic_nbi(kDefault, HALYARD_ATOMIC_ADD, counter.data(), 8, 1, 0, &ticket, 0));
  ASSERT_OK(halyard_quiet(kDefault));
  for (const uint64_t ticket : tickets) {
    ASSERT_LT(ticket, taken.size());
    ASSERT_OK(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, &taken[ticket], 4, 1, 0, nullptr, 0));
  }
  quiet_and_sync();
  EXPECT_EQ(std::ranges::count(taken, 1U), my_rank() == 0 ? std::ssize(taken) : 0);
}

TEST(Fence, MakesTheLastOfManyWritesToOnePlaceWin) {
  constexpr uint64_t kRounds = 300;
  const Symmetric<uint64_t> place(2000);
  const Symmetric<uint64_t> done(1);
  std::vector<std::vector<uint64_t>> sources;
  for (uint64_t round = 1; round <= kRounds; ++round) {
    const auto& source = sources.emplace_back(round % 3 == 0 ? place.size() : 1, round);
    ASSERT_OK(halyard_put_nbi(kDefault, place.data(), source.data(), 8 * source.size(), next_rank()));
    ASSERT_OK(halyard_fence(kDefault));
  }
  signal_to(next_rank(), done.data());
  await(done.data(), 1);
  EXPECT_EQ(std::ranges::count(place, kRounds), std::ssize(place));
  ASSERT_OK(halyard_quiet(kDefault));
}

TEST(Quiet, ShowsTheSendersWritesToAThirdRank) {
  const Symmetric<uint64_t> words(3);
  const int reader = (my_rank() + 2) % job_size();
  const int target = next_rank();
  for (uint64_t round = 1; round <= 100; ++round) {
    ASSERT_OK(halyard_put_nbi(kDefault, &words[0], &round, 8, target));
    ASSERT_OK(round % 2 ? halyard_quiet(kDefault) : halyard_quiet_ranks(kDefault, &target, 1));
    signal_to(reader, &words[1]);
    await(&words[1], round);
    uint64_t seen = 0;
    ASSERT_OK(halyard_get(kDefault, &seen, &words[0], 8, previous_rank()));
    ASSERT_EQ(seen, round);
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
  }
  EXPECT_OK(halyard_quiet_ranks(kDefault, nullptr, 0));
}

TEST(Context, IsQuietedWhenItIsDestroyed) {
  const Symmetric<uint8_t> buffer(300'000);
  for (uint64_t round = 0; round < 10; ++round) {
    halyard_context context = nullptr;
    ASSERT_OK(halyard_context_create(&context));
    const auto source = pattern(round, buffer.size());
    ASSERT_OK(halyard_put_nbi(context, buffer.data(), source.data(), source.size(), next_rank()));
    ASSERT_OK(halyard_context_destroy(context));
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
    EXPECT_TRUE(holds_pattern(buffer, round));
    ASSERT_OK(halyard_barrier(HALYARD_WORLD));
  }
}

TEST(RegisteredRegion, TakesPutsSignalsGetsAndAtomicsThoughItsStartIsNotAligned) {
  alignas(8) static uint8_t memory[700'000];
  ASSERT_OK(halyard_register(memory + 3, sizeof memory - 3));
  auto* words = reinterpret_cast<uint64_t*>(memory + 8);
  const auto place = std::span(memory).subspan(64);
  const auto source = pattern(my_rank(), place.size());
  ASSERT_OK(halyard_put_signal(kDefault, place.data(), source.data(), source.size(), &words[0], 1, HALYARD_SIGNAL_SET,
                               next_rank()));
  ASSERT_OK(halyard_atomic(kDefault, HALYARD_ATOMIC_ADD, &words[1], 8, 1, 0, nullptr, next_rank()));
  await(&words[0], 1);
  await(&words[1], 1);
  EXPECT_TRUE(holds_pattern(place, previous_rank()));
  quiet_and_sync();
  std::vector<uint8_t> back(place.size());
  ASSERT_OK(halyard_get(kDefault, back.data(), place.data(), back.size(), next_rank()));
  EXPECT_TRUE(back == source);
}

}  // namespace
}  // namespace halyard::test
