#include "archive/recut.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "archive/sealed_block.h"
#include "base/digest.h"

namespace halyard::archive {
namespace {

using Kind = Section::Kind;

constexpr const char* kHasFunctions = "some of the state is saved by functions";

std::string_view stem_of(const Entry& entry) {
  const std::string_view name = entry.name;
  if (entry.field) return name.substr(0, name.rfind(" of the block at "));
  // The Python package's names are as in "u: float64[34, 26] F".
  const bool has_shape = name.find(": ") != std::string::npos && (name.ends_with(']') || name.ends_with("] F"));
  const bool is_alike = entry.marks.empty() || entry.marks[0].kind == Kind::kAlike;
  return has_shape && !is_alike ? name.substr(0, name.rfind('[')) : name;
}

std::string quoted(std::string_view name) {
  return name.starts_with("field '") || name.ends_with(" field") ? std::string(name) : fmt::format("'{}'", name);
}

// Visits the cells of one row of a section of cells, with the offset of each. Returns the row's size.
size_t for_each_cell(const Section& section, FunctionRef<void(const Cells&, bool is_in_block, size_t offset)> visit) {
  const auto [inner, middle, outer] = section.shape.axes;
  size_t offset = 0;
  Cells at{};
  for (const CellBox& box : section.boxes)
    for (at[outer] = box.low[outer]; at[outer] < box.high[outer]; ++at[outer])
      for (at[middle] = box.low[middle]; at[middle] < box.high[middle]; ++at[middle])
        for (at[inner] = box.low[inner]; at[inner] < box.high[inner]; ++at[inner], offset += section.shape.cell_bytes())
          visit(at, section.shape.block().overlap({at, {at[0] + 1, at[1] + 1, at[2] + 1}}).count() > 0, offset);
  return offset;
}

size_t row_bytes_of(const Section& section) {
  size_t cells = 0;
  for (const CellBox& box : section.boxes) cells += box.count();
  return cells * section.shape.cell_bytes();
}

std::optional<std::string> obstacle(const Piece& found, const Piece& wanted) {
  const Section& own = *wanted.section;
  // What is held alike is compared anyway, so its mark may come after the save.
  if (own.kind == Kind::kAlike && (!found.section || found.section->kind == Kind::kAlike))
    return found.bytes == wanted.bytes ? std::nullopt : std::optional("has another size");
  if (!found.section) return "was saved with no mark";
  const Section& saved = *found.section;
  const auto form = [](const Section& section) {
    return std::tie(section.kind, section.shape.type, section.shape.components, section.shape.ghost);
  };
  if (saved.shape.grid_cells != own.shape.grid_cells)
    return fmt::format("is of a grid of {} cells, and not {}", fmt::join(saved.shape.grid_cells, "x"),
                       fmt::join(own.shape.grid_cells, "x"));
  if (form(saved) != form(own)) return "has another mark, type or width of ghost cells";
  if (!saved.boxes.empty() && !own.boxes.empty() && saved.bytes / row_bytes_of(saved) != own.bytes / row_bytes_of(own))
    return "has another number of rows";
  return std::nullopt;
}

// One piece of a saved state.
struct SavedPiece {
  SavedState& state;
  const Piece& piece;

