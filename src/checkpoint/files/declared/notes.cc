#include "checkpoint/files/declared/notes.h"

#include "archive/sealed_block.h"

namespace halyard::checkpoint {
namespace {

constexpr archive::Magic kDeclaredMagic{'H', 'A', 'L', 'Y', 'D', 'E', 'C', '1'};
constexpr archive::Magic kJointMagic{'H', 'A', 'L', 'Y', 'F', 'I', 'L', '1'};

// Version 0.3.0 had one such for each file, declared or not.
struct JointNote {
  enum class Kind : uint32_t { kOpened, kClosed, kFlushed };
  Kind kind;
  uint8_t appends, is_changed;
  uint16_t is_at_end;
  Prefix end, begin;
  uint64_t machine, inode;
};

template <typename Value>
std::map<std::string, Value> read_named(archive::ValueReader& reader) {
  std::map<std::string, Value> by_name;
  for (auto left = reader.get<uint64_t>(); left > 0 && !reader.has_overrun(); --left) {
    std::string name = reader.get_text();
    by_name.emplace(std::move(name), reader.get<Value>());
  }
  return by_name;
}

template <typename Value>
void write_named(archive::BlockWriter& writer, const std::map<std::string, Value>& by_name) {
  writer.put(uint64_t{by_name.size()});
  for (const auto& [name, value] : by_name) {
    writer.put_text(name);
    writer.put(value);
  }
}

DeclaredNotes from_joint_notes(archive::ValueReader& reader) {
  using enum DeclaredNotes::Point;
  using enum DeclaredNote::State;
  DeclaredNotes notes{.point = reader.get<uint64_t>() != 0 ? kStepCall : kAfterAStep};
  constexpr std::array kStates{kOpen, kClosed, kPlain};
  for (const auto& [name, note] : read_named<JointNote>(reader))
    if (note.kind <= JointNote::Kind::kFlushed)
      notes.files[name] = {.state = kStates.at(static_cast<size_t>(note.kind)),
                           .is_changed = note.is_changed,
                           .bytes = note.end,
                           .prologue = {.end = Prologue::kUnknown},
                           .machine = note.machine,
                           .inode = note.inode};
  return notes;
}

}  // namespace

Bytes DeclaredNotes::encode() const {
  archive::BlockWriter writer;
  writer.put(point);
  writer.put(owner_of_listed);
  writer.put(are_shared);
  writer.put(are_written_by_others);
  write_named(writer, files);
  write_named(writer, lists);
  return std::move(writer).seal(kDeclaredMagic, 1);
}

DeclaredNotes DeclaredNotes::decode(ByteView notes) {
  if (std::optional<archive::ValueReader> joint = archive::unseal(kJointMagic, notes)) return from_joint_notes(*joint);
  std::optional<archive::ValueReader> reader = archive::unseal(kDeclaredMagic, notes);
  if (!reader) return {.point = Point::kAfterAStep};
  DeclaredNotes result{.point = reader->get<Point>()};
  result.owner_of_listed = reader->get<DeclaredNote::Owner>();
  result.are_shared = reader->get<uint8_t>();
  result.are_written_by_others = reader->get<uint8_t>();
  result.files = read_named<DeclaredNote>(*reader);
  result.lists = read_named<Prefix>(*reader);
  return result;
}

ByteView after_declared_notes(ByteView notes) {
  return notes.subspan(std::min(notes.size(), archive::length_of_block(kDeclaredMagic, notes).value_or(0)));
}

}  // namespace halyard::checkpoint
