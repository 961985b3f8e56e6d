#include "segy_file.h"

#include <endian.h>

#include <bit>
#include <cctype>
#include <cmath>
#include <cstring>
#include <fstream>
#include <limits>
#include <regex>

#include "errors.h"

namespace seismic {
namespace {

// The binary header's fields of revision 2, for which segyio 1.8 has no names.
constexpr int kLongSamples = 3269, kLongInterval = 3273, kByteOrder = 3297, kMinorRevision = 3502,
              kHeaderExtensions = 3507, kFirstTrace = 3521, kTrailers = 3529;
constexpr uint64_t kSwappedPairs = 0x02010403;
constexpr int kLastFormat = 16, kMostSamples = 1 << 24;

std::shared_ptr<segy_file> open_segy(const std::string& path) {
  segy_file* file = segy_open(path.c_str(), "rb");
  if (!file) fail("cannot open {}: {}", path, std::strerror(errno));
  return {file, segy_close};
}

// A fraction of 24 bits times a power of 16. segyio misreads a fraction that begins with a zero digit.
float from_ibm(uint32_t bits) {
  const double size = std::ldexp(bits & 0xffffff, 4 * static_cast<int>(bits >> 24 & 0x7f) - 4 * 64 - 24);
  const float value = size > std::numeric_limits<float>::max() ? INFINITY : static_cast<float>(size);
  return bits >> 31 ? -value : value;
}

}  // namespace

std::string first_line_of_segy(const std::string& path) {
  std::string text(SEGY_TEXT_HEADER_SIZE + 1, '\0');
  return text.substr(0, segy_read_textheader(open_segy(path).get(), text.data()) == SEGY_OK ? 80 : 0);
}

SegyFile::SegyFile(const std::string& path, const char* use)
    : path_(path), use_(use), headers_(open_segy(path)), values_(open_segy(path)) {
  expect(segy_binheader(headers_.get(), header_.data()) == SEGY_OK, "it is too short to hold the headers");
  read_format();
  const uint64_t long_samples = revision_2_field(kLongSamples, 4);
  expect(long_samples <= kMostSamples, "its extended number of samples (byte 3269) is too large");
  samples_ = long_samples ? static_cast<int>(long_samples) : binary_field(SEGY_BIN_SAMPLES);
  expect(samples_ > 0, "its header gives no trace length");
  // Revision 2.0 gives this count four bytes, and 2.1 only the first two of them.
  extensions_ = static_cast<int>(revision_2_field(kHeaderExtensions, 2));
  if (extensions_ == 0 && revision_2_field(kMinorRevision, 1) == 0)
    extensions_ = static_cast<int>(revision_2_field(kHeaderExtensions + 2, 2));
  first_ = find_first_trace();
  expect(revision_2_field(kTrailers, 4) == 0, "it ends with trailer records (byte 3529), which are not supported");
  expect(first_ > 0 && segy_traces(headers_.get(), &traces_, first_, trace_bytes()) == SEGY_OK && traces_ > 0,
         "it does not hold a whole number of traces; traces that vary in length or in their number of header "
         "extensions are not supported");
}

// Files older than revision 2 do not state their byte order, but a format's code is valid in only one.
void SegyFile::read_format() {
  expect(revision_2_field(kByteOrder, 4) != kSwappedPairs, "its bytes are swapped in pairs, which is not supported");
  is_little_endian_ = binary_field(SEGY_BIN_FORMAT) > kLastFormat;
  format_ = binary_field(SEGY_BIN_FORMAT);
  expect(format_ > 0 && format_ <= kLastFormat,
         "its header does not say that the samples are IBM or IEEE floats; for a file with no headers, use "
         "--model-format raw");
  if (format_ != SEGY_IBM_FLOAT_4_BYTE && format_ != SEGY_IEEE_FLOAT_4_BYTE)
    refuse(fmt::format("its sample format {} is not supported; convert it to 4-byte IBM or IEEE floats", format_));
  segy_set_format(values_.get(), format_ | (is_little_endian_ ? SEGY_LSB : SEGY_MSB));
}

long SegyFile::find_first_trace() const {
  if (const uint64_t offset = revision_2_field(kFirstTrace, 8)) return static_cast<long>(offset);
  int records = static_cast<int16_t>(binary_field(SEGY_BIN_EXT_HEADERS));
  if (records == -1)  // the extended text says itself where it ends
    for (records = 1; text(records).find("ENDTEXT))") == std::string::npos;) ++records;
  return SEGY_BINARY_HEADER_SIZE + (1L + records) * SEGY_TEXT_HEADER_SIZE;
}

// To segyio, the header extensions are the first samples.
std::vector<float> SegyFile::trace(int index) const {
  std::vector<float> values(trace_bytes() / sizeof(float));
  expect(segy_readtrace(values_.get(), index, values.data(), first_, trace_bytes()) == SEGY_OK,
         "a trace cannot be read");
  values.erase(values.begin(), values.end() - samples_);
  for (float& value : values) {  // segyio has put them in big-endian order
    const uint32_t bits = be32toh(std::bit_cast<uint32_t>(value));
    value = format_ == SEGY_IBM_FLOAT_4_BYTE ? from_ibm(bits) : std::bit_cast<float>(bits);
  }
  return values;
}

// segyio takes it for EBCDIC. In a file that has ASCII, it gives nonsense, so both readings are returned.
std::string SegyFile::text(int record) const {
  std::string converted(SEGY_TEXT_HEADER_SIZE + 1, '\0'), plain(SEGY_TEXT_HEADER_SIZE, '\0');
  expect(segy_read_ext_textheader(headers_.get(), record - 1, converted.data()) == SEGY_OK,
         record == 0 ? "its textual header cannot be read" : "its extended text has no EndText stanza");
  const long offset = record == 0 ? 0 : SEGY_BINARY_HEADER_SIZE + long{record} * SEGY_TEXT_HEADER_SIZE;
  std::ifstream(path_, std::ios::binary).seekg(offset).read(plain.data(), std::ssize(plain));
  std::string both = converted + plain;
  for (char& letter : both) letter = static_cast<char>(std::toupper(static_cast<unsigned char>(letter)));
  return both;
}

uint64_t SegyFile::number(const char* at, int width) const {
  uint64_t value = 0;
  for (int byte = 0; byte < width; ++byte)
    value = value << 8 | static_cast<uint8_t>(at[is_little_endian_ ? width - 1 - byte : byte]);
  return value;
}

uint64_t SegyFile::binary_number(int byte, int width) const {
  return number(&header_[byte - SEGY_TEXT_HEADER_SIZE - 1], width);
}

uint64_t SegyFile::revision_2_field(int byte, int width) const {
  return binary_number(SEGY_BIN_SEGY_REVISION, 1) == 2 ? binary_number(byte, width) : 0;
}

bool SegyFile::has_feet_only_in_text() const {
  const std::regex legend(R"(\b2 *[-=:] *FEET)"), feet("(^|[^A-Z])(US)?(FEET|FOOT|FT)(US)?([^A-Z]|$)");
  return !is_in_feet() && std::regex_search(std::regex_replace(text(), legend, ""), feet);
}

double SegyFile::interval() const {
  const uint64_t bits = revision_2_field(kLongInterval, 8);
  return bits ? std::bit_cast<double>(bits) : binary_field(SEGY_BIN_INTERVAL);
}

uint64_t SegyFile::trace_field(int trace, int byte, int width, int extension) const {
  if (extension > extensions_) return 0;
  std::array<char, SEGY_TRACE_HEADER_SIZE> header{};
  const long first = first_ + long{extension} * SEGY_TRACE_HEADER_SIZE;
  expect(segy_traceheader(headers_.get(), trace, header.data(), first, trace_bytes()) == SEGY_OK,
         "a trace cannot be read");
  return number(&header[byte - 1], width);
}

double SegyFile::scaled(int trace, double value, int scalar_byte) const {
  const double scalar = int16_field(trace, scalar_byte);
  return scalar < 0 ? value / -scalar : value * std::max(scalar, 1.0);
}

void SegyFile::refuse(const std::string& reason) const { fail("cannot use {} as {}: {}", path_, use_, reason); }

void SegyFile::expect(bool condition, const char* otherwise) const {
  if (!condition) refuse(otherwise);
}

}  // namespace seismic