  ByteView at(size_t offset, size_t bytes) const { return state.at(piece.offset + offset, bytes); }
  void for_each_window(FunctionRef<void(size_t offset, ByteView)> visit) const {
    for (size_t offset = 0; offset < piece.bytes; offset += SavedState::kWindowBytes)
      visit(offset, at(offset, std::min(SavedState::kWindowBytes, piece.bytes - offset)));
  }
};

// The box is halved along its slowest axis until it lies within a window.
void take_box(const FieldShape& found, SavedPiece saved, const FieldShape& wanted, ByteSpan state, const CellBox& box) {
  PlacedLayout from = found.layout();
  const int64_t begin = from.from(box.low).offset;
  const int64_t end = from.from({box.high[0] - 1, box.high[1] - 1, box.high[2] - 1}).offset + found.cell_bytes();
  for (const auto axis : {found.axes[2], found.axes[1], found.axes[0]}) {
    if (box.length(axis) == 1 || std::cmp_less_equal(end - begin, SavedState::kWindowBytes)) continue;
    CellBox lower = box, upper = box;
    lower.high[axis] = upper.low[axis] = box.low[axis] + box.length(axis) / 2;
    take_box(found, saved, wanted, state, lower);
    return take_box(found, saved, wanted, state, upper);
  }
  from.layout.offset -= begin;
  copy_cells(state.data(), wanted.layout(), saved.at(begin, end - begin).data(), from, box, wanted.cell_bytes(),
             wanted.axes);
}

int64_t take_field(const FieldShape& found, SavedPiece saved, const FieldShape& wanted, ByteSpan state) {
  CellBox given = found.block_and_ghosts();
  for (int axis = 0; axis < kAxes; ++axis) {
    if (const int64_t low = found.block().low[axis]; low > 0) given.low[axis] = low;
    if (const int64_t high = found.block().high[axis]; high < found.grid_cells[axis]) given.high[axis] = high;
  }
  const CellBox box = given.overlap(wanted.block_and_ghosts());
  if (box.count() > 0) take_box(found, saved, wanted, state, box);
  return box.count();
}

// A cell that comes several times gets its values in the order in which they were saved.
int64_t take_cells(const Section& found, SavedPiece saved, const Section& wanted, ByteSpan state) {
  std::multimap<Cells, size_t> offered;
  const size_t saved_row = for_each_cell(found, [&](const Cells& cell, bool is_in_block, size_t offset) {
    if (is_in_block) offered.emplace(cell, offset);
  });
  std::vector<std::pair<size_t, size_t>> moves;
  const size_t row = for_each_cell(wanted, [&](const Cells& cell, bool is_in_block, size_t offset) {
    if (const auto first = offered.lower_bound(cell); is_in_block && first != offered.end() && first->first == cell)
      moves.emplace_back(offered.extract(first).mapped(), offset);
  });
  std::ranges::sort(moves);
  for (size_t start = 0; !moves.empty() && !state.empty(); start += saved_row, state = state.subspan(row))
    for (const auto& [from, to] : moves)
      copy_bytes(saved.at(start + from, wanted.shape.cell_bytes()), state.subspan(to));
  return std::ssize(moves);
}

// Adds to the count of cells that each piece has been given.
void take_from_part(const Layout& found, SavedState& saved, const Layout& wanted, ByteSpan state,
                    std::vector<int64_t>& counts) {
  const std::vector<Piece> held = pieces_in(found), kept = pieces_in(wanted);
  counts.resize(kept.size());
  for (size_t index = 0; index < kept.size(); ++index) {
    const Section& own = kept[index].section.value();
    const SavedPiece from{saved, held.at(index)};
    const ByteSpan to = state.subspan(kept[index].offset, own.bytes);
    if (own.kind == Kind::kAlike)
      from.for_each_window([&](size_t offset, ByteView bytes) { copy_bytes(bytes, to.subspan(offset)); });
    if (own.kind == Kind::kField) counts[index] += take_field(held[index].section.value().shape, from, own.shape, to);
    if (own.kind == Kind::kCells) counts[index] += take_cells(held[index].section.value(), from, own, to);
  }
}

int64_t cells_needed_by(const Section& section) {
  if (section.kind == Kind::kField) return section.shape.block_and_ghosts().count();
  int64_t cells = 0;
  for (const CellBox& box : section.boxes) cells += box.overlap(section.shape.block()).count();
  return cells;
}

// A box around a member's blocks, in fractions of their grids, so that one serves for all its grids.
CellBox reach_of(const std::vector<Piece>& pieces, bool with_ghosts) {
  constexpr int64_t kFar = int64_t{1} << 60;
  CellBox reach{{kFar, kFar, kFar}, {}};
  for (const Piece& piece : pieces) {
    if (!piece.section || piece.section->kind == Kind::kAlike) continue;
    const FieldShape& shape = piece.section->shape;
    const CellBox box = (with_ghosts ? shape.block_and_ghosts() : shape.block()).overlap({{}, shape.grid_cells});
    for (int axis = 0; axis < kAxes; ++axis) {
      const auto fraction = [&](int64_t at) { return static_cast<int64_t>(0x1p52 * at / shape.grid_cells[axis]); };
      reach.low[axis] = std::min(reach.low[axis], fraction(box.low[axis]));
      reach.high[axis] = std::max(reach.high[axis], fraction(box.high[axis]));
    }
  }
  return reach;
}

// What all must know of one part.
struct PartFacts {
  static constexpr size_t kDigests = 16;

