// What the members of a grid must agree on, and how they check that they do.
#pragma once

#include <string>
#include <vector>

#include "collective/control_exchange.h"
#include "halo/field.h"

namespace halyard {

class GridDescription {
 public:
  GridDescription(const Decomposition& decomposition, std::span<const Field> fields);

  uint64_t digest() const;
  // Collective. Throws HALYARD_MISMATCH at every member unless all have the same description. The message names the
  // first property that differs, and two members that disagree about it.
  void name_difference(ControlExchange& control, Member self) const;

 private:
  // How a message shows a value.
  enum class Format { kNumber, kYesOrNo, kOrder, kType, kFill, kDigest };
  struct Property {
    std::string subject;
    uint64_t value;
    Format format = Format::kNumber;
  };
  using Properties = std::vector<Property>;

  static Properties describe(const Decomposition& decomposition);
  static Properties describe(const Field& field, size_t index);
  static std::string show(Format format, uint64_t value);
  static void compare(const Properties& properties, ControlExchange& control, Member self);

  Properties grid_;  // every member has equally many, whatever its grid
  std::vector<Properties> fields_;
};

}  // namespace halyard
