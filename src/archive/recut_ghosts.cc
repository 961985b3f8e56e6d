#include "archive/recut_ghosts.h"

#include <algorithm>
#include <cstring>

namespace halyard::archive {
namespace {

enum class Variety : uint8_t { kNone, kOne, kMixed };

bool has_ghosts(const Piece& piece) {
  return piece.section && piece.section->is_array() &&
         piece.section->shape.block_and_ghosts() != piece.section->shape.block();
}

enum class Zone : uint8_t { kGhosts, kEdges };

// The block without the layers that its neighbours have as their innermost ghost cells.
CellBox core_of(const FieldShape& shape) {
  CellBox core = shape.block();
  for (int axis = 0; axis < kAxes; ++axis) {
    core.high[axis] -= core.high[axis] < shape.grid_cells[axis] && shape.ghost[axis][0] > 0;
    core.low[axis] += core.low[axis] > 0 && shape.ghost[axis][1] > 0;
  }
  return core;
}

// Visits the ghost cells inside the grid and the edges, in the order of the array, until `visit` returns false.
void for_each_run(const FieldShape& shape, FunctionRef<bool(Zone, size_t offset, size_t bytes)> visit) {
  const auto [inner, middle, outer] = shape.axes;
  const CellBox all = shape.block_and_ghosts().overlap({{}, shape.grid_cells});
  const CellBox block = shape.block(), core = core_of(shape);
  const PlacedLayout layout = shape.layout();
  const int64_t cell_bytes = shape.cell_bytes();
  Cells at = all.low;
  const auto run = [&, axis = inner](Zone zone, int64_t low, int64_t high) {
    at[axis] = low;
    return low >= high || visit(zone, layout.from(at).offset, (high - low) * cell_bytes);
  };
  const auto crosses = [&](const CellBox& box) {
    const auto is_within = [&](int axis) { return box.low[axis] <= at[axis] && at[axis] < box.high[axis]; };
    return is_within(shape.axes[1]) && is_within(shape.axes[2]);
  };
  const auto visit_row = [&, axis = inner] {
    if (!crosses(block)) return run(Zone::kGhosts, all.low[axis], all.high[axis]);
    const auto [low, high] =
        crosses(core) ? std::pair(core.low[axis], core.high[axis]) : std::pair(block.high[axis], block.high[axis]);
    return run(Zone::kGhosts, all.low[axis], block.low[axis]) && run(Zone::kEdges, block.low[axis], low) &&
           run(Zone::kEdges, high, block.high[axis]) && run(Zone::kGhosts, block.high[axis], all.high[axis]);
  };
  for (at[outer] = all.low[outer]; at[outer] < all.high[outer]; ++at[outer])
    for (at[middle] = all.low[middle]; at[middle] < all.high[middle]; ++at[middle])
      if (!visit_row()) return;
}

}  // namespace

void GhostSurvey::Values::add(ByteView cells, size_t cell_bytes) {
  if (first.empty()) first.assign(cells.begin(), cells.begin() + static_cast<ptrdiff_t>(cell_bytes));
  are_mixed = are_mixed || std::memcmp(first.data(), cells.data(), cell_bytes) != 0 ||
              std::memcmp(cells.data(), cells.data() + cell_bytes, cells.size() - cell_bytes) != 0;
}

void GhostSurvey::look(size_t index, SavedPiece saved) {
  if (!has_ghosts(saved.piece) || saved.piece.section.value().kind == Section::Kind::kOtherGroupsField) return;
  const FieldShape& shape = saved.piece.section.value().shape;
  const auto cell_bytes = static_cast<size_t>(shape.cell_bytes());
  const size_t most_bytes = std::max<size_t>(SavedState::kWindowBytes / cell_bytes, 1) * cell_bytes;
  Seen& seen = seen_.at(index);
  for_each_run(shape, [&](Zone zone, size_t offset, size_t bytes) {
    Values& values = zone == Zone::kGhosts ? seen.ghosts : seen.edges;
    for (size_t at = 0; at < bytes && !values.are_mixed; at += most_bytes)
      values.add(saved.at(offset + at, std::min(most_bytes, bytes - at)), cell_bytes);
    return !seen.ghosts.are_mixed;
  });
}

// Its size is the same at every member.
Bytes GhostSurvey::encode() const {
  Bytes bytes;
  for (size_t index = 0; index < pieces_.size(); ++index) {
    if (!has_ghosts(pieces_[index])) continue;
    for (const Values* values : {&seen_[index].ghosts, &seen_[index].edges}) {
      using enum Variety;
      bytes.push_back(static_cast<std::byte>(values->are_mixed ? kMixed : values->first.empty() ? kNone : kOne));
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
    for (Values* values : {&seen_[index].ghosts, &seen_[index].edges}) {
      const auto variety = static_cast<Variety>(encoded[0]);
      if (variety != Variety::kNone) values->add(encoded.subspan(1, cell_bytes), cell_bytes);
      values->are_mixed |= variety == Variety::kMixed;
      encoded = encoded.subspan(1 + cell_bytes);
    }
  }
}

void GhostSurvey::share(Rounds& rounds) {
  const Bytes own = encode();
  if (own.empty()) return;
  Bytes all(rounds.member() == 0 ? own.size() * rounds.members() : 0);
  const auto merge_all = [&] {
    for (size_t at = 0; at < all.size(); at += own.size()) merge(ByteView(all).subspan(at, own.size()));
    return encode();
  };
  const auto tell = [&](ByteSpan to) { copy_bytes(own, to); };
  merge(rounds.run_on_bytes(own.size(), tell, all, merge_all));
}

void GhostSurvey::fill_unused(ByteSpan state) const {
  for (size_t index = 0; index < pieces_.size(); ++index) {
    const Values &ghosts = seen_[index].ghosts, &edges = seen_[index].edges;
    if (ghosts.first.empty() || ghosts.are_mixed || (!edges.are_mixed && edges.first == ghosts.first)) continue;
    for_each_run(pieces_[index].section.value().shape, [&](Zone zone, size_t offset, size_t bytes) {
      for (size_t at = offset; zone == Zone::kGhosts && at < offset + bytes; at += ghosts.first.size())
        copy_bytes(ghosts.first, state.subspan(pieces_[index].offset + at));
      return true;
    });
  }
}

}  // namespace halyard::archive
