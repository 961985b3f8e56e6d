// The parts of a checkpoint loop of the program's own, the mistakes of a loop, and groups that overlap.
#include <algorithm>
#include <array>
#include <vector>

#include "drill.h"

namespace audit {
namespace {

// Two objects of one group, whose states follow from the step.
struct Kept {
  halyard_checkpoint checkpoint{};
  Bytes state;
};
std::array<Kept, 2> kept;

Bytes state_at(const Drill& drill, const Kept& object, uint64_t step) {
  const auto index = static_cast<size_t>(&object - kept.data());
  return noise(mix(step, drill.rank * 2 + index), (index == 0 ? 1 << 21 : 1000) + drill.rank);
}

// With 1 they have a directory, which is AUDIT_DIRECTORY.
void checkpoints(Drill& drill) {
  for (Kept& object : kept) {
    auto options = sized<halyard_checkpoint_options>();
    options.directory = drill.number != 0 ? getenv("AUDIT_DIRECTORY") : nullptr;
    options.name = &object == kept.data() ? "large" : "small";
    object.state = state_at(drill, object, 0);
    must(halyard_checkpoint_create(HALYARD_WORLD, &options, &object.checkpoint));
    must(halyard_checkpoint_add(object.checkpoint, "state", object.state.data(), object.state.size()));
  }
}

// The value is the earlier of the two steps, or 0 if an object has no checkpoint.
void restore(Drill& drill) {
  uint64_t earliest = UINT64_MAX;
  for (Kept& object : kept) {
    uint64_t step = 0;
    std::ranges::copy(state_at(drill, object, 0), object.state.begin());
    if (const halyard_status status = halyard_checkpoint_restore(object.checkpoint, &step);
        status != HALYARD_NO_CHECKPOINT)
      must(status);
    drill.expect(object.state == state_at(drill, object, step), "a restored state");
    earliest = std::min(earliest, step);
  }
  drill.value = earliest;
}

void save(Drill& drill) {
  for (Kept& object : kept) {
    std::ranges::copy(state_at(drill, object, drill.number), object.state.begin());
    must(halyard_checkpoint_save(object.checkpoint, drill.number));
    std::ranges::fill(object.state, 0);
  }
}

enum Mistake : uint8_t { kFirstStep, kFewerSteps, kMoreSteps, kDescription, kUnaddedArray };

// Rank 1 makes the mistake. The loop's status is the drill's.
void mistaken_loop(Drill& drill) {
  const auto makes = [&](Mistake mistake) { return drill.rank == 1 && drill.number == mistake; };
  static std::array<float, 200> added, other;
  auto rod = sized<halyard_grid_options>();
  auto field = sized<halyard_field>();
  auto options = sized<halyard_checkpoint_options>();
  rod.dimensions = 1, rod.cells[0] = 100;
  field.type = HALYARD_FIELD_FLOAT, field.ghost[0][0] = field.ghost[0][1] = 1, field.data = added.data();
  options.interval_steps = 4, options.description = makes(kDescription) ? "one" : "two";
  halyard_grid grid{};
  halyard_checkpoint checkpoint{};
  must(halyard_grid_create(HALYARD_WORLD, &rod, &grid));
  must(halyard_grid_add_field(grid, &field, nullptr));
  must(halyard_grid_commit(grid));
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add_grid(checkpoint, grid));
  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    if (makes(kUnaddedArray)) must(halyard_grid_bind(grid, 0, other.data(), 0));
    const uint64_t steps = makes(kFewerSteps) ? 10 : makes(kMoreSteps) ? 30 : 20;
    for (step += makes(kFirstStep); step < steps && status == HALYARD_OK; ++step) {
      status = halyard_checkpoint_step(checkpoint, step);
      if (status == HALYARD_OK) status = halyard_grid_exchange(grid, nullptr, 0);
    }
  }
  must(status);
}

// Ranks 0 to 3, and ranks 2 to 5.
std::array<halyard_group, 2> groups;

void overlapping(Drill& drill) {
  for (const int first : {0, 2}) {
    const std::array ranks{first, first + 1, first + 2, first + 3};
    if (std::ranges::count(ranks, drill.rank) != 0) must(halyard_group_create(ranks.data(), 4, 0, &groups[first / 2]));
  }
}

const bool added = add_drills({
    {"checkpoints", checkpoints},
    {"restore", restore},
    {"save", save},
    {"saved",
     [](Drill&) {
       for (const Kept& object : kept) must(halyard_checkpoint_wait(object.checkpoint));
     }},
    {"drop",
     [](Drill&) {
       for (const Kept& object : kept) must(halyard_checkpoint_destroy(object.checkpoint));
     }},
    {"mistaken_loop", mistaken_loop},
    {"overlapping", overlapping},
    {"sync_in", [](Drill& drill) { must(halyard_barrier(groups.at(drill.number))); }},
});

}  // namespace
}  // namespace audit
