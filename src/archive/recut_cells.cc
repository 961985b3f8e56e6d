#include "archive/recut_cells.h"

#include <cmath>
#include <map>

namespace halyard::archive {
namespace {

constexpr double kWhole = 0x1p52;  // a grid's length, in a reach
constexpr int64_t kFar = int64_t{1} << 60;

// The box is halved along its slowest axis until it lies within a window.
void take_box(const FieldShape& found, SavedPiece saved, const FieldShape& wanted, ByteSpan state, const CellBox& box) {
  PlacedLayout from = found.layout();
  const int64_t begin = from.from(box.low).offset;
  const int64_t end = from.from({box.high[0] - 1, box.high[1] - 1, box.high[2] - 1}).offset + found.cell_bytes();
  for (const auto axis : {found.axes[2], found.axes[1], found.axes[0]}) {
    if (box.length(axis) == 1 || std::cmp_less_equal(end - begin, SavedState::kWindowBytes)) continue;
    CellBox lower = box, upper = box;
    lower.high[axis] = upper.low[axis] = box.low[axis] + box.length(axis) / 2;
    take_box(found, saved, wanted, state, lower);
    return take_box(found, saved, wanted, state, upper);
  }
  from.layout.offset -= begin;
  copy_cells(state.data(), wanted.layout(), saved.at(begin, end - begin).data(), from, box, wanted.cell_bytes(),
             wanted.axes);
}

int64_t take_field(const FieldShape& found, SavedPiece saved, const FieldShape& wanted, ByteSpan state) {
  const CellBox box = cells_given_by(found).overlap(wanted.block_and_ghosts());
  if (box.count() > 0) take_box(found, saved, wanted, state, box);
  return box.count();
}

// With one box on each side, a row is a dense array.
int64_t take_rows(const Section& found, SavedPiece saved, const Section& wanted, ByteSpan state) {
  const auto as_array = [](const Section& section) {
    FieldShape array = section.shape;
    array.first = section.boxes[0].low, array.extent = section.boxes[0].lengths(), array.origin = {};
    return array;
  };
  const FieldShape from = as_array(found), to = as_array(wanted);
  const CellBox box = from.array().overlap(found.shape.block()).overlap(to.array()).overlap(wanted.shape.block());
  const size_t saved_row = row_bytes_of(found), row = row_bytes_of(wanted);
  for (Piece rest = saved.piece; box.count() > 0 && !state.empty();
       rest.offset += saved_row, state = state.subspan(row))
    take_box(from, {saved.state, rest}, to, state, box);
  return box.count();
}

// A cell that comes several times gets its values in the order in which they were saved.
int64_t take_cells(const Section& found, SavedPiece saved, const Section& wanted, ByteSpan state) {
  if (found.boxes.empty() || wanted.boxes.empty()) return 0;
  if (found.boxes.size() == 1 && wanted.boxes.size() == 1) return take_rows(found, saved, wanted, state);
  std::multimap<Cells, size_t> offered;
  const size_t saved_row = for_each_cell(found, [&](const Cells& cell, bool is_in_block, size_t offset) {
    if (is_in_block) offered.emplace(cell, offset);
  });
  std::vector<std::pair<size_t, size_t>> moves;
  const size_t row = for_each_cell(wanted, [&](const Cells& cell, bool is_in_block, size_t offset) {
    if (const auto first = offered.lower_bound(cell); is_in_block && first != offered.end() && first->first == cell)
      moves.emplace_back(offered.extract(first).mapped(), offset);
  });
  std::ranges::sort(moves);
  for (size_t start = 0; !moves.empty() && !state.empty(); start += saved_row, state = state.subspan(row))
    for (const auto& [from, to] : moves)
      copy_bytes(saved.at(start + from, wanted.shape.cell_bytes()), state.subspan(to));
  return std::ssize(moves);
}

bool gives_same_block(const Section& found, const Section& wanted) {
  return wanted.is_array() && found.kind != Section::Kind::kOtherGroupsField &&
         found.shape.first == wanted.shape.first && found.shape.cells == wanted.shape.cells &&
         found.shape.ghost == wanted.shape.ghost;
}

}  // namespace

size_t for_each_cell(const Section& section, FunctionRef<void(const Cells&, bool is_in_block, size_t offset)> visit) {
  const auto [inner, middle, outer] = section.shape.axes;
  size_t offset = 0;
  Cells at{};
  for (const CellBox& box : section.boxes)
    for (at[outer] = box.low[outer]; at[outer] < box.high[outer]; ++at[outer])
      for (at[middle] = box.low[middle]; at[middle] < box.high[middle]; ++at[middle])
        for (at[inner] = box.low[inner]; at[inner] < box.high[inner]; ++at[inner], offset += section.shape.cell_bytes())
          visit(at, section.shape.block().overlap({at, {at[0] + 1, at[1] + 1, at[2] + 1}}).count() > 0, offset);
  return offset;
}

size_t row_bytes_of(const Section& section) {
  size_t cells = 0;
  for (const CellBox& box : section.boxes) cells += box.count();
  return cells * section.shape.cell_bytes();
}

bool have_other_rows(const Section& one, const Section& other) {
  return !one.boxes.empty() && !other.boxes.empty() &&
         one.bytes / row_bytes_of(one) != other.bytes / row_bytes_of(other);
}

CellBox cells_given_by(const FieldShape& found) {
  CellBox given = found.block_and_ghosts();
  for (int axis = 0; axis < kAxes; ++axis) {
    if (const int64_t low = found.block().low[axis]; low > 0) given.low[axis] = low;
    if (const int64_t high = found.block().high[axis]; high < found.grid_cells[axis]) given.high[axis] = high;
  }
  return given;
}

int64_t take_section(const Section& found, SavedPiece saved, const Section& wanted, ByteSpan state) {
  if (found.kind == Section::Kind::kOtherGroupsField) return 0;
  return wanted.is_array() ? take_field(found.shape, saved, wanted.shape, state)
                           : take_cells(found, saved, wanted, state);
}

int64_t take_with_ghosts(const FieldShape& found, SavedPiece saved, const FieldShape& wanted, ByteSpan state) {
  const CellBox box = found.block_and_ghosts().overlap(wanted.block_and_ghosts());
  if (box.count() > 0) take_box(found, saved, wanted, state, box);
  return box.count();
}

CellBox reach_of(const std::vector<Piece>& pieces, Reach which) {
  CellBox reach{{kFar, kFar, kFar}, {}};
  for (const Piece& piece : pieces) {
    if (!piece.section || piece.section->kind == Section::Kind::kAlike) continue;
    if (which == Reach::kGiven && piece.section->kind == Section::Kind::kOtherGroupsField) continue;
    const FieldShape& shape = piece.section->shape;
    const CellBox box =
        (which == Reach::kWanted ? shape.block_and_ghosts() : shape.block()).overlap({{}, shape.grid_cells});
    for (int axis = 0; axis < kAxes; ++axis) {
      const auto fraction = [&](int64_t at) { return static_cast<int64_t>(kWhole * at / shape.grid_cells[axis]); };
      reach.low[axis] = std::min(reach.low[axis], fraction(box.low[axis]));
      reach.high[axis] = std::max(reach.high[axis], fraction(box.high[axis]));
    }
  }
  return reach;
}

// The reach holds the fractions of that member's own bounds in this grid, and rounding gives those back exactly.
CellBox cells_within(const CellBox& reach, const Cells& grid_cells) {
  CellBox box;
  for (int axis = 0; axis < kAxes; ++axis) {
    const auto cell = [&](int64_t fraction) { return std::llround(fraction / kWhole * grid_cells[axis]); };
    const int64_t low = reach.low[axis], high = reach.high[axis];
    box.low[axis] = low == 0 ? -kFar : cell(low);
    box.high[axis] = high >= kWhole ? kFar : cell(high);
  }
  return box;
}

std::vector<CellBox> boxes_in(ByteView bytes) {
  std::vector<CellBox> boxes(bytes.size() / sizeof(CellBox));
  copy_bytes(bytes, std::as_writable_bytes(std::span(boxes)));
  return boxes;
}

void RecutTarget::take(size_t index, const Piece& found, SavedState& saved, size_t offset) {
  const Section& own = pieces_.at(index).section.value();
  const ByteSpan to = state_.subspan(pieces_[index].offset, own.bytes);
  const SavedPiece from{saved, found};
  if (own.kind == Section::Kind::kAlike)
    from.for_each_window([&](size_t at, ByteView bytes) { copy_bytes(bytes, to.subspan(offset + at)); });
  else if (gives_same_block(found.section.value(), own))
    take_same_block(index, found, saved);
  else if (have_other_rows(found.section.value(), own))
    progress_[index].has_met_other_rows = true;
  else if (!progress_[index].has_same_block)
    progress_[index].cells += take_section(found.section.value(), from, own, to);
}

void RecutTarget::take_same_block(size_t index, const Piece& found, SavedState& saved) {
  const Section& own = pieces_.at(index).section.value();
  if (!std::exchange(progress_[index].has_same_block, true)) progress_[index].cells = 0;
  progress_[index].cells += take_with_ghosts(found.section.value().shape, {saved, found}, own.shape,
                                             state_.subspan(pieces_[index].offset, own.bytes));
}

}  // namespace halyard::archive
