// A program's mistakes with the grid object must be errors that say what is wrong.
#include <functional>

#include "grid/checked_grid.h"

namespace halyard::test {
namespace {

using testing::HasSubstr;

#define EXPECT_REFUSED(call, words)              \
  EXPECT_STATUS(call, HALYARD_INVALID_ARGUMENT); \
  EXPECT_THAT(last_message(), HasSubstr(words))

struct Description {
  halyard_grid_options options = grid_options({4 * job_size(), 4 * job_size(), 6});
  std::vector<halyard_field> fields{field_of(HALYARD_FIELD_FLOAT, 3, 1), field_of(HALYARD_FIELD_FLOAT, 3, 2)};

  Description() {
    options.blocks[0] = job_size();
    fields[0].name = "vx";
    fields[1].name = "stress";
  }
};

// The last member alone applies `change`. Every member must then be told `words`.
void expect_mismatch(const std::function<void(Description&)>& change, const std::string& words) {
  Description description;
  if (my_rank() == job_size() - 1) change(description);
  CheckedGrid grid(HALYARD_WORLD, description.options);
  for (const halyard_field& field : description.fields) ASSERT_OK(grid.add(field));
  EXPECT_STATUS(halyard_grid_commit(grid.handle()), HALYARD_MISMATCH) << words;
  EXPECT_THAT(last_message(), HasSubstr(words));
  EXPECT_REFUSED(halyard_grid_start(grid.handle(), nullptr, 0), "halyard_grid_commit");
  EXPECT_OK(halyard_grid_destroy(grid.handle()));
}

TEST(GridMismatch, FailsAtEveryMemberAndNamesTheFieldAndTheAxis) {
  if (job_size() == 1) return;
  const std::string last = "member " + std::to_string(job_size() - 1);
  expect_mismatch(
      [](Description& d) { d.fields[1].ghost[2][1] = 3; },
      "the ghost width of field 'stress' at the high end of the third axis is 2 at member 0, but 3 at " + last);
  // These two have the same size, so the strips' lengths agree.
  expect_mismatch([](Description& d) { d.fields[0].type = HALYARD_FIELD_INT32; },
                  "the type of field 'vx' is float at member 0, but 32-bit integer at " + last);
  expect_mismatch([](Description& d) { d.fields[0].components = 2; }, "the number of components of field 'vx'");
  expect_mismatch([](Description& d) { d.fields[1].fill = HALYARD_FILL_CORNERS; }, "the fill of field 'stress'");
  expect_mismatch([](Description& d) { std::swap(d.fields[0].name, d.fields[1].name); }, "the name of the 1st field");
  expect_mismatch([](Description& d) { d.fields.pop_back(); }, "the number of fields is 1 at " + last);
  expect_mismatch([](Description& d) { ++d.options.cells[1]; }, "the number of cells along the second axis");
  expect_mismatch([](Description& d) { d.options.periodic[2] = 1; }, "the periodicity of the third axis is open");
  expect_mismatch([](Description& d) { d.options.order = HALYARD_ORDER_FORTRAN; }, "the order of the arrays");
  expect_mismatch([](Description& d) { std::swap(d.options.blocks[0], d.options.blocks[1]); },
                  "the number of blocks along the first axis");

  std::vector<int64_t> lengths(job_size(), 4);
  ++lengths.front(), --lengths.back();
  expect_mismatch([&](Description& d) { d.options.block_cells[0] = lengths.data(); }, "lengths along the first axis");
  std::vector<int> reversed;
  for (int member = job_size(); member-- > 0;) reversed.push_back(member);
  const auto place_in_reverse = [&](Description& d) {
    d.options.blocks[1] = d.options.blocks[2] = 1;
    d.options.placement = HALYARD_PLACE_LAST_FASTEST;
    d.options.members = reversed.data();
  };
  expect_mismatch(place_in_reverse, "the placement of the members");
}

TEST(GridMismatch, AgainstAPlainHaloObjectFailsAtEveryMember) {
  if (job_size() == 1) return;
  if (my_rank() == 0) {
    halyard_halo halo = nullptr;
    EXPECT_STATUS(halyard_halo_create(HALYARD_WORLD, nullptr, 0, &halo), HALYARD_MISMATCH);
  } else {
    CheckedGrid grid(HALYARD_WORLD, grid_options({job_size()}));
    ASSERT_OK(grid.add(field_of(HALYARD_FIELD_FLOAT, 1, 0)));
    EXPECT_STATUS(halyard_grid_commit(grid.handle()), HALYARD_MISMATCH);
    EXPECT_OK(halyard_grid_destroy(grid.handle()));
  }
}

TEST(GridMistakes, InTheOptionsAreRefused) {
  const auto create = [](const std::function<void(halyard_grid_options&)>& change) {
    halyard_grid_options options = grid_options({job_size(), 3});
    change(options);
    halyard_grid grid = nullptr;
    return halyard_grid_create(HALYARD_WORLD, &options, &grid);
  };
  EXPECT_REFUSED(create([](auto& o) { o.size = 0; }), "sizeof(halyard_grid_options)");
  EXPECT_REFUSED(create([](auto& o) { o.cost_count = 1; }), "the costs must be a list");
  const auto as_with_an_older_header = [](auto& o) {
    o.cost_count = 1, o.size = offsetof(halyard_grid_options, costs);
  };
  EXPECT_EQ(create(as_with_an_older_header), HALYARD_OK);
  EXPECT_REFUSED(create([](auto& o) { o.dimensions = 4; }), "1, 2 or 3 dimensions");
  EXPECT_REFUSED(create([](auto& o) { o.cells[1] = 0; }), "0 cells along the second axis");
  EXPECT_REFUSED(create([](auto& o) { o.cells[2] = 5; }), "describe the third axis");
  EXPECT_REFUSED(create([](auto& o) { o.cells[0] = o.cells[1] = INT64_MAX; }), "cells at most");
  EXPECT_REFUSED(create([](auto& o) { o.blocks[0] = job_size(), o.blocks[1] = 2; }), "cannot be cut into");
  EXPECT_REFUSED(create([](auto& o) { o.blocks[1] = -1; }), "cannot be cut into -1 blocks");

  const std::vector<int64_t> lengths(job_size(), 2);
  const std::vector<int> members(job_size(), job_size());
  EXPECT_REFUSED(create([&](auto& o) { o.block_cells[0] = lengths.data(); }), "also give the number of blocks");
  EXPECT_REFUSED(create([&](auto& o) { o.blocks[0] = job_size(), o.block_cells[0] = lengths.data(); }),
                 "do not add up");
  const auto list_members = [&](halyard_placement placement) {
    return create([&](auto& o) {
      o.blocks[0] = job_size(), o.blocks[1] = 1;
      o.members = members.data(), o.placement = placement;
    });
  };
  EXPECT_REFUSED(list_members(HALYARD_PLACE_BY_HOST), "which axis varies fastest");
  EXPECT_REFUSED(list_members(HALYARD_PLACE_FIRST_FASTEST), "must list each");
  if (job_size() == 1) return;
  EXPECT_REFUSED(create([](auto& o) { o.min_block_cells = job_size() + 3; }), "too small to cut");
}

class OneField : public testing::Test {
 protected:
  OneField() : grid_(HALYARD_WORLD, options()), array_(6 * 7) {}
  ~OneField() override { EXPECT_OK(halyard_grid_destroy(grid())); }

