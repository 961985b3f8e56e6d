#include "segy.h"

#include <segyio/segy.h>

#include <cmath>
#include <cstring>
#include <memory>

#include "errors.h"

namespace seismic {
namespace {

using File = std::shared_ptr<segy_file>;
using Fields = std::initializer_list<std::pair<int, long>>;

constexpr int kMostIn16Bits = 32767;

File open(const std::string& path, const char* mode) {
  segy_file* file = segy_open(path.c_str(), mode);
  if (!file) fail("cannot open {}: {}", path, std::strerror(errno));
  return {file, segy_close};
}

class ModelFile {
 public:
  explicit ModelFile(const std::string& path) : path_(path), file_(open(path, "rb")) {
    char header[SEGY_BINARY_HEADER_SIZE];
    expect(segy_binheader(file_.get(), header) == SEGY_OK, "it is too short to hold the headers");
    format_ = segy_format(header);
    samples = segy_samples(header);
    first_ = segy_trace0(header);
    expect(format_ == SEGY_IBM_FLOAT_4_BYTE || format_ == SEGY_IEEE_FLOAT_4_BYTE,
           "its header does not say that the samples are big-endian IBM or IEEE floats");
    expect(samples > 0, "its header gives no trace length");
    expect(first_ > 0 && segy_traces(file_.get(), &traces, first_, 4 * samples) == SEGY_OK && traces > 0,
           "it does not hold a whole number of traces");
  }

  int inline_of(int trace) const {
    char header[SEGY_TRACE_HEADER_SIZE];
    int32_t number = 0;
    expect(segy_traceheader(file_.get(), trace, header, first_, 4 * samples) == SEGY_OK, "a trace cannot be read");
    segy_get_field(header, SEGY_TR_INLINE, &number);
    return number;
  }

  std::vector<float> speeds(int trace) const {
    std::vector<float> values(samples);
    expect(segy_readtrace(file_.get(), trace, values.data(), first_, 4 * samples) == SEGY_OK, "a trace cannot be read");
    segy_to_native(format_, samples, values.data());
    for (const float value : values)
      if (!(value >= 100 && value <= 20000))
        fail("{} is not a SEG-Y model: trace {} holds {:g}, which is no speed of sound in m/s", path_, trace + 1,
             value);
    return values;
  }

  void expect(bool condition, const char* otherwise) const {
    if (!condition) fail("{} is not a SEG-Y model: {}", path_, otherwise);
  }

  int traces = 0;
  int samples = 0;

 private:
  std::string path_;
  File file_;
  int format_ = 0;
  long first_ = 0;  // where the traces start
};

}  // namespace

Model read_model(const std::string& path, int width) {
  const ModelFile file(path);
  int length = 1;
  while (length < file.traces && file.inline_of(length) == file.inline_of(0)) ++length;
  const int lines = file.traces / length;

  float fastest = 0;
  for (int trace = 0; trace < file.traces; ++trace) {
    const bool starts_line = trace == 0 || file.inline_of(trace) != file.inline_of(trace - 1);
    file.expect(file.traces % length == 0 && starts_line == (trace % length == 0), "its inlines differ in length");
    fastest = std::max(fastest, std::ranges::max(file.speeds(trace)));
  }
  file.expect(length > 1, "its traces are not sorted by inline");
  return {{length, lines > 1 ? lines : width, file.samples}, fastest, [=](int x, int y) {
            return file.speeds(y % lines * length + x);
          }};
}

void check_traces_fit(const Survey& survey) {
  if (survey.steps > kMostIn16Bits) fail("a SEG-Y trace holds at most {} steps", kMostIn16Bits);
  const double microseconds = survey.time_step * 1e6;
  if (microseconds > kMostIn16Bits || std::abs(microseconds - std::round(microseconds)) > 1e-3)
    fail("SEG-Y needs a --dt that is a whole number of microseconds, up to {}", kMostIn16Bits);
}

void write_traces(const std::string& path, const Survey& survey, int shot, const Recording& recording) {
  const File file = open(path, "w+b");
  const auto written = [&](int result) {
    if (result != SEGY_OK) fail("cannot write {}: {}", path, std::strerror(errno));
  };
  const auto centimetres = [&](int cells) { return std::lround(cells * survey.spacing * 100); };
  const int receivers = survey.model.size[0], samples = survey.steps;
  const long interval = std::lround(survey.time_step * 1e6);
  const Point source = survey.source(shot);

  const std::string text = fmt::format("{:<80}{:<3120}", "C 1 SYNTHETIC SHOT GATHER, BY HALYARD-SEISMIC",
                                       "C 2 PRESSURE. TIME ZERO IS THE PEAK OF THE RICKER WAVELET.");
  written(segy_write_textheader(file.get(), 0, text.c_str()));
  char binary[SEGY_BINARY_HEADER_SIZE] = {};
  for (const auto& [field, value] : Fields{{SEGY_BIN_TRACES, receivers},
                                           {SEGY_BIN_INTERVAL, interval},
                                           {SEGY_BIN_SAMPLES, samples},
                                           {SEGY_BIN_FORMAT, SEGY_IEEE_FLOAT_4_BYTE},
                                           {SEGY_BIN_MEASUREMENT_SYSTEM, 1},
                                           {SEGY_BIN_SEGY_REVISION, 0x100},
                                           {SEGY_BIN_TRACE_FLAG, 1}})
    segy_set_bfield(binary, field, value);
  written(segy_write_binheader(file.get(), binary));

  std::vector<float> traces = recording.traces;
  segy_from_native(SEGY_IEEE_FLOAT_4_BYTE, traces.size(), traces.data());
  for (int x = 0; x < receivers; ++x) {
    char header[SEGY_TRACE_HEADER_SIZE] = {};
    for (const auto& [field, value] : Fields{{SEGY_TR_SEQ_LINE, x + 1},
                                             {SEGY_TR_FIELD_RECORD, shot + 1},
                                             {SEGY_TR_NUMBER_ORIG_FIELD, x + 1},
                                             {SEGY_TR_TRACE_ID, 1},
                                             {SEGY_TR_OFFSET, centimetres(x - source[0]) / 100},
                                             {SEGY_TR_SOURCE_GROUP_SCALAR, -100},
                                             {SEGY_TR_SOURCE_X, centimetres(source[0])},
                                             {SEGY_TR_SOURCE_Y, centimetres(source[1])},
                                             {SEGY_TR_GROUP_X, centimetres(x)},
                                             {SEGY_TR_GROUP_Y, centimetres(source[1])},
                                             {SEGY_TR_DELAY_REC_TIME, -std::lround(survey.peak_time() * 1e3)},
                                             {SEGY_TR_SAMPLE_COUNT, samples},
                                             {SEGY_TR_SAMPLE_INTER, interval}})
      segy_set_field(header, field, value);
    written(segy_write_traceheader(file.get(), x, header, segy_trace0(binary), 4 * samples));
    written(segy_writetrace(file.get(), x, &traces[size_t{1} * x * samples], segy_trace0(binary), 4 * samples));
  }
  written(segy_flush(file.get(), false));
}

}  // namespace seismic
