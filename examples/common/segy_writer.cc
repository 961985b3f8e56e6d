#include "segy_writer.h"

#include <sys/mman.h>

#include <cstring>
#include <fstream>
#include <memory>

#include "descriptor.h"
#include "errors.h"

namespace seismic {
namespace {

void written(int result) {
  if (result != SEGY_OK) fail("cannot encode the traces: {}", std::strerror(errno));
}

void set_fields(char* header, auto set, const SegyFields& fields) {
  for (const auto& [field, value] : fields) set(header, field, value);
}

}  // namespace

std::string encode_segy(const std::string& text, const SegyFields& binary_fields, int samples, long interval,
                        std::vector<float> traces, const std::function<SegyFields(int trace)>& trace_fields) {
  // segyio writes only to a path, so it is given that of a file in memory.
  const Descriptor memory(memfd_create("traces", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", memory.get());
  const std::unique_ptr<segy_file, int (*)(segy_file*)> file(segy_open(path.c_str(), "w+b"), segy_close);
  written(file ? SEGY_OK : SEGY_FOPEN_ERROR);

  written(segy_write_textheader(file.get(), 0, text.c_str()));
  char binary[SEGY_BINARY_HEADER_SIZE] = {};
  set_fields(binary, segy_set_bfield, binary_fields);
  set_fields(binary, segy_set_bfield,
             {{SEGY_BIN_INTERVAL, interval},
              {SEGY_BIN_SAMPLES, samples},
              {SEGY_BIN_FORMAT, SEGY_IEEE_FLOAT_4_BYTE},
              {SEGY_BIN_MEASUREMENT_SYSTEM, 1},
              {SEGY_BIN_SEGY_REVISION, 0x100},
              {SEGY_BIN_TRACE_FLAG, 1}});
  written(segy_write_binheader(file.get(), binary));

  segy_from_native(SEGY_IEEE_FLOAT_4_BYTE, traces.size(), traces.data());
  for (int trace = 0; trace < std::ssize(traces) / samples; ++trace) {
    char header[SEGY_TRACE_HEADER_SIZE] = {};
    set_fields(header, segy_set_field, trace_fields(trace));
    set_fields(header, segy_set_field,
               {{SEGY_TR_SEQ_LINE, trace + 1}, {SEGY_TR_SAMPLE_COUNT, samples}, {SEGY_TR_SAMPLE_INTER, interval}});
    written(segy_write_traceheader(file.get(), trace, header, segy_trace0(binary), 4 * samples));
    written(segy_writetrace(file.get(), trace, &traces[size_t{1} * trace * samples], segy_trace0(binary), 4 * samples));
  }
  written(segy_flush(file.get(), false));
  std::ifstream encoded(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(encoded), {}};
}

}  // namespace seismic
