#include "halo/exchange_plan.h"

#include <algorithm>

namespace halyard {
namespace {

constexpr int kDirections = 27;

Place opposite(Place step) { return {-step[0], -step[1], -step[2]}; }

class Planner {
 public:
  Planner(const Decomposition& decomposition, Member self, std::span<const Field> fields)
      : decomposition_(decomposition),
        self_(self),
        place_(decomposition.place_of(self)),
        order_(decomposition.axis_order()),
        fields_(fields) {
    plan_.wraps.resize(fields.size());
  }

  // At each step, plans what travels in that direction: from this member, and to it from the opposite side.
  ExchangePlan plan() && {
    for (int direction = 0; direction < kDirections; ++direction) {
      const Place step{direction % 3 - 1, direction / 3 % 3 - 1, direction / 9 - 1};
      if (step == Place{}) continue;
      const std::optional<Member> target = decomposition_.neighbour(place_, step);
      const std::optional<Member> source = decomposition_.neighbour(place_, opposite(step));
      for (size_t field = 0; field < fields_.size(); ++field) {
        if (target == self_) {
          add_wrap(field, step);
          continue;
        }
        if (target) add_pack(*target, field, fields_[field].source_box(step));
        if (source) add_unpack(*source, field, fields_[field].ghost_box(opposite(step)));
      }
    }
    return std::move(plan_);
  }

 private:
  void add_wrap(size_t index, Place step) {
    const Field& field = fields_[index];
    const CellBox from = field.source_box(step);
    if (from.count() == 0) return;
    plan_.wraps[index].emplace_back(field.layout_of(field.ghost_box(opposite(step))), field.layout_of(from),
                                    from.lengths(), field.cell_bytes(), order_);
  }

  void add_pack(Member member, size_t index, const CellBox& box) {
    if (box.count() == 0) return;
    const Field& field = fields_[index];
    SectionPlan& section = section_of(member, index);
    const BoxLayout strip = append(section.send_bytes, field, box);
    section.pack.emplace_back(strip, field.layout_of(box), box.lengths(), field.cell_bytes(), order_);
  }

  void add_unpack(Member member, size_t index, const CellBox& box) {
    if (box.count() == 0) return;
    const Field& field = fields_[index];
    SectionPlan& section = section_of(member, index);
    const BoxLayout strip = append(section.receive_bytes, field, box);
    section.unpack.emplace_back(field.layout_of(box), strip, box.lengths(), field.cell_bytes(), order_);
  }

  // Makes room for `box` at the end of a section.
  BoxLayout append(size_t& section_bytes, const Field& field, const CellBox& box) const {
    const auto offset = static_cast<int64_t>(section_bytes);
    section_bytes += box.count() * field.cell_bytes();
    return dense_layout(offset, box.lengths(), field.cell_bytes(), order_);
  }

  SectionPlan& section_of(Member member, size_t field) {
    std::vector<NeighbourPlan>& neighbours = plan_.neighbours;
    const auto known = std::ranges::find(neighbours, member, &NeighbourPlan::member);
    if (known != neighbours.end()) return known->sections[field];
    neighbours.push_back({member, std::vector<SectionPlan>(fields_.size())});
    return neighbours.back().sections[field];
  }

  const Decomposition& decomposition_;
  const Member self_;
  const Place place_;
  const AxisOrder order_;
  const std::span<const Field> fields_;
  ExchangePlan plan_;
};

}  // namespace

ExchangePlan plan_exchange(const Decomposition& decomposition, Member self, std::span<const Field> fields) {
  return Planner(decomposition, self, fields).plan();
}

// Slabs come off the slowest axis first, so that as many boundary cells as possible are in long contiguous rows.
halyard_regions split_block(const Decomposition& decomposition, Member self, std::span<const Field> fields,
                            std::span<const uint32_t> chosen, int row_cells) {
  const Place place = decomposition.place_of(self);
  const AxisOrder order = decomposition.axis_order();
  const auto to_c = [](const CellBox& box) {
    return halyard_box{{box.low[0], box.low[1], box.low[2]}, {box.high[0], box.high[1], box.high[2]}};
  };
  halyard_regions regions{};
  const CellBox block{{}, decomposition.block_at(place).lengths()};
  CellBox interior = block;
  for (const int axis : {order[2], order[1], order[0]}) {
    for (const int side : {0, 1}) {
      if (!decomposition.neighbour(place, step_to(axis, side))) continue;
      int64_t width = 0;
      for (const size_t field : chosen) width = std::max(width, fields[field].ghost(axis, side));
      if (axis == order[0]) width = (width + row_cells - 1) / row_cells * row_cells;
      width = std::min(width, interior.length(axis));

      CellBox slab = interior;
      if (side == 0)
        slab.high[axis] = interior.low[axis] += width;
      else
        slab.low[axis] = interior.high[axis] -= width;
      if (slab.count() > 0) regions.boundary[regions.boundary_count++] = to_c(slab);
    }
  }
  if (interior.length(order[0]) < std::min<int64_t>(row_cells, block.length(order[0])))
    return {.boundary_count = 1, .boundary = {to_c(block)}};
  regions.interior = to_c(interior);
  return regions;
}

}  // namespace halyard
