// A model of a job's step, made from one window's measurements: what each block costs, and what each machine delivers.
// It predicts the step with other blocks. journal/balancing.md has the reasons.
#pragma once

#include <map>
#include <optional>

#include "cuts/cost_map.h"
#include "launcher/balance/host_load.h"
#include "launcher/record/shape.h"

namespace halyard::launcher::balance {

struct Blocks {
  Cuts cuts;
  std::vector<HostIndex> hosts;  // of each block

  bool operator==(const Blocks&) const = default;
  std::vector<Rank> counts() const;  // by host
};

struct Machine {
  double speed = 1;     // of one rank that has a core, against a typical machine's
  Rank lanes = 1;       // the ranks that it runs at once
  Rank most_ranks = 1;  // that it may be given
};

struct Workload {
  // Nothing unless every rank has reported a block of one grid that can be recut. `usual_ranks` is what the user has
  // given a host.
  static std::optional<Workload> of(const std::map<HostIndex, HostWork>& reports, const record::Shape& shape,
                                    Rank usual_ranks);

  Workload on_equal_machines() const;
  std::array<size_t, kAxes> place_of(size_t block) const;
  double cells_of(size_t block) const;
  std::vector<double> costs_of_cells() const;  // of one in each block

  GridRecord grid;
  Blocks blocks;
  std::vector<double> work;       // for each block, the share of a step that it takes on a typical machine
  std::vector<Machine> machines;  // by host
};

class StepModel {
 public:
  // `earlier` are of the same grid in other blocks. They tell where within the present blocks the cost lies.
  StepModel(Workload workload, std::span<const Workload> earlier);

  const Workload& workload() const { return workload_; }
  // The time until each block is computed, as a share of the present step.
  std::vector<double> times(const Blocks& blocks) const;
  // The steps that those blocks would add, as a share of those made now.
  double gain(const Blocks& blocks) const;

 private:
  // A point of the curve that gives, along an axis, the share of all the work that lies below a cell.
  struct Knot {
    int64_t cell = 0;
    double share = 0;
    double slope = 0;
  };

  static std::vector<Knot> knots_of(const Workload& workload, int axis);
  static void refine(std::vector<Knot>& knots, const Knot& earlier);
  static void choose_slopes(std::vector<Knot>& knots);
  double share_below(int axis, int64_t cell) const;

  Workload workload_;
  CostMap costs_;
  std::array<std::vector<Knot>, kAxes> knots_;
};

// Of two middle values it takes the lower. There must be one.
double lower_median(std::vector<double> values);

// A grid's work with those cuts, against that with none. Each face must be packed, sent and unpacked.
double work_with_faces(const Cuts& cuts);

}  // namespace halyard::launcher::balance
