// Where each trace of a SEG-Y model lies. Crossline numbers rise along x, and inline numbers along y, whatever the
// order of the traces in the file. CDP numbers stand in for a kind that is blank. A single line of either kind is a 2-D
// section along x.
#pragma once

#include <vector>

#include "model_file.h"
#include "segy_file.h"

namespace seismic {

struct TraceLayout {
  int length = 0;           // along x
  int width = 0;            // along y
  std::vector<int> traces;  // [y * length + x]

  int trace_at(int x, int y) const { return traces[size_t{1} * y * length + x]; }
};

TraceLayout find_layout(const SegyFile& file, const ModelOptions& options);

}  // namespace seismic
