// A step's two exchanges: a grid whose shape follows from the seed, and a ring of typed halo edges.
#pragma once

#include <halyard.h>

#include <vector>

#include "../client/recorder.h"
#include "field.h"

namespace audit {

// Over a whole group and stretch of steps, the strips that were sent and those that came must have the same sum.
struct Totals {
  uint32_t sent = 0, got = 0;
  uint64_t exchanges = 0, values = 0;
};

class Exchanges {
 public:
  Exchanges(halyard_group group, uint64_t seed, const Recorder& recorder);

  halyard_grid grid() const { return grid_; }
  std::vector<Field>& fields() { return fields_; }

  // Sleeps for `seconds` while the data travels.
  void step(Moment moment, double seconds, Totals& totals);

 private:
  void make_grid(halyard_group group, uint64_t seed);
  void make_ring(halyard_group group);
  void start_grid(Moment moment, Totals& totals);
  void start_ring(Moment moment, Totals& totals);
  void check(Moment moment, Totals& totals);
  uint64_t fill_strip(void* strip, int sender, int tag, Moment moment) const;

  const Recorder& recorder_;
  int me_ = 0, members_ = 0;
  halyard_grid grid_ = nullptr;
  halyard_halo halo_ = nullptr;
  std::vector<Field> fields_;
  std::vector<halyard_edge> edges_;
};

}  // namespace audit
