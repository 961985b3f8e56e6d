#include "gather.h"

#include <map>

#include "errors.h"
#include "positions.h"
#include "segy_file.h"

namespace seismic {
namespace {

// The trace identification codes for unknown, seismic data and pressure. Others are dead, auxiliary or not pressure.
constexpr std::array kLiveTraces{0, 1, 11};

SegyFile open_traces(const std::string& path) { return {path, "SEG-Y traces"}; }

bool is_live(const SegyFile& file, int trace) {
  return std::ranges::count(kLiveTraces, file.int16_field(trace, SEGY_TR_TRACE_ID)) != 0;
}

// A shot is the live traces that have one field record and one source. Shots count in the order of their first traces.
std::vector<std::vector<int>> find_shots(const SegyFile& file) {
  std::vector<std::vector<int>> shots;
  std::map<std::tuple<int, double, double>, size_t> numbers;
  for (int trace = 0; trace < file.traces(); ++trace) {
    if (!is_live(file, trace)) continue;
    const Place source = file.place(trace, SEGY_TR_SOURCE_X);
    const auto [entry, is_new] = numbers.try_emplace(
        {file.int32_field(trace, SEGY_TR_FIELD_RECORD), source.real(), source.imag()}, shots.size());
    if (is_new) shots.emplace_back();
    shots[entry->second].push_back(trace);
  }
  if (shots.empty()) file.refuse("no trace is marked as seismic data or pressure in time (byte 29)");
  return shots;
}

struct Timing {
  double first;  // seconds after the wavelet's peak
  double interval;
};

Timing timing_of(const SegyFile& file, int trace) {
  if (file.is_overridden(trace, kExtendedInterval))
    file.refuse("a sample interval in a trace's header extension is not supported");
  const int own = file.int16_field(trace, SEGY_TR_SAMPLE_INTER) & 0xffff;
  const double microseconds = file.interval() != 0 ? file.interval() : own;
  if (!std::isfinite(microseconds) || microseconds <= 0) file.refuse("it gives no sample interval (byte 3217 or 117)");
  if (own != 0 && std::abs(own - microseconds) >= 1)
    file.refuse(fmt::format("its headers give two sample intervals, {} and {}", microseconds, own));
  double delay = file.int16_field(trace, SEGY_TR_DELAY_REC_TIME);
  const double scaled = file.scaled(trace, delay, SEGY_TR_SCALAR_TRACE_HEADER);
  // Some writers use the scalar, and yet leave the revision out. A scalar is a power of ten.
  const int scalar = std::abs(file.int16_field(trace, SEGY_TR_SCALAR_TRACE_HEADER));
  if (!file.is_revision_0())
    delay = scaled;
  else if (scaled != delay && std::ranges::count(std::array{10, 100, 1000, 10'000}, scalar) != 0)
    file.refuse(
        "byte 215 seems to scale the delay, but is free in revision 0; set it to 0, or set the revision (byte 3501)");
  return {delay / 1e3, microseconds / 1e6};
}

double end_of(const SegyFile& file, int trace) {
  const Timing timing = timing_of(file, trace);
  return timing.first + (file.samples() - 1) * timing.interval;
}

void check_coordinates(const SegyFile& file, const std::vector<int>& traces) {
  if (file.binary_field(SEGY_BIN_MEASUREMENT_SYSTEM) != 1 && file.has_feet_only_in_text())
    file.refuse("only its text speaks of feet; set byte 3255 to 1 if its lengths are metres, or to 2 if they are feet");
  for (const int trace : traces) {
    if (file.int16_field(trace, SEGY_TR_COORD_UNITS) > 1)
      file.refuse("its coordinates are angles (byte 89); project them to metres or feet");
    if (std::ranges::any_of(kExtendedCoordinates, [&](int byte) { return file.is_overridden(trace, byte); }))
      file.refuse("coordinates in a trace's header extension are not supported");
  }
  const auto has_offset = [&](int trace) {
    return file.place(trace, SEGY_TR_SOURCE_X) != file.place(trace, SEGY_TR_GROUP_X);
  };
  if (std::ranges::none_of(traces, has_offset))
    file.refuse(fmt::format(
        "the shot of trace {} has no receiver apart from its source; bytes 73 to 88 must hold their coordinates",
        traces[0] + 1));
}

// It counts from the model's first cell, wherever that is on the map, and however deep.
bool is_by_halyard_seismic(const SegyFile& file) { return file.text().find("BY HALYARD-SEISMIC") != std::string::npos; }

MapFrame frame_of(const SegyFile& file, const Model& model, const std::vector<double>& origin) {
  if (!origin.empty()) return {.origin = {origin[0], origin[1]}};
  return is_by_halyard_seismic(file) ? MapFrame() : model.frame;
}

// The source's cell and the receiver's. The model's first cells lie `top` below elevation 0.
std::pair<Point, Point> ends_of(const SegyFile& file, int trace, const Survey& survey, const MapFrame& frame,
                                double top, const std::string& path) {
  const auto length = [&](int byte) {
    return file.scaled(trace, file.int32_field(trace, byte), SEGY_TR_ELEV_SCALAR) *
           (file.is_in_feet() ? kMetresPerFoot : 1);
  };
  const auto cell = [&](const char* what, Place place, double depth) {
    return nearest_cell(survey.model, {place.real(), survey.is_2d ? 0 : place.imag(), depth},
                        fmt::format("the {} of trace {} of {}, at {:g},{:g},{:g} m from the first cell (see --origin),",
                                    what, trace + 1, path, place.real(), place.imag(), depth));
  };
  const Place source = frame.from_map(file.place(trace, SEGY_TR_SOURCE_X));
  const Place receiver = frame.from_map(file.place(trace, SEGY_TR_GROUP_X)), offset = receiver - source;
  if (survey.is_2d && std::abs(offset) - std::abs(offset.real()) > survey.model.spacing[0])
    file.refuse(fmt::format("trace {} does not lie along the 2-D model's line; give a 3-D model", trace + 1));
  // A model that is not on the map lies along any line. A real line is crooked, so the limit is generous.
  const double aside = std::abs(source.imag());
  if (survey.is_2d && frame.origin != Place() && aside > survey.model.size[2] * survey.model.spacing[2])
    file.refuse(
        fmt::format("the source of trace {} is {:g} m beside the 2-D model's line; see --origin", trace + 1, aside));
  return {cell("source", source, length(SEGY_TR_SOURCE_DEPTH) - length(SEGY_TR_SOURCE_SURF_ELEV) - top),
          cell("receiver", receiver, 0 - length(SEGY_TR_RECV_GROUP_ELEV) - top)};
}

}  // namespace

TraceFiles::TraceFiles(const std::vector<std::string>& paths)
    : paths_(paths), shots_in_first_(find_shots(open_traces(paths[0]))) {}

double TraceFiles::duration(int shots) const {
  double longest = 0;
  const SegyFile first = open_traces(paths_[0]);
  for (int shot = 0; shot < shots && shot < std::ssize(shots_in_first_); ++shot)
    for (const int trace : shots_in_first_[shot]) longest = std::max(longest, end_of(first, trace));
  if (longest <= 0) first.refuse("its traces end before the shot is fired (byte 109)");
  // A task cannot afford to read every header of the other files. `read` checks the rest.
  for (int index = 1; index < shots && index < std::ssize(paths_); ++index) try {
      const SegyFile file = open_traces(paths_[index]);
      int trace = 0;
      while (trace < file.traces() && !is_live(file, trace)) ++trace;
      if (trace < file.traces()) longest = std::max(longest, end_of(file, trace));
    } catch (const std::runtime_error&) {
      continue;  // a bad file fails only its own shot
    }
  return longest;
}

Gather TraceFiles::read(const Survey& survey, const Options& options, int shot) const {
  const bool has_own_file = paths_.size() > 1;
  const std::string& path = paths_[has_own_file ? shot : 0];
  const SegyFile file = open_traces(path);
  const auto in_own_file = has_own_file ? find_shots(file) : std::vector<std::vector<int>>();
  if (in_own_file.size() > 1)
    file.refuse(
        fmt::format("it holds {} shots; give one file with all the shots, or one for each", in_own_file.size()));
  const std::vector<int>& traces = has_own_file ? in_own_file[0] : shots_in_first_[shot];
  check_coordinates(file, traces);

  const MapFrame frame = frame_of(file, survey.model, options.origin);
  const double top = is_by_halyard_seismic(file) ? 0 : survey.model.top;
  Gather gather;
  for (const int trace : traces) {
    std::tie(gather.source, gather.receivers.emplace_back()) = ends_of(file, trace, survey, frame, top, path);
    const std::vector<float> samples = file.trace(trace);
    if (!std::ranges::all_of(samples, [](float sample) { return std::isfinite(sample); }))
      file.refuse(fmt::format("trace {} has a sample that is not a finite number", trace + 1));
    const Timing timing = timing_of(file, trace);
    const double needed = std::round((survey.peak_time() + end_of(file, trace)) / survey.time_step) + 1;
    if (options.steps == 0 && needed > survey.steps)
      file.refuse(fmt::format("trace {} ends later than the first of any shot; give --steps {}", trace + 1, needed));
    const auto sample = [&](double index) { return index >= 0 && index < file.samples() ? samples[index] : 0.0; };
    for (int step = 0; step < survey.steps; ++step) {
      const double at = (step * survey.time_step - survey.peak_time() - timing.first) / timing.interval;
      const double before = std::floor(at);
      gather.traces.push_back(std::lerp(sample(before), sample(before + 1), at - before));
    }
  }
  return gather;
}

// The direct wave is no echo, so each trace is muted until that has passed. A row of sources emits the integral of what
// it is fed, so it is fed the derivative, in reversed time.
void keep_echoes(const Survey& survey, Gather& gather) {
  for (size_t index = 0; index < gather.receivers.size(); ++index) {
    const auto apart = [&](int axis) {
      return (gather.receivers[index][axis] - gather.source[axis]) * survey.model.spacing[axis];
    };
    const double direct = survey.peak_time() + std::hypot(apart(0), apart(1), apart(2)) / gather.speed_at_source;
    float* trace = &gather.traces[index * survey.steps];
    const std::vector<float> heard(trace, trace + survey.steps);
    for (int step = 0; step < survey.steps; ++step) {
      const double periods_late = (step * survey.time_step - direct) * survey.frequency;
      const double slope =
          (heard[std::max(step - 1, 0)] - heard[std::min(step + 1, survey.steps - 1)]) / (2 * survey.time_step);
      trace[step] = std::clamp(periods_late - 1, 0.0, 1.0) * slope;
    }
  }
}

}  // namespace seismic
