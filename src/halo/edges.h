// Checking a halo object's edges: each member's own list, and then that all the lists fit together.
#pragma once

#include "collective/control_exchange.h"
#include "halyard/halo.h"

namespace halyard {

// Throws if an edge is wrong in itself, or cannot be told from another. No strip may be longer than `most_bytes`.
void check_edges(std::span<const halyard_edge> edges, const Members& members, size_t most_bytes);

// Throws at every member, naming two who disagree, unless each edge has its mirror image at the other end.
// It talks only along the tree: asking the neighbours would hang on one that does not expect the question.
void match_edges(std::span<const halyard_edge> edges, const Members& members, ControlExchange& control);

}  // namespace halyard
