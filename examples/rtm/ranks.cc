#include "ranks.h"

#include <memory>

namespace seismic {
namespace {

// Volumes travel a plane at a time, so that no rank needs room for more than its own part.
Box plane_at(int x, Point size) { return {{x, 0, 0}, {x + 1, size[1], size[2]}}; }

void copy_common_cells(const std::vector<float>& from, const Box& from_box, std::vector<float>& to, const Box& to_box) {
  const Box both = from_box.within(to_box);
  both.for_each_column(
      [&](Point top) { std::copy_n(&from[from_box.index(top)], both.length(2), &to[to_box.index(top)]); });
}

}  // namespace

int own_rank() {
  int rank = 0;
  must(halyard_rank(&rank));
  return rank;
}

void at_rank_0(const std::function<void()>& work) {
  bool has_failed = false;
  try {
    if (own_rank() == 0) work();
  } catch (const std::exception& error) {
    fmt::print(stderr, "halyard-rtm: {}\n", error.what());
    has_failed = true;
  }
  broadcast(has_failed);
  if (has_failed) throw Refused();
}

void add_up_shares(std::vector<float>& values) {
  must(halyard_allreduce(HALYARD_WORLD, values.data(), values.data(), values.size(), HALYARD_FLOAT, HALYARD_SUM));
}

Model distribute(Model model, const Box& block) {
  Box own{{}, model.size};
  for (int axis = 0; axis < 2; ++axis) {  // a cell in the sponge has the speed of the nearest one in the model
    own.low[axis] = std::clamp(block.low[axis], 0, model.size[axis] - 1);
    own.high[axis] = std::clamp(block.high[axis], 1, model.size[axis]);
  }
  const auto speeds = std::make_shared<std::vector<float>>(own.cells());
  for (int x = 0; x < model.size[0]; ++x) {
    std::vector<float> plane;
    at_rank_0([&] {
      for (int y = 0; y < model.size[1]; ++y) std::ranges::copy(model.column(x, y), std::back_inserter(plane));
    });
    broadcast(plane);
    copy_common_cells(plane, plane_at(x, model.size), *speeds, own);
  }
  model.read = [speeds, own](Point top, std::span<float> part) {
    std::copy_n(&(*speeds)[own.index(top)], part.size(), part.begin());
  };
  return model;
}

std::vector<float> collect(const std::vector<float>& values, const Box& part, Point size) {
  const Box wanted = own_rank() == 0 ? Box{{}, size} : Box{};
  std::vector<float> whole(wanted.cells());
  for (int x = 0; x < size[0]; ++x) {
    const Box box = plane_at(x, size);
    std::vector<float> plane(box.cells());
    copy_common_cells(values, part, plane, box);
    add_up_shares(plane);
    copy_common_cells(plane, box, whole, wanted);
  }
  return whole;
}

}  // namespace seismic
