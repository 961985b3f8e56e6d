// How a recut finds a section's cells, and copies them to the section of another block.
#pragma once

#include "archive/recut.h"

namespace halyard::archive {

// One piece of a saved state.
struct SavedPiece {
  SavedState& state;
  const Piece& piece;

  ByteView at(size_t offset, size_t bytes) const { return state.at(piece.offset + offset, bytes); }
  void for_each_window(FunctionRef<void(size_t offset, ByteView)> visit) const {
    for (size_t offset = 0; offset < piece.bytes; offset += SavedState::kWindowBytes)
      visit(offset, at(offset, std::min(SavedState::kWindowBytes, piece.bytes - offset)));
  }
};

// Visits the cells of one row of a section of cells, with the offset of each. Returns the row's size.
size_t for_each_cell(const Section& section, FunctionRef<void(const Cells&, bool is_in_block, size_t offset)> visit);
size_t row_bytes_of(const Section& section);
// A section with no cells cannot tell.
bool have_other_rows(const Section& one, const Section& other);

// A saved array's block, with its ghost cells beyond the grid's ends.
CellBox cells_given_by(const FieldShape& found);
// Copies the cells that both sections have to `state`, which is laid out as `wanted`. Returns how many there were.
int64_t take_section(const Section& found, SavedPiece saved, const Section& wanted, ByteSpan state);
// Likewise for two arrays, with all the saved ghost cells.
int64_t take_with_ghosts(const FieldShape& found, SavedPiece saved, const FieldShape& wanted, ByteSpan state);

// A *reach* is a box around a member's blocks, in fractions of their grids, so that one serves for all its grids.
enum class Reach : uint8_t { kGiven, kWanted };
CellBox reach_of(const std::vector<Piece>& pieces, Reach which);
inline bool are_touching(const CellBox& one, const CellBox& other) {
  return std::ranges::min(one.overlap(other).lengths()) > 0;
}
// All the cells of that grid which a member with that reach may want.
CellBox cells_within(const CellBox& reach, const Cells& grid_cells);
std::vector<CellBox> boxes_in(ByteView bytes);

// The state that a member is putting together.
class RecutTarget {
 public:
  RecutTarget(const std::vector<Piece>& pieces, ByteSpan state)
      : pieces_(pieces), state_(state), progress_(pieces.size()) {}

  // Takes what `found` has of the piece `index`. Bytes that are held alike go to that offset in it.
  void take(size_t index, const Piece& found, SavedState& saved, size_t offset = 0);
  // `found` is some or all of a saved array with this member's very block. That alone gives the piece its cells, so
  // that its ghost cells are as they were saved: rounded ones differ from their owners' values.
  void take_same_block(size_t index, const Piece& found, SavedState& saved);
  int64_t cells_taken(size_t index) const { return progress_[index].cells; }
  // Such a section is not taken. It throws nothing, since the member must go on hearing the others.
  bool has_met_other_rows(size_t index) const { return progress_[index].has_met_other_rows; }
  ByteSpan state() const { return state_; }

 private:
  struct Progress {
    int64_t cells = 0;
    bool has_same_block = false;
    bool has_met_other_rows = false;
  };

  const std::vector<Piece>& pieces_;
  ByteSpan state_;
  std::vector<Progress> progress_;
};

}  // namespace halyard::archive
