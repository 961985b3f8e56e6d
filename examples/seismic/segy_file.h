// A SEG-Y file that is open for reading.
#pragma once

#include <segyio/segy.h>

#include <array>
#include <memory>
#include <string>
#include <vector>

namespace seismic {

class SegyFile {
 public:
  explicit SegyFile(const std::string& path);

  int traces() const { return traces_; }
  int samples() const { return samples_; }
  std::vector<float> trace(int index) const;
  // The textual header in capitals, from EBCDIC or ASCII.
  std::string text() const;

  // Header fields, by the number of their first byte in the standard: 3201 to 3600 for the binary header, and 1 to 240
  // for a trace's.
  int binary_field(int byte) const;
  int32_t int32_field(int trace, int byte) const;
  int16_t int16_field(int trace, int byte) const { return static_cast<int16_t>(int32_field(trace, byte) >> 16); }

  [[noreturn]] void refuse(const std::string& reason) const;

 private:
  void expect(bool condition, const char* otherwise) const;

  std::string path_;
  std::shared_ptr<segy_file> file_;
  std::array<char, SEGY_BINARY_HEADER_SIZE> header_{};
  int format_ = 0;
  int traces_ = 0;
  int samples_ = 0;
  long first_ = 0;  // the offset of the first trace
};

}  // namespace seismic
