// Making sure that all ranks simulate the same thing. Each reads its own host's copy of the model, and copies can
// differ.
#pragma once

#include <cstdint>

#include "errors.h"

namespace seismic {

// What the ranks made of their inputs.
struct Readings {
  int objector;  // the lowest rank that refused them, or the job's size
  uint64_t least_digest, greatest_digest;
};

// Collective over the job. Every restart waits for it, so it is one reduction.
Readings compare_readings(bool objects, uint64_t digest);

// Throws Disagreement at every rank unless all gave the same digest. Collective over the job.
void check_same_survey(const Readings& readings, uint64_t digest);

// A restart reads the input files again, and they may have changed. So the first start saves its digest in a checkpoint
// of its own, and later ones throw Disagreement unless theirs is the same. A new job replaces the digest that it finds
// on local disks. Collective over the job.
void check_same_as_before(uint64_t digest);

}  // namespace seismic
