// The arrays that are not kept, but take turns with kept ones in a field. They are learnt in a loop's first steps.
// Such an array may be scratch, or be derived from the state, and so it is no mistake by itself.
#pragma once

#include <map>
#include <optional>

#include "halo/field.h"

namespace halyard::checkpoint {

// Of the block's own cells, in the array that the field is bound to. That may have been freed. It is 0 if they cannot
// be read.
uint64_t digest_of_cells(const Field& field);

class UnkeptLevels {
 public:
  // `kept` has the array's bits, as in ExchangeNote, or is 0 if it is not kept.
  void learn(const Field& field, uint64_t kept);
  // Whether the field has been seen with other kept arrays than those.
  bool has_other_levels(const Field& field, uint64_t kept) const {
    const auto turns = fields_.find(&field);
    return turns != fields_.end() && (turns->second.kept & ~kept) != 0;
  }
  // Reads those arrays, as a step begins.
  void look();

  struct Carried {
    uint64_t digest;
    uint64_t partners;  // the bits of the kept arrays with which it takes turns
  };
  // Nothing unless the field is bound to such an array, which has not changed since the look.
  std::optional<Carried> carried_by(const Field& field);

 private:
  struct Level {
    Field bound;
    uint64_t first = 0;   // its earliest digest; one that keeps that is a constant, which each start may make otherwise
    uint64_t digest = 0;  // at the latest look, until it is exchanged
  };
  struct Turns {
    uint64_t kept = 0;
    std::map<const std::byte*, Level> others;
  };

  std::map<const Field*, Turns> fields_;
};

}  // namespace halyard::checkpoint
