// How a grid is cut into blocks, and which member has each. It is a function of the options and the members' hosts
// alone, so every member, and every incarnation, computes the same one without communication.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/box_copy.h"
#include "cuts/cost_map.h"
#include "cuts/placement.h"
#include "halyard/grid.h"

namespace halyard {

// A block's position among the blocks, or the difference between two positions.
using Place = std::array<int, kAxes>;

// The difference from a block's position to that of its neighbour on one side.
inline Place step_to(int axis, int side) {
  Place step{};
  step[axis] = side == 0 ? -1 : 1;
  return step;
}

class Decomposition {
 public:
  // Throws if the options are not valid. `hosts` has each member's host.
  Decomposition(const halyard_grid_options& options, std::span<const HostIndex> hosts);

  int dimensions() const { return dimensions_; }
  Cells cells() const { return cells_; }
  bool periodic(int axis) const { return periodic_[axis]; }
  halyard_order order() const { return order_; }
  AxisOrder axis_order() const { return axis_order_of(order_ == HALYARD_ORDER_FORTRAN, dimensions_); }

  Shape shape() const { return shape_; }
  // Whether the same options might give another shape on other hosts.
  bool shape_follows_hosts() const { return shape_follows_hosts_; }
  // The first cell of each block along the axis, and then the grid's length.
  std::span<const int64_t> cuts(int axis) const { return cuts_[axis]; }
  // The member at each place, with the first axis varying fastest.
  std::span<const Member> members() const { return members_; }

  Place place_of(Member member) const;
  // In global indices.
  CellBox block_at(Place place) const;
  // The member that is `step` away from `place`. There is none beyond an open end.
  std::optional<Member> neighbour(Place place, Place step) const;

 private:
  FaceCosts face_cells(Shape shape) const;
  Shape choose_shape(const halyard_grid_options& options, std::span<const HostIndex> hosts) const;
  std::vector<Member> place_members(const halyard_grid_options& options, std::span<const HostIndex> hosts) const;
  int index_of(Place place) const { return place[0] + shape_[0] * (place[1] + shape_[1] * place[2]); }

  int dimensions_;
  Cells cells_{1, 1, 1};
  std::array<bool, kAxes> periodic_{};
  halyard_order order_;
  Shape shape_{};
  bool shape_follows_hosts_ = false;
  Cuts cuts_;
  std::vector<Member> members_;
};

}  // namespace halyard
