// A member that cleans up after a failure leaves alone the memory that a slower one may still read or write.
#include <numeric>

#include "collective/fault/scenario.h"

namespace halyard::test {
namespace {

// The root is held up by the path's delay. Rank 1, whose cells come first, dies as soon as they have gone, and the
// others clean up while the root is still reading theirs.
TEST(LentMemory, AGatherGivesTheRightCellsOrAnError) {
  constexpr size_t kCells = 131'072;
  join();
  const halyard_grid_options options{.size = sizeof options, .dimensions = 1, .cells = {int64_t{kCells} * job_size()}};
  halyard_grid grid = nullptr;
  halyard_block block;
  ASSERT_OK(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  ASSERT_OK(halyard_grid_block(grid, &block));
  std::vector<double> own(kCells), whole(my_rank() == 0 ? kCells * job_size() : 0), truth(whole.size());
  std::iota(own.begin(), own.end(), block.first[0] + 1);
  std::iota(truth.begin(), truth.end(), 1);
  const halyard_field field{.size = sizeof field, .type = HALYARD_FIELD_DOUBLE, .data = own.data()};
  ASSERT_OK(halyard_grid_add_field(grid, &field, nullptr));
  const halyard_group survivors = my_rank() != 1 ? make_group({0, 2, 3}) : nullptr;

  const halyard_status status = halyard_grid_gather(grid, 0, whole.data(), whole.size() * sizeof(double), 0);
  if (my_rank() == 1) crash();
  EXPECT_TRUE(status == HALYARD_OK ? whole == truth : status == HALYARD_PEER_FAILED) << halyard_status_name(status);
  EXPECT_OK(halyard_grid_destroy(grid));
  EXPECT_OK(halyard_sync(survivors));
  halyard_finalize();
}

// Rank 1's memory is closed to its peers, but its second thread keeps the library alive.
TEST(LentMemory, APutToARankWhoseFinalizeHasFailedIsAnswered) {
  join();
  auto* word = allocate<uint64_t>();
  lose(3, HALYARD_WORLD);
  if (my_rank() == 1) {
    std::thread([word] {
      const int rank = 0;
      const halyard_wait_options options{.size = sizeof options, .ranks = &rank, .rank_count = 1};
      halyard_wait(word, HALYARD_NE, 0, &options, nullptr);
    }).detach();
    std::this_thread::sleep_for(1s);
    EXPECT_STATUS(halyard_finalize(), HALYARD_PEER_FAILED);
    std::this_thread::sleep_for(8s);
    return;
  }
  const uint64_t zero = 0;
  for (halyard_status status = HALYARD_OK; status == HALYARD_OK; std::this_thread::sleep_for(10ms)) {
    const auto began = std::chrono::steady_clock::now();
    status = halyard_put(nullptr, word, &zero, sizeof zero, 1);
    EXPECT_LT(std::chrono::steady_clock::now() - began, 6s);
  }
  halyard_finalize();
}

struct Strips {
  static constexpr size_t kValues = 4096;

  static void pack(size_t, void* strip, size_t, void* self) {
    std::iota(static_cast<float*>(strip), static_cast<float*>(strip) + kValues, static_cast<Strips*>(self)->first());
  }
  static void unpack(size_t edge, const void* strip, size_t, void* argument) {
    Strips& self = *static_cast<Strips*>(argument);
    for (size_t at = 0; at < kValues; ++at) self.wrong += static_cast<const float*>(strip)[at] != self.first() + at;
    if (my_rank() == 0 && edge == 0 && self.step == self.slow_step) std::this_thread::sleep_for(1s);
  }
  float first() const { return 100'000.0F + step; }

  int slow_step;
  int step = 0;
  int wrong = 0;
};

// A strip that fails its checksum is read from its sender's outbox. Rank 1 has cleaned up by the time rank 0 does that.
using Refetch = testing::TestWithParam<int>;
TEST_P(Refetch, GivesTheRightStripOrAnError) {
  join();
  const halyard_group group = make_group({0, 1, 2, 3});
  const halyard_group survivors = my_rank() != 3 ? make_group({0, 1, 2}) : nullptr;
  constexpr size_t kBytes = Strips::kValues * sizeof(float);
  const std::array<halyard_edge, 2> edges{
      {{(my_rank() + 3) % 4, 0, 1, kBytes, kBytes}, {(my_rank() + 1) % 4, 1, 0, kBytes, kBytes}}};
  const std::array types{HALYARD_STRIP_FLOAT, HALYARD_STRIP_FLOAT};
  halyard_halo halo = nullptr;
  ASSERT_OK(halyard_halo_create_typed(group, edges.data(), types.data(), edges.size(), &halo));

  for (Strips strips{.slow_step = 20 + GetParam()};; ++strips.step) {
    if (halyard_halo_start_with(halo, Strips::pack, &strips) || halyard_halo_wait_with(halo, Strips::unpack, &strips))
      break;
    EXPECT_EQ(strips.wrong, 0) << "in step " << strips.step;
    if (my_rank() == 3 && strips.step == strips.slow_step) std::this_thread::sleep_for(100ms), crash();
  }
  EXPECT_STATUS(halyard_halo_destroy(halo), HALYARD_PEER_FAILED);
  EXPECT_OK(halyard_group_destroy(group));
  EXPECT_OK(halyard_sync(survivors));
  halyard_finalize();
}
INSTANTIATE_TEST_SUITE_P(LentMemory, Refetch, testing::Range(0, 4));

}  // namespace
}  // namespace halyard::test
