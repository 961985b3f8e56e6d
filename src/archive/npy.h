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

// Throws if something else has the name, such as a device, which a new file must not replace.
void require_plain_file_or_none(const std::filesystem::path& path);

}  // namespace halyard::archive
