// Placing members on a 3-D grid so that few of the faces between them cross from one host to another.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/ids.h"

namespace halyard {

using Shape = std::array<int, 3>;

// Fills in the zeros so that the grid has `cells` cells and is as near a cube as can be, the longer sides first.
Shape complete_shape(Shape wanted, int cells);

// What a face between two hosts costs, by axis. A wrapping face joins the two ends of its axis.
struct FaceCosts {
  std::array<int64_t, 3> inner{};
  std::array<int64_t, 3> wrapping{};
};

// Every rank of a job does this at each start, for several shapes.
class Placer {
 public:
  struct Placement {
    std::vector<Member> members;  // in each cell, with x varying fastest
    int64_t cost;                 // of the faces between hosts
  };

  // `hosts` has each member's host, and must outlive this.
  explicit Placer(std::span<const HostIndex> hosts);

  Placement place(Shape shape, const FaceCosts& costs) const;

 private:
  std::span<const HostIndex> hosts_;
  std::vector<Member> queue_;  // by host, the smallest hosts first
  std::vector<HostIndex> queued_hosts_;
  int smallest_host_;
  int largest_host_;
};

// The member in each cell, for equal faces, on a grid that may or may not wrap around. Wrapping faces only break ties.
std::vector<Member> place_on_grid(Shape shape, std::span<const HostIndex> hosts);

}  // namespace halyard
