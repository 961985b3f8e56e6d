// Members that are threads deal random cuts of a grid to each other, and must get what reading the parts gives.
#include <gmock/gmock.h>

#include <numeric>
#include <thread>

#include "archive/lone_member.h"
#include "archive/unit/dealing_member.h"
#include "base/digest.h"
#include "base/split_mix.h"

namespace halyard::archive {
namespace {

constexpr Cells kGrid{40, 36, 50};

// It has a field with ghost cells, long traces at the cells of a line, and bytes that are held alike.
SavedPart part_for(const CellBox& block, int32_t components, AxisOrder axes) {
  FieldShape shape{HALYARD_FIELD_INT32, components, 3, axes, kGrid, block.low, block.lengths()};
  Section traces{Section::Kind::kCells, 0, shape};
  for (int axis = 0; axis < kAxes; ++axis)
    shape.ghost[axis] = {2, 1}, shape.origin[axis] = 2, shape.extent[axis] = shape.cells[axis] + 3;
  const Section field{Section::Kind::kField, static_cast<uint64_t>(shape.array().count() * shape.cell_bytes()), shape};
  if (const CellBox line = block.overlap({{0, 5, 7}, {kGrid[0], 6, 8}}); line.count() > 0)
    traces.boxes = {line}, traces.bytes = line.count() * shape.cell_bytes() * 700;
  const Section alike{Section::Kind::kAlike, 150'000};
  SavedPart part{
      Layout({{.name = "all", .bytes = field.bytes + traces.bytes + alike.bytes, .marks = {field, traces, alike}}})};
  part.state.resize(part.layout.state_bytes());
  for (size_t at = 0; at < part.state.size(); ++at) {
    const size_t from_end = part.state.size() - at;
    if (from_end <= alike.bytes || block.low[0] % 2 == 0)
      part.state[at] =
          static_cast<std::byte>(from_end <= alike.bytes ? mix(from_end) : mix(at, block.low[1], block.low[2]));
  }
  return part;
}

std::vector<SavedPart> random_cut(uint64_t& seed, int32_t components) {
  const std::vector<CellBox> blocks = random_blocks(seed, kGrid);
  const AxisOrder axes = split_mix(seed) % 2 == 0 ? AxisOrder{0, 1, 2} : AxisOrder{2, 1, 0};
  std::vector<SavedPart> parts;
  parts.reserve(blocks.size());
  for (const CellBox& block : blocks) parts.push_back(part_for(block, components, axes));
  return parts;
}

TEST(Dealer, EachPartIsReadOnceAndEachMemberGetsLittleMoreThanItsOwnCells) {
  for (uint64_t trial = 1; trial <= 16; ++trial) {
    uint64_t seed = trial;
    const int32_t components = trial % 4 == 0 ? 12 : 1;
    const std::vector<SavedPart> parts = random_cut(seed, components);
    std::vector<SavedPart> members = random_cut(seed, components);
    std::vector<Rank> ranks(members.size());
    std::iota(ranks.begin(), ranks.end(), 0);
    Post post(members.size());
    std::atomic<size_t> reads = 0;
    const auto run = [&](size_t self) {
      DealingMember member(post, self);
      Rounds rounds(member, ranks, static_cast<int>(self));
      SavedPart& own = members[self];
      Bytes expected(own.state.size());
      recut_alone(parts, own.layout, expected);
      const auto read = [&](size_t part, UsePart use) {
        return ++reads, use(parts[part].layout, SavedState(parts[part].state)), true;
      };
      GapValues gaps;
      EXPECT_TRUE(recut(rounds, parts.size(), own.layout, own.state, read, gaps, &member));
      EXPECT_TRUE(own.state == expected) << "member " << self << " of trial " << trial;
    };
    std::vector<std::thread> threads;
    size_t wanted = 0;
    for (size_t self = 0; self < members.size(); ++self)
      wanted += members[self].state.size(), threads.emplace_back(run, self);
    for (std::thread& thread : threads) thread.join();
    EXPECT_EQ(reads, parts.size());
    EXPECT_LE(post.bytes, wanted + wanted / 4);
    EXPECT_LE(post.longest_queue, 40U);
    EXPECT_TRUE(std::ranges::all_of(post.queues, [](const auto& each) { return each.second.empty(); }));
  }
}

TEST(Dealer, BlocksThatAreOnlyDealtDifferentlyArriveAsTheyWereSaved) {
  for (uint64_t trial = 1; trial <= 8; ++trial) {
    uint64_t seed = trial;
    const std::vector<SavedPart> parts = random_cut(seed, 1);
    std::vector<Rank> ranks(parts.size());
    std::iota(ranks.begin(), ranks.end(), 0);
    Post post(parts.size());
    const auto run = [&](size_t self) {
      DealingMember member(post, self);
      Rounds rounds(member, ranks, static_cast<int>(self));
      const SavedPart& saved = parts[(self + 1) % parts.size()];
      Bytes state(saved.state.size());
      const auto read = [&](size_t part, UsePart use) {
        return use(parts[part].layout, SavedState(parts[part].state)), true;
      };
      GapValues gaps;
      EXPECT_TRUE(recut(rounds, parts.size(), saved.layout, state, read, gaps, &member));
      EXPECT_TRUE(state == saved.state) << "member " << self << " of trial " << trial;
    };
    std::vector<std::jthread> threads;
    threads.reserve(parts.size());
    for (size_t self = 0; self < parts.size(); ++self) threads.emplace_back(run, self);
  }
}

// The digests of the most pieces take two messages.
TEST(Dealer, EachOfManyPiecesKeepsItsGhostCellsHoweverItIsDealt) {
  constexpr size_t kMembers = 3;
  for (const size_t pieces : {9, 20, 8200}) {
    const auto part_of = [&](size_t member, bool is_dealt_anew) {
      std::vector<Entry> entries;
      Bytes state;
      for (size_t index = 0; index < pieces; ++index) {
        const auto block = static_cast<int64_t>((member + (is_dealt_anew ? index % 3 : 0)) % kMembers);
        FieldShape shape{HALYARD_FIELD_INT32, 1, 3, {0, 1, 2}, {2 * kMembers, 1, 1}, {2 * block, 0, 0}, {2, 1, 1}};
        shape.ghost[0] = {1, 1}, shape.origin[0] = 1, shape.extent = {4, 1, 1};
        entries.push_back({.name = std::to_string(index), .bytes = 16, .marks = {{Section::Kind::kField, 16, shape}}});
        for (size_t at = 0; at < 16; ++at) state.push_back(static_cast<std::byte>(mix(index, block, at)));
      }
      return SavedPart{Layout(entries), state};
    };
    const std::vector<Rank> ranks{0, 1, 2};
    Post post(kMembers);
    const auto run = [&](size_t self) {
      DealingMember member(post, self);
      Rounds rounds(member, ranks, static_cast<int>(self));
      const SavedPart saved = part_of(self, false), wanted = part_of(self, true);
      const auto read = [&](size_t, UsePart use) { return use(saved.layout, SavedState(saved.state)), true; };
      Bytes state(wanted.state.size());
      GapValues gaps;
      EXPECT_TRUE(recut(rounds, kMembers, wanted.layout, state, read, gaps, &member));
      EXPECT_TRUE(state == wanted.state) << "member " << self << ", with " << pieces << " pieces";
    };
    std::vector<std::jthread> threads;
    threads.reserve(kMembers);
    for (size_t self = 0; self < kMembers; ++self) threads.emplace_back(run, self);
  }
}

}  // namespace
}  // namespace halyard::archive
