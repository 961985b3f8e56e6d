// NumPy's file of one array: a header that is a Python dict, and then the values with no gaps.
#pragma once

#include <filesystem>
#include <vector>

#include "archive/part.h"
#include "base/handles.h"
#include "base/value_type.h"

namespace halyard::archive {

struct NpyHeader {
  ValueType type;
  bool is_fortran_order = false;
  std::vector<int64_t> shape;
  size_t bytes = 0;  // of a header that was parsed

  // Of a field's cells. Several components are a further, last axis. Only one component can be in Fortran order.
  static NpyHeader of_field(ValueType type, const Cells& cells, int dimensions, int components, bool is_fortran_order);
  // `start` is all of a file, or its first kMostBytes. Throws HALYARD_INVALID_ARGUMENT, with words that follow the
  // file's name.
  static constexpr size_t kMostBytes = 68 * kKiB;
  static NpyHeader parse(ByteView start);

  std::string encode() const;
  std::string shape_text() const;  // as in "(3,)"
};

// A file that takes its name, and the place of any other, only once it is whole. Each call may throw an Error.
class NewFile {
 public:
  NewFile(const std::filesystem::path& path, size_t bytes);
  ~NewFile();

  const Fd& file() const { return file_; }
  void append(ByteView bytes) const;
  void commit();

 private:
  [[noreturn]] void fail_to_write() const;

  std::filesystem::path path_;
  std::string unfinished_;
  Fd file_;
};

}  // namespace halyard::archive
