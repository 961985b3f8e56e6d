// Halo objects with odd edges, and grids that the members disagree about.
#include <algorithm>
#include <span>
#include <vector>

#include "drill.h"

namespace audit {
namespace {

// The caller's ends of some links between random members, which may be one and the same.
std::vector<halyard_edge> random_edges(Drill& drill) {
  std::vector<halyard_edge> edges;
  const auto length = [&] { return drill.draw(4) == 0 ? 0 : 1 + drill.draw(drill.draw(4) == 0 ? 200000 : 100); };
  for (int tag = 0; tag < 6 * drill.size(); tag += 2) {
    const int near = static_cast<int>(drill.draw(drill.size())),
              far = static_cast<int>(drill.draw(drill.size() + 1)) - 1;
    const size_t out = length(), back = length();
    if (drill.rank == near) edges.push_back({far, tag, tag + 1, out, back});
    if (drill.rank == far) edges.push_back({near, tag + 1, tag, back, out});
  }
  return edges;
}

// It asks for its strips only once.
class KeptStrips {
 public:
  explicit KeptStrips(Drill& drill) : edges_(random_edges(drill)), outboxes_(edges_.size()), inboxes_(edges_.size()) {
    must(halyard_halo_create(HALYARD_WORLD, edges_.data(), edges_.size(), &halo_));
    for (size_t edge = 0; edge < edges_.size(); ++edge) must(halyard_halo_outbox(halo_, edge, &outboxes_[edge]));
  }

  void step(Drill& drill, uint64_t key) {
    for (size_t edge = 0; edge < edges_.size(); ++edge) {
      std::ranges::copy(noise(mix(key, edges_[edge].send_tag), edges_[edge].send_bytes),
                        static_cast<uint8_t*>(outboxes_[edge]));
    }
    must(halyard_halo_start(halo_));
    for (int done = 0; key % 2 == 0 && done == 0; sleep_for(0.0001)) must(halyard_halo_test(halo_, &done));
    must(halyard_halo_wait(halo_));
    sleep_for(mix(key, drill.rank) % 8 == 0 ? 0.002 : 0);  // the neighbours get a step ahead
    for (size_t edge = 0; edge < edges_.size(); ++edge) {
      if (inboxes_[edge] == nullptr) must(halyard_halo_inbox(halo_, edge, &inboxes_[edge]));
      const auto [member, send_tag, tag, send_bytes, bytes] = edges_[edge];
      const Bytes wanted = member == HALYARD_NO_MEMBER ? Bytes(bytes) : noise(mix(key, tag), bytes);
      drill.expect(std::ranges::equal(wanted, std::span(static_cast<const uint8_t*>(inboxes_[edge]), bytes)),
                   "an inbox");
    }
  }

