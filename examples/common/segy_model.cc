// A model in SEG-Y: each trace is a column of speeds, and the headers give the spacing and the unit of length.
#include <cmath>
#include <regex>

#include "errors.h"
#include "segy_layout.h"

namespace seismic {
namespace {

// A depth file gives its sample interval either in whole metres or feet, or in thousandths of them where a time file
// has microseconds. Between these two bounds either could be meant.
constexpr int kLargestWholeInterval = 100, kSmallestIntervalInThousandths = 1000;

// The trace identification codes for depth, of SEG-Y's revision 2 and of Seismic Unix.
constexpr std::array kDepthTraces{25, 130};

// SEG-Y has no field for the domain, and a model in time can have the very headers of one in depth. A label in the text
// settles it. A phrase does only if nothing else there could take it back.
bool says_it_is_in_depth(const SegyFile& file) {
  if (std::ranges::count(kDepthTraces, file.int16_field(0, SEGY_TR_TRACE_ID))) return true;
  const std::regex of_another_thing("(MIGRATION|IMAGING|PROCESSING|INPUT) DOMAIN *[:=] *DEPTH");
  const std::string text = std::regex_replace(file.text(), of_another_thing, "");
  const std::regex time(
      R"(((DOMAIN|AXIS|SCALE) *[:=] *|\bTO[ -])(TIME|TWT|TWO)|(AXIS|UNITS?) *[:=] *(MS(?![-^])|MILLISEC|SEC))");
  if (std::regex_search(text, time)) return false;
  if (std::regex_search(text, std::regex("DOMAIN *[:=] *DEPTH"))) return true;
  const std::regex phrase(R"(\b(CONVERTED (FROM (TIME|TWT) )?TO DEPTH|IN DEPTH|DEPTH (DOMAIN|MODEL))\b)");
  const std::regex doubt(R"(\b(TIME|TWT|TWO.WAY|PSTM|V?RMS|NOT|NEVER|YET|BE|BEING)\b|N'T|[0-9] *MS)");
  return std::regex_search(text, phrase) && !std::regex_search(std::regex_replace(text, phrase, ""), doubt);
}

// In the file's unit of length, or 0 if it gives none.
double depth_interval(const SegyFile& file) {
  if (!says_it_is_in_depth(file))
    file.refuse(
        "it does not say that it is in depth, so it may be in time; convert it to depth, or give --depth-spacing if it "
        "is in depth");
  double interval = file.interval();
  if (!std::isfinite(interval) || interval < 0) file.refuse("its sample interval is no length; give --depth-spacing");
  for (int trace = 0; trace < file.traces(); ++trace) {
    if (file.is_overridden(trace, kExtendedInterval))
      file.refuse("a sample interval in a trace's header extension is not supported; give --depth-spacing");
    const int of_trace = file.int16_field(trace, SEGY_TR_SAMPLE_INTER) & 0xffff;
    if (interval != 0 && of_trace != 0 && interval != of_trace)
      file.refuse(
          fmt::format("its headers give two sample intervals, {} and {}; give --depth-spacing", interval, of_trace));
    interval = std::max<double>(interval, of_trace);
  }
  if (interval <= kLargestWholeInterval) return interval;
  if (interval >= kSmallestIntervalInThousandths) return interval / 1000.0;
  file.refuse(fmt::format("the unit of its sample interval, {}, is in doubt; give --depth-spacing", interval));
}

// In a depth file, the recording delay is the depth of a trace's first sample.
bool has_level_top(const SegyFile& file) {
  const int top = file.int16_field(0, SEGY_TR_DELAY_REC_TIME);
  for (int trace = 1; trace < file.traces(); ++trace)
    if (file.int16_field(trace, SEGY_TR_DELAY_REC_TIME) != top) return false;
  return true;
}

double depth_of_top(const SegyFile& file) {
  const double top = file.int16_field(0, SEGY_TR_DELAY_REC_TIME);
  return (file.is_revision_0() ? top : file.scaled(0, top, SEGY_TR_SCALAR_TRACE_HEADER)) *
         (file.is_in_feet() ? kMetresPerFoot : 1);
}

// How far a line of traces may bend, how much one step along it may differ from the mean, as rounded coordinates do,
// and by how many steps those errors may add up.
constexpr double kMostExtraLength = 0.02, kMostStepError = 0.5, kMostDrift = 1;

// How far a trace is from its place on the grid, at most, in steps. `along` has each one's distance along the line.
double drift(const std::vector<double>& along) {
  const double step = along.back() / static_cast<double>(along.size() - 1);
  double most = 0;
  for (size_t index = 0; index < along.size(); ++index)
    most = std::max(most, std::abs(along[index] / step - static_cast<double>(index)));
  return most;
}

// The distance between neighbours on a line of traces, in the file's unit of length. It is 0 if the file has no
// coordinates, or has them as angles.
double trace_interval(const SegyFile& file, const std::vector<int>& line) {
  if (line.size() < 2 || file.int16_field(line[0], SEGY_TR_COORD_UNITS) > 1) return 0;
  if (std::ranges::any_of(kExtendedCoordinates, [&](int byte) {
        return file.is_overridden(line.front(), byte) || file.is_overridden(line.back(), byte);
      }))
    file.refuse("coordinates in a trace's header extension are not supported; give --spacing");
  for (const int x : {SEGY_TR_CDP_X, SEGY_TR_SOURCE_X, SEGY_TR_GROUP_X}) {
    const auto distance = [&, y = x + 4](int from, int to) {
      return std::hypot(file.coordinate(to, x) - file.coordinate(from, x),
                        file.coordinate(to, y) - file.coordinate(from, y));
    };
    const double straight = distance(line.front(), line.back()), interval = straight / (line.size() - 1);
    if (straight == 0) continue;
    std::vector<double> along{0};
    double worst = 0;
    for (size_t index = 1; index < line.size(); ++index) {
      const double step = distance(line[index - 1], line[index]);
      along.push_back(along.back() + step);
      worst = std::max(worst, std::abs(step - interval));
    }
    if (along.back() > (1 + kMostExtraLength) * straight || worst > kMostStepError * interval ||
        drift(along) > kMostDrift)
      file.refuse(
          "the traces of a line are not evenly spaced on a straight line; check the line numbers, or give --spacing");
    return interval;
  }
  return 0;
}

// Coordinates that are rounded to whole metres turn a short axis a little.
bool are_at_right_angles(Place along, Place across) {
  constexpr double kMostCosine = 0.02, kMostRounding = 1.5;
  return across == 0.0 || std::abs(std::cos(std::arg(across / along))) <=
                              kMostCosine + kMostRounding / std::abs(along) + kMostRounding / std::abs(across);
}

// From the traces at the model's first corner, and at the far ends of its x and y axes.
MapFrame find_frame(const SegyFile& file, int corner, int end_of_x, int end_of_y, bool may_be_skewed) {
  if (file.int16_field(corner, SEGY_TR_COORD_UNITS) > 1) return {};
  for (const int byte : {SEGY_TR_CDP_X, SEGY_TR_SOURCE_X, SEGY_TR_GROUP_X}) {
    const Place origin = file.place(corner, byte), along = file.place(end_of_x, byte) - origin;
    if (along == 0.0) continue;
    const Place across = file.place(end_of_y, byte) - origin;
    if (!may_be_skewed && !are_at_right_angles(along, across))
      file.refuse("its inlines and crosslines are not at right angles; resample it, or give --spacing to ignore that");
    return {origin, along / std::abs(along), (across / along).imag() < 0};
  }
  return {};
}

}  // namespace

StoredModel open_segy_model(const ModelOptions& options) {
  const SegyFile file(options.path, "a SEG-Y model");
  const auto layout = std::make_shared<const TraceLayout>(find_layout(file, options));
  const bool in_feet = file.is_in_feet();
  if (file.has_feet_only_in_text() && (options.speed_unit.empty() || std::ranges::count(options.spacing, 0) > 0))
    file.refuse(
        "only its text speaks of feet; set byte 3255 to 2, or give --spacing, --depth-spacing and --speed-unit");

  std::vector<int> along_x(layout->length), along_y(layout->width);
  for (int x = 0; x < layout->length; ++x) along_x[x] = layout->trace_at(x, 0);
  for (int y = 0; y < layout->width; ++y) along_y[y] = layout->trace_at(0, y);
  // Headers that the command line overrides are not read, so they cannot cause a refusal.
  Metres spacing{options.spacing[0] > 0 ? 0 : trace_interval(file, along_x),
                 options.spacing[1] > 0 ? 0 : trace_interval(file, along_y),
                 options.spacing[2] > 0 ? 0 : depth_interval(file)};
  for (double& length : spacing) length *= in_feet ? kMetresPerFoot : 1;
  const bool is_level = has_level_top(file);
  if (!is_level && options.spacing[2] == 0)
    file.refuse(
        "its traces begin at different depths (byte 109); resample it from one datum, or give --depth-spacing to take "
        "them as level");
  return {.size = {layout->length, layout->width, file.samples()},
          .spacing = spacing,
          .in_feet = in_feet,
          .is_level = is_level,
          .top = options.spacing[2] > 0 ? 0 : depth_of_top(file),
          .frame = find_frame(file, along_x.front(), along_x.back(), along_y.back(), options.spacing[0] > 0),
          .column = [=](int x, int y) { return file.trace(layout->trace_at(x, y)); }};
}

}  // namespace seismic
