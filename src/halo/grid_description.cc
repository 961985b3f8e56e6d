#include "halo/grid_description.h"

#include <algorithm>

#include "base/digest.h"
#include "base/error.h"

namespace halyard {

GridDescription::GridDescription(const Decomposition& decomposition, std::span<const Field> fields)
    : grid_(describe(decomposition)) {
  for (const Field& field : fields) fields_.push_back(describe(field, fields_.size()));
}

GridDescription::Properties GridDescription::describe(const Decomposition& decomposition) {
  Properties properties{{"the number of dimensions", static_cast<uint64_t>(decomposition.dimensions())},
                        {"the order of the arrays", decomposition.order(), Format::kOrder}};
  const auto for_each_axis = [&](const char* subject, Format format, const auto& value) {
    for (int axis = 0; axis < kAxes; ++axis)
      properties.push_back(
          {fmt::format("{} {}", subject, axis_name(axis)), static_cast<uint64_t>(value(axis)), format});
  };
  // Each can follow from those before it, so the first that differs is the cause.
  for_each_axis("the number of cells along", Format::kNumber, [&](int axis) { return decomposition.cells()[axis]; });
  for_each_axis("the periodicity of", Format::kYesOrNo, [&](int axis) { return decomposition.periodic(axis); });
  for_each_axis("the number of blocks along", Format::kNumber, [&](int axis) { return decomposition.shape()[axis]; });
  for_each_axis("the list of the blocks' lengths along", Format::kDigest,
                [&](int axis) { return halyard::digest(std::as_bytes(decomposition.cuts(axis))); });
  properties.push_back(
      {"the placement of the members", halyard::digest(std::as_bytes(decomposition.members())), Format::kDigest});
  return properties;
}

GridDescription::Properties GridDescription::describe(const Field& field, size_t index) {
  const std::string& label = field.label();
  const std::string here = field.name().empty() ? "" : fmt::format(", which is '{}' here,", field.name());
  Properties properties{
      {fmt::format("the name of {}{}", field_ordinal(index), here),
       halyard::digest(std::as_bytes(std::span(field.name()))), Format::kDigest},
      {"the type of " + label, field.type(), Format::kType},
      {"the number of components of " + label, static_cast<uint64_t>(field.components())},
      {"the fill of " + label, field.fill(), Format::kFill},
      {fmt::format("the number of bits that {} is rounded to", label), static_cast<uint64_t>(field.bits())}};
  for (int axis = 0; axis < kAxes; ++axis)
    for (const int side : {0, 1})
      properties.push_back(
          {fmt::format("the ghost width of {} at the {} end of {}", label, side ? "high" : "low", axis_name(axis)),
           static_cast<uint64_t>(field.ghost(axis, side))});
  return properties;
}

uint64_t GridDescription::digest() const {
  uint64_t result = fields_.size();
  for (const Property& property : grid_) result = mix(result, property.value);
  for (const Properties& field : fields_)
    for (const Property& property : field) result = mix(result, property.value);
  return result;
}

std::string GridDescription::show(Format format, uint64_t value) {
  switch (format) {
    case Format::kYesOrNo:
      return value ? "periodic" : "open";
    case Format::kOrder:
      return value == HALYARD_ORDER_C ? "C's" : "Fortran's";
    case Format::kType:
      return name_of(static_cast<halyard_field_type>(value));
    case Format::kFill:
      return std::array{"faces", "edges", "corners"}.at(value);
    default:
      return std::to_string(value);
  }
}

void GridDescription::compare(const Properties& properties, ControlExchange& control, Member self) {
  // One maximum over the members finds both extremes of each value, since max(~x) is ~min(x).
  std::vector<uint64_t> extremes;
  for (const Property& property : properties) extremes.insert(extremes.end(), {property.value, ~property.value});
  control.maximum(extremes);

  for (size_t index = 0; index < properties.size(); ++index) {
    const uint64_t most = extremes[2 * index];
    const uint64_t least = ~extremes[2 * index + 1];
    if (most == least) continue;
    const auto& [subject, value, format] = properties[index];
    const auto me = ~static_cast<uint64_t>(self);
    std::array<uint64_t, 2> holders{value == least ? me : 0, value == most ? me : 0};
    control.maximum(holders);
    if (format == Format::kDigest)
      fail(HALYARD_MISMATCH, "the members describe different grids: {} differs between members {} and {}", subject,
           std::min(~holders[0], ~holders[1]), std::max(~holders[0], ~holders[1]));
    fail(HALYARD_MISMATCH, "the members describe different grids: {} is {} at member {}, but {} at member {}", subject,
         show(format, least), ~holders[0], show(format, most), ~holders[1]);
  }
}

void GridDescription::name_difference(ControlExchange& control, Member self) const {
  compare(grid_, control, self);
  std::array<uint64_t, 1> fewest{~uint64_t{fields_.size()}};
  control.maximum(fewest);
  for (size_t field = 0; field < ~fewest[0]; ++field) compare(fields_[field], control, self);
  compare({{"the number of fields", fields_.size()}}, control, self);
}

}  // namespace halyard
