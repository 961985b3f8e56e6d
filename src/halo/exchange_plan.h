// Which cells of which fields one member sends to each neighbour, and where those that it receives go.
//
// A member can be a neighbour in several directions, as along a periodic axis of two blocks. All that it gets of one
// field is then one section: the boxes one after another, in the order of their directions as the sender sees them.
#pragma once

#include "halo/field.h"

namespace halyard {

struct SectionPlan {
  std::vector<BoxCopy> pack;    // from the array to the section that is sent
  std::vector<BoxCopy> unpack;  // from the section that is received to the array
  size_t send_bytes = 0;
  size_t receive_bytes = 0;
};

struct NeighbourPlan {
  Member member;
  std::vector<SectionPlan> sections;  // by field
};

struct ExchangePlan {
  std::vector<NeighbourPlan> neighbours;  // each once, and only those with which some cells pass, either way
  // By field: the copies within its array, along periodic axes where the member is its own neighbour.
  std::vector<std::vector<BoxCopy>> wraps;
};

ExchangePlan plan_exchange(const Decomposition& decomposition, Member self, std::span<const Field> fields);

// Splits the member's block into the cells that need no ghost cell of the `chosen` fields, and the rest.
halyard_regions split_block(const Decomposition& decomposition, Member self, std::span<const Field> fields,
                            std::span<const uint32_t> chosen, int row_cells);

}  // namespace halyard
