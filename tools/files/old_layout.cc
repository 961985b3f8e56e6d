#include "files/old_layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "archive/names.h"
#include "base/error.h"
#include "base/text.h"

namespace halyard::files {
namespace {

using archive::Entry;
using archive::Layout;

constexpr std::string_view kBlockEntry = "a grid's block of ";
constexpr std::string_view kTableEntry = "the fields' latest bindings";

struct Piece {
  std::string name;
  ByteView bytes;
};

std::vector<Piece> pieces_of(const OldState& state) {
  constexpr std::string_view kEnd = " bytes), ";
  const std::string text = state.layout + ", ";
  std::vector<Piece> pieces;
  ByteView rest = state.bytes;
  for (size_t start = 0, end = text.find(kEnd); end != std::string::npos; end = text.find(kEnd, end + 1)) {
    const std::string item = text.substr(start, end - start);
    const size_t bracket = item.rfind(" (");
    const std::string digits = bracket == std::string::npos ? "" : item.substr(bracket + 2);
    const uint64_t bytes = archive::number_in(digits, 0);
    if (std::to_string(bytes) != digits || bytes > rest.size()) continue;  // the words were part of a name
    pieces.push_back({item.substr(0, bracket), rest.first(bytes)});
    rest = rest.subspan(bytes);
    start = end + kEnd.size();
  }
  if (!rest.empty())
    fail(HALYARD_MISMATCH, "a file of step {} holds {} bytes, but lists {}", state.step, state.bytes.size(),
         state.layout);
  return pieces;
}

// Format 1 kept a table after each grid's fields. For each field it had the arrays of the last eight steps, and then
// zeros. An array was named by its offset plus one, or by all ones in a state that had any pointer. Returns how many
// steps it has, if the bytes can be such a table.
std::optional<size_t> steps_in_table(ByteView bytes, uint64_t most_offset) {
  std::optional<size_t> steps;
  for (std::array<uint64_t, 8> row{}; bytes.size() >= sizeof row; bytes = bytes.subspan(sizeof row)) {
    copy_bytes(bytes.first(sizeof row), writable_bytes_of(row));
    const size_t named = std::ranges::find(row, 0) - row.begin();
    const auto is_name = [&](uint64_t word) { return word <= most_offset || word == UINT64_MAX; };
    if (named + std::ranges::count(row, 0) != row.size() || !std::ranges::all_of(row, is_name) ||
        steps.value_or(named) != named)
      return std::nullopt;
    steps = named;
  }
  return steps;
}

// Pointers were packed last, so a table lies before its listed place by the size of those that are listed before it.
// The file does not say which they are. Zeros at the listed place may be an empty table or a pointer's data.
size_t find_shift(ByteView state, size_t listed_at, size_t bytes, const std::set<size_t>& shifts, bool doubts_zeros) {
  std::optional<size_t> of_zeros;
  for (const size_t shift : shifts) {
    const auto steps = steps_in_table(state.subspan(listed_at - shift, bytes), shift == 0 ? state.size() : 0);
    if (steps > 0U || (steps && shift == 0 && !doubts_zeros)) return shift;
    if (steps && !of_zeros) of_zeros = shift;
  }
  return of_zeros.value_or(0);
}

// Returns the rest of the state, to which the pieces then refer. In each table's place comes an entry that says where
// it was taken from, which a restore checks against the program's own pointers.
Bytes cut_out_tables(std::vector<Piece>& pieces, ByteView state, bool doubts_zeros) {
  constexpr size_t kMostShifts = 100'000;
  Bytes rest(state.begin(), state.end());
  std::set<size_t> shifts{0};
  for (size_t listed_at = 0; Piece & piece : pieces) {
    const size_t bytes = piece.bytes.size();
    if (piece.name == kTableEntry) {
      const size_t shift = find_shift(state, listed_at, bytes, shifts, doubts_zeros);
      const auto first = rest.begin() + static_cast<ptrdiff_t>(listed_at - shift - (state.size() - rest.size()));
      rest.erase(first, first + static_cast<ptrdiff_t>(bytes));
      piece = {archive::name_of_cut(shift), {}};
      shifts = {shift};
    } else if (!archive::is_name_of_field(piece.name) && shifts.size() < kMostShifts) {
      for (const size_t shift : std::set(shifts)) shifts.insert(shift + bytes);
    }
    listed_at += bytes;
  }
  for (ByteView left = rest; Piece & piece : pieces) {
    piece.bytes = left.first(piece.bytes.size());
    left = left.subspan(piece.bytes.size());
  }
  return rest;
}

// Of a Python tuple such as "(32, 24)" or "(32,)".
std::array<uint64_t, 3> numbers_of_tuple(std::string_view text, uint64_t otherwise) {
  std::array<uint64_t, 3> numbers{otherwise, otherwise, otherwise};
  const std::vector<std::string_view> fields = split(text.substr(0, text.find(')')), ',');
  for (size_t axis = 0; axis < std::min(fields.size(), numbers.size()); ++axis)
    if (!fields[axis].empty()) numbers[axis] = archive::number_in(fields[axis].substr(1), 0);
  return numbers;
}

// In format 1 the Python package ended every name with each grid's block. Returns whether it found any.
bool give_blocks_entries_of_their_own(std::vector<Piece>& pieces) {
  constexpr std::string_view kBlock = " of the block (";
  constexpr std::string_view kAt = ") at (";
  std::set<std::string> blocks;
  for (Piece& piece : pieces) {
    if (piece.name.find(": ") == std::string::npos) continue;
    for (size_t start = 0; (start = piece.name.rfind(kBlock)) != std::string::npos; piece.name.resize(start)) {
      const size_t at = piece.name.find(kAt, start);
      if (at == std::string::npos) break;
      const auto cells = numbers_of_tuple(piece.name.substr(start + kBlock.size() - 1), 1);
      const auto first = numbers_of_tuple(piece.name.substr(at + kAt.size() - 1), 0);
      blocks.insert(fmt::format("{}{} cells at {}", kBlockEntry, fmt::join(cells, "x"), fmt::join(first, ",")));
    }
  }
  for (const std::string& block : blocks) pieces.push_back({block, {}});
  return !blocks.empty();
}

// The Python package names an entry as in "u: float64[34, 26]".
void put_into_levels(const LevelsRule& rule, uint64_t step, std::vector<Piece>& pieces) {
  const size_t count = rule.roles.size();
  std::vector<Piece> levels(count);
  ptrdiff_t place = std::ssize(pieces);
  for (size_t role = 0; role < count; ++role) {
    const std::string& name = rule.roles[role];
    const auto piece =
        std::ranges::find_if(pieces, [&](const Piece& each) { return each.name.starts_with(name + ": "); });
    if (piece == pieces.end())
      fail(HALYARD_INVALID_ARGUMENT, "--levels names '{}', but the state of step {} has no such entry", name, step);
    const size_t index = (step % count + role) % count;
    levels[index] = {fmt::format("{}[{}]{}", rule.name, index, piece->name.substr(name.size())), piece->bytes};
    place = std::min(place, piece - pieces.begin());
    pieces.erase(piece);
  }
  pieces.insert(pieces.begin() + place, levels.begin(), levels.end());
}

}  // namespace

LevelsRule LevelsRule::parse(std::string_view text) {
  const std::vector<std::string_view> sides = split(text, '=');
  const std::vector<std::string_view> roles = split(sides.size() == 2 ? sides[1] : "", ',');
  if (roles.size() < 2 || sides[0].empty())
    fail(HALYARD_BAD_SETTING, "--levels needs a name and two entries or more, as in u=u,new, and not '{}'", text);
  return {std::string(sides[0]), {roles.begin(), roles.end()}};
}

std::string_view without_blocks(std::string_view layout) {
  return layout.substr(0, layout.find(fmt::format(", {}", kBlockEntry)));
}

Bytes part_from(const OldState& state, std::span<const LevelsRule> rules, bool is_repeat) {
  std::vector<Piece> pieces = pieces_of(state);
  Bytes without_tables;
  if (state.format == 1) without_tables = cut_out_tables(pieces, state.bytes, is_repeat);
  // These were the library's and the Python package's own, which they no longer keep.
  std::erase_if(pieces, [](const Piece& piece) {
    return piece.name == kTableEntry || piece.name == "the entries' and fields' places";
  });
  const bool is_exact = state.lists_blocks || (state.format == 1 && give_blocks_entries_of_their_own(pieces));
  if (is_exact) std::erase_if(pieces, [](const Piece& piece) { return piece.name == archive::name_of_cut(0); });
  for (const LevelsRule& rule : rules) put_into_levels(rule, state.step, pieces);

  std::vector<Entry> entries;
  entries.reserve(pieces.size());
  for (const Piece& piece : pieces) entries.push_back({piece.name, piece.bytes.size()});
  const Layout layout(std::move(entries), is_exact ? Layout::Order::kAsPacked : Layout::Order::kAsAdded);
  Bytes part(layout.preamble().begin(), layout.preamble().end());
  part.reserve(layout.part_bytes());
  for (const Piece& piece : pieces) part.insert(part.end(), piece.bytes.begin(), piece.bytes.end());
  return part;
}

}  // namespace halyard::files
