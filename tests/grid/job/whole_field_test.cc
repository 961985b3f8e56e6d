// The calls that move a whole field. tests/fields checks their files against NumPy.
#include <filesystem>
#include <numeric>

#include "grid/checked_grid.h"

namespace halyard::test {
namespace {

TEST(WholeField, GoesFromOneRootThroughAFileToAnotherAndMeetsEachBlockOnItsWay) {
  constexpr int64_t kRows = 301, kColumns = 2003;
  const halyard_grid_options options = grid_options({kRows, kColumns});
  halyard_grid grid = nullptr;
  halyard_block block;
  ASSERT_OK(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  ASSERT_OK(halyard_grid_block(grid, &block));
  std::array<std::vector<uint32_t>, 2> arrays;
  for (std::vector<uint32_t>& array : arrays) {
    array.resize(block.cells[0] * block.cells[1]);
    const halyard_field field{.size = sizeof field, .type = HALYARD_FIELD_INT32, .data = array.data()};
    ASSERT_OK(halyard_grid_add_field(grid, &field, nullptr));
  }
  std::vector<uint32_t> whole(kRows * kColumns), gathered(my_rank() == job_size() / 2 ? whole.size() : 0);
  std::iota(whole.begin(), whole.end(), 0);
  const std::string path = testing::TempDir() + "halyard-whole-field-" + std::to_string(getpid());

  const int last = job_size() - 1;
  ASSERT_OK(halyard_grid_scatter(grid, 0, my_rank() == last ? whole.data() : nullptr, 4 * whole.size(), last));
  ASSERT_OK(halyard_grid_write_npy(grid, 0, path.c_str()));
  ASSERT_OK(halyard_grid_read_npy(grid, 1, path.c_str()));
  EXPECT_EQ(std::filesystem::remove(path), my_rank() == 0);
  EXPECT_STATUS(halyard_grid_read_npy(grid, 1, path.c_str()), HALYARD_NO_RESOURCES);
  ASSERT_OK(halyard_grid_gather(grid, 1, gathered.data(), 4 * gathered.size(), job_size() / 2));
  EXPECT_TRUE(gathered.empty() || gathered == whole);
  for (int64_t at = 0; at < std::ssize(arrays[1]); ++at)
    ASSERT_EQ(arrays[1][at], (block.first[0] + at / block.cells[1]) * kColumns + block.first[1] + at % block.cells[1]);

  EXPECT_STATUS(halyard_grid_gather(grid, 0, whole.data(), 12, my_rank()), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), testing::HasSubstr("the root's array has 12"));
  begin_another_job();
}

}  // namespace
}  // namespace halyard::test
