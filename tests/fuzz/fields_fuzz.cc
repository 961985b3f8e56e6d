// The header of a .npy file, and the shapes and marks by which a checkpoint is cut anew.
#include "archive/lone_member.h"
#include "archive/npy.h"
#include "fuzz/script.h"

using namespace halyard;
using namespace halyard::archive;

namespace {

void parse_header(ByteView bytes) try {
  const NpyHeader header = NpyHeader::parse(bytes);
  HALYARD_ASSERT(header.bytes <= bytes.size());
  if (header.shape.size() > 4) return;
  const std::string again = header.encode();
  HALYARD_ASSERT(NpyHeader::parse(std::as_bytes(std::span(again))).encode() == again);
} catch (const Error& error) {
  HALYARD_ASSERT(error.status() == HALYARD_INVALID_ARGUMENT);
}

std::string damaged_header(fuzz::Script& script) {
  std::string text = NpyHeader{{'f', 4}, false, {3, 50}}.encode();
  for (int left = script.take() % 4; left > 0; --left) text[script.take() % 80] = script.take<char>();
  return text;
}

// Mostly a block of one grid, but any of its numbers may be anything.
Section section_from(fuzz::Script& script, Section::Kind kind) {
  Section section{kind, 0, {.type = HALYARD_FIELD_INT16, .dimensions = 3, .axes = {2, 1, 0}, .grid_cells = {4, 2, 1}}};
  FieldShape& shape = section.shape;
  for (int axis = 0; axis < kAxes; ++axis) {
    shape.first[axis] = script.take() % shape.grid_cells[axis];
    shape.cells[axis] = shape.grid_cells[axis] - shape.first[axis] - script.take() % 2;
    shape.ghost[axis] = {1, 0};
    shape.origin[axis] = 1;
    shape.extent[axis] = 1 + shape.cells[axis] + script.take() % 2;
  }
  section.bytes = 2 * shape.array().count();
  if (kind == Section::Kind::kCells) section.boxes = {shape.array(), shape.array()}, section.bytes *= 4;
  if (script.take() % 4 == 3) {
    const ByteSpan numbers =
        section.boxes.empty() || script.take() % 2 ? writable_bytes_of(shape) : writable_bytes_of(section.boxes[0]);
    copy_bytes(bytes_of(script.number()), numbers.subspan(script.take() % (numbers.size() / 8) * 8));
  }
  return section;
}

SavedPart part_from(fuzz::Script& script, Section::Kind kind) {
  const Section section = section_from(script, kind);
  const Layout layout({{.name = "u", .bytes = section.bytes, .marks = {section}}});
  HALYARD_ASSERT(Layout::parse(layout.preamble()).value().entries()[0].marks[0] == section);
  return {layout, Bytes(section.bytes)};
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  parse_header(std::as_bytes(std::span(data, size)));
  fuzz::Script script(data, size);
  const std::string text = damaged_header(script);
  parse_header(std::as_bytes(std::span(text)));

  const auto kind = static_cast<Section::Kind>(script.take() % 4);
  SavedPart own = part_from(script, kind);
  std::vector<SavedPart> parts;
  for (int left = script.take() % 3; left >= 0; --left) parts.push_back(part_from(script, kind));
  try {
    recut_alone(parts, own.layout, own.state);
  } catch (const Error& error) {
    HALYARD_ASSERT(error.status() == HALYARD_MISMATCH);
  }
  return 0;
}
