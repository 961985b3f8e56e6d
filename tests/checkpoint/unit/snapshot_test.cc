#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <random>

#include "base/error.h"
#include "checkpoint/state/snapshots.h"
#include "halyard/grid.h"

namespace halyard::checkpoint {
namespace {

// A field whose rows have a gap between them, and a tracked array behind it.
template <typename Real>
struct State {
  static constexpr size_t kGap = 3;

  explicit State(Cells extent) : row(extent[2]), field(extent[0] * extent[1] * (row + kGap), -1) {
    std::vector<ByteSpan> rows;
    for (size_t at = 0; at < field.size(); at += row + kGap)
      rows.push_back(std::as_writable_bytes(std::span(field).subspan(at, row)));
    const int32_t type = sizeof(Real) == 4 ? HALYARD_FIELD_FLOAT : HALYARD_FIELD_DOUBLE;
    memory.add("field", rows, archive::FieldShape{.type = type, .axes = {2, 1, 0}, .extent = extent});
    memory.add("rest", {rest});
    memory.track("rest");
    layout = archive::Layout(memory.entries());
  }

  void fill(auto value_at) {
    for (size_t at = 0; at < field.size(); ++at)
      if (at % (row + kGap) < row) field[at] = value_at(at);
  }
  void fill_with_wave(double phase) {
    fill([&](size_t at) { return static_cast<Real>(std::sin(phase + 1e-4 * at)); });
    field[1] = -0.0, field[2] = NAN, field[3] = INFINITY, field[4] = std::numeric_limits<Real>::denorm_min();
  }
  void fill_with_noise() {
    std::mt19937_64 random(1);
    fill([&](size_t) { return std::bit_cast<std::array<Real, 8 / sizeof(Real)>>(random())[0]; });
  }

  // Returns the share of the state's bytes that the copy takes.
  double copy_and_compare(Snapshot& snapshot, bool may_compress) {
    const bool is_compressed = snapshot.copy(memory, may_compress, [] {});
    EXPECT_EQ(is_compressed, snapshot.part().size() < layout.part_bytes());
    const std::vector<Real> field_before = field;
    const Bytes rest_before = rest;
    fill([](size_t) { return Real{7}; });
    std::ranges::fill(rest, std::byte{7});
    memory.copy_from(snapshot.state(), [] {});
    EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(field)), std::as_bytes(std::span(field_before))));
    EXPECT_TRUE(rest == rest_before);
    return 1.0 * snapshot.state().size() / layout.state_bytes();
  }

  size_t row;
  std::vector<Real> field;
  Bytes rest = Bytes(70'001, std::byte{1});
  KeptMemory memory;
  archive::Layout layout;
  std::atomic<int> unready = 0;
};

template <typename Real>
double share_of_wave(Cells extent) {
  State<Real> state(extent);
  state.fill_with_wave(0);
  Snapshot snapshot(state.layout, state.unready);
  return state.copy_and_compare(snapshot, true);
}

TEST(Snapshot, CompressesAWaveOfAnyShapeExactly) {
  for (const Cells extent : {Cells{40, 33, 35}, {17, 101, 203}, {1, 90, 1001}, {3, 30, 777}}) {
    EXPECT_LT(share_of_wave<float>(extent), 0.7);
    EXPECT_LT(share_of_wave<double>(extent), 0.9);
  }
}

TEST(Snapshot, LeavesASmallFieldAsItIs) {
  EXPECT_EQ(share_of_wave<float>({20, 5, 5}), 1);
  EXPECT_EQ(share_of_wave<float>({1, 1, 100'000}), 1);
}

TEST(Snapshot, KeepsTrackedMemoryWhicheverFormTheCopyBeforeHad) {
  State<float> state({40, 33, 35});
  Snapshot snapshot(state.layout, state.unready);
  std::mt19937 random(1);
  for (int round = 0; round < 60; ++round) {
    const bool is_wave = random() % 2 == 0, may_compress = random() % 3 != 0;
    is_wave ? state.fill_with_wave(round) : state.fill_with_noise();
    state.rest[round] = std::byte(round);
    state.memory.note_change({&state.rest[round], 1});
    EXPECT_EQ(state.copy_and_compare(snapshot, may_compress) < 1, is_wave && may_compress);
  }
}

TEST(Snapshot, AFieldThatDoesNotChangeComesToKeepItsPlaceEvenAfterARestart) {
  State<float> waves({40, 33, 35}), model({40, 33, 35});
  model.fill_with_wave(0.5);
  const auto keep_both = [&] {
    KeptMemory memory;
    for (State<float>* each : {&waves, &model})
      memory.add("field", {std::as_writable_bytes(std::span(each->field))},
                 archive::FieldShape{.type = HALYARD_FIELD_FLOAT, .axes = {2, 1, 0}, .extent = {40, 33, 38}});
    return memory;
  };
  KeptMemory memory = keep_both();
  const archive::Layout layout(memory.entries());
  Snapshot snapshot(layout, waves.unready);
  const auto save = [&](double phase) {
    waves.fill_with_wave(phase);
    EXPECT_TRUE(snapshot.copy(memory, true, [] {}));
    return Bytes(snapshot.state().begin(), snapshot.state().end());
  };
  save(1), save(2);
  const Bytes third = save(3);
  const std::vector<float> before = model.field;
  model.fill_with_noise();
  memory = keep_both();
  memory.copy_from(third, [] {});
  EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(model.field)), std::as_bytes(std::span(before))));
  for (const double phase : {4, 5})
    EXPECT_GT(std::ranges::mismatch(third, save(phase)).in1 - third.begin(), std::ssize(third) / 3);
}

