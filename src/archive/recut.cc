#include "archive/recut.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "archive/recut_dealer.h"
#include "archive/recut_ghosts.h"
#include "archive/sealed_block.h"
#include "base/digest.h"

namespace halyard::archive {
namespace {

using Kind = Section::Kind;

constexpr const char* kHasFunctions = "some of the state is saved by functions";
constexpr const char* kHasOtherRows = "has another number of rows";

std::string_view stem_of(const Entry& entry) {
  const std::string_view name = entry.name;
  if (entry.field) return name.substr(0, name.rfind(" of the block at "));
  // The Python package's names are as in "u: float64[34, 26] F".
  const bool has_shape = name.find(": ") != std::string::npos && (name.ends_with(']') || name.ends_with("] F"));
  const bool is_alike = entry.marks.empty() || entry.marks[0].kind == Kind::kAlike;
  return has_shape && !is_alike ? name.substr(0, name.rfind('[')) : name;
}

void add_pieces(const Entry& entry, size_t offset, std::vector<Piece>& pieces) {
  const size_t end = offset + entry.bytes;
  for (const Section& section : entry.described()) {
    if (section.bytes > end - offset || !section.is_sound()) break;
    pieces.push_back({stem_of(entry), std::exchange(offset, offset + section.bytes), section.bytes, section});
  }
  if (offset < end) pieces.push_back({stem_of(entry), offset, end - offset});
}

std::string quoted(std::string_view name) {
  return name.starts_with("field '") || name.ends_with(" field") ? std::string(name) : fmt::format("'{}'", name);
}

std::optional<std::string> obstacle(const Piece& found, const Piece& wanted) {
  const Section& own = *wanted.section;
  // What is held alike is compared anyway, so its mark may come after the save.
  if (own.kind == Kind::kAlike && (!found.section || found.section->kind == Kind::kAlike))
    return found.bytes == wanted.bytes ? std::nullopt : std::optional("has another size");
  if (!found.section) return "was saved with no mark";
  const Section& saved = *found.section;
  const auto form = [](const Section& section) {
    return std::tuple(section.is_of_groups() ? Kind::kFirstGroupsField : section.kind, section.shape.type,
                      section.shape.components, section.shape.ghost);
  };
  if (saved.shape.grid_cells != own.shape.grid_cells)
    return fmt::format("is of a grid of {} cells, and not {}", fmt::join(saved.shape.grid_cells, "x"),
                       fmt::join(own.shape.grid_cells, "x"));
  if (form(saved) != form(own)) return "has another mark, type or width of ghost cells";
  if (have_other_rows(saved, own)) return kHasOtherRows;
  return std::nullopt;
}

std::string difference_in_names(const std::vector<Piece>& held, const std::vector<Piece>& kept) {
  const auto first_of_only = [](const std::vector<Piece>& one, const std::vector<Piece>& other) {
    return std::ranges::find_if(one, [&](const Piece& each) {
      return std::ranges::count(one, each.name, &Piece::name) > std::ranges::count(other, each.name, &Piece::name);
    });
  };
  const auto old = first_of_only(held, kept), added = first_of_only(kept, held);
  if (added == kept.end())
    return old == held.end() ? "entries of one name have been added in another order"
                             : quoted(old->name) + " was saved, and is not kept here";
  if (old != held.end() && !old->section) return quoted(old->name) + " was saved with no mark";
  return quoted(added->name) + " was not saved";
}

int64_t cells_needed_by(const Section& section) {
  if (section.is_array()) return section.shape.block_and_ghosts().count();
  int64_t cells = 0;
  for (const CellBox& box : section.boxes) cells += box.overlap(section.shape.block()).count();
  return cells;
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
                                section.is_array()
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
  const std::vector<Piece> pieces = pieces_by_name(layout);
  PartFacts facts{.reach = reach_of(pieces, Reach::kGiven)};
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

// A field that every group holds alike, as far as one member has seen it. The sums do not depend on the cuts.
struct GroupSums {
  uint64_t of_first = 0;
  uint64_t of_others = 0;
  uint64_t cells_of_others = 0;

  void add(const Section& section, SavedPiece saved) {
    const FieldShape& shape = section.shape;
    const PlacedLayout layout = shape.layout();
    const auto [inner, middle, outer] = shape.axes;
    const CellBox block = shape.block();
    uint64_t sum = 0;
    Cells at{};
    for (at[outer] = block.low[outer]; at[outer] < block.high[outer]; ++at[outer])
      for (at[middle] = block.low[middle]; at[middle] < block.high[middle]; ++at[middle])
        for (at[inner] = block.low[inner]; at[inner] < block.high[inner]; ++at[inner])
          sum += mix(at[0], at[1], at[2], digest(saved.at(layout.from(at).offset, shape.cell_bytes())));
    (section.kind == Kind::kFirstGroupsField ? of_first : of_others) += sum;
    if (section.kind == Kind::kOtherGroupsField) cells_of_others += block.count();
  }
};

// One member's part in a recut.
class Recutter {
 public:
  Recutter(Rounds& rounds, size_t parts, const Layout& layout, ByteSpan state, ReadPart read, GapValues& gaps)
      : rounds_(rounds),
        parts_(parts),
        layout_(layout),
        pieces_(pieces_by_name(layout)),
        target_{pieces_, state},
        read_(read),
        gaps_(gaps) {
    gaps_.assign(pieces_.size(), {});
  }

  // Collective. Every part is read by one member, which passes its cells on if there is a `dealer`. Returns whether
  // all are whole.
  bool survey(Dealer* dealer) {
    for (size_t start = 0; start < parts_; start += rounds_.members()) {
      std::optional<OpenPart> part;
      const std::vector<CellBox> reaches = look_at_parts(start, part);
      if (reaches.empty()) return false;
      if (start == 0) require_form_of_first_part();
      std::vector<size_t> readers;
      for (size_t reader = 0; reader < reaches.size(); ++reader) {
        const bool is_needed = are_touching(reaches[reader], own_reach_);
        if (is_needed) needed_.push_back(start + reader);
        if (is_needed || start + reader == rounds_.member() % parts_) readers.push_back(reader);
      }
      if (dealer) rounds_.run([&] { dealer->deal(part ? &*part : nullptr, readers, target_); }, [] { return Bytes(); });
    }
    if (needed_.empty()) needed_.push_back(rounds_.member() % parts_);  // for what is held alike
    share_gap_values(rounds_, pieces_, gaps_);
    require_groups_alike();
    ghosts_.share(rounds_);
    return true;
  }

  // Collective. Returns whether the parts were still whole.
  bool finish(bool reads_parts) {
    const auto take_part = [&](const Layout& found, SavedState saved) {
      for (size_t index = 0; const Piece& piece : pieces_by_name(found)) target_.take(index++, piece, saved);
    };
    const auto take = [&]() -> uint8_t {
      for (const size_t part : needed_)
        if (reads_parts && !read_(part, take_part)) return false;
      for (size_t index = 0; index < pieces_.size(); ++index) require_whole(index);
      ghosts_.fill_unused(target_.state());
      return true;
    };
    const auto count_damaged = [](const std::vector<uint8_t>& are_whole) {
      return Bytes(std::ranges::min(are_whole) == 0);
    };
    return rounds_.run<uint8_t>(take, count_damaged).empty();
  }

  const std::vector<Piece>& pieces() const { return pieces_; }

 private:
  // Collective. A member that reads no part is dealt cells all the same. Each part fits its reader, so once every
  // member fits the first part, every part fits every member, but for its rows.
  void require_form_of_first_part() {
    const auto describe = [&] { return Bytes(first_form_.preamble().begin(), first_form_.preamble().end()); };
    const Bytes preamble = rounds_.run([] {}, describe);
    const auto compare = [&] {
      const Layout found = Layout::parse(preamble).value();
      if (const auto words = obstacle_to_recut({found, parts_}, {layout_, rounds_.members()}))
        refuse_checkpoint(*words);
    };
    rounds_.run(compare, [] { return Bytes(); });
  }

  void require_whole(size_t index) const {
    const Piece& piece = pieces_[index];
    if (target_.has_met_other_rows(index))
      refuse_checkpoint(fmt::format("cannot be cut anew, since {} {}", quoted(piece.name), kHasOtherRows));
    if (target_.cells_taken(index) != cells_needed_by(piece.section.value()))
      refuse_checkpoint(fmt::format("does not hold each cell of {} once", quoted(piece.name)));
  }

  // Collective. The members read one part each, from `start` on. Returns their reaches, unless any is damaged.
  std::vector<CellBox> look_at_parts(size_t start, std::optional<OpenPart>& part) {
    const size_t count = std::min(rounds_.members(), parts_ - start);
    const auto look = [&] {
      PartFacts facts{.is_damaged = 1};
      const auto use = [&](const Layout& found, SavedState saved) {
        facts = facts_of(found, saved, gaps_);
        for (size_t index = 0; const Piece& piece : pieces_by_name(found)) {
          if (piece.section && piece.section->is_of_groups()) sums_.at(index).add(*piece.section, {saved, piece});
          ghosts_.look(index++, {saved, piece});
        }
        if (start + rounds_.member() == 0) first_form_ = Layout(found.entries());
        part = {start + rounds_.member(), &found, std::move(saved)};
      };
      if (rounds_.member() < count) read_(start + rounds_.member(), use);
      return facts;
    };
    const auto compare = [&](const std::vector<PartFacts>& all) {
      if (start == 0) first_ = all[0];
      Bytes reaches(count * sizeof(CellBox));
      for (size_t index = 0; index < count; ++index) {
        if (all[index].is_damaged) return Bytes();
        require_alike(first_, all[index], start + index, pieces_);
        copy_bytes(bytes_of(all[index].reach), ByteSpan(reaches).subspan(index * sizeof(CellBox)));
      }
      return reaches;
    };
    return boxes_in(rounds_.run<PartFacts>(look, compare));
  }

  // Collective.
  void require_groups_alike() {
    if (std::ranges::none_of(pieces_, [](const Piece& each) { return each.section.value().is_of_groups(); })) return;
    std::vector<GroupSums> all(rounds_.member() == 0 ? sums_.size() * rounds_.members() : 0);
    const auto compare = [&] {
      for (size_t index = 0; index < pieces_.size(); ++index) {
        GroupSums sums;
        for (size_t at = index; at < all.size(); at += pieces_.size()) {
          sums.of_first += all[at].of_first, sums.of_others += all[at].of_others;
          sums.cells_of_others += all[at].cells_of_others;
        }
        if (sums.cells_of_others == 0) continue;
        const uint64_t groups =
            sums.cells_of_others / CellBox{{}, pieces_[index].section.value().shape.grid_cells}.count();
        if (sums.of_others != groups * sums.of_first)
          refuse_checkpoint(
              fmt::format("cannot be cut anew, since its groups did not hold {} alike", quoted(pieces_[index].name)));
      }
      return Bytes();
    };
    const ByteView own = std::as_bytes(std::span(sums_));
    rounds_.run_on_bytes(
        own.size(), [&](ByteSpan to) { copy_bytes(own, to); }, std::as_writable_bytes(std::span(all)), compare);
  }

  Rounds& rounds_;
  const size_t parts_;
  const Layout& layout_;
  const std::vector<Piece> pieces_;
  const CellBox own_reach_ = reach_of(pieces_, Reach::kWanted);
  RecutTarget target_;
  const ReadPart read_;
  GapValues& gaps_;
  PartFacts first_;  // these two are of the first part, at member 0
  Layout first_form_;
  GhostSurvey ghosts_{pieces_};
  std::vector<GroupSums> sums_{pieces_.size()};
  std::vector<size_t> needed_;  // the parts that touch this member's blocks
};

}  // namespace

std::vector<Piece> pieces_in(const Layout& layout) {
  std::vector<Piece> pieces;
  for (size_t offset = 0; const Entry& entry : layout.entries())
    add_pieces(entry, std::exchange(offset, offset + entry.bytes), pieces);
  return pieces;
}

// Entries that share a name keep their turns. If fields do, all fields keep theirs, since those may be all that tells
// one grid from another.
std::vector<Piece> pieces_by_name(const Layout& layout) {
  std::map<std::string_view, size_t> uses;
  for (const Entry& entry : layout.entries()) ++uses[stem_of(entry)];
  const auto shares_name = [&](const Entry& entry) { return uses.at(stem_of(entry)) > 1; };
  const bool do_fields_share =
      std::ranges::any_of(layout.entries(), [&](const Entry& entry) { return entry.field && shares_name(entry); });
  std::multimap<std::string_view, std::pair<const Entry*, size_t>> sorted;
  for (size_t offset = 0; const Entry& entry : layout.entries()) {
    const bool keeps_turn = shares_name(entry) || (entry.field && do_fields_share);
    sorted.emplace(keeps_turn ? "" : stem_of(entry), std::pair(&entry, std::exchange(offset, offset + entry.bytes)));
  }
  std::vector<Piece> pieces;
  for (const auto& [name, place] : sorted) add_pieces(*place.first, place.second, pieces);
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
  if (const std::optional<std::string> words = obstacle_in(wanted.layout)) return because(*words);
  if (found.layout.has_tail()) return because(kHasFunctions);
  const std::vector<Piece> held = pieces_by_name(found.layout), kept = pieces_by_name(wanted.layout);
  if (!std::ranges::equal(held, kept, {}, &Piece::name, &Piece::name))
    return because(difference_in_names(pieces_in(found.layout), pieces_in(wanted.layout)));
  std::multimap<size_t, std::string> obstacles;  // the first in the program's own order is named
  for (size_t index = 0; index < kept.size(); ++index)
    if (const auto words = obstacle(held[index], kept[index]))
      obstacles.emplace(kept[index].offset, fmt::format("{} {}", quoted(kept[index].name), *words));
  return obstacles.empty() ? std::nullopt : std::optional(because(obstacles.begin()->second));
}

void refuse_checkpoint(std::string_view words) {
  fail(HALYARD_MISMATCH,
       "the checkpoint {}; to resume, run the same job with the same numbers of ranks and hosts; to start afresh, give "
       "another directory",
       words);
}

bool recut(Rounds& rounds, size_t parts, const Layout& layout, ByteSpan state, ReadPart read, GapValues& gaps,
           Courier* courier) {
  Recutter recutter(rounds, parts, layout, state, read, gaps);
  std::optional<Dealer> dealer;
  if (courier) dealer.emplace(rounds, *courier, parts, recutter.pieces());
  return recutter.survey(dealer ? &*dealer : nullptr) && recutter.finish(!dealer);
}

void fill_gaps(const Layout& layout, const GapValues& gaps, ByteSpan state) {
  for (size_t index = 0; const Piece& piece : pieces_by_name(layout)) {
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
