// A model in SEG-Y: each trace is a column of speeds, and the headers give the spacing and the unit of length.
#include <cmath>

#include "errors.h"
#include "segy_layout.h"

namespace seismic {
namespace {

constexpr int kFeet = 2;  // the binary header's measurement system

// A depth file gives its sample interval either in whole metres or feet, or in thousandths of them where a time file
// has microseconds. Between these two bounds either could be meant.
constexpr int kLargestWholeInterval = 100, kSmallestIntervalInThousandths = 1000;

// In the file's unit of length, or 0 if it gives none.
double depth_interval(const SegyFile& file) {
  const int of_file = file.binary_field(SEGY_BIN_INTERVAL) & 0xffff;
  const int of_trace = file.int16_field(0, SEGY_TR_SAMPLE_INTER) & 0xffff;
  if (of_file != 0 && of_trace != 0 && of_file != of_trace)
    file.refuse(
        fmt::format("its headers give two sample intervals, {} and {}; give --depth-spacing", of_file, of_trace));
  const int interval = std::max(of_file, of_trace);
  if (interval <= kLargestWholeInterval) return interval;
  if (interval >= kSmallestIntervalInThousandths) return interval / 1000.0;
  file.refuse(fmt::format("the unit of its sample interval, {}, is in doubt; give --depth-spacing", interval));
}

// The distance from one trace to another that is `steps` cells away, for each cell, in the file's unit of length. It is
// 0 if the file has no coordinates, or has them as angles.
double trace_interval(const SegyFile& file, int from, int to, int steps) {
  if (steps == 0 || file.int16_field(from, SEGY_TR_COORD_UNITS) > 1) return 0;
  const auto coordinate = [&](int trace, int byte) {
    const double stored = file.int32_field(trace, byte), scalar = file.int16_field(trace, SEGY_TR_SOURCE_GROUP_SCALAR);
    return scalar < 0 ? stored / -scalar : stored * std::max(scalar, 1.0);
  };
  for (const int x : {SEGY_TR_CDP_X, SEGY_TR_SOURCE_X, SEGY_TR_GROUP_X}) {
    const int y = x + 4;
    const double distance =
        std::hypot(coordinate(to, x) - coordinate(from, x), coordinate(to, y) - coordinate(from, y));
    if (distance > 0) return distance / steps;
  }
  return 0;
}

}  // namespace

StoredModel open_segy_model(const ModelOptions& options) {
  const SegyFile file(options.path);
  const auto layout = std::make_shared<const TraceLayout>(find_layout(file, options));
  const bool in_feet = file.binary_field(SEGY_BIN_MEASUREMENT_SYSTEM) == kFeet;

  const int origin = layout->trace_at(0, 0), last_x = layout->length - 1, last_y = layout->width - 1;
  Metres spacing{trace_interval(file, origin, layout->trace_at(last_x, 0), last_x),
                 trace_interval(file, origin, layout->trace_at(0, last_y), last_y),
                 options.spacing[2] > 0 ? 0 : depth_interval(file)};
  for (double& length : spacing) length *= in_feet ? kMetresPerFoot : 1;
  return {.size = {layout->length, layout->width, file.samples()},
          .spacing = spacing,
          .in_feet = in_feet,
          .column = [=](int x, int y) { return file.trace(layout->trace_at(x, y)); }};
}

}  // namespace seismic