TEST(Snapshot, CompressesWhatIsMarkedAsAFieldUnlessItIsTrackedWhateverARestartSays) {
  enum class Said { kNothing, kMarked, kMarkedOtherwise, kTracked };
  State<float> state({40, 33, 35});
  const ByteSpan bytes = std::as_writable_bytes(std::span(state.field));
  const auto keep = [&](Said said) {
    KeptMemory memory;
    memory.add("rest", {state.rest});
    memory.add("u", {bytes});
    const Cells extent = said == Said::kMarkedOtherwise ? Cells{33, 40, 38} : Cells{40, 33, 38};
    const archive::FieldShape shape{.type = HALYARD_FIELD_FLOAT, .axes = {2, 1, 0}, .extent = extent};
    if (said != Said::kNothing) memory.mark("u", {archive::Section::Kind::kField, bytes.size(), shape});
    if (said == Said::kTracked) memory.track("u");
    return memory;
  };
  const std::array all{Said::kNothing, Said::kMarked, Said::kMarkedOtherwise, Said::kTracked};
  for (const Said before : all) {
    state.fill_with_wave(0);
    const Bytes expected(bytes.begin(), bytes.end());
    KeptMemory memory = keep(before);
    const archive::Layout layout(memory.entries());
    Snapshot snapshot(layout, state.unready);
    EXPECT_EQ(snapshot.copy(memory, true, [] {}), before == Said::kMarked || before == Said::kMarkedOtherwise);
    for (const Said after : all) {
      state.fill_with_noise();
      KeptMemory restarted = keep(after);
      const archive::Layout its_layout(restarted.entries());
      restarted.copy_from(snapshot.state(), archive::Layout::parse(snapshot.part()).value(), [] {});
      EXPECT_TRUE(std::ranges::equal(bytes, expected));

      Snapshot next(its_layout, state.unready);
      if (!next.copy(restarted, true, [] {})) continue;
      Bytes whole(its_layout.state_bytes());
      expand_state(archive::Layout::parse(next.part()).value(), next.state(), whole, [] {});
      EXPECT_TRUE(std::ranges::equal(ByteView(whole).last(bytes.size()), expected));
    }
  }
}

TEST(Snapshot, ALargeFieldIsCompressedThoroughlyOnlyWhenAskedAndThenAfterARestartToo) {
  State<float> state({64, 256, 256}), restarted({64, 256, 256});
  state.fill([](size_t at) { return static_cast<float>(std::sin(1e-9 * at * at)); });
  Snapshot snapshot(state.layout, state.unready), later(restarted.layout, restarted.unready);
  const double by_planes = state.copy_and_compare(snapshot, true);
  EXPECT_EQ(state.copy_and_compare(snapshot, true), by_planes);
  state.memory.compress_thoroughly();
  const double as_volume = state.copy_and_compare(snapshot, true);
  EXPECT_LT(as_volume, by_planes);
  restarted.memory.copy_from(snapshot.state(), [] {});
  EXPECT_EQ(restarted.copy_and_compare(later, true), as_volume);
}

TEST(Snapshot, ACompressedCopyThatIsCutShortIsRefused) {
  State<float> state({40, 33, 35});
  state.fill_with_wave(0);
  Snapshot snapshot(state.layout, state.unready);
  ASSERT_TRUE(snapshot.copy(state.memory, true, [] {}));
  for (const size_t bytes : {size_t{0}, state.rest.size(), snapshot.state().size() - 1})
    EXPECT_THROW(state.memory.copy_from(snapshot.state().first(bytes), [] {}), Error);
}

}  // namespace
}  // namespace halyard::checkpoint
