#include "solver.h"

namespace seismic {
namespace {

halyard_grid create_grid(const Survey& survey, halyard_group group, Point blocks, halyard_placement placement) {
  const Box cells = survey.grid();
  const Box model = Box{{}, survey.model.size};
  halyard_cost costs[2]{{.cost = static_cast<double>(survey.sponge_cost)}, {.cost = 1}};
  for (int axis = 0; axis < 3; ++axis) {
    costs[0].high[axis] = cells.length(axis);
    costs[1].low[axis] = model.low[axis] - cells.low[axis];
    costs[1].high[axis] = model.high[axis] - cells.low[axis];
  }
  const halyard_grid_options options{.size = sizeof options,
                                     .dimensions = 3,
                                     .cells = {cells.length(0), cells.length(1), cells.length(2)},
                                     .blocks = {blocks[0], blocks[1], blocks[2]},
                                     .min_block_cells = survey.ghost_width(),
                                     .placement = placement,
                                     .costs = costs,
                                     .cost_count = survey.cuts_by_cost ? std::size(costs) : 0};
  halyard_grid grid = nullptr;
  if (halyard_grid_create(group, &options, &grid) != HALYARD_OK) throw TooManyRanks(halyard_last_error()->message);
  return grid;
}

halyard_block own_block(halyard_grid grid) {
  halyard_block block;
  must(halyard_grid_block(grid, &block));
  return block;
}

// A rounded result depends on the cuts, so those are then chosen without regard to the hosts.
halyard_grid create_grid(const Survey& survey, halyard_group group) {
  Point blocks = survey.blocks;
  if (survey.bits != 0) {
    halyard_grid plain = create_grid(survey, group, blocks, HALYARD_PLACE_LAST_FASTEST);
    const halyard_block block = own_block(plain);
    blocks = {block.blocks[0], block.blocks[1], block.blocks[2]};
    must(halyard_grid_destroy(plain));
  }
  return create_grid(survey, group, blocks, HALYARD_PLACE_BY_HOST);
}

}  // namespace

Solver::Solver(const Survey& survey, halyard_group group)
    : survey_(survey), group_(group), grid_(create_grid(survey, group)), block_(own_block(grid_)) {}

void Solver::connect(Wave& wave) {
  const auto [x, y, z] = survey_.margin(survey_.ghost_width());
  const halyard_field pressure{.size = sizeof pressure,
                               .name = "pressure",
                               .type = HALYARD_FIELD_FLOAT,
                               .ghost = {{x, x}, {y, y}, {z, z}},
                               .fill = survey_.exchange_every == 1 ? HALYARD_FILL_FACES : HALYARD_FILL_EDGES,
                               .data = wave.level(0).data(),
                               .bytes = wave.level(0).size_bytes()};
  must(halyard_grid_add_field(grid_, &pressure, nullptr));
  if (survey_.bits != 0) must(halyard_grid_round_field(grid_, 0, survey_.bits));
  must(halyard_grid_commit(grid_));
  must(halyard_grid_vector_regions(grid_, nullptr, 0, kShortestRow, &regions_));
  is_connected_ = true;
}

halyard_grid Solver::own_cells(Wave& wave) const {
  halyard_grid grid = create_grid(survey_, group_);
  const Box padded = whole_block().grown(survey_.margin(survey_.ghost_width()));
  const int64_t row = padded.length(2) * int64_t{sizeof(float)};
  for (const int step : {0, 1}) {
    const halyard_field level{.size = sizeof level,
                              .name = step == 0 ? "even level" : "odd level",
                              .type = HALYARD_FIELD_FLOAT,
                              .data = wave.field(step, whole_block().low),
                              .stride = {padded.length(1) * row, row, sizeof(float)}};
    must(halyard_grid_add_field(grid, &level, nullptr));
  }
  return grid;
}

void Solver::send(Wave& wave, int step) {
  if (step % survey_.exchange_every != 0) return;
  must(halyard_grid_bind(grid_, 0, wave.level(step).data(), wave.level(step).size_bytes()));
  must(halyard_grid_start(grid_, nullptr, 0));
  has_sent_ = true;
}

void Solver::advance(Wave& wave, int step) {
  if (!is_connected_) connect(wave);
  if (step % survey_.exchange_every != 0) {
    wave.advance(whole_block(), step);
  } else {
    if (!has_sent_) send(wave, step);
    has_sent_ = false;
    wave.advance(in_model(regions_.interior), step);  // it needs no ghost cells, so they can travel meanwhile
    must(halyard_grid_wait(grid_));
    for (int i = 0; i < regions_.boundary_count; ++i) wave.advance(in_model(regions_.boundary[i]), step);
    // If the next step has no exchange, its ghost cells are computed here, exactly as their owners compute them.
    for (int side = 0; side < kSides && survey_.exchange_every > 1; ++side)
      if (block_.neighbour[side / 2][side % 2] != HALYARD_NO_MEMBER)
        wave.advance(whole_block().outside(side, kReach), step);
  }
}

// A sum would carry the whole recording to every member. So those with a share send it, along edges of their own.
Recording Solver::gather(Wave& wave) const {
  int self = 0, members = 0;
  must(halyard_group_member(group_, &self));
  must(halyard_group_size(group_, &members));
  const std::vector<float> share = wave.share();
  const size_t bytes = share.size() * sizeof(float);
  std::vector<size_t> bytes_of(members);
  must(halyard_allgather(group_, &bytes, bytes_of.data(), sizeof bytes));

  std::vector<halyard_edge> edges;
  if (self != 0 && bytes > 0) edges.push_back({.member = 0, .send_bytes = bytes});
  for (int member = 1; member < members && self == 0; ++member)
    if (bytes_of[member] > 0) edges.push_back({.member = member, .receive_bytes = bytes_of[member]});
  halyard_halo halo = nullptr;
  must(halyard_halo_create(group_, edges.data(), edges.size(), &halo));
  if (void* outbox = nullptr; self != 0 && bytes > 0) {
    must(halyard_halo_outbox(halo, 0, &outbox));
    std::ranges::copy(share, static_cast<float*>(outbox));
  }
  must(halyard_halo_start(halo));
  must(halyard_halo_wait(halo));

  Recording whole;
  if (self == 0) wave.place_share(whole_block(), share, whole);
  for (size_t edge = 0; edge < edges.size() && self == 0; ++edge) {
    const void* inbox = nullptr;
    halyard_block block;
    must(halyard_halo_inbox(halo, edge, &inbox));
    must(halyard_grid_block_of(grid_, edges[edge].member, &block));
    wave.place_share(cells_of(block), {static_cast<const float*>(inbox), edges[edge].receive_bytes / sizeof(float)},
                     whole);
  }
  must(halyard_halo_destroy(halo));
  return whole;
}

// The grid object counts from the block's first cell, and the wave from the model's.
Box Solver::in_model(const halyard_block& block, const halyard_box& box) const {
  const Point corner = survey_.grid().low;
  Box result;
  for (int axis = 0; axis < 3; ++axis) {
    result.low[axis] = static_cast<int>(block.first[axis] + box.low[axis] + corner[axis]);
    result.high[axis] = static_cast<int>(block.first[axis] + box.high[axis] + corner[axis]);
  }
  return result;
}

}  // namespace seismic
