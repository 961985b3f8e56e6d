// A halo object's edges, and their checks: each member's own list, and then that all the lists fit together.
#pragma once

#include <vector>

#include "codec/element.h"
#include "collective/control_exchange.h"
#include "halyard/halo.h"

namespace halyard {

// The part of an edge's strips that holds one field. It has a compression history of its own.
struct Section {
  size_t send_bytes = 0;
  size_t receive_bytes = 0;
  Element element = Element::kOpaque;
};

struct HaloEdge {
  Member member = HALYARD_NO_MEMBER;
  int send_tag = 0;
  int receive_tag = 0;
  std::vector<Section> sections;  // every edge of an object has the same number
  bool selectable = false;        // whether a step may leave sections out
};

// Throws if an edge is wrong in itself, or cannot be told from another. No section may be longer than `most_bytes`.
void check_edges(std::span<const HaloEdge> edges, const Members& members, size_t most_bytes);

// Throws at every member, naming two who disagree, unless each edge has its mirror image at the other end.
// It talks only along the tree: asking the neighbours would hang on one that does not expect the question.
void match_edges(std::span<const HaloEdge> edges, const Members& members, ControlExchange& control);

}  // namespace halyard
