// Making a SEG-Y file of revision 1, with IEEE floats and lengths in metres.
#pragma once

#include <segyio/segy.h>

#include <functional>
#include <string>
#include <vector>

namespace seismic {

using SegyFields = std::vector<std::pair<int, long>>;  // each header field's first byte, and its value

constexpr int kMostIn16Bits = 32767;

// Returns the bytes of the file. `text` has 3,200 letters, and `traces` has `samples` values for each trace.
std::string encode_segy(const std::string& text, const SegyFields& binary_fields, int samples, long interval,
                        std::vector<float> traces, const std::function<SegyFields(int trace)>& trace_fields);

}  // namespace seismic
