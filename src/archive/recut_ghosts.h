// Finds the arrays whose ghost cells stand for nothing, such as a count that is never exchanged. If all those inside
// the grid held one value, and the cells next to a cut did not, then the program either leaves them alone or fills them
// before it reads them. Either way that value is right for them on any blocks.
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
  // Some cells.
  struct Values {
    Bytes first;
    bool are_mixed = false;

    void add(ByteView cells, size_t cell_bytes);
  };
  struct Seen {
    Values ghosts;
    Values edges;  // for which the innermost ghost cells would stand
  };

  Bytes encode() const;
  void merge(ByteView encoded);

  const std::vector<Piece>& pieces_;
  std::vector<Seen> seen_;
};

}  // namespace halyard::archive
