#include "checkpoint/grid_fields.h"

namespace halyard::checkpoint {
namespace {

archive::FieldShape shape_of(const Grid& grid, halyard_field_type type, int components) {
  const halyard_block block = grid.block_of(grid.group().members().self());
  return {.type = type,
          .components = components,
          .dimensions = grid.decomposition().dimensions(),
          .grid_cells = grid.decomposition().cells(),
          .first = std::to_array(block.first),
          .cells = std::to_array(block.cells)};
}

archive::FieldShape shape_of(const Grid& grid, const Field& field) {
  archive::FieldShape shape = shape_of(grid, field.type(), field.components());
  shape.axes = field.axes_by_stride();
  shape.extent = field.extent();
  shape.origin = field.origin();
  for (int axis = 0; axis < kAxes; ++axis) shape.ghost.at(axis) = {field.ghost(axis, 0), field.ghost(axis, 1)};
  return shape;
}

// As in "field 'u[1]'".
std::string label_of_level(const Field& field, size_t level) {
  std::string label = field.label();
  return label.insert(label.size() - (label.ends_with('\'') ? 1 : 0), fmt::format("[{}]", level));
}

bool has_other_members(const Checkpoint& checkpoint, const Grid& grid) {
  return !std::ranges::is_permutation(grid.group().members().ranks(), checkpoint.group().members().ranks());
}

archive::Section section_of_array(archive::Section::Kind kind, std::string_view name, const Grid& grid, int index) {
  const Field& field = grid.field(index);
  if (field.memory().size() != 1)
    fail(HALYARD_INVALID_ARGUMENT, "'{}' cannot be laid out as {}, whose array is not contiguous", name, field.label());
  return {kind, field.array_bytes(), shape_of(grid, field)};
}

void mark_on_grid(Checkpoint& checkpoint, std::string_view name, const Grid& grid, archive::Section section) {
  if (has_other_members(checkpoint, grid))
    fail(HALYARD_INVALID_ARGUMENT, "'{}' cannot be marked, since the grid's members are not the checkpoint's", name);
  checkpoint.memory_to_add_to().mark(name, std::move(section));
}

}  // namespace

// The arrays are those of this moment, not those bound at each save. After a restart the fields are bound as they were
// at set-up, so restoring by the binding would put a rotated time level into the wrong array.
void add_grid(Checkpoint& checkpoint, const std::function<const Grid&()>& find_grid) {
  const Grid& grid = find_grid();
  KeptMemory& memory = checkpoint.memory_to_add_to();
  if (grid.fields().empty())
    fail(HALYARD_INVALID_ARGUMENT, "add the grid's fields to it before adding it to a checkpoint");

  const halyard_block block = grid.block_of(grid.group().members().self());
  const std::string place = fmt::format("of the block at {},{},{} in layout {:016x}", block.first[0], block.first[1],
                                        block.first[2], grid.block_digest());
  const bool is_of_others = has_other_members(checkpoint, grid);
  for (int index = 0; const Field& field : grid.fields()) {
    const TimeLevels& levels = grid.levels(index++);
    if (levels.all().empty())
      memory.add(field.label() + " " + place, field.memory(), shape_of(grid, field), is_of_others);
    for (size_t level = 0; const Field& each : levels.all())
      memory.add(label_of_level(field, level++) + " " + place, each.memory(), shape_of(grid, field), is_of_others);
    memory.add_choice(levels.choice());
  }

  checkpoint.add_check([find_grid](const KeptMemory& kept) {
    const Grid& grid = find_grid();
    for (int index = 0; const Field& field : grid.fields()) {
      if (!kept.contains(field.data()))
        fail(HALYARD_INVALID_ARGUMENT,
             "{} is bound to an array that the checkpoint does not keep; add every time level", field.label());
      for (const Field& level : grid.levels(index++).all())
        if (!kept.contains(level.data()))
          fail(HALYARD_INVALID_ARGUMENT, "give {} its time levels before adding the grid to a checkpoint",
               field.label());
    }
  });
}

void mark_field(Checkpoint& checkpoint, std::string_view name, const Grid& grid, int index) {
  mark_on_grid(checkpoint, name, grid, section_of_array(archive::Section::Kind::kField, name, grid, index));
}

void mark_field_alike(Checkpoint& checkpoint, std::string_view name, const Grid& grid, int index) {
  using enum archive::Section::Kind;
  const std::span<const Rank> all = checkpoint.group().members().ranks(), own = grid.group().members().ranks();
  const std::set<Rank> members(all.begin(), all.end());
  if (!std::ranges::all_of(own, [&](Rank rank) { return members.contains(rank); }))
    fail(HALYARD_INVALID_ARGUMENT, "'{}' cannot be marked, since the grid has members that the checkpoint has not",
         name);
  const bool is_first = std::ranges::count(own, all.front()) > 0;
  checkpoint.memory_to_add_to().mark(
      name, section_of_array(is_first ? kFirstGroupsField : kOtherGroupsField, name, grid, index));
}

void mark_mask(Checkpoint& checkpoint, std::string_view name, const Grid& grid, int index) {
  const Field& field = grid.field(index);
  archive::FieldShape shape = shape_of(grid, field);
  const uint64_t cells = field.array_bytes() / shape.cell_bytes();
  shape.type = HALYARD_FIELD_INT8;
  mark_on_grid(checkpoint, name, grid, {archive::Section::Kind::kField, cells * shape.cell_bytes(), shape});
}

void mark_cells(Checkpoint& checkpoint, std::string_view name, const Grid& grid, std::span<const halyard_box> boxes,
                size_t value_bytes, size_t rows) {
  const auto components = static_cast<int>(value_bytes <= INT32_MAX ? value_bytes : 0);
  archive::Section section{archive::Section::Kind::kCells, 0, shape_of(grid, HALYARD_FIELD_INT8, components)};
  section.shape.axes = grid.decomposition().axis_order();
  for (const halyard_box& given : boxes) {
    CellBox box{{}, {1, 1, 1}};
    uint64_t bytes = value_bytes * rows;  // if it overflows, the section is not sound
    for (int axis = 0; axis < section.shape.dimensions; ++axis) {
      box.low[axis] = given.low[axis], box.high[axis] = given.high[axis];
      bytes *= static_cast<uint64_t>(given.high[axis]) - static_cast<uint64_t>(given.low[axis]);
    }
    if (bytes != 0) section.boxes.push_back(box);
    section.bytes += bytes;
  }
  if (!section.is_sound())
    fail(HALYARD_INVALID_ARGUMENT, "'{}' cannot be marked: a box ends before it begins, or a size is out of range",
         name);
  mark_on_grid(checkpoint, name, grid, std::move(section));
}

std::string describe_block(const Grid& grid) {
  const halyard_block block = grid.block_of(grid.group().members().self());
  return fmt::format("{}{}x{}x{} cells at {},{},{}", archive::kBlockFact, block.cells[0], block.cells[1],
                     block.cells[2], block.first[0], block.first[1], block.first[2]);
}

}  // namespace halyard::checkpoint
