#include "halo/grid.h"

#include <algorithm>
#include <cstring>

#include "api/boundary.h"
#include "api/checks.h"
#include "api/process.h"

using namespace halyard;

namespace {

Grid& object(halyard_grid handle) {
  process();  // after halyard_finalize the error is HALYARD_NOT_STARTED
  return object_of<Grid>(handle);
}

template <typename Struct>
const Struct& checked_struct(const Struct* given, const char* argument, const char* type) {
  if (required(given, argument).size < sizeof(Struct))
    fail(HALYARD_INVALID_ARGUMENT, "set the size in {} to sizeof({})", argument, type);
  return *given;
}

// A C caller can pass any number as an enumerator.
void check_field_type(const halyard_field_type& type) {
  int number = 0;
  static_assert(sizeof number == sizeof type);
  std::memcpy(&number, &type, sizeof number);
  if (number < HALYARD_FIELD_FLOAT || number > HALYARD_FIELD_INT64)
    fail(HALYARD_INVALID_ARGUMENT, "a field's type must be one of the HALYARD_FIELD_ constants, not {}", number);
}

Grid::FieldList field_list(const int* fields, size_t count) {
  if (!fields && count == 0) return std::nullopt;
  return items(fields, count, "fields, when their count is not 0,");
}

Grid& start(halyard_grid handle, const int* fields, size_t count) {
  Grid& grid = process().object_to_start<Grid>(handle);
  grid.start([&] { return field_list(fields, count); });
  return grid;
}

}  // namespace

halyard_status halyard_grid_create(halyard_group handle, const halyard_grid_options* given, halyard_grid* grid) {
  return guarded([&] {
    Group& group = process().group(handle);
    halyard_grid& result = required(grid, "grid");
    const halyard_grid_options& options = checked_struct(given, "options", "halyard_grid_options");
    checked_choice(options.order, HALYARD_ORDER_FORTRAN, "an order of arrays");
    checked_choice(options.placement, HALYARD_PLACE_FIRST_FASTEST, "a placement");
    NewHandle reserved;
    const auto made = std::make_shared<Grid>(group, options);

    Process::Grids& grids = process().grids();
    const std::lock_guard lock(grids.mutex);
    grids.living.push_back(made);
    result = reserved.give_to<halyard_grid>(*made, &group);
  });
}

halyard_status halyard_grid_destroy(halyard_grid grid) {
  return guarded([&] {
    Process::Grids& grids = process().grids();
    std::unique_lock lock(grids.mutex);
    const auto place = std::ranges::find(grids.living, &process().object_for<Grid>(CollectiveCall::kHaloDestroy, grid),
                                         &std::shared_ptr<Grid>::get);
    const std::shared_ptr<Grid> destroyed = std::move(*place);
    grids.living.erase(place);
    retire_handle(grid);
    lock.unlock();
    destroyed->close();
  });
}

halyard_status halyard_grid_block(halyard_grid handle, halyard_block* block) {
  return guarded([&] {
    const Grid& grid = object(handle);
    required(block, "block") = grid.block_of(grid.group().members().self());
  });
}

halyard_status halyard_grid_block_of(halyard_grid grid, int member, halyard_block* block) {
  return guarded([&] { required(block, "block") = object(grid).block_of(member); });
}

halyard_status halyard_grid_add_field(halyard_grid handle, const halyard_field* given, int* index) {
  return guarded([&] {
    Grid& grid = object(handle);
    const halyard_field& field = checked_struct(given, "field", "halyard_field");
    check_field_type(field.type);
    checked_choice(field.fill, HALYARD_FILL_CORNERS, "a fill");
    const size_t added = grid.add_field(field);
    if (index) *index = static_cast<int>(added);
  });
}

halyard_status halyard_grid_commit(halyard_grid grid) {
  return guarded([&] { process().object_for<Grid>(CollectiveCall::kHaloCreate, grid).commit(); });
}

halyard_status halyard_grid_bind(halyard_grid grid, int field, void* data, size_t bytes) {
  return guarded([&] { object(grid).bind(field, data, bytes); });
}

halyard_status halyard_grid_start(halyard_grid grid, const int* fields, size_t count) {
  return guarded([&] { start(grid, fields, count); });
}

halyard_status halyard_grid_wait(halyard_grid grid) {
  return guarded([&] { object(grid).wait(); });
}

halyard_status halyard_grid_test(halyard_grid grid, int* done) {
  return guarded([&] {
    int& result = required(done, "done");
    result = 0;
    result = object(grid).test();
  });
}

halyard_status halyard_grid_exchange(halyard_grid handle, const int* fields, size_t count) {
  return guarded([&] { start(handle, fields, count).wait(); });
}

halyard_status halyard_grid_regions(halyard_grid grid, const int* fields, size_t count, halyard_regions* regions) {
  return guarded([&] { required(regions, "regions") = object(grid).regions(field_list(fields, count)); });
}
