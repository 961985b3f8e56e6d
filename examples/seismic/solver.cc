#include "solver.h"

namespace seismic {
namespace {

halyard_grid create_grid(const Survey& survey, const Team& team) {
  const Box cells = survey.grid();
  const halyard_grid_options options{.size = sizeof options,
                                     .dimensions = 3,
                                     .cells = {cells.length(0), cells.length(1), cells.length(2)},
                                     .min_block_cells = survey.ghost_width()};
  halyard_grid grid = nullptr;
  if (halyard_grid_create(team.group, &options, &grid) != HALYARD_OK) throw TooManyRanks(halyard_last_error()->message);
  return grid;
}

halyard_block own_block(halyard_grid grid) {
  halyard_block block;
  must(halyard_grid_block(grid, &block));
  return block;
}

}  // namespace

Solver::Solver(const Survey& survey, const Team& team)
    : survey_(survey),
      grid_(create_grid(survey, team)),
      block_(own_block(grid_)),
      wave_(survey, team.shot, whole_block()) {
  const int width = survey.ghost_width();
  const halyard_field pressure{.size = sizeof pressure,
                               .name = "pressure",
                               .type = HALYARD_FIELD_FLOAT,
                               .ghost = {{width, width}, {width, width}, {width, width}},
                               .fill = survey.exchange_every == 1 ? HALYARD_FILL_FACES : HALYARD_FILL_EDGES,
                               .data = wave_.level(0).data(),
                               .bytes = wave_.level(0).size_bytes()};
  must(halyard_grid_add_field(grid_, &pressure, nullptr));
  must(halyard_grid_commit(grid_));
  must(halyard_grid_regions(grid_, nullptr, 0, &regions_));
}

void Solver::step(int step) {
  if (step % survey_.exchange_every != 0) {
    wave_.advance(whole_block(), step);
  } else {
    must(halyard_grid_bind(grid_, 0, wave_.level(step).data(), wave_.level(step).size_bytes()));
    must(halyard_grid_start(grid_, nullptr, 0));
    wave_.advance(in_model(regions_.interior), step);  // it needs no ghost cells, so they can travel meanwhile
    must(halyard_grid_wait(grid_));
    for (int i = 0; i < regions_.boundary_count; ++i) wave_.advance(in_model(regions_.boundary[i]), step);
    // If the next step has no exchange, its ghost cells are computed here, exactly as their owners compute them.
    for (int side = 0; side < kSides && survey_.exchange_every > 1; ++side)
      if (block_.neighbour[side / 2][side % 2] != HALYARD_NO_MEMBER)
        wave_.advance(whole_block().outside(side, kReach), step);
  }
  wave_.finish(step);
}

// The grid object counts from the block's first cell, and the wave from the model's.
Box Solver::in_model(const halyard_box& box) const {
  Box result;
  for (int axis = 0; axis < 3; ++axis) {
    result.low[axis] = static_cast<int>(block_.first[axis] + box.low[axis] - kSponge);
    result.high[axis] = static_cast<int>(block_.first[axis] + box.high[axis] - kSponge);
  }
  return result;
}

}  // namespace seismic
