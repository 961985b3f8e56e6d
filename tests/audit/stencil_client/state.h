// What the stencil client saves. It tells which epochs computed it, and shows any part that is from another moment.
#pragma once

#include <halyard.h>

#include <array>
#include <string>
#include <vector>

#include "field.h"

namespace audit {

class State {
 public:
  State(int rank, size_t bytes, std::vector<Field>& fields);
  State(const State&) = delete;

  void add_to(halyard_checkpoint checkpoint, halyard_grid grid);
  // Rewrites one block of the bulk, so most of it is unchanged between two checkpoints.
  void advance(Moment moment);
  void spoil();
  // Covers every byte that `spoil` changes.
  uint64_t digest() const;
  // For the record: the steps made, the latest epoch, the sum of every step's epoch, and whether all parts agree.
  std::string describe() const;

 private:
  struct Head {
    uint64_t steps = 0, epoch = 0, lineage = 0;
    uint64_t fields = 0, bulk = 0;  // digests
  };

  uint64_t digest_of_fields() const;
  uint64_t digest_of_block(size_t block) const;
  uint64_t digest_of_bulk() const;

  uint64_t rank_;
  std::vector<Field>& fields_;
  Head head_;
  std::vector<uint64_t> bulk_;
  std::array<uint64_t, 2> swapped_{};
  uint64_t* newer_ = swapped_.data();  // these two swap at each step
  uint64_t* older_ = &swapped_[1];
};

}  // namespace audit
