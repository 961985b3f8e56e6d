// Checkpoints in memory. Each rank keeps one copy of its state, and another rank of its team, its keeper, a second.
//
// Both have two slots, which take turns. A checkpoint ends with a barrier, so while one slot is being overwritten the
// other is whole on every rank. A slot's label is the step that it holds, or 0 while it holds none.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "survey.h"
#include "team.h"

namespace seismic {

class Checkpoints {
 public:
  // Collective over the job.
  Checkpoints(const Survey& survey, const Team& team, std::span<float> state);

  // Collective over the team.
  void save(int step);
  // Collective over the team, after a recovery. Goes back to the latest step that every member has a copy of, and
  // returns it. If some member has none, that is step 0.
  int restore();

 private:
  // Where one copy lives. Shelf 0 of a rank is for its own state, and the others for those that it keeps.
  struct Shelf {
    int rank;
    int index;
  };

  static std::vector<Shelf> choose_keepers(int first_rank, int members);
  int slot(int step) const { return step / interval_ % 2; }
  uint64_t* labels(Shelf shelf) const { return labels_ + 2 * shelf.index; }
  float* copy(Shelf shelf, int step) const { return copies_ + (2 * shelf.index + slot(step)) * capacity_; }
  void store(Shelf shelf, int step);

  const Team& team_;
  std::span<float> state_;
  int interval_;
  std::array<Shelf, 2> shelves_{};  // this rank's own, and its keeper's
  size_t capacity_ = 0;             // of a slot

  // Symmetric, until halyard_finalize.
  uint64_t* labels_ = nullptr;
  float* copies_ = nullptr;
};

}  // namespace seismic