  // Each block has 4 x 5 cells.
  static halyard_grid_options options() {
    halyard_grid_options options = grid_options({4 * job_size(), 5}, true);
    options.blocks[0] = job_size();
    return options;
  }
  halyard_grid grid() const { return grid_.handle(); }
  halyard_status add(const std::function<void(halyard_field&)>& change = [](halyard_field&) {}) {
    halyard_field field = field_of(HALYARD_FIELD_FLOAT, 2, 1);
    field.name = "u";
    field.data = array_.data();
    change(field);
    return halyard_grid_add_field(grid(), &field, nullptr);
  }

  CheckedGrid grid_;
  std::vector<float> array_;
};

TEST_F(OneField, AnArrayThatIsTooSmallIsRefused) {
  EXPECT_REFUSED(add([](auto& f) { f.bytes = 167; }), "field 'u' has 167 bytes, and needs 168");
  EXPECT_REFUSED(add([](auto& f) { f.extent[1] = 6; }), "field 'u' is 6 long along the second axis, and needs 7");
  EXPECT_REFUSED(add([](auto& f) { f.extent[0] = 6, f.origin[0] = 2; }), "along the first axis, and needs 7");
  EXPECT_REFUSED(add([](auto& f) { f.extent[1] = 8, f.bytes = 168; }), "needs 192");
  EXPECT_REFUSED(add([](auto& f) { f.ghost[1][0] = 2, f.origin[1] = 1; }), "no room for 2 ghost cells");
  ASSERT_OK(add([](auto& f) { f.bytes = 168; }));
  EXPECT_REFUSED(halyard_grid_bind(grid(), 0, array_.data(), 164), "field 'u' has 164 bytes");
}

TEST_F(OneField, AnImpossibleDescriptionIsRefused) {
  EXPECT_REFUSED(add([](auto& f) { f.size = 8; }), "sizeof(halyard_field)");
  EXPECT_REFUSED(add([](auto& f) { f.type = halyard_field_type{}; }), "HALYARD_FIELD_");
  EXPECT_REFUSED(add([](auto& f) { f.type = static_cast<halyard_field_type>(HALYARD_DOUBLE); }), "HALYARD_FIELD_");
  EXPECT_REFUSED(add([](auto& f) { f.data = nullptr; }), "must not be NULL");
  EXPECT_REFUSED(add([](auto& f) { f.components = -1; }), "-1 components");
  EXPECT_REFUSED(add([](auto& f) { f.ghost[0][0] = -1; }), "-1 ghost cells");
  EXPECT_REFUSED(add([](auto& f) { f.ghost[2][0] = 1; }), "describes the third axis");
  EXPECT_REFUSED(add([](auto& f) { f.ghost[0][1] = 5; }), "5 ghost cells along the first axis");
  EXPECT_REFUSED(add([](auto& f) { f.stride[0] = 24, f.stride[1] = 4; }), "overlaps itself");
  EXPECT_REFUSED(add([](auto& f) { f.stride[0] = -28, f.stride[1] = 4; }), "runs backwards");
  EXPECT_REFUSED(add([](auto& f) { f.extent[0] = f.extent[1] = INT64_MAX; }), "larger than any memory");
  EXPECT_REFUSED(add([](auto& f) { f.origin[0] = INT64_MAX; }), "too large");
}

TEST_F(OneField, LocalCallsOutOfOrderAreRefusedAndChangeNothing) {
  ASSERT_OK(grid_.add(field_of(HALYARD_FIELD_FLOAT, 2, 1)));
  EXPECT_REFUSED(halyard_grid_start(grid(), nullptr, 0), "halyard_grid_commit");
  ASSERT_OK(halyard_grid_commit(grid()));
  EXPECT_REFUSED(add(), "already");
  EXPECT_REFUSED(halyard_grid_bind(grid(), -1, array_.data(), 0), "the grid has 1");

  grid_.write(1);
  ASSERT_OK(halyard_grid_start(grid(), nullptr, 0));
  EXPECT_REFUSED(halyard_grid_bind(grid(), 0, array_.data(), 0), "halyard_grid_wait");
  ASSERT_OK(halyard_grid_wait(grid()));
  EXPECT_TRUE(grid_.holds(1, {0}, 1));
}

void expect_to_break_a_grid(const std::function<halyard_status(halyard_grid)>& mistake, const char* words) {
  CheckedGrid grid(HALYARD_WORLD, grid_options({4 * job_size(), 5}, true));
  ASSERT_OK(grid.add(field_of(HALYARD_FIELD_FLOAT, 2, 1)));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  EXPECT_REFUSED(mistake(grid.handle()), words);
  EXPECT_STATUS(halyard_grid_exchange(grid.handle(), nullptr, 0), HALYARD_MISMATCH);
  EXPECT_OK(halyard_grid_destroy(grid.handle()));
}

TEST(GridMistakes, InAnExchangeBreakTheGrid) {
  int done = 0;
  const std::array<int, 3> fields{0, 0, 1};
  expect_to_break_a_grid(halyard_grid_wait, "no halyard_grid_start");
  expect_to_break_a_grid([&](auto grid) { return halyard_grid_test(grid, &done); }, "no halyard_grid_start");
  expect_to_break_a_grid([&](auto grid) { return halyard_grid_start(grid, &fields[2], 1); }, "the grid has 1");
  expect_to_break_a_grid([&](auto grid) { return halyard_grid_start(grid, fields.data(), 2); }, "listed twice");
  expect_to_break_a_grid([](auto grid) { return halyard_grid_start(grid, nullptr, 1); }, "fields");
  const auto start_twice = [&](halyard_grid grid) {
    EXPECT_OK(halyard_grid_start(grid, nullptr, 0));
    return halyard_grid_start(grid, fields.data(), 0);
  };
  expect_to_break_a_grid(start_twice, "halyard_grid_wait");
  const auto wait_twice = [](halyard_grid grid) {
    EXPECT_OK(halyard_grid_exchange(grid, nullptr, 0));
    return halyard_grid_wait(grid);
  };
  expect_to_break_a_grid(wait_twice, "no halyard_grid_start");
}

TEST(GridMistakes, ASecondCommitIsRefused) {
  const CheckedGrid grid(HALYARD_WORLD, grid_options({job_size()}));
  ASSERT_OK(halyard_grid_commit(grid.handle()));
  EXPECT_REFUSED(halyard_grid_commit(grid.handle()), "already");
  begin_another_job();
}

TEST(GridMistakes, ADestroyedGridIsRefusedAndALivingOneKeepsItsGroup) {
  const int rank = my_rank();
  halyard_group group = nullptr;
  ASSERT_OK(halyard_group_create(&rank, 1, 0, &group));
  const CheckedGrid grid(group, grid_options({3}));
  EXPECT_STATUS(halyard_group_destroy(group), HALYARD_INVALID_ARGUMENT);
  ASSERT_OK(halyard_grid_destroy(grid.handle()));
  EXPECT_STATUS(halyard_grid_commit(grid.handle()), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_grid_destroy(grid.handle()), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(halyard_grid_wait(nullptr), HALYARD_INVALID_ARGUMENT);
  EXPECT_OK(halyard_group_destroy(group));
  begin_another_job();
}

}  // namespace
}  // namespace halyard::test
