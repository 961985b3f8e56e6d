#include "base/value_type.h"

namespace halyard {

std::string ValueType::name() const {
  if (kind == 'b') return "bool";
  return (kind == 'i' ? "int" : kind == 'u' ? "uint" : kind == 'f' ? "float" : "complex") + std::to_string(8 * bytes);
}

std::optional<ValueType> ValueType::parse(std::string_view text) {
  const bool has_order = text.find_first_of("<>|=") == 0;
  for (const char kind : std::string_view("biufc"))
    for (int bytes = kind == 'c' ? 8 : 1; bytes <= (kind == 'b' ? 1 : 16); bytes *= 2)
      if (const ValueType type{kind, bytes, text.starts_with('>')};
          text == type.name() || text.substr(has_order) == type.code().substr(1))
        return type;
  return std::nullopt;
}

}  // namespace halyard
