#include "segy_file.h"

#include <endian.h>

#include <cctype>
#include <cstring>
#include <fstream>

#include "errors.h"

namespace seismic {

SegyFile::SegyFile(const std::string& path) : path_(path) {
  segy_file* file = segy_open(path.c_str(), "rb");
  if (!file) fail("cannot open {}: {}", path, std::strerror(errno));
  file_ = {file, segy_close};
  expect(segy_binheader(file, header_.data()) == SEGY_OK, "it is too short to hold the headers");
  format_ = segy_format(header_.data());
  samples_ = segy_samples(header_.data());
  first_ = segy_trace0(header_.data());
  expect(format_ == SEGY_IBM_FLOAT_4_BYTE || format_ == SEGY_IEEE_FLOAT_4_BYTE,
         "its header does not say that the samples are big-endian IBM or IEEE floats; for a file with no headers, use "
         "--model-format raw");
  expect(samples_ > 0, "its header gives no trace length");
  expect(first_ > 0 && segy_traces(file, &traces_, first_, 4 * samples_) == SEGY_OK && traces_ > 0,
         "it does not hold a whole number of traces");
}

std::vector<float> SegyFile::trace(int index) const {
  std::vector<float> values(samples_);
  expect(segy_readtrace(file_.get(), index, values.data(), first_, 4 * samples_) == SEGY_OK, "a trace cannot be read");
  segy_to_native(format_, samples_, values.data());
  return values;
}

// segyio takes it for EBCDIC. In a file that has ASCII, it gives nonsense, so both readings are returned.
std::string SegyFile::text() const {
  std::string converted(SEGY_TEXT_HEADER_SIZE + 1, '\0'), plain(SEGY_TEXT_HEADER_SIZE, '\0');
  expect(segy_read_textheader(file_.get(), converted.data()) == SEGY_OK, "its textual header cannot be read");
  std::ifstream(path_, std::ios::binary).read(plain.data(), std::ssize(plain));
  std::string both = converted + plain;
  for (char& letter : both) letter = static_cast<char>(std::toupper(static_cast<unsigned char>(letter)));
  return both;
}

int SegyFile::binary_field(int byte) const {
  int32_t value = 0;
  segy_get_bfield(header_.data(), byte, &value);
  return value;
}

// segy_get_field knows only the standard's fields, and a file may keep its line numbers at any byte.
int32_t SegyFile::int32_field(int trace, int byte) const {
  char header[SEGY_TRACE_HEADER_SIZE];
  expect(segy_traceheader(file_.get(), trace, header, first_, 4 * samples_) == SEGY_OK, "a trace cannot be read");
  uint32_t word = 0;
  std::memcpy(&word, header + byte - 1, sizeof word);
  return static_cast<int32_t>(be32toh(word));
}

void SegyFile::refuse(const std::string& reason) const { fail("cannot use {} as a SEG-Y model: {}", path_, reason); }

void SegyFile::expect(bool condition, const char* otherwise) const {
  if (!condition) refuse(otherwise);
}

}  // namespace seismic
