// One member that cuts a checkpoint anew by itself, from parts in memory.
#pragma once

#include "archive/recut.h"
#include "halyard/grid.h"

namespace halyard::archive {

struct SavedPart {
  Layout layout;
  Bytes state;
};

inline void recut_alone(const std::vector<SavedPart>& parts, const Layout& layout, ByteSpan state) {
  struct : Team {
    void gather(ByteView own, ByteSpan all) override { copy_bytes(own, all); }
    void broadcast(ByteSpan, int) override {}
  } team;
  const std::array<Rank, 1> ranks{};
  Rounds rounds(team, ranks, 0);
  GapValues gaps;
  HALYARD_ASSERT(recut(
      rounds, parts.size(), layout, state,
      [&](size_t member, UsePart use) {
        if (const auto words = obstacle_to_recut({parts[member].layout, parts.size()}, {layout, 1}))
          refuse_checkpoint(*words);
        use(parts[member].layout, SavedState(parts[member].state));
        return true;
      },
      gaps));
  fill_gaps(layout, gaps, state);
}

}  // namespace halyard::archive
