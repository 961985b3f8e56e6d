#include "archive/recut_ghosts.h"

#include <algorithm>
#include <cstring>

namespace halyard::archive {
namespace {

enum class Variety : uint8_t { kNone, kLone, kAlike, kMixed };

bool has_ghosts(const Piece& piece) {
  return piece.section && piece.section->is_array() &&
         piece.section->shape.block_and_ghosts() != piece.section->shape.block();
}

CellBox cells_in_grid(const FieldShape& shape) { return shape.block_and_ghosts().overlap({{}, shape.grid_cells}); }

// A side is twice its axis, and one more for the high one.
CellBox ghosts_on(int side, const FieldShape& shape) {
  const int axis = side / 2;
  CellBox box = cells_in_grid(shape);
  if (side % 2 == 0)
    box.high[axis] = shape.block().low[axis];
  else
    box.low[axis] = shape.block().high[axis];
  return box;
}

// The layer of this block that lies on that side of its neighbour.
CellBox edge_for(int side, const FieldShape& shape) {
  const int axis = side / 2;
  CellBox box = shape.block();
  if (side % 2 == 0)
    box.low[axis] = box.high[axis] - (box.high[axis] < shape.grid_cells[axis]);
  else
    box.high[axis] = box.low[axis] + (box.low[axis] > 0);
  return box;
}

// Gives a cell of each row of the box, in the order of the array, until `visit` returns false.
void for_each_row(const FieldShape& shape, const CellBox& box, FunctionRef<bool(const Cells&)> visit) {
  const auto [inner, middle, outer] = shape.axes;
  Cells at = box.low;
  for (; box.count() > 0 && at[outer] < box.high[outer]; ++at[outer])
    for (at[middle] = box.low[middle]; at[middle] < box.high[middle]; ++at[middle])
      if (!visit(at)) return;
}

// The offset and the number of the bytes that the row has in the box.
std::pair<size_t, size_t> part_of_row(const FieldShape& shape, const PlacedLayout& layout, Cells at,
                                      const CellBox& box) {
  at[shape.axes[0]] = box.low[shape.axes[0]];
  for (int axis = 0; axis < kAxes; ++axis)
    if (at[axis] < box.low[axis] || at[axis] >= box.high[axis]) return {};
  return {layout.from(at).offset, box.length(shape.axes[0]) * shape.cell_bytes()};
}

}  // namespace

void GhostSurvey::Values::add(ByteView cells, size_t cell_bytes) {
  are_several |= !first.empty() || cells.size() > cell_bytes;
  if (first.empty()) first.assign(cells.begin(), cells.begin() + static_cast<ptrdiff_t>(cell_bytes));
  are_mixed = are_mixed || std::memcmp(first.data(), cells.data(), cell_bytes) != 0 ||
              std::memcmp(cells.data(), cells.data() + cell_bytes, cells.size() - cell_bytes) != 0;
}

// As with padding, a lone cell shows nothing by being like itself, and must be zero.
bool GhostSurvey::Side::is_unused() const {
  if (ghosts.first.empty() || ghosts.are_mixed || edges.first.empty()) return false;
  if (!ghosts.are_several && std::ranges::max(ghosts.first) != std::byte{0}) return false;
  return edges.are_mixed || edges.first != ghosts.first;
}

// It makes one pass, since only a window of a file is in memory.
void GhostSurvey::look(size_t index, SavedPiece saved) {
  const std::optional<Section>& section = saved.piece.section;
  if (!section || !has_ghosts(saved.piece) || section->kind == Section::Kind::kOtherGroupsField) return;
  const FieldShape& shape = section->shape;
  struct Wanted {
    CellBox box;
    Values* values;
    const Side* side;
  };
  std::vector<Wanted> wanted;
  for (int number = 0; Side & side : seen_.at(index)) {
    wanted.push_back({ghosts_on(number, shape), &side.ghosts, &side});
    wanted.push_back({edge_for(number++, shape), &side.edges, &side});
  }
  std::erase_if(wanted, [](const Wanted& each) { return each.box.count() == 0; });
  const PlacedLayout layout = shape.layout();
  const auto cell_bytes = static_cast<size_t>(shape.cell_bytes());
  const size_t most_bytes = std::max<size_t>(SavedState::kWindowBytes / cell_bytes, 1) * cell_bytes;
  for_each_row(shape, cells_in_grid(shape), [&](const Cells& row) {
    for (const Wanted& each : wanted) {
      const auto [offset, bytes] = part_of_row(shape, layout, row, each.box);
      for (size_t at = 0; at < bytes; at += most_bytes)
        each.values->add(saved.at(offset + at, std::min(most_bytes, bytes - at)), cell_bytes);
    }
    std::erase_if(wanted, [](const Wanted& each) { return each.values->are_mixed || each.side->ghosts.are_mixed; });
    return !wanted.empty();
  });
}

// Its size is the same at every member.
Bytes GhostSurvey::encode() const {
  Bytes bytes;
  for (size_t index = 0; index < pieces_.size(); ++index) {
    if (!has_ghosts(pieces_[index])) continue;
    for (const Side& side : seen_[index])
      for (const Values* values : {&side.ghosts, &side.edges}) {
        using enum Variety;
        const Variety if_alike = values->are_several ? kAlike : values->first.empty() ? kNone : kLone;
        bytes.push_back(static_cast<std::byte>(values->are_mixed ? kMixed : if_alike));
        const size_t start = bytes.size();
        bytes.resize(start + pieces_[index].section.value().shape.cell_bytes());
        copy_bytes(values->first, ByteSpan(bytes).subspan(start));
      }
  }
  return bytes;
}

void GhostSurvey::merge(ByteView encoded) {
  for (size_t index = 0; index < pieces_.size(); ++index) {
    if (!has_ghosts(pieces_[index])) continue;
    const auto cell_bytes = static_cast<size_t>(pieces_[index].section.value().shape.cell_bytes());
    for (Side& side : seen_[index])
      for (Values* values : {&side.ghosts, &side.edges}) {
        const auto variety = static_cast<Variety>(encoded[0]);
        if (variety != Variety::kNone) values->add(encoded.subspan(1, cell_bytes), cell_bytes);
        values->are_several |= variety == Variety::kAlike;
        values->are_mixed |= variety == Variety::kMixed;
        encoded = encoded.subspan(1 + cell_bytes);
      }
  }
}

void GhostSurvey::share(Rounds& rounds) {
  const Bytes own = encode();
  if (own.empty()) return;
  Bytes all(rounds.member() == 0 ? own.size() * rounds.members() : 0);
  const auto forget = [&] { seen_.assign(pieces_.size(), {}); };  // so that no cell counts twice
  const auto merge_all = [&] {
    forget();
    for (size_t at = 0; at < all.size(); at += own.size()) merge(ByteView(all).subspan(at, own.size()));
    return encode();
  };
  const auto tell = [&](ByteSpan to) { copy_bytes(own, to); };
  const Bytes merged = rounds.run_on_bytes(own.size(), tell, all, merge_all);
  forget();
  merge(merged);
}

void GhostSurvey::fill_unused(ByteSpan state) const {
  for (size_t index = 0; index < pieces_.size(); ++index)
    for (int side = 0; side < kSides; ++side) {
      if (!seen_[index].at(side).is_unused()) continue;
      const Bytes& value = seen_[index].at(side).ghosts.first;
      const FieldShape& shape = pieces_[index].section.value().shape;
      const PlacedLayout layout = shape.layout();
      const CellBox box = ghosts_on(side, shape);
      for_each_row(shape, box, [&](const Cells& row) {
        const auto [offset, bytes] = part_of_row(shape, layout, row, box);
        for (size_t at = offset; at < offset + bytes; at += value.size())
          copy_bytes(value, state.subspan(pieces_[index].offset + at));
        return true;
      });
    }
}

}  // namespace halyard::archive
