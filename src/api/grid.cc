#include "halo/grid.h"

#include <algorithm>
#include <cstring>

#include "api/binding_calls.h"
#include "api/boundary.h"
#include "api/checks.h"
#include "api/process.h"
#include "checkpoint/checkpoint.h"
#include "checkpoint/files/open_watch.h"
#include "halo/whole_field.h"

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

halyard_grid_options whole_options(const halyard_grid_options& given) {
  constexpr size_t kOlderSize = offsetof(halyard_grid_options, costs);  // an older header ends there
  halyard_grid_options options{};
  if (given.size != kOlderSize) return checked_struct(&given, "options", "halyard_grid_options");
  std::memcpy(&options, &given, kOlderSize);
  return options;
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

enum Move { kScatter, kGather, kReadNpy, kWriteNpy };

halyard_status move_field(halyard_grid handle, int index, int call, const void* other, size_t bytes, int root,
                          void* array = nullptr, const char* type = nullptr) {
  return guarded([&] {
    const Grid& grid = process().object_for<Grid>(handle);
    const Members& members = grid.group().members();
    const auto field = [&] { return WholeField(grid, index, array, type); };
    grid.group().check_arguments([&] {
      const size_t needed = field().bytes();
      if (!array) grid.levels(index).require_choice(grid.field(index));
      members.require(root, "the root");
      if (members.self() != root) return;
      required(static_cast<const char*>(other), call < kReadNpy ? "the root's whole array" : "path");
      if (call < kReadNpy && bytes != needed)
        fail(HALYARD_INVALID_ARGUMENT, "the whole of {} has {} bytes, and the root's array has {}",
             grid.field(index).label(), needed, bytes);
    });
    const halyard_order order = type ? HALYARD_ORDER_C : grid.decomposition().order();
    if (call == kScatter) field().scatter(static_cast<const std::byte*>(other), order, root);
    if (call == kGather) field().gather(static_cast<std::byte*>(const_cast<void*>(other)), order, root);
    const auto* const path = static_cast<const char*>(other);
    if (call == kReadNpy && members.self() == root) checkpoint::log_own_read(path);
    if (call == kReadNpy) field().read_npy(path);
    if (call == kWriteNpy) field().write_npy(path, checkpoint::log_own_replacement);
  });
}

}  // namespace

halyard_status halyard_grid_create(halyard_group handle, const halyard_grid_options* given, halyard_grid* grid) {
  return guarded([&] {
    Group& group = process().group(handle);
    halyard_grid& result = required(grid, "grid");
    const halyard_grid_options wishes = whole_options(required(given, "options"));
    const halyard_grid_options options = checkpoint::with_cuts(group, wishes);
    checked_choice(options.order, HALYARD_ORDER_FORTRAN, "an order of arrays");
    checked_choice(options.placement, HALYARD_PLACE_FIRST_FASTEST, "a placement");
    NewHandle reserved;
    const std::vector<HostIndex> hosts = process().checkpoints().placement.hosts_for_grid(group, options);
    const auto made = std::make_shared<Grid>(group, options, hosts);

    Process::Grids& grids = process().grids();
    const std::lock_guard lock(grids.mutex);
    grids.living.push_back(made);
    checkpoint::show_to_launcher(*made, wishes);
    result = reserved.give_to<halyard_grid>(*made, &group);
  });
}

halyard_status halyard_grid_destroy(halyard_grid grid) {
  return guarded([&] {
    Process::Grids& grids = process().grids();
    std::unique_lock lock(grids.mutex);
    const auto place = std::ranges::find(grids.living, &object(grid), &std::shared_ptr<Grid>::get);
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

halyard_status halyard_grid_round_field(halyard_grid grid, int field, int bits) {
  return guarded([&] { object(grid).round_field(field, bits); });
}

halyard_status halyard_grid_commit(halyard_grid grid) {
  return guarded([&] { process().object_for<Grid>(grid).commit(); });
}

halyard_status halyard_grid_bind(halyard_grid grid, int field, void* data, size_t bytes) {
  return guarded([&] { object(grid).bind(field, data, bytes); });
}

halyard_status halyard_grid_add_level(halyard_grid grid, int field, void* data, size_t bytes) {
  return guarded([&] { object(grid).add_level(field, data, bytes); });
}

halyard_status halyard_grid_bind_step(halyard_grid grid, int field, int64_t step) {
  return guarded([&] { object(grid).bind_step(field, step); });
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

halyard_status halyard_grid_scatter(halyard_grid grid, int field, const void* whole, size_t bytes, int root) {
  return move_field(grid, field, kScatter, whole, bytes, root);
}

halyard_status halyard_grid_gather(halyard_grid grid, int field, void* whole, size_t bytes, int root) {
  return move_field(grid, field, kGather, whole, bytes, root);
}

halyard_status halyard_grid_read_npy(halyard_grid grid, int field, const char* path) {
  return move_field(grid, field, kReadNpy, path, 0, 0);
}

halyard_status halyard_grid_write_npy(halyard_grid grid, int field, const char* path) {
  return move_field(grid, field, kWriteNpy, path, 0, 0);
}

halyard_status halyard_private_grid_move(halyard_grid grid, int field, int call, void* array, const char* type,
                                         const void* other, size_t bytes, int root) {
  return move_field(grid, field, call, other, bytes, root, array, type);
}

halyard_status halyard_grid_regions(halyard_grid grid, const int* fields, size_t count, halyard_regions* regions) {
  return guarded([&] { required(regions, "regions") = object(grid).regions(field_list(fields, count), 1); });
}

halyard_status halyard_grid_vector_regions(halyard_grid grid, const int* fields, size_t count, int row_cells,
                                           halyard_regions* regions) {
  return guarded([&] { required(regions, "regions") = object(grid).regions(field_list(fields, count), row_cells); });
}