  uint64_t is_damaged = 0;
  std::array<uint64_t, kDigests> alike{};  // the pieces take turns in these, so that a difference can be named
  CellBox reach;
};

// Gaps that are not all one value may be state, which the members of another cut would not get. A lone cell shows
// nothing by being like itself, and must be zero. Returns the value, if there are any.
Bytes value_of_gaps(const Piece& piece, const Section& section, SavedPiece saved) {
  const auto cell_bytes = static_cast<size_t>(section.shape.cell_bytes());
  Bytes first;
  size_t cells = 0, like_first = 0;
  for_each_gap(section, [&](size_t offset, size_t bytes) {
    for (size_t at = offset; at < offset + bytes; at += cell_bytes, ++cells) {
      const ByteView cell = saved.at(at, cell_bytes);
      if (first.empty()) first.assign(cell.begin(), cell.end());
      like_first += std::ranges::equal(first, cell);
    }
  });
  if (like_first == cells && (cells != 1 || std::ranges::max(first) == std::byte{0})) return first;
  refuse_checkpoint(fmt::format("cannot be cut anew, since {} holds values {}", quoted(piece.name),
                                section.kind == Kind::kField
                                    ? "beyond its ghost cells; make them ghost cells, or leave them out of its extent"
                                    : "for cells outside the member's block; mark cells by their global indices"));
}

void merge_gap_value(const Piece& piece, ByteView value, Bytes& known) {
  if (known.empty()) known.assign(value.begin(), value.end());
  if (!value.empty() && !std::ranges::equal(value, known))
    refuse_checkpoint(
        fmt::format("cannot be cut anew, since the padding of {} differs between its members", quoted(piece.name)));
}

// Collective. Each member knows `gaps` from the parts that it has looked at, and then from all.
void share_gap_values(Rounds& rounds, const std::vector<Piece>& pieces, GapValues& gaps) {
  const auto encoded = [&] {
    Bytes bytes;
    for (const Bytes& value : gaps) {
      const uint64_t size = value.size();
      for (const ByteView each : {bytes_of(size), ByteView(value)}) std::ranges::copy(each, std::back_inserter(bytes));
    }
    return bytes;
  };
  const auto merge = [&](ByteView bytes) {
    ValueReader reader(bytes);
    for (size_t index = 0; index < pieces.size(); ++index) {
      const std::string value = reader.get_text();
      merge_gap_value(pieces[index], std::as_bytes(std::span(value)), gaps[index]);
    }
  };
  const auto longest = [](const std::vector<size_t>& sizes) { return Bytes(std::ranges::max(sizes)); };
  const size_t room = rounds.run<size_t>([&] { return encoded().size(); }, longest).size();
  Bytes all(rounds.member() == 0 ? room * rounds.members() : 0);
  const auto merge_all = [&] {
    for (size_t at = 0; at < all.size(); at += room) merge(ByteView(all).subspan(at, room));
    return encoded();
  };
  const auto tell = [&](ByteSpan own) { copy_bytes(encoded(), own); };
  merge(rounds.run_on_bytes(room, tell, all, merge_all));
}

PartFacts facts_of(const Layout& layout, SavedState& saved, GapValues& gaps) {
  const std::vector<Piece> pieces = pieces_in(layout);
  PartFacts facts{.reach = reach_of(pieces, false)};
  for (size_t index = 0; const Piece& piece : pieces) {
    const SavedPiece bytes{saved, piece};
    const Kind kind = piece.section ? piece.section->kind : Kind::kAlike;
    uint64_t& sum = facts.alike[index++ % PartFacts::kDigests];
    sum = mix(sum, digest(std::as_bytes(std::span(piece.name))));
    if (kind == Kind::kAlike) bytes.for_each_window([&](size_t, ByteView window) { sum = mix(sum, digest(window)); });
    if (piece.section && kind != Kind::kAlike)
      merge_gap_value(piece, value_of_gaps(piece, *piece.section, bytes), gaps.at(index - 1));
  }
  return facts;
}

void require_alike(const PartFacts& first, const PartFacts& other, size_t member, const std::vector<Piece>& pieces) {
  if (first.alike == other.alike) return;
  std::vector<std::string> names;
  for (size_t index = 0; index < pieces.size(); ++index)
    if (first.alike[index % PartFacts::kDigests] != other.alike[index % PartFacts::kDigests])
      names.push_back(quoted(pieces[index].name));
  refuse_checkpoint(fmt::format("cannot be cut anew, since its members 0 and {} did not hold {} alike", member,
                                names.empty() ? "their entries" : fmt::to_string(fmt::join(names, " or "))));
}

// Collective. Every part is read by one member. Returns those that this member needs, unless any is damaged.
std::optional<std::vector<size_t>> find_needed_parts(Rounds& rounds, size_t parts, const std::vector<Piece>& pieces,
                                                     ReadPart read, GapValues& gaps) {
  const CellBox own = reach_of(pieces, true);
  std::vector<size_t> needed;
  PartFacts first;
  for (size_t start = 0; start < parts; start += rounds.members()) {
    const size_t count = std::min(rounds.members(), parts - start);
    const auto look = [&] {
      PartFacts facts{.is_damaged = 1};
      if (rounds.member() < count)
        read(start + rounds.member(),
             [&](const Layout& found, SavedState saved) { facts = facts_of(found, saved, gaps); });
      return facts;
    };
    const auto compare = [&](const std::vector<PartFacts>& all) {
      if (start == 0) first = all[0];
      Bytes reaches(count * sizeof(CellBox));
      for (size_t index = 0; index < count; ++index) {
        if (all[index].is_damaged) return Bytes();
        require_alike(first, all[index], start + index, pieces);
        copy_bytes(bytes_of(all[index].reach), ByteSpan(reaches).subspan(index * sizeof(CellBox)));
      }
      return reaches;
    };
    const Bytes reaches = rounds.run<PartFacts>(look, compare);
    if (reaches.empty()) return std::nullopt;
    ValueReader reader(reaches);
    for (size_t member = start; member < start + count; ++member)
      if (std::ranges::min(reader.get<CellBox>().overlap(own).lengths()) > 0) needed.push_back(member);
  }
  if (needed.empty()) needed.push_back(rounds.member() % parts);  // for what is held alike
  return needed;
}

}  // namespace

std::vector<Piece> pieces_in(const Layout& layout) {
  std::vector<Piece> pieces;
  for (size_t end = 0; const Entry& entry : layout.entries()) {
    size_t offset = std::exchange(end, end + entry.bytes);
    for (const Section& section : entry.described()) {
      if (section.bytes > end - offset || !section.is_sound()) break;
      pieces.push_back({stem_of(entry), std::exchange(offset, offset + section.bytes), section.bytes, section});
    }
    if (offset < end) pieces.push_back({stem_of(entry), offset, end - offset});
  }
  return pieces;
}

std::optional<std::string> difference(const Cut& found, const Cut& wanted) {
  if (found.members == wanted.members) return difference(found.layout, wanted.layout);
  return fmt::format("was written by a group of {} ranks, and this one has {}", found.members, wanted.members);
}

std::optional<std::string> obstacle_in(const Layout& layout) {
  for (const Entry& entry : layout.entries())
    if (entry.is_of_other_group) return fmt::format("{} is of another group's grid", stem_of(entry));
  if (layout.has_tail()) return kHasFunctions;
  const std::vector<Piece> pieces = pieces_in(layout);
  if (pieces.empty()) return "this member keeps no state";
  for (const Piece& piece : pieces)
    if (!piece.section) return quoted(piece.name) + " is neither a grid's field nor marked as alike at every member";
  return std::nullopt;
}

std::optional<std::string> obstacle_to_recut(const Cut& found, const Cut& wanted) {
  const auto because = [&](std::string_view words) {
    return fmt::format("{}; it cannot be cut anew, since {}", difference(found, wanted).value_or("has other blocks"),
                       words);
  };
  const auto since = [&](const std::string& name, std::string_view words) {
    return because(fmt::format("{} {}", name, words));
  };
  if (const std::optional<std::string> words = obstacle_in(wanted.layout)) return because(*words);
  if (found.layout.has_tail()) return because(kHasFunctions);
  const std::vector<Piece> held = pieces_in(found.layout), kept = pieces_in(wanted.layout);
  for (size_t index = 0; index < std::max(held.size(), kept.size()); ++index) {
    if (index == kept.size()) return since(quoted(held[index].name), "was saved, and is not kept here");
    if (index < held.size() && !held[index].section && held[index].name != kept[index].name)
      return since(quoted(held[index].name), "was saved with no mark");
    if (index == held.size() || held[index].name != kept[index].name)
      return since(quoted(kept[index].name), "was not saved, or not in that turn");
    if (const auto words = obstacle(held[index], kept[index])) return since(quoted(kept[index].name), *words);
  }
  return std::nullopt;
}

void refuse_checkpoint(std::string_view words) {
  fail(HALYARD_MISMATCH,
       "the checkpoint {}; to resume, run the same job with the same numbers of ranks and hosts; to start afresh, give "
       "another directory",
       words);
}

bool recut(Rounds& rounds, size_t parts, const Layout& layout, ByteSpan state, ReadPart read, GapValues& gaps) {
  const std::vector<Piece> pieces = pieces_in(layout);
  gaps.assign(pieces.size(), {});
  const std::optional<std::vector<size_t>> needed = find_needed_parts(rounds, parts, pieces, read, gaps);
  if (!needed) return false;
  share_gap_values(rounds, pieces, gaps);
  const auto take = [&, &members = *needed]() -> uint8_t {
    std::vector<int64_t> counts;
    for (const size_t member : members)
      if (!read(member,
                [&](const Layout& found, SavedState saved) { take_from_part(found, saved, layout, state, counts); }))
        return false;
    for (size_t index = 0; index < pieces.size(); ++index)
      if (counts[index] != cells_needed_by(pieces[index].section.value()))
        refuse_checkpoint(fmt::format("does not hold each cell of {} once", quoted(pieces[index].name)));
    return true;
  };
  const auto count_damaged = [](const std::vector<uint8_t>& are_whole) {
    return Bytes(std::ranges::min(are_whole) == 0);
  };
  return rounds.run<uint8_t>(take, count_damaged).empty();
}

void fill_gaps(const Layout& layout, const GapValues& gaps, ByteSpan state) {
  for (size_t index = 0; const Piece& piece : pieces_in(layout)) {
    const Bytes& value = gaps.at(index++);
    if (value.empty() || !piece.section) continue;
    for_each_gap(*piece.section, [&](size_t offset, size_t bytes) {
      for (size_t at = offset; at < offset + bytes; at += value.size())
        copy_bytes(value, state.subspan(piece.offset + at));
    });
  }
}

void for_each_gap(const Section& section, FunctionRef<void(size_t, size_t)> visit) {
  if (section.kind == Kind::kAlike) return;
  const FieldShape& shape = section.shape;
  if (section.kind == Kind::kCells) {
    const size_t row_bytes = row_bytes_of(section);
    for_each_cell(section, [&](const Cells&, bool is_in_block, size_t offset) {
      for (; !is_in_block && offset < section.bytes; offset += row_bytes) visit(offset, shape.cell_bytes());
    });
    return;
  }
  const auto [inner, middle, outer] = shape.axes;
  const CellBox used = shape.block_and_ghosts();
  const PlacedLayout layout = shape.layout();
  size_t end = 0;  // of the latest row that is used
  Cells at = used.low;
  for (; at[outer] < used.high[outer]; ++at[outer]) {
    for (at[middle] = used.low[middle]; at[middle] < used.high[middle]; ++at[middle]) {
      const auto start = static_cast<size_t>(layout.from(at).offset);
      if (end < start) visit(end, start - end);
      end = start + used.length(inner) * shape.cell_bytes();
    }
  }
  if (end < section.bytes) visit(end, section.bytes - end);
}

}  // namespace halyard::archive
