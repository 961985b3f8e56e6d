// The grid is cut into parallel columns, a serpentine path visits them layer by layer, and each host takes the next
// stretch of it. Four members on a host and columns of 2 x 2 give blocks of 2 x 2 x 1, and hosts of any other size get
// something nearly as compact. The columns' direction and cross-section are found by trying the likely ones.
#include "cuts/placement.h"

#include <algorithm>
#include <climits>
#include <map>
#include <numeric>
#include <optional>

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

// Deals out the items to every cell, once. Each row, layer and column is walked the opposite way to the one before.
template <typename Iterator>
void deal_along_path(Shape shape, Columns columns, Iterator item, std::span<std::iter_value_t<Iterator>> cells) {
  const Shape stride = strides_of(shape);
  const int u = (columns.axis + 1) % 3;
  const int v = (columns.axis + 2) % 3;
  const int across = (shape[u] + columns.section[0] - 1) / columns.section[0];
  const int rows = (shape[v] + columns.section[1] - 1) / columns.section[1];
  const int length = shape[columns.axis];

  std::vector<int> section;  // a layer's cells, in the order of the even layers
  for (int column = 0; column < across * rows; ++column) {
    const int u0 = index_from_end_if(column % across, across, column / across % 2) * columns.section[0];
    const int v0 = column / across * columns.section[1];
    const int width = std::min(columns.section[0], shape[u] - u0);
    section.clear();
    for (int row = 0; row < std::min(columns.section[1], shape[v] - v0); ++row)
      for (int at = 0; at < width; ++at)
        section.push_back((u0 + index_from_end_if(at, width, row % 2)) * stride[u] + (v0 + row) * stride[v]);
    for (int layer = 0; layer < length; ++layer) {
      auto* const origin = &cells[index_from_end_if(layer, length, column % 2) * stride[columns.axis]];
      if (layer % 2 == 0)
        for (const int offset : section) origin[offset] = *item++;
      else
        for (auto offset = section.rbegin(); offset != section.rend(); ++offset) origin[*offset] = *item++;
    }
  }
}

// At -O2 a compiler vectorizes only a loop whose length it knows.
int count_differences(const HostIndex* a, const HostIndex* b, int count) {
  constexpr int kBlock = 16;
  int differences = 0, done = 0;
  for (; done + kBlock <= count; done += kBlock)
    for (int at = 0; at < kBlock; ++at) differences += a[done + at] != b[done + at];
  for (; done < count; ++done) differences += a[done] != b[done];
  return differences;
}

// `cells` has each cell's host. It stops counting at `enough`.
int64_t cost_between_hosts(Shape shape, const FaceCosts& costs, std::span<const HostIndex> cells, int64_t enough) {
  const Shape stride = strides_of(shape);
  const int count = static_cast<int>(cells.size());
  int64_t cost = 0;
  for (int axis = 0; axis < 3 && cost < enough; ++axis) {
    const int slab = stride[axis] * shape[axis];
    const int last = slab - stride[axis];
    // One sweep counts the inner faces, and also those that would join each slab to the next.
    int inner = count_differences(cells.data(), cells.data() + stride[axis], count - stride[axis]);
    int wrapping = 0;
    for (int base = 0; base < count; base += slab) {
      if (base + slab < count) inner -= count_differences(&cells[base + last], &cells[base + slab], stride[axis]);
      if (costs.wrapping[axis] != 0) wrapping += count_differences(&cells[base], &cells[base + last], stride[axis]);
    }
    cost += inner * costs.inner[axis] + wrapping * costs.wrapping[axis];
  }
  return cost;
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

// Hosts of one size go together, so that the odd ones do not push all the rest out of line with the layers.
Placer::Placer(std::span<const HostIndex> hosts) : hosts_(hosts) {
  std::map<HostIndex, std::vector<Member>> members;
  for (Member member = 0; member < std::ssize(hosts); ++member)
    members.try_emplace(members.end(), hosts[member])->second.push_back(member);
  std::vector<std::span<const Member>> by_size;
  by_size.reserve(members.size());
  for (const auto& [host, own] : members) by_size.emplace_back(own);
  std::ranges::stable_sort(by_size, {}, std::ranges::size);
  for (const std::span<const Member> own : by_size) queue_.insert(queue_.end(), own.begin(), own.end());
  for (const Member member : queue_) queued_hosts_.push_back(hosts[member]);
  smallest_host_ = static_cast<int>(by_size.front().size());
  largest_host_ = static_cast<int>(by_size.back().size());
}

Placer::Placement Placer::place(Shape shape, const FaceCosts& costs) const {
  Placement best{std::vector<Member>(hosts_.size()), cost_between_hosts(shape, costs, hosts_, INT64_MAX)};
  std::iota(best.members.begin(), best.members.end(), 0);
  if (largest_host_ == std::ssize(hosts_)) return best;

  const auto deal = [&](Columns columns, bool largest_first, const auto& items, auto& cells) {
    largest_first ? deal_along_path(shape, columns, items.rbegin(), cells)
                  : deal_along_path(shape, columns, items.begin(), cells);
  };
  std::optional<std::pair<Columns, bool>> winner;
  std::vector<HostIndex> cells(hosts_.size());
  for (const Columns columns : likely_columns(shape, largest_host_)) {
    for (const bool largest_first : {false, true}) {
      if (largest_first && smallest_host_ == largest_host_) continue;  // it would cut the same faces
      deal(columns, largest_first, queued_hosts_, cells);
      if (const int64_t cost = cost_between_hosts(shape, costs, cells, best.cost); cost < best.cost)
        best.cost = cost, winner = {columns, largest_first};
    }
  }
  if (winner) deal(winner->first, winner->second, queue_, best.members);
  return best;
}

std::vector<Member> place_on_grid(Shape shape, std::span<const HostIndex> hosts) {
  const int64_t inner = 3 * std::ssize(hosts) + 1;  // more than all the wrapping faces together
  return Placer(hosts).place(shape, {{inner, inner, inner}, {1, 1, 1}}).members;
}

}  // namespace halyard