 private:
  halyard_halo halo_{};
  std::vector<halyard_edge> edges_;
  std::vector<void*> outboxes_;
  std::vector<const void*> inboxes_;
};

void kept_strips(Drill& drill) {
  KeptStrips strips(drill);
  auto key = static_cast<uint64_t>(now() * 1e6);
  must(halyard_broadcast(HALYARD_WORLD, &key, sizeof key, 0));
  drill.recorder.note("calling", R"("word":"steps")");
  for (int step = 0; step < 200; ++step) strips.step(drill, mix(key, step));
  must(halyard_barrier(HALYARD_WORLD));
}

void wrong_edges(Drill& drill) {
  const int size = drill.size();
  for (int flaw = 0; flaw < 7; ++flaw) {
    std::vector<halyard_edge> edges{{(drill.rank + 1) % size, 0, 1, 64, 32},
                                    {(drill.rank + size - 1) % size, 1, 0, 32, 64}};
    if (drill.draw(size) == static_cast<uint64_t>(drill.rank)) {
      if (flaw == 0) ++edges[0].send_bytes;
      if (flaw == 1) edges[1].receive_bytes = 0;
      if (flaw == 2) edges[0].receive_tag = 5;
      if (flaw == 3) edges[0].member = size;
      if (flaw == 4) edges.pop_back();
      if (flaw == 5) edges.push_back(edges[0]);
    }
    halyard_halo halo{};
    const halyard_status status = halyard_halo_create(HALYARD_WORLD, edges.data(), edges.size(), &halo);
    drill.expect(flaw == 6 ? status == HALYARD_OK : status == HALYARD_MISMATCH || status == HALYARD_INVALID_ARGUMENT,
                 "edges with the flaw " + std::to_string(flaw));
  }
}

halyard_grid_options cube(int64_t side) {
  auto options = sized<halyard_grid_options>();
  options.dimensions = 3, options.min_block_cells = 3;
  for (int axis = 0; axis < 3; ++axis) options.cells[axis] = side, options.periodic[axis] = 1;
  return options;
}

// Its array is large enough for any block here.
halyard_field some_field() {
  static std::vector<double> cells(1 << 17);
  auto field = sized<halyard_field>();
  field.type = HALYARD_FIELD_FLOAT, field.data = cells.data(), field.name = "u";
  for (auto& sides : field.ghost) sides[0] = sides[1] = 1;
  return field;
}

void different_grids(Drill& drill) {
  for (int flaw = 0; flaw < 11; ++flaw) {
    halyard_grid_options options = cube(18);
    halyard_field field = some_field();
    const int mine = drill.draw(drill.size()) == static_cast<uint64_t>(drill.rank) ? flaw : -1;
    const size_t axis = drill.draw(3);
    if (mine == 0) ++options.cells[axis];
    if (mine == 1) options.periodic[axis] = 0;
    if (mine == 2) options.order = HALYARD_ORDER_FORTRAN;
    if (mine == 3) options.blocks[axis] = drill.size();
    if (mine == 4) field.type = HALYARD_FIELD_INT32;
    if (mine == 5) field.components = 2;
    if (mine == 6) field.ghost[axis][flaw % 2] = 2;
    if (mine == 7) field.fill = HALYARD_FILL_EDGES;
    if (mine == 8) field.name = "v";
    halyard_grid grid{};
    must(halyard_grid_create(HALYARD_WORLD, &options, &grid));
    for (int count = mine == 9 ? 2 : 1; count > 0; --count) must(halyard_grid_add_field(grid, &field, nullptr));
    field.bytes = 4 * 27;
    drill.returns(halyard_grid_add_field(grid, &field, nullptr), HALYARD_INVALID_ARGUMENT, "too small an array");
    drill.returns(halyard_grid_commit(grid), flaw == 10 ? HALYARD_OK : HALYARD_MISMATCH,
                  "a grid with the flaw " + std::to_string(flaw));
    must(halyard_grid_destroy(grid));
  }
}

// The two fields have strips of the same size. The first member to notice breaks the group, which may be before
// another's strip has been sent. The value is 1 at those that noticed.
void different_fields(Drill& drill) {
  const halyard_grid_options options = cube(18);
  const halyard_field field = some_field();
  const int odd = static_cast<int>(drill.draw(drill.size())), listed = drill.rank == odd;
  halyard_grid grid{};
  halyard_block block{};
  must(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  for (int count = 0; count < 2; ++count) must(halyard_grid_add_field(grid, &field, nullptr));
  must(halyard_grid_commit(grid));
  must(halyard_grid_block(grid, &block));
  const bool meets = listed != 0 || std::ranges::any_of(block.neighbour, [&](const auto& sides) {
                       return sides[0] == odd || sides[1] == odd;
                     });
  const halyard_status status = halyard_grid_exchange(grid, &listed, 1);
  drill.expect(!meets || status == HALYARD_MISMATCH || halyard_last_error()->cause == HALYARD_CAUSE_OWN_ERROR,
               "an exchange of other fields");
  drill.value = status == HALYARD_MISMATCH;
}

void check_regions(Drill& drill, const halyard_block& block, const halyard_field& field, const halyard_regions& found) {
  std::vector<int> covered(block.cells[0] * block.cells[1] * block.cells[2]);
  const auto cover = [&](const halyard_box& box) {
    int64_t cells = 0;
    for (int64_t x = box.low[0]; x < box.high[0]; ++x)
      for (int64_t y = box.low[1]; y < box.high[1]; ++y)
        for (int64_t z = box.low[2]; z < box.high[2]; ++z, ++cells)
          ++covered.at((x * block.cells[1] + y) * block.cells[2] + z);
    return cells;
  };
  for (int axis = cover(found.interior) != 0 ? 0 : 3; axis < 3; ++axis) {
    const auto reach = [&](int side) {
      return block.neighbour[axis][side] == HALYARD_NO_MEMBER ? 0 : field.ghost[axis][side];
    };
    drill.expect(found.interior.low[axis] >= reach(0) && found.interior.high[axis] <= block.cells[axis] - reach(1),
                 "the interior needs a ghost cell");
  }
  for (const halyard_box& box : std::span(found.boundary, found.boundary_count))
    drill.expect(cover(box) > 0, "an empty box");
  drill.expect(std::ranges::count(covered, 1) == std::ssize(covered), "each cell once");
}

void regions(Drill& drill) {
  for (int round = 0; round < 30; ++round) {
    halyard_grid_options options = cube(0);
    halyard_field field = some_field();
    for (int axis = 0; axis < 3; ++axis) {
      options.cells[axis] = 9 + static_cast<int64_t>(drill.draw(12)), options.periodic[axis] = drill.draw(2) != 0;
      for (int& width : field.ghost[axis]) width = static_cast<int>(drill.draw(4));
    }
    halyard_grid grid{};
    halyard_block block{};
    halyard_regions found{};
    must(halyard_grid_create(HALYARD_WORLD, &options, &grid));
    must(halyard_grid_add_field(grid, &field, nullptr));
    must(halyard_grid_commit(grid));
    must(halyard_grid_block(grid, &block));
    must(halyard_grid_regions(grid, nullptr, 0, &found));
    check_regions(drill, block, field, found);
    must(halyard_grid_destroy(grid));
  }
}

const bool added = add_drills({{"kept_strips", kept_strips},
                               {"wrong_edges", wrong_edges},
                               {"different_grids", different_grids},
                               {"different_fields", different_fields},
                               {"regions", regions}});

}  // namespace
}  // namespace audit
