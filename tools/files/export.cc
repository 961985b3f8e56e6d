// `halyard checkpoint export`. It holds one part at a time, and reads only those that have cells to give.
#include <fmt/ranges.h>
#include <unistd.h>

#include <map>
#include <set>

#include "archive/inventory.h"
#include "archive/names.h"
#include "archive/npy.h"
#include "archive/recut.h"
#include "base/new_file.h"
#include "base/private_files.h"
#include "base/text.h"
#include "files/commands.h"
#include "files/report.h"

namespace halyard::files {
namespace {

using namespace archive;

struct SavedField {
  size_t offset = 0;
  FieldShape shape;
  ValueType type;
};

// How many time levels each grid's field has, and each halyard.Levels, whether or not those are known as fields.
std::map<std::string, size_t> levels_in(const Layout& layout) {
  std::map<std::string, size_t> levels;
  for (const Entry& entry : layout.entries()) {
    const bool is_quoted = entry.field && entry.name.starts_with("field '");
    const std::string name = is_quoted ? entry.name.substr(7, entry.name.rfind("' of the block") - 7)
                                       : entry.name.substr(0, entry.name.rfind(": "));
    const size_t bracket = name.rfind('[');
    if (!name.ends_with(']') || bracket == std::string::npos) continue;
    const std::string stem = name.substr(0, bracket);
    const size_t counted = levels.contains(stem) ? levels[stem] : 0;
    if (name != entry.name && name == fmt::format("{}[{}]", stem, counted)) ++levels[stem];
  }
  return levels;
}

// Steps may count down through zero, as in halyard_grid_bind_step.
int64_t level_at(uint64_t step, size_t levels) {
  const auto count = static_cast<int64_t>(levels);
  return (static_cast<int64_t>(step) % count + count) % count;
}

// By the names that a user gives. A halyard.Levels called u has u[0] and so on, and u itself is that of the step.
std::map<std::string, SavedField> fields_in(const Layout& layout, uint64_t step) {
  std::map<std::string, std::vector<SavedField>> entries;
  for (const Piece& piece : pieces_in(layout)) {
    if (!piece.section || !piece.section->is_array() || piece.section->kind == Section::Kind::kOtherGroupsField)
      continue;
    std::string_view name = piece.name;
    ValueType type = ValueType::of_field(piece.section->shape.type);
    const size_t colon = name.rfind(": ");
    const auto dtype = colon == std::string_view::npos ? std::nullopt : ValueType::parse(name.substr(colon + 2));
    if (dtype && dtype->bytes == type.bytes) {
      type = *dtype, name = name.substr(0, colon);
    } else if (name.starts_with("field '") && name.ends_with('\'')) {
      name = name.substr(7, name.size() - 8);
    }
    entries[std::string(name)].push_back({piece.offset, piece.section->shape, type});
  }
  std::map<std::string, SavedField> fields;
  for (const auto& [name, all] : entries)
    for (size_t index = 0; index < all.size(); ++index)
      fields.emplace(all.size() == 1 ? name : fmt::format("{}/{}", name, index), all[index]);
  for (const auto& [name, count] : levels_in(layout))
    if (const auto level = fields.find(fmt::format("{}[{}]", name, level_at(step, count))); level != fields.end())
      fields.emplace(name, level->second);
  return fields;
}

std::vector<SavedParts> saved_in(const std::filesystem::path& directory) {
  std::vector<SavedParts> all = saved_in_stores(directory);
  for (const std::filesystem::path& object : object_folders_in(directory)) {
    const std::vector<Found> found = found_in_object(object, Depth::kLabels);
    for (const Standing& standing : standings_of(found)) {
      const CheckpointId& id = found[standing.index].id;
      const std::optional<Manifest> manifest = read_manifest(object, id);
      const auto read = [=](size_t member, Bytes* state) {
        const std::optional<PartFile> part = manifest ? PartFile::open(object, *manifest, member) : std::nullopt;
        if (part && state) state->resize(part->layout().state_bytes());
        return part && (!state || part->read(*state)) ? std::optional(part->layout()) : std::nullopt;
      };
      all.push_back(
          {object.stem(), id.step, manifest ? manifest->parts.size() : 1, read, standing.kind == Standing::kRejected});
    }
  }
  return all;
}

Layout read_part(const SavedParts& saved, size_t member, Bytes* state) {
  if (std::optional<Layout> layout = saved.read(member, state)) return std::move(*layout);
  fail(HALYARD_NO_CHECKPOINT,
       "member {}'s part of step {} of '{}' is missing or damaged; if it is on another machine's disk, copy that one's "
       "folders here, or else give another --step",
       member, saved.step, saved.name);
}

SavedParts choose_saved(const Export& order) {
  std::vector<SavedParts> having;
  std::set<std::string> names, objects, others;
  for (const SavedParts& saved : saved_in(order.directory)) {
    names.insert(saved.name);
    if ((order.step ? saved.step != order.step : saved.is_rejected) ||
        (!order.name.empty() && saved.name != order.name))
      continue;
    if (!objects.insert(saved.name).second) continue;
    const std::map<std::string, SavedField> fields = fields_in(read_part(saved, 0, nullptr), saved.step);
    for (const auto& [name, field] : fields) others.insert("'" + name + "'");
    if (fields.contains(order.field)) having.push_back(saved);
  }
  if (!order.name.empty() && !names.empty() && !names.contains(order.name))
    fail(HALYARD_NO_CHECKPOINT, "{} holds no such checkpoint; its objects are '{}'", order.directory.c_str(),
         fmt::to_string(fmt::join(names, "', '")));
  if (objects.empty())
    fail(HALYARD_NO_CHECKPOINT, "{} holds no {}checkpoint; 'halyard checkpoint list' shows what it has",
         order.directory.c_str(), order.step || !order.name.empty() ? "such " : "");
  if (having.empty())
    fail(HALYARD_INVALID_ARGUMENT, "the checkpoint has no field '{}'; {}", order.field,
         others.empty() ? "it was saved with no grid's field" : fmt::format("it has {}", fmt::join(others, ", ")));
  if (having.size() > 1)
    fail(HALYARD_INVALID_ARGUMENT, "both '{}' and '{}' have the field '{}'; choose one with --name", having[0].name,
         having[1].name, order.field);
  return having[0];
}

CellBox chosen_cells(const std::string& text, const FieldShape& shape) try {
  CellBox box{{}, shape.grid_cells};
  const std::vector<std::string_view> ranges = text.empty() ? std::vector<std::string_view>() : split(text, ',');
  if (std::ssize(ranges) > shape.dimensions) fail(HALYARD_BAD_SETTING, "at most {} ranges", shape.dimensions);
  for (size_t axis = 0; axis < ranges.size(); ++axis) {
    const size_t colon = ranges[axis].find(':');
    if (colon == std::string_view::npos) fail(HALYARD_BAD_SETTING, "FIRST:END for each axis");
    const std::string_view low = ranges[axis].substr(0, colon), high = ranges[axis].substr(colon + 1);
    if (!low.empty()) box.low[axis] = static_cast<int64_t>(parse_integer(low, 0, box.high[axis]));
    if (!high.empty()) box.high[axis] = static_cast<int64_t>(parse_integer(high, box.low[axis], box.high[axis]));
  }
  return box;
} catch (const Error& error) {
  fail(HALYARD_BAD_SETTING, "--cells is '{}', but must be {}", text, error.what());
}

}  // namespace

void export_field(const Export& order) try {
  require_upgraded(order.directory);
  const SavedParts saved = choose_saved(order);
  const auto [unused, shape, type] = fields_in(read_part(saved, 0, nullptr), saved.step).at(order.field);
  const CellBox box = chosen_cells(order.cells, shape);
  const bool is_fortran_order = shape.dimensions > 1 && shape.axes[0] == 0;
  NpyHeader header = NpyHeader::of_field(type, box.lengths(), shape.dimensions, shape.components, is_fortran_order);
  const AxisOrder axes = axis_order_of(header.is_fortran_order, shape.dimensions);
  const std::string text = header.encode();
  require_plain_file_or_none(order.file);
  NewFile file(order.file, text.size() + box.count() * shape.cell_bytes());
  file.append(std::as_bytes(std::span(text)));
  const Mapping output(Fd(dup(file.descriptor())), Mapping::Access::kReadWrite);

  int64_t cells = 0;
  Bytes state;
  const auto form = [](const FieldShape& each) { return std::tie(each.type, each.components, each.grid_cells); };
  for (size_t member = 0; member < saved.members && box.count() > 0; ++member) {
    const std::map<std::string, SavedField> fields = fields_in(read_part(saved, member, nullptr), saved.step);
    const auto found = fields.find(order.field);
    if (found == fields.end() || form(found->second.shape) != form(shape)) continue;
    const CellBox given = found->second.shape.block().overlap(box);
    if (given.count() == 0) continue;
    read_part(saved, member, &state);
    copy_cells(output.data() + text.size(), PlacedLayout::dense(box, shape.cell_bytes(), axes),
               &state[found->second.offset], found->second.shape.layout(), given, shape.cell_bytes(), axes);
    cells += given.count();
  }
  if (cells != box.count())
    fail(HALYARD_MISMATCH, "the members did not hold '{}' as the blocks of one grid", order.field);
  file.commit();
  header = NpyHeader::of_field(type, shape.grid_cells, shape.dimensions, shape.components, false);
  fmt::print("wrote {} from step {} of '{}', where the field has {} axes and is {} of shape {}\n", order.file.c_str(),
             saved.step, saved.name, shape.dimensions, type.name(), header.shape_text());
} catch (const WriteError& error) {
  fail(HALYARD_NO_RESOURCES, "{}", error.what());
} catch (const std::system_error& error) {
  fail(HALYARD_NO_RESOURCES, "cannot read the checkpoint directory {}: {}", order.directory.c_str(), error.what());
}

}  // namespace halyard::files
