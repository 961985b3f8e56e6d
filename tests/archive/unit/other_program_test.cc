// One random program saves, and another resumes on other blocks. Each member adds the entries in its own order, and
// lays them out in its own way. Every byte must be a calm run's, or every member must refuse.
#include <fmt/format.h>

#include <numeric>
#include <thread>

#include "archive/lone_member.h"
#include "archive/unit/dealing_member.h"
#include "base/digest.h"

namespace halyard::archive {
namespace {

struct Variable {
  enum class Use : uint8_t { kExchanged, kStaggered, kOwnCellsOnly, kTraces, kAlike, kUnmarked };

  std::string name;
  Use use{};
  int32_t type = HALYARD_FIELD_INT32;
  int32_t components = 1;
  int64_t ghost = 1;
  uint64_t rows = 3;  // or bytes
  Cells grid{9, 8, 7};
  std::vector<Cells> receivers{};
};
using Program = std::vector<Variable>;
using Use = Variable::Use;

Program random_program(uint64_t& seed) {
  Program program(2 + split_mix(seed) % 5);
  for (size_t index = 0; Variable & each : program) {
    each = {fmt::format("v{}", index++), static_cast<Use>(split_mix(seed) % 5)};
    each.components += split_mix(seed) % 4 == 0;
    each.ghost = static_cast<int64_t>(split_mix(seed) % 3);
    for (uint64_t left = 1 + split_mix(seed) % 3; left > 0; --left)
      each.receivers.push_back({static_cast<int64_t>(left * 2), static_cast<int64_t>(split_mix(seed) % 8), 3});
  }
  return program;
}

CellBox box_of(const Cells& cell) { return {cell, {cell[0] + 1, cell[1] + 1, cell[2] + 1}}; }

// The programs differ afterwards, at a member that has some of the variable's receivers.
void change(Program& program, uint64_t seed) {
  const auto one = program.begin() + static_cast<ptrdiff_t>(split_mix(seed) % program.size());
  const bool is_array = one->use <= Use::kOwnCellsOnly, has_cells = one->use != Use::kAlike;
  const uint64_t how = split_mix(seed) % 12;
  if (how == 0) return void(program.erase(one));
  if (how == 1) return program.push_back({"more", Use::kAlike});
  if (how == 2) return void(one->use = Use::kUnmarked);
  if (how == 3) return void(one->use = is_array ? Use::kTraces : Use::kExchanged);
  if (how == 4 && has_cells) return void(one->type = HALYARD_FIELD_FLOAT);
  if (how == 5 && has_cells) return void(++one->components);
  if (how == 6 && has_cells) return void(++one->grid[1]);
  if (how >= 7 && how <= 10 && is_array) return void(++one->ghost);
  if (how >= 7 && how <= 10) return void(one->rows = how % 2 == 0 ? 2 : 40);
  one->name += "'";
}

void fill_cell(ByteSpan bytes, const Variable& variable, const Cells& cell, uint64_t row) {
  const uint64_t key = mix(digest(std::as_bytes(std::span(variable.name))), row, mix(cell[0], cell[1], cell[2]));
  for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = static_cast<std::byte>(mix(key, at) | 1);
}

Section add_array(const Variable& variable, FieldShape shape, uint64_t& seed, Bytes& bytes) {
  for (int axis = 0; axis < kAxes; ++axis) {
    shape.ghost[axis] = {variable.ghost, variable.ghost};
    shape.origin[axis] = variable.ghost + static_cast<int64_t>(split_mix(seed) % 2);
    shape.extent[axis] = shape.origin[axis] + shape.cells[axis] + variable.ghost;
  }
  bytes.resize(shape.array().count() * shape.cell_bytes());
  CellBox used = variable.use == Use::kExchanged ? shape.block_and_ghosts() : shape.block();
  if (variable.use == Use::kStaggered) used.low[0] = std::max<int64_t>(used.low[0] - variable.ghost, 0);
  Cells at{};
  for (at[0] = used.low[0]; at[0] < used.high[0]; ++at[0])
    for (at[1] = used.low[1]; at[1] < used.high[1]; ++at[1])
      for (at[2] = used.low[2]; at[2] < used.high[2]; ++at[2])
        fill_cell(ByteSpan(bytes).subspan(shape.layout().from(at).offset, shape.cell_bytes()), variable, at, 0);
  return {Section::Kind::kField, bytes.size(), shape};
}

Section add_traces(const Variable& variable, const FieldShape& shape, Bytes& bytes) {
  Section section{Section::Kind::kCells, 0, shape};
  for (const Cells& cell : variable.receivers)
    if (shape.block().overlap(box_of(cell)).count() > 0) section.boxes.push_back(box_of(cell));
  for (uint64_t row = 0; row < variable.rows; ++row)
    for (const CellBox& box : section.boxes) {
      bytes.resize(bytes.size() + shape.cell_bytes());
      fill_cell(ByteSpan(bytes).last(shape.cell_bytes()), variable, box.low, row);
    }
  section.bytes = bytes.size();
  return section;
}

// As a calm run has it.
SavedPart state_of(Program program, const CellBox& block, uint64_t& seed) {
  for (size_t left = program.size(); left > 1; --left) std::swap(program[left - 1], program[split_mix(seed) % left]);
  std::vector<Entry> entries;
  Bytes state;
  for (const Variable& each : program) {
    const AxisOrder axes = split_mix(seed) % 2 == 0 ? AxisOrder{0, 1, 2} : AxisOrder{2, 1, 0};
    const FieldShape shape{each.type, each.components, 3, axes, each.grid, block.low, block.lengths()};
    Bytes bytes(each.use >= Use::kAlike ? each.rows : 0);
    fill_cell(bytes, each, {}, 0);
    Entry& entry = entries.emplace_back(Entry{.name = each.name});
    if (each.use <= Use::kOwnCellsOnly) entry.marks = {add_array(each, shape, seed, bytes)};
    if (each.use == Use::kTraces) entry.marks = {add_traces(each, shape, bytes)};
    if (each.use == Use::kAlike) entry.marks = {{Section::Kind::kAlike, bytes.size()}};
    entry.bytes = bytes.size();
    state.insert(state.end(), bytes.begin(), bytes.end());
  }
  return {Layout(entries), state};
}

// Returns how many members have refused.
size_t resume(const std::vector<SavedPart>& parts, const std::vector<SavedPart>& calm, bool deals, uint64_t trial) {
  std::vector<Rank> ranks(calm.size());
  std::iota(ranks.begin(), ranks.end(), 0);
  Post post(calm.size());
  std::atomic<size_t> refusals = 0;
  const auto run = [&](size_t self) {
    DealingMember member(post, self);
    Rounds rounds(member, ranks, static_cast<int>(self));
    const Layout& layout = calm[self].layout;
    const auto read = [&](size_t part, UsePart use) {
      if (const auto words = obstacle_to_recut({parts[part].layout, parts.size()}, {layout, calm.size()}))
        refuse_checkpoint(*words);
      return use(parts[part].layout, SavedState(parts[part].state)), true;
    };
    Bytes state(layout.state_bytes(), std::byte{0xee});
    for (const Piece& piece : pieces_in(layout))  // as the set-up has left the padding
      if (piece.section)
        for_each_gap(*piece.section, [&](size_t offset, size_t bytes) {
          std::ranges::fill(ByteSpan(state).subspan(piece.offset + offset, bytes), std::byte{0});
        });
    try {
      GapValues gaps;
      EXPECT_TRUE(recut(rounds, parts.size(), layout, state, read, gaps, deals ? &member : nullptr));
      fill_gaps(layout, gaps, state);
      EXPECT_TRUE(state == calm[self].state) << "member " << self << " of trial " << trial;
    } catch (const Error& error) {
      EXPECT_EQ(error.status(), HALYARD_MISMATCH);
      ++refusals;
    }
  };
  std::vector<std::thread> threads;
  threads.reserve(calm.size());
  for (size_t self = 0; self < calm.size(); ++self) threads.emplace_back(run, self);
  for (std::thread& thread : threads) thread.join();
  return refusals;
}

bool has_receivers_of_all(const Program& program, const CellBox& block) {
  return std::ranges::all_of(program, [&](const Variable& each) {
    return each.use != Use::kTraces ||
           std::ranges::any_of(each.receivers, [&](const Cells& at) { return block.overlap(box_of(at)).count() > 0; });
  });
}

// Only a cut across an axis shows what the ghost cells on that axis are for.
bool shows_unused_ghosts(const Program& program, const std::vector<CellBox>& before,
                         const std::vector<CellBox>& after) {
  const auto is_cut = [](const std::vector<CellBox>& blocks, int axis) {
    return std::ranges::any_of(blocks, [=](const CellBox& block) { return block.low[axis] > 0; });
  };
  const auto has_any = [](const Variable& each) {
    return each.use == Use::kStaggered || each.use == Use::kOwnCellsOnly;
  };
  for (int axis = 0; axis < kAxes; ++axis)
    if (is_cut(after, axis) && !is_cut(before, axis) && std::ranges::any_of(program, has_any)) return false;
  return true;
}

TEST(OtherProgram, EveryByteIsACalmRunsOrEveryMemberRefuses) {
  enum class Changed : uint8_t { kNone, kAll, kOneMember };
  for (uint64_t trial = 1; trial <= 600; ++trial) {
    uint64_t seed = trial;
    const Program old = random_program(seed);
    Program changed = old;
    change(changed, split_mix(seed));
    const std::vector<CellBox> after = random_blocks(seed, old[0].grid);
    std::vector<CellBox> before = random_blocks(seed, old[0].grid);
    while (!shows_unused_ghosts(old, before, after)) before = random_blocks(seed, old[0].grid);
    const auto who = static_cast<Changed>(trial % 3);
    const size_t odd_one = after.size() - 1 - split_mix(seed) % 2 % after.size();
    std::vector<SavedPart> parts, calm;
    for (const CellBox& block : before) parts.push_back(state_of(old, block, seed));
    for (const CellBox& block : after) {
      const bool differs = who == Changed::kAll || (who == Changed::kOneMember && calm.size() == odd_one);
      calm.push_back(state_of(differs ? changed : old, block, seed));
    }
    const size_t refusals = resume(parts, calm, trial % 2 == 0, trial);
    const bool may_go_unseen = who == Changed::kOneMember && !has_receivers_of_all(old, after[odd_one]);
    if (!may_go_unseen || refusals != 0) {
      EXPECT_EQ(refusals, who == Changed::kNone ? 0 : calm.size()) << "trial " << trial;
    }
  }
}

}  // namespace
}  // namespace halyard::archive
