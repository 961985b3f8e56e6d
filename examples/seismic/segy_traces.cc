#include "segy_traces.h"

#include <segyio/segy.h>
#include <sys/mman.h>

#include <cmath>
#include <cstring>
#include <fstream>
#include <memory>

#include "descriptor.h"
#include "errors.h"
#include "output_file.h"

namespace seismic {
namespace {

using Fields = std::initializer_list<std::pair<int, long>>;

constexpr int kMostIn16Bits = 32767;

void written(int result) {
  if (result != SEGY_OK) fail("cannot encode the traces: {}", std::strerror(errno));
}

}  // namespace

void check_traces_fit(const Survey& survey) {
  if (survey.steps > kMostIn16Bits) fail("a SEG-Y trace holds at most {} steps", kMostIn16Bits);
  if (survey.peak_ticks() > kMostIn16Bits) fail("SEG-Y cannot state the delay of a wavelet of so low a --frequency");
  const double microseconds = survey.time_step * 1e6;
  if (microseconds > kMostIn16Bits || std::abs(microseconds - std::round(microseconds)) > 1e-3)
    fail("SEG-Y needs a --dt that is a whole number of microseconds, up to {}", kMostIn16Bits);
}

std::string encode_traces(const Survey& survey, int shot, const Recording& recording) {
  // segyio writes only to a path, so it is given that of a file in memory.
  const Descriptor memory(memfd_create("traces", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", memory.get());
  const std::unique_ptr<segy_file, int (*)(segy_file*)> file(segy_open(path.c_str(), "w+b"), segy_close);
  written(file ? SEGY_OK : SEGY_FOPEN_ERROR);
  const auto centimetres = [&](Point cell, int axis) {
    return std::lround(cell[axis] * survey.model.spacing[axis] * 100);
  };
  const int receivers = survey.receivers.size(), samples = survey.steps, ticks = survey.ticks_per_millisecond();
  const long interval = std::lround(survey.time_step * 1e6);
  const Point source = survey.sources[shot];

  const std::string text = fmt::format("{:<80}{:<3120}", fmt::format("C 1 SYNTHETIC SHOT GATHER, BY {}", kMaker),
                                       "C 2 PRESSURE. TIME ZERO IS THE PEAK OF THE RICKER WAVELET.");
  written(segy_write_textheader(file.get(), 0, text.c_str()));
  char binary[SEGY_BINARY_HEADER_SIZE] = {};
  for (const auto& [field, value] : Fields{{SEGY_BIN_TRACES, receivers <= kMostIn16Bits ? receivers : 0},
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
    const Point receiver = survey.receivers[x];
    const double along = centimetres(receiver, 0) - centimetres(source, 0);
    const double offset = std::copysign(std::hypot(along, centimetres(receiver, 1) - centimetres(source, 1)), along);
    char header[SEGY_TRACE_HEADER_SIZE] = {};
    for (const auto& [field, value] : Fields{{SEGY_TR_SEQ_LINE, x + 1},
                                             {SEGY_TR_FIELD_RECORD, shot + 1},
                                             {SEGY_TR_NUMBER_ORIG_FIELD, x + 1},
                                             {SEGY_TR_TRACE_ID, 1},
                                             {SEGY_TR_OFFSET, std::lround(offset / 100)},
                                             {SEGY_TR_RECV_GROUP_ELEV, -centimetres(receiver, 2)},
                                             {SEGY_TR_SOURCE_DEPTH, centimetres(source, 2)},
                                             {SEGY_TR_ELEV_SCALAR, -100},
                                             {SEGY_TR_SOURCE_GROUP_SCALAR, -100},
                                             {SEGY_TR_SOURCE_X, centimetres(source, 0)},
                                             {SEGY_TR_SOURCE_Y, centimetres(source, 1)},
                                             {SEGY_TR_GROUP_X, centimetres(receiver, 0)},
                                             {SEGY_TR_GROUP_Y, centimetres(receiver, 1)},
                                             {SEGY_TR_DELAY_REC_TIME, -std::lround(survey.peak_ticks())},
                                             {SEGY_TR_SCALAR_TRACE_HEADER, ticks == 1 ? 1 : -ticks},
                                             {SEGY_TR_SAMPLE_COUNT, samples},
                                             {SEGY_TR_SAMPLE_INTER, interval}})
      segy_set_field(header, field, value);
    written(segy_write_traceheader(file.get(), x, header, segy_trace0(binary), 4 * samples));
    written(segy_writetrace(file.get(), x, &traces[size_t{1} * x * samples], segy_trace0(binary), 4 * samples));
  }
  written(segy_flush(file.get(), false));
  std::ifstream encoded(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(encoded), {}};
}

}  // namespace seismic
