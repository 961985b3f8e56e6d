#include "solver.h"

namespace seismic {
namespace {

std::vector<int> place_members(const Team& team, Point shape) {
  std::vector<int> members(team.size);
  must(halyard_grid_propose(team.group, shape.data(), members.data()));
  return members;
}

Point place_of(int member, const std::vector<int>& members, Point shape) {
  const int at = std::ranges::find(members, member) - members.begin();
  return {at % shape[0], at / shape[0] % shape[1], at / shape[0] / shape[1]};
}

}  // namespace

Solver::Solver(const Survey& survey, const Team& team)
    : shape_(survey.shape),
      members_(place_members(team, shape_)),
      place_(place_of(team.member, members_, shape_)),
      block_(survey.grid().block(shape_, place_)),
      wave_(survey, team.shot, block_) {
  std::vector<halyard_edge> edges;
  for (int side = 0; side < kSides; ++side) {
    Point next = place_;
    next[side / 2] += side % 2 ? 1 : -1;
    if (!Box{{}, shape_}.contains(next)) continue;
    const size_t bytes = block_.inside(side, kReach).cells() * sizeof(float);
    edges.push_back({.member = members_[next[0] + shape_[0] * (next[1] + shape_[1] * next[2])],
                     .send_tag = side,
                     .receive_tag = side ^ 1,
                     .send_bytes = bytes,
                     .receive_bytes = bytes});
    sides_.push_back(side);
  }
  must(halyard_halo_create(team.group, edges.data(), edges.size(), &halo_));
}

void Solver::step(int step) {
  for (size_t edge = 0; edge < sides_.size(); ++edge) {
    void* strip = nullptr;
    must(halyard_halo_outbox(halo_, edge, &strip));
    wave_.pack(block_.inside(sides_[edge], kReach), step, static_cast<float*>(strip));
  }
  must(halyard_halo_start(halo_));

  // The strips travel while the interior, which needs none of them, is computed.
  Box interior = block_;
  std::array<Box, kSides> rim;
  for (const int side : sides_) rim[side] = interior.peel(side, kReach);
  wave_.advance(interior, step);

  must(halyard_halo_wait(halo_));
  for (size_t edge = 0; edge < sides_.size(); ++edge) {
    const void* strip = nullptr;
    must(halyard_halo_inbox(halo_, edge, &strip));
    wave_.unpack(block_.outside(sides_[edge], kReach), step, static_cast<const float*>(strip));
  }
  for (const int side : sides_) wave_.advance(rim[side], step);
  wave_.finish(step);
}

}  // namespace seismic
