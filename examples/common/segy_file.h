// A SEG-Y file, of any revision up to 2.1, that is open for reading.
#pragma once

#include <segyio/segy.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "model.h"

namespace seismic {

// The fields of a trace's first header extension that take the place of its interval, and of its coordinates.
constexpr int kExtendedInterval = 145;
constexpr std::array kExtendedCoordinates{97, 105, 113, 121, 161, 169};

// The first line of a textual header in EBCDIC. It is empty if the file is too short for one.
std::string first_line_of_segy(const std::string& path);

class SegyFile {
 public:
  // `use` ends the words "cannot use PATH as".
  SegyFile(const std::string& path, const char* use);

  int traces() const { return traces_; }
  int samples() const { return samples_; }
  std::vector<float> trace(int index) const;
  // The textual header in capitals, from EBCDIC or ASCII. The extended ones count from 1.
  std::string text(int record = 0) const;
  // The binary header's sample interval.
  double interval() const;
  // In such a file, bytes 181 to 240 of a trace's header are free for any use.
  bool is_revision_0() const { return binary_field(SEGY_BIN_SEGY_REVISION) == 0; }
  bool is_in_feet() const { return binary_field(SEGY_BIN_MEASUREMENT_SYSTEM) == 2; }
  // Whether the text speaks of feet, though the binary header does not.
  bool has_feet_only_in_text() const;

  // Header fields, by the number of their first byte in the standard: 3201 to 3600 for the binary header, and 1 to 240
  // for a trace's.
  int binary_field(int byte) const { return static_cast<int>(binary_number(byte, 2)); }
  int32_t int32_field(int trace, int byte) const { return static_cast<int32_t>(trace_field(trace, byte, 4)); }
  int16_t int16_field(int trace, int byte) const { return static_cast<int16_t>(trace_field(trace, byte, 2)); }
  // A value of a trace's header, times or over the scalar at `scalar_byte`.
  double scaled(int trace, double value, int scalar_byte) const;
  double coordinate(int trace, int byte) const {
    return scaled(trace, int32_field(trace, byte), SEGY_TR_SOURCE_GROUP_SCALAR);
  }
  // The coordinate at `byte` and the next, in metres.
  Place place(int trace, int byte) const {
    return Place(coordinate(trace, byte), coordinate(trace, byte + 4)) * (is_in_feet() ? kMetresPerFoot : 1);
  }
  // Whether the trace's first header extension sets the 8-byte field at `byte`, which then overrides a standard one.
  bool is_overridden(int trace, int byte) const { return trace_field(trace, byte, 8, 1) != 0; }

  [[noreturn]] void refuse(const std::string& reason) const;

 private:
  void read_format();
  long find_first_trace() const;
  // All that follows a trace's standard header.
  int trace_bytes() const { return extensions_ * SEGY_TRACE_HEADER_SIZE + 4 * samples_; }
  uint64_t number(const char* at, int width) const;
  uint64_t binary_number(int byte, int width) const;
  // It is 0 in an older file, whatever its bytes are.
  uint64_t revision_2_field(int byte, int width) const;
  uint64_t trace_field(int trace, int byte, int width, int extension = 0) const;
  void expect(bool condition, const char* otherwise) const;

  std::string path_;
  const char* use_;
  // Only `values_` is told the byte order. segyio would swap a header by the standard's fields, and a file may keep its
  // line numbers at any byte.
  std::shared_ptr<segy_file> headers_;
  std::shared_ptr<segy_file> values_;
  std::array<char, SEGY_BINARY_HEADER_SIZE> header_{};
  bool is_little_endian_ = false;
  int format_ = 0;
  int extensions_ = 0;  // of each trace's header
  int traces_ = 0;
  int samples_ = 0;
  long first_ = 0;  // the offset of the first trace
};

}  // namespace seismic
