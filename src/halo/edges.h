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
  int bits = 0;  // that the receiver gets of its largest value; 0 for all
};

// Turns a section as it was packed into what its receiver must get. `to` may be the same memory. So a strip is rounded
// on every route: here if it has travelled as it is, and otherwise by its codec.
void deliver(const Section& section, ByteView from, ByteSpan to);
// Throws unless such values can be rounded to so many bits, or `bits` is 0. `what` names them.
void check_rounding(Element element, int bits, std::string_view what);
// Whether this process has ever made a halo object that rounds. Its results then depend on where the cuts are.
bool has_rounded_strips();

struct HaloEdge {
  Member member = HALYARD_NO_MEMBER;
  int send_tag = 0;
  int receive_tag = 0;
  std::vector<Section> sections;  // every edge of an object has the same number
  bool selectable = false;        // whether a step may leave sections out
};

// Throws if an edge is wrong in itself, or cannot be told from another. No section may be longer than `most_bytes`.
void check_edges(std::span<const HaloEdge> edges, const Members& members, size_t most_bytes);

// The members' imbalances add up to 0 if each edge has its mirror image at the other end.
uint64_t imbalance_of(std::span<const HaloEdge> edges, Member self);

// Throws at every member, naming two who disagree, unless each edge has its mirror image at the other end.
// It talks only along the tree: asking the neighbours would hang on one that does not expect the question.
void match_edges(std::span<const HaloEdge> edges, const Members& members, ControlExchange& control);

}  // namespace halyard
