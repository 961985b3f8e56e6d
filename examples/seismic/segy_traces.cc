#include "segy_traces.h"

#include "errors.h"
#include "options.h"
#include "segy_writer.h"

namespace seismic {

void check_traces_fit(const Survey& survey) {
  if (survey.steps > kMostIn16Bits) fail("a SEG-Y trace holds at most {} steps", kMostIn16Bits);
  if (survey.peak_ticks() > kMostIn16Bits) fail("SEG-Y cannot state the delay of a wavelet of so low a --frequency");
  const double microseconds = survey.time_step * 1e6;
  if (microseconds > kMostIn16Bits || std::abs(microseconds - std::round(microseconds)) > 1e-3)
    fail("SEG-Y needs a --dt that is a whole number of microseconds, up to {}", kMostIn16Bits);
}

std::string encode_traces(const Survey& survey, int shot, const Recording& recording) {
  const auto centimetres = [&](Point cell, int axis) {
    return std::lround(cell[axis] * survey.model.spacing[axis] * 100);
  };
  const int receivers = survey.receivers.size(), samples = survey.steps, ticks = survey.ticks_per_millisecond();
  const long interval = std::lround(survey.time_step * 1e6);
  const Point source = survey.sources[shot];

  const std::string text =
      fmt::format("{:<80}{:<3120}", kMaker.first_line(), "C 2 PRESSURE. TIME ZERO IS THE PEAK OF THE RICKER WAVELET.");
  const SegyFields binary{{SEGY_BIN_TRACES, receivers <= kMostIn16Bits ? receivers : 0}};
  return encode_segy(text, binary, samples, interval, recording.traces, [&](int x) {
    const Point receiver = survey.receivers[x];
    const double along = centimetres(receiver, 0) - centimetres(source, 0);
    const double offset = std::copysign(std::hypot(along, centimetres(receiver, 1) - centimetres(source, 1)), along);
    return SegyFields{{SEGY_TR_FIELD_RECORD, shot + 1},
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
                      {SEGY_TR_SCALAR_TRACE_HEADER, ticks == 1 ? 1 : -ticks}};
  });
}

}  // namespace seismic
