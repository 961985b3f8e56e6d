// The type of a field's values, as NumPy knows it.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "halyard/grid.h"

namespace halyard {

struct ValueType {
  char kind = 0;  // one of "biufc"
  int bytes = 0;
  bool is_big_endian = false;

  // `type` is a halyard_field_type.
  static ValueType of_field(int type) {
    constexpr std::array kBytes{4, 8, 8, 16, 1, 2, 4, 8};
    return {"ffcciiii"[type - HALYARD_FIELD_FLOAT], kBytes.at(type - HALYARD_FIELD_FLOAT)};
  }
  // Takes a `name` or a `code`.
  static std::optional<ValueType> parse(std::string_view text);

  std::string name() const;  // such as "float32", whatever the byte order
  std::string code() const {
    return std::string{bytes == 1 ? '|' : is_big_endian ? '>' : '<', kind} + std::to_string(bytes);
  }
};

}  // namespace halyard
