// halyard::ofstream, a C++ stream over halyard_file_open. docs/files.md is the guide.
#ifndef HALYARD_OFSTREAM_HPP
#define HALYARD_OFSTREAM_HPP

#include <cstdio>
#include <ostream>
#include <string>

#include "halyard/file.h"

namespace halyard {

// If it cannot be opened, it fails as a std::ofstream does, and halyard_last_error says why.
class ofstream : public std::ostream {  // NOLINT(readability-identifier-naming)
 public:
  ofstream() : std::ostream(nullptr) { rdbuf(&buffer_); }
  explicit ofstream(const std::string& path) : ofstream() { open(path); }
  ofstream(const ofstream&) = delete;
  ofstream& operator=(const ofstream&) = delete;

  bool is_open() const { return buffer_.file != nullptr; }
  void open(const std::string& path) {
    clear(!is_open() && halyard_file_open(path.c_str(), &buffer_.file) == HALYARD_OK ? goodbit : failbit);
  }
  void close() {
    if (!buffer_.close()) setstate(failbit);
  }

 private:
  // It holds nothing back, since a save flushes only the C stream.
  struct Buffer : std::streambuf {
    ~Buffer() override { close(); }
    bool close() {
      FILE* const closing = file;
      file = nullptr;
      return closing && std::fclose(closing) == 0;
    }
    int_type overflow(int_type letter) override {
      if (letter == traits_type::eof()) return traits_type::not_eof(letter);
      return file ? std::fputc(letter, file) : traits_type::eof();
    }
    std::streamsize xsputn(const char* text, std::streamsize count) override {
      return file ? static_cast<std::streamsize>(std::fwrite(text, 1, static_cast<size_t>(count), file)) : 0;
    }
    int sync() override { return file ? std::fflush(file) : 0; }

    FILE* file = nullptr;
  };

  Buffer buffer_;
};

}  // namespace halyard

#endif
