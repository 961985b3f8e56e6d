// Finds the ghost cells that stand for nothing, as in a count that is never exchanged. If those on one *side* of the
// blocks, such as below them in x, all held one value inside the grid, and the cells across the cuts did not, then the
// program either leaves them alone or fills them before it reads them. Either way that value is right on any blocks.
// One side says nothing of another: a staggered field may keep only one.
#pragma once

#include "archive/recut_cells.h"

namespace halyard::archive {

class GhostSurvey {
 public:
  explicit GhostSurvey(const std::vector<Piece>& own_pieces) : pieces_(own_pieces), seen_(own_pieces.size()) {}

  // At one part's piece of that index.
  void look(size_t index, SavedPiece saved);
  // Collective, once every part has been looked at.
  void share(Rounds& rounds);
  void fill_unused(ByteSpan state) const;

 private:
  static constexpr int kSides = 2 * kAxes;

  // Some cells.
  struct Values {
    Bytes first;
    bool are_several = false;
    bool are_mixed = false;

    void add(ByteView cells, size_t cell_bytes);
  };
  struct Side {
    Values ghosts;
    Values edges;  // for which the innermost of those would stand

    bool is_unused() const;
  };

  Bytes encode() const;
  void merge(ByteView encoded);

  const std::vector<Piece>& pieces_;
  std::vector<std::array<Side, kSides>> seen_;
};

}  // namespace halyard::archive
