// The stacked image, as a picture, a SEG-Y file and a checksum.
#pragma once

#include "options.h"
#include "survey.h"

namespace seismic {

// Finds now what would otherwise be found after the run.
void check_results(const Options& options, const Survey& survey);

// `stack` has a value for each of the model's cells.
void write_results(const Options& options, const Survey& survey, const std::vector<float>& stack);

}  // namespace seismic
