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

// How far a line of traces may bend, and how much one step along it may differ from the mean, as rounded coordinates
// do.
constexpr double kMostExtraLength = 0.02, kMostStepError = 0.5;

// The distance between neighbours on a line of traces, in the file's unit of length. It is 0 if the file has no
// coordinates, or has them as angles.
double trace_interval(const SegyFile& file, const std::vector<int>& line) {
  if (line.size() < 2 || file.int16_field(line[0], SEGY_TR_COORD_UNITS) > 1) return 0;
  const auto coordinate = [&](int trace, int byte) {
    const double stored = file.int32_field(trace, byte), scalar = file.int16_field(trace, SEGY_TR_SOURCE_GROUP_SCALAR);
    return scalar < 0 ? stored / -scalar : stored * std::max(scalar, 1.0);
  };
  for (const int x : {SEGY_TR_CDP_X, SEGY_TR_SOURCE_X, SEGY_TR_GROUP_X}) {
    const auto distance = [&, y = x + 4](int from, int to) {
      return std::hypot(coordinate(to, x) - coordinate(from, x), coordinate(to, y) - coordinate(from, y));
    };
    const double straight = distance(line.front(), line.back()), interval = straight / (line.size() - 1);
    if (straight == 0) continue;
    double length = 0, worst = 0;
    for (size_t index = 1; index < line.size(); ++index) {
      const double step = distance(line[index - 1], line[index]);
      length += step;
      worst = std::max(worst, std::abs(step - interval));
    }
    if (length > (1 + kMostExtraLength) * straight || worst > kMostStepError * interval)
      file.refuse(
          "the traces of a line are not evenly spaced on a straight line; check the line numbers, or give --spacing");
    return interval;
  }
  return 0;
}

}  // namespace

StoredModel open_segy_model(const ModelOptions& options) {
  const SegyFile file(options.path);
  const auto layout = std::make_shared<const TraceLayout>(find_layout(file, options));
  const bool in_feet = file.binary_field(SEGY_BIN_MEASUREMENT_SYSTEM) == kFeet;

  std::vector<int> along_x(layout->length), along_y(layout->width);
  for (int x = 0; x < layout->length; ++x) along_x[x] = layout->trace_at(x, 0);
  for (int y = 0; y < layout->width; ++y) along_y[y] = layout->trace_at(0, y);
  // Headers that the command line overrides are not read, so they cannot cause a refusal.
  Metres spacing{options.spacing[0] > 0 ? 0 : trace_interval(file, along_x),
                 options.spacing[1] > 0 ? 0 : trace_interval(file, along_y),
                 options.spacing[2] > 0 ? 0 : depth_interval(file)};
  for (double& length : spacing) length *= in_feet ? kMetresPerFoot : 1;
  return {.size = {layout->length, layout->width, file.samples()},
          .spacing = spacing,
          .in_feet = in_feet,
          .column = [=](int x, int y) { return file.trace(layout->trace_at(x, y)); }};
}

}  // namespace seismic
