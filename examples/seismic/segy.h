// SEG-Y files: a model in, and traces out.
#pragma once

#include <string>

#include "survey.h"

namespace seismic {

// Each trace is a column of speeds. Those of one inline run along x, and each further inline is the next y. A file
// with a single inline is a 2-D section, and is repeated `width` times along y.
Model read_model(const std::string& path, int width);

void check_traces_fit(const Survey& survey);
void write_traces(const std::string& path, const Survey& survey, int shot, const Recording& recording);

}  // namespace seismic
