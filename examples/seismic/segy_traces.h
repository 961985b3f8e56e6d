// The shot gather as a SEG-Y file.
#pragma once

#include <string>

#include "survey.h"

namespace seismic {

// Throws if SEG-Y's 16-bit fields cannot describe the traces.
void check_traces_fit(const Survey& survey);

// Returns the bytes of the file.
std::string encode_traces(const Survey& survey, int shot, const Recording& recording);

}  // namespace seismic
