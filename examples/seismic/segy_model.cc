// A model in SEG-Y: each trace is a column of speeds, and the headers give the spacing and the unit of length.
#include <cmath>
#include <regex>

#include "errors.h"
#include "segy_layout.h"

namespace seismic {
namespace {

constexpr int kFeet = 2;  // the binary header's measurement system

// A depth file gives its sample interval either in whole metres or feet, or in thousandths of them where a time file
// has microseconds. Between these two bounds either could be meant.
constexpr int kLargestWholeInterval = 100, kSmallestIntervalInThousandths = 1000;

// The trace identification codes for depth, of SEG-Y's revision 2 and of Seismic Unix.
constexpr std::array kDepthTraces{25, 130};

// Every survey's text gives some of these depths, whatever its samples are.
bool speaks_of_depth(const std::string& text) {
  const std::regex of_a_thing(
      R"(\b(WATER|SOURCE|SHOT|(AIR)?GUN|CABLE|STREAMER|HOLE|CHARGE|RECEIVER|NODE|TOW)[ _-]{1,9}DEPTH(?![ -]MIGR| DOMAIN))");
  return std::regex_search(std::regex_replace(text, of_a_thing, ""), std::regex("DEPTH|PSDM|TVD"));
}

// As in "SAMPLED AT 12 MS".
bool gives_milliseconds(const std::string& text, int interval) {
  return interval >= kSmallestIntervalInThousandths &&
         std::regex_search(text, std::regex(fmt::format(R"((^|[^0-9.]){:g}(\.0*)? *(MS|MSECS?|MILLISECONDS?)\b)",
                                                        interval / 1000.0)));
}

// The binary headers of a model in time can be those of one in depth. So any sign of time must be answered, by the file
// or by the user. The usual intervals of time are one such sign.
void check_is_in_depth(const SegyFile& file, int interval) {
  constexpr const char* kCure = "convert it to depth, or give --depth-spacing if it is in depth";
  if (std::ranges::count(kDepthTraces, file.int16_field(0, SEGY_TR_TRACE_ID))) return;
  const std::string text = file.text();
  const auto first_of = [&](std::initializer_list<const char*> phrases) {
    const auto* found = std::ranges::find_if(phrases, [&](const char* words) { return text.find(words) != text.npos; });
    return found == phrases.end() ? nullptr : *found;
  };
  // A model in depth is often made from one in time, and the reverse, so the text may name both.
  const char* in_time = first_of({" TO TIME", " TO TWT", " TO TWO", "-TO-TIME", "DOMAIN: TIME"});
  const bool is_converted =
      first_of({"CONVERTED TO DEPTH", "CONVERTED FROM TWT TO DEPTH", "CONVERTED FROM TIME TO DEPTH"}) &&
      !first_of({"BE CONVERTED", "BEING CONVERTED", "NOT ", "N'T ", "NEVER", "YET"});
  if (!in_time && (is_converted || first_of({"DOMAIN: DEPTH"}))) return;
  if (!in_time) in_time = first_of({"TWT", "TWO-WAY", "TWO WAY", "TIME DOMAIN", " IN TIME", "PSTM", "RMS VEL"});
  if (in_time) file.refuse(fmt::format("its text says '{}', so it may be in time; {}", in_time, kCure));
  const bool hints_at_time =
      std::ranges::count(std::array{1000, 2000, 4000, 8000}, interval) || gives_milliseconds(text, interval) ||
      first_of({"TIME MIGRAT", "TIME-MIGRAT", "STACKING VEL", "NMO VEL", "VRMS", "ONE-WAY TIME", "ONE WAY TIME"});
  if (hints_at_time && !speaks_of_depth(text))
    file.refuse(fmt::format("its sample interval may be {:g} ms, and its text does not speak of depth; {}",
                            interval / 1000.0, kCure));
}

// In the file's unit of length, or 0 if it gives none.
double depth_interval(const SegyFile& file) {
  int interval = file.binary_field(SEGY_BIN_INTERVAL) & 0xffff;
  for (int trace = 0; trace < file.traces(); ++trace) {
    const int of_trace = file.int16_field(trace, SEGY_TR_SAMPLE_INTER) & 0xffff;
    if (interval != 0 && of_trace != 0 && interval != of_trace)
      file.refuse(
          fmt::format("its headers give two sample intervals, {} and {}; give --depth-spacing", interval, of_trace));
    interval = std::max(interval, of_trace);
  }
  check_is_in_depth(file, interval);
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
  const bool is_level = has_level_top(file);
  if (!is_level && options.spacing[2] == 0)
    file.refuse(
        "its traces begin at different depths (byte 109); resample it from one datum, or give --depth-spacing to take "
        "them as level");
  return {.size = {layout->length, layout->width, file.samples()},
          .spacing = spacing,
          .in_feet = in_feet,
          .is_level = is_level,
          .column = [=](int x, int y) { return file.trace(layout->trace_at(x, y)); }};
}

}  // namespace seismic
