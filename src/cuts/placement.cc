// The grid is cut into parallel columns, a serpentine path visits them layer by layer, and each host takes the next
// stretch of it. Four members on a host and columns of 2 x 2 give blocks of 2 x 2 x 1, and hosts of any other size get
// something nearly as compact. The columns' direction and cross-section are found by trying the likely ones.
#include "cuts/placement.h"

#include <algorithm>
#include <climits>
#include <map>
#include <numeric>

#include "base/error.h"

namespace halyard {
namespace {

struct Columns {
  int axis;                    // that they run along
  std::array<int, 2> section;  // the cross-section's lengths, on the next two axes
};

// The index of the `step`th of `count` places, counted from the far end if `backwards`.
int index_from_end_if(int step, int count, bool backwards) { return backwards ? count - 1 - step : step; }

Shape strides_of(Shape shape) { return {1, shape[0], shape[0] * shape[1]}; }

// Every cell, once. Each row, layer and column is walked the opposite way to the one before.
std::vector<int> serpentine_path(Shape shape, Columns columns) {
  const Shape stride = strides_of(shape);
  const int u = (columns.axis + 1) % 3;
  const int v = (columns.axis + 2) % 3;
  const int across = (shape[u] + columns.section[0] - 1) / columns.section[0];
  const int rows = (shape[v] + columns.section[1] - 1) / columns.section[1];
  const int length = shape[columns.axis];

  std::vector<int> path;
  for (int column = 0; column < across * rows; ++column) {
    const int u0 = index_from_end_if(column % across, across, column / across % 2) * columns.section[0];
    const int v0 = column / across * columns.section[1];
    const int width = std::min(columns.section[0], shape[u] - u0);
    const int area = width * std::min(columns.section[1], shape[v] - v0);
    for (int layer = 0; layer < length; ++layer) {
      const int origin =
          index_from_end_if(layer, length, column % 2) * stride[columns.axis] + u0 * stride[u] + v0 * stride[v];
      for (int step = 0; step < area; ++step) {
        const int at = index_from_end_if(step, area, layer % 2);
        path.push_back(origin + index_from_end_if(at % width, width, at / width % 2) * stride[u] +
                       at / width * stride[v]);
      }
    }
  }
  return path;
}

std::vector<Columns> likely_columns(Shape shape, int largest_host) {
  const auto likely = [](int width, int side) { return width <= 4 || side % width == 0; };
  std::vector<Columns> found;
  for (int axis = 0; axis < 3; ++axis) {
    const int u = shape[(axis + 1) % 3];
    const int v = shape[(axis + 2) % 3];
    for (int a = 1; a <= u; ++a)
      for (int b = 1; b <= v && a * b <= largest_host; ++b)
        if (likely(a, u) && likely(b, v)) found.push_back({axis, {a, b}});
  }
  return found;
}

}  // namespace

Shape complete_shape(Shape wanted, int cells) {
  const auto allowed = [&](int axis, int side) { return wanted[axis] == 0 || wanted[axis] == side; };
  Shape best{};
  long least_surface = LONG_MAX;
  for (int x = cells; x > 0; --x) {
    if (cells % x != 0 || !allowed(0, x)) continue;
    for (int y = cells / x; y > 0; --y) {
      const int z = cells / x / y;
      const long surface = long{x} * y + long{y} * z + long{z} * x;
      if (x * y * z != cells || !allowed(1, y) || !allowed(2, z) || surface >= least_surface) continue;
      best = {x, y, z};
      least_surface = surface;
    }
  }
  if (least_surface == LONG_MAX)
    fail(HALYARD_INVALID_ARGUMENT, "no grid of {} x {} x {}, where 0 is any length, has the group's {} members",
         wanted[0], wanted[1], wanted[2], cells);
  return best;
}

int64_t cost_between_hosts(Shape shape, const FaceCosts& costs, std::span<const Member> cells,
                           std::span<const HostIndex> hosts) {
  const Shape stride = strides_of(shape);
  const int count = static_cast<int>(cells.size());
  int64_t cost = 0;
  for (int axis = 0; axis < 3; ++axis) {
    const int slab = stride[axis] * shape[axis];
    const int last = slab - stride[axis];
    int inner = 0;
    int wrapping = 0;
    for (int base = 0; base < count; base += slab) {
      const auto differ = [&](int a, int b) { return hosts[cells[base + a]] != hosts[cells[base + b]]; };
      for (int at = 0; at < last; ++at) inner += differ(at, at + stride[axis]);
      for (int at = 0; at < stride[axis]; ++at) wrapping += differ(at, at + last);
    }
    cost += inner * costs.inner[axis] + wrapping * costs.wrapping[axis];
  }
  return cost;
}

std::vector<Member> place_on_grid(Shape shape, std::span<const HostIndex> hosts) {
  const int64_t inner = 3 * std::ssize(hosts) + 1;  // more than all the wrapping faces together
  return place_on_grid(shape, {{inner, inner, inner}, {1, 1, 1}}, hosts);
}

std::vector<Member> place_on_grid(Shape shape, const FaceCosts& costs, std::span<const HostIndex> hosts) {
  std::vector<Member> best(hosts.size());
  std::iota(best.begin(), best.end(), 0);
  std::map<HostIndex, int> sizes;
  for (const HostIndex host : hosts) ++sizes[host];
  if (sizes.size() == 1) return best;

  // Hosts of one size go together, so that the odd ones do not push all the rest out of line with the layers.
  std::vector<std::tuple<int, HostIndex, Member>> queue;
  queue.reserve(hosts.size());
  for (const Member member : best) queue.emplace_back(sizes[hosts[member]], hosts[member], member);
  std::ranges::sort(queue);

  int64_t least = cost_between_hosts(shape, costs, best, hosts);
  std::vector<Member> cells(hosts.size());
  const int count = static_cast<int>(cells.size());
  for (const Columns columns : likely_columns(shape, std::get<0>(queue.back()))) {
    const std::vector<int> path = serpentine_path(shape, columns);
    for (const bool largest_first : {false, true}) {
      for (int at = 0; at < count; ++at)
        cells[path[at]] = std::get<2>(queue[index_from_end_if(at, count, largest_first)]);
      const int64_t cost = cost_between_hosts(shape, costs, cells, hosts);
      if (cost >= least) continue;
      least = cost;
      best = cells;
    }
  }
  return best;
}

}  // namespace halyard
