#include "archive/part.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "archive/sealed_block.h"
#include "base/digest.h"
#include "base/value_type.h"

namespace halyard::archive {
namespace {

constexpr Magic kPartMagic{'H', 'A', 'L', 'Y', 'P', 'R', 'T', '3'};
constexpr size_t kPreambleUnit = 4 * kKiB;
constexpr uint32_t kIsField = 1;
constexpr uint32_t kFollowsPointer = 2;
constexpr uint32_t kHasMarks = 4;
constexpr uint32_t kIsCompressible = 8;
constexpr std::string_view kCutEntry = "a grid that came after ";
static_assert(Layout::kHeadBytes == sizeof(BlockHead));

bool are_named_alike(const Entry& one, const Entry& other) {
  return one.name == other.name && one.bytes == other.bytes;
}

// The parts that were upgraded from earlier formats have no shapes.
std::optional<std::string> first_difference(std::span<const Entry> found, std::span<const Entry> wanted) {
  const auto [held, kept] = std::ranges::mismatch(found, wanted, [](const Entry& one, const Entry& other) {
    return are_named_alike(one, other) && (!one.field || !other.field || one.field == other.field) &&
           (one.marks.empty() || other.marks.empty() || one.marks == other.marks);
  });
  if (held == found.end() && kept == wanted.end()) return std::nullopt;
  if (held != found.end() && kept != wanted.end() && are_named_alike(*held, *kept))
    return fmt::format("holds {} of another block, type or shape than this member keeps", held->name);
  const auto describe = [](auto entry, std::span<const Entry> all) {
    return entry == all.end() ? "nothing more" : fmt::format("{} ({} bytes)", entry->name, entry->bytes);
  };
  return fmt::format("holds {}, and this member keeps {}", describe(held, found), describe(kept, wanted));
}

bool is_block_fact(const Entry& entry) { return entry.bytes == 0 && entry.name.starts_with(kBlockFact); }

// Unmarked memory may be any grid's. But a grid that only one of the two processes has made, such as that of a shot
// which a restart skips, contradicts nothing.
std::optional<std::string> difference_as_packed(const Layout& found, const Layout& wanted) {
  std::vector<Entry> held = found.entries(), kept = wanted.entries();
  for (std::vector<Entry>* entries : {&held, &kept})
    std::erase_if(*entries, [](const Entry& entry) { return entry.bytes == 0 && entry.name.starts_with(kShapeFact); });
  const std::vector<std::string> then = found.blocks(), present = wanted.blocks();
  const bool is_all_marked = !found.has_unmarked_bytes() && !wanted.has_unmarked_bytes();
  if (is_all_marked || std::ranges::includes(then, present) || std::ranges::includes(present, then))
    std::erase_if(held, is_block_fact), std::erase_if(kept, is_block_fact);
  std::optional<std::string> words = first_difference(held, kept);
  for (std::vector<Entry>* entries : {&held, &kept}) std::ranges::stable_sort(*entries, {}, &Entry::name);
  if (!first_difference(held, kept)) words.reset();  // they were only added in another order
  return words;
}

void put_marks(BlockWriter& writer, const std::vector<Section>& marks) {
  writer.put(uint64_t{marks.size()});
  for (const Section& mark : marks) {
    writer.put(mark.kind), writer.put(mark.bytes), writer.put(mark.shape), writer.put(uint64_t{mark.boxes.size()});
    for (const CellBox& box : mark.boxes) writer.put(box);
  }
}

std::vector<Section> get_marks(ValueReader& reader) {
  std::vector<Section> marks;
  for (auto left = reader.get<uint64_t>(); left > 0 && !reader.has_overrun(); --left) {
    marks.push_back({reader.get<Section::Kind>(), reader.get<uint64_t>(), reader.get<FieldShape>()});
    for (auto boxes = reader.get<uint64_t>(); boxes > 0 && !reader.has_overrun(); --boxes)
      marks.back().boxes.push_back(reader.get<CellBox>());
  }
  return marks;
}

void put_inputs(BlockWriter& writer, const Inputs& inputs) {
  const Bytes bytes = encode_inputs(inputs);
  writer.put_text({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

Inputs get_inputs(ValueReader& reader) {
  const std::string bytes = reader.get_text();
  return decode_inputs(std::as_bytes(std::span(bytes)));
}

constexpr int64_t kLongestAxis = int64_t{1} << 48;
bool is_length(int64_t number) { return number >= 0 && number <= kLongestAxis; }

// A double cannot overflow, and is exact up to 2^53.
double cells_in(const Cells& lengths) { return 1.0 * lengths[0] * lengths[1] * lengths[2]; }

}  // namespace

int64_t FieldShape::cell_bytes() const { return int64_t{components} * ValueType::of_field(type).bytes; }

CellBox FieldShape::block_and_ghosts() const {
  CellBox box = block();
  for (int axis = 0; axis < kAxes; ++axis) box.low[axis] -= ghost[axis][0], box.high[axis] += ghost[axis][1];
  return box;
}

CellBox FieldShape::array() const {
  CellBox box;
  for (int axis = 0; axis < kAxes; ++axis) box.high[axis] = (box.low[axis] = first[axis] - origin[axis]) + extent[axis];
  return box;
}

bool Section::is_sound() const {
  if (kind == Kind::kAlike) return true;
  for (int axis = 0; axis < kAxes; ++axis) {
    const std::array numbers{shape.grid_cells[axis], shape.first[axis],    shape.cells[axis],   shape.extent[axis],
                             shape.origin[axis],     shape.ghost[axis][0], shape.ghost[axis][1]};
    if (!std::ranges::all_of(numbers, is_length) || shape.cells[axis] == 0 ||
        shape.first[axis] + shape.cells[axis] > shape.grid_cells[axis])
      return false;
  }
  if (shape.type < HALYARD_FIELD_FLOAT || shape.type > HALYARD_FIELD_INT64 || shape.components < 1 ||
      shape.dimensions < 1 || shape.dimensions > kAxes || bytes > kLongestAxis ||
      cells_in(shape.grid_cells) * shape.cell_bytes() > 0x1p62 ||
      !std::ranges::is_permutation(shape.axes, AxisOrder{0, 1, 2}))
    return false;
  if (is_array())
    return shape.array().overlap(shape.block_and_ghosts()) == shape.block_and_ghosts() &&
           cells_in(shape.extent) * shape.cell_bytes() == bytes;
  double row_bytes = 0;
  for (const CellBox& box : boxes) {
    for (int axis = 0; axis < kAxes; ++axis)
      if (box.low[axis] < -kLongestAxis || box.low[axis] >= box.high[axis] || box.high[axis] > kLongestAxis)
        return false;
    row_bytes += cells_in(box.lengths()) * shape.cell_bytes();
  }
  return kind == Kind::kCells && (boxes.empty() ? bytes == 0 : bytes > 0 && std::fmod(bytes, row_bytes) == 0);
}

Layout::Layout(std::vector<Entry> entries, Order order, std::vector<HostIndex> homes)
    : entries_(std::move(entries)), order_(order), homes_(std::move(homes)) {
  for (const Entry& entry : entries_) state_bytes_ += entry.bytes;
  seal();
}

void Layout::seal() {
  BlockWriter writer;
  writer.put(order_);
  writer.put(static_cast<uint32_t>(entries_.size()));
  for (const Entry& entry : entries_) {
    writer.put_text(entry.name);
    writer.put(entry.bytes);
    writer.put((entry.field ? kIsField : 0) | (entry.follows_pointer ? kFollowsPointer : 0) |
               (entry.marks.empty() ? 0 : kHasMarks) | (entry.is_compressible ? kIsCompressible : 0));
    if (entry.field) writer.put(*entry.field);
    if (!entry.marks.empty()) put_marks(writer, entry.marks);
  }
  if (!homes_.empty() || turn_) writer.put(static_cast<uint32_t>(homes_.size()));
  for (const HostIndex home : homes_) writer.put(home);
  if (turn_) writer.put(*turn_);
  if (!notes_.empty() || provenance_) writer.put_text({reinterpret_cast<const char*>(notes_.data()), notes_.size()});
  if (provenance_) {
    writer.put(provenance_->job), writer.put(provenance_->all_inputs);
    put_inputs(writer, provenance_->inputs);
    if (!provenance_->former_inputs.empty()) put_inputs(writer, provenance_->former_inputs);
  }
  preamble_ = std::move(writer).seal(kPartMagic, kPreambleUnit);
}

std::optional<size_t> Layout::preamble_bytes(ByteView head) { return length_of_block(kPartMagic, head); }

std::optional<Layout> Layout::parse(ByteView part) {
  std::optional<ValueReader> reader = unseal(kPartMagic, part);
  if (!reader) return std::nullopt;
  const auto order = reader->get<Order>();
  std::vector<Entry> entries;
  int64_t state_bytes = 0;
  for (auto left = reader->get<uint32_t>(); left > 0; --left) {
    Entry entry{reader->get_text(), reader->get<uint64_t>()};
    const auto flags = reader->get<uint32_t>();
    if (flags & kIsField) entry.field = reader->get<FieldShape>();
    if (flags & kHasMarks) entry.marks = get_marks(*reader);
    entry.follows_pointer = (flags & kFollowsPointer) != 0;
    entry.is_compressible = (flags & kIsCompressible) != 0;
    if (reader->has_overrun() || __builtin_add_overflow(state_bytes, entry.bytes, &state_bytes)) return std::nullopt;
    entries.push_back(std::move(entry));
  }
  std::vector<HostIndex> homes;
  for (auto left = reader->get<uint32_t>(); left > 0; --left) {
    homes.push_back(reader->get<HostIndex>());
    if (reader->has_overrun()) return std::nullopt;
  }
  Layout layout(std::move(entries), order, std::move(homes));
  if (const auto turn = reader->get<uint64_t>(); !reader->has_overrun()) layout.set_turn(turn);
  if (const std::string notes = reader->get_text(); !notes.empty()) {
    const ByteView bytes = std::as_bytes(std::span(notes));
    layout.set_notes({bytes.begin(), bytes.end()});
  }
  if (const auto job = reader->get<JobId>(); job != 0) {
    const auto all_inputs = reader->get<uint64_t>();
    layout.set_provenance({job, all_inputs, get_inputs(*reader), get_inputs(*reader)});
  }
  if (order > Order::kAsAdded || layout.preamble_.size() != preamble_bytes(part)) return std::nullopt;
  return layout;
}

bool Layout::has_tail() const {
  return std::ranges::any_of(
      entries_, [](const Entry& each) { return each.bytes == 0 && each.name.starts_with(kFunctionsFact); });
}

bool Layout::has_unmarked_bytes() const {
  return has_tail() || std::ranges::any_of(entries_, [](const Entry& each) {
           return each.bytes > 0 && !each.field && each.marks.empty();
         });
}

std::vector<std::string> Layout::blocks() const {
  std::vector<std::string> names;
  for (const Entry& entry : entries_)
    if (is_block_fact(entry)) names.push_back(entry.name);
  return names;
}

uint64_t Layout::digest() const { return halyard::digest(preamble_); }

std::string name_of_cut(uint64_t pointer_bytes) {
  return fmt::format("{}{} bytes of pointers", kCutEntry, pointer_bytes);
}

std::optional<std::string> difference(const Layout& found, const Layout& wanted) {
  if (found.order() == Layout::Order::kAsPacked) return difference_as_packed(found, wanted);
  std::vector<Entry> held = found.entries();
  std::vector<Entry> kept = wanted.entries();
  for (std::vector<Entry>* entries : {&held, &kept})
    std::erase_if(*entries, [](const Entry& entry) { return entry.bytes == 0; });
  const auto is_fixed = [&](const Entry& entry) {
    return std::ranges::any_of(kept,
                               [&](const Entry& own) { return are_named_alike(own, entry) && !own.follows_pointer; });
  };
  std::stable_partition(held.begin(), held.end(), is_fixed);
  if (std::optional<std::string> text = first_difference(held, kept)) return text;

  const std::vector<Entry>& listed = found.entries();
  for (size_t index = 0, pointer_bytes = 0; index < listed.size(); ++index) {
    if (!is_fixed(listed[index])) pointer_bytes += listed[index].bytes;
    const std::string next = index + 1 < listed.size() ? listed[index + 1].name : "";
    if (!is_name_of_field(listed[index].name) || is_name_of_field(next)) continue;
    // Version 0.2.0 left no entry, and allowed for no pointer.
    if ((next.starts_with(kCutEntry) ? next : name_of_cut(0)) != name_of_cut(pointer_bytes))
      return "was upgraded wrongly, since the program adds a pointer before a grid; run 'halyard checkpoint upgrade "
             "--again', or let version 0.1 resume from the old files and save once";
  }
  return std::nullopt;
}

}  // namespace halyard::archive
