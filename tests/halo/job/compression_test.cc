// Typed halo edges over TCP, with HALYARD_COMPRESS=on. Every strip is compared with what its sender wrote.
#include <cfenv>

#include "codec/streams.h"
#include "collective/helpers.h"

namespace halyard::test {
namespace {

using codec::test::Kind;

uint64_t counter(const char* name) {
  uint64_t value = 0;
  EXPECT_OK(halyard_counter(name, &value));
  return value;
}

// A ring that sends floats forwards, and a different number of doubles backwards, along separate edges.
class TypedRing {
 public:
  explicit TypedRing(size_t floats = 1500, size_t doubles = 333, int bits = 0)
      : shapes_{{{Element::kFloat32, 4 * floats, codec::kMaxDepth, bits},
                 {Element::kFloat64, 8 * doubles, codec::kMaxDepth, bits}}} {
    const int next = (my_rank() + 1) % job_size(), last = (my_rank() + job_size() - 1) % job_size();
    edges_ = {{next, 0, 1, 4 * floats, 0},
              {last, 2, 3, 8 * doubles, 0},
              {last, 1, 0, 0, 4 * floats},
              {next, 3, 2, 0, 8 * doubles}};
    const std::array types{HALYARD_STRIP_FLOAT, HALYARD_STRIP_DOUBLE, HALYARD_STRIP_FLOAT, HALYARD_STRIP_DOUBLE};
    const std::array all_bits{bits, bits, bits, bits};
    EXPECT_OK(bits == 0 ? halyard_halo_create_typed(HALYARD_WORLD, edges_.data(), types.data(), 4, &halo_)
                        : halyard_halo_create_rounded(HALYARD_WORLD, edges_.data(), types.data(), all_bits.data(), 4,
                                                      &halo_));
  }
  TypedRing(const TypedRing&) = delete;
  ~TypedRing() { EXPECT_OK(halyard_halo_destroy(halo_)); }

  void start(Kind kind) {
    ++step_;
    for (const size_t edge : {0, 1}) {
      void* strip = nullptr;
      ASSERT_OK(halyard_halo_outbox(halo_, edge, &strip));
      std::ranges::copy(make_strip(shapes_[edge], kind, step_ + my_rank()), static_cast<std::byte*>(strip));
    }
    ASSERT_OK(halyard_halo_start(halo_));
  }

  // Returns the ratio of what this rank sent.
  double run(int steps, Kind kind) {
    const uint64_t raw = counter("compressible_bytes"), sent = counter("compressed_bytes");
    for (int each = 0; each < steps; ++each) {
      start(kind);
      EXPECT_OK(halyard_halo_wait(halo_));
      for (const size_t edge : {2, 3}) {
        const void* strip = nullptr;
        EXPECT_OK(halyard_halo_inbox(halo_, edge, &strip));
        const Bytes expected = strip_from(edge, kind);
        EXPECT_TRUE(std::equal(expected.begin(), expected.end(), static_cast<const std::byte*>(strip)))
            << "edge " << edge << ", step " << step_;
      }
    }
    return 1.0 * (counter("compressible_bytes") - raw) / std::max<uint64_t>(counter("compressed_bytes") - sent, 1);
  }

  // One step through the calls that lend.
  void step_with_loans(decltype(&halyard_halo_wait_with) wait = halyard_halo_wait_with) {
    ++step_;
    const halyard_pack pack = [](size_t edge, void* strip, size_t, void* argument) {
      const TypedRing& self = *static_cast<TypedRing*>(argument);
      std::ranges::copy(make_strip(self.shapes_.at(edge), Kind::kWave, self.step_ + my_rank()),
                        static_cast<std::byte*>(strip));
    };
    std::array<Bytes, 4> received;
    const halyard_unpack unpack = [](size_t edge, const void* strip, size_t bytes, void* argument) {
      static_cast<Bytes*>(argument)[edge].assign(static_cast<const std::byte*>(strip),
                                                 static_cast<const std::byte*>(strip) + bytes);
    };
    ASSERT_OK(halyard_halo_start_with(halo_, pack, this));
    ASSERT_OK(wait(halo_, unpack, received.data()));
    for (const size_t edge : {2, 3}) EXPECT_TRUE(received[edge] == strip_from(edge, Kind::kWave)) << step_;
  }

 private:
  Bytes strip_from(size_t edge, Kind kind) const {
    return codec::test::as_received(shapes_[edge - 2],
                                    make_strip(shapes_[edge - 2], kind, step_ + edges_[edge].member));
  }

  const std::array<codec::StreamShape, 2> shapes_;
  std::vector<halyard_edge> edges_;
  halyard_halo halo_ = nullptr;
  int step_ = 0;
};

TEST(Compressed, EveryKindOfValueArrivesWhateverEachRanksRoundingMode) {
  std::fesetround(std::array{FE_TONEAREST, FE_UPWARD, FE_TOWARDZERO}[my_rank() % 3]);
  TypedRing ring;
  EXPECT_GT(ring.run(40, Kind::kWave), 1.7);
  for (const Kind kind : codec::test::kKinds) ring.run(12, kind);
  std::fesetround(FE_TONEAREST);
  EXPECT_EQ(counter("strips_refetched"), 0);
}

TEST(Compressed, EndsThatDisagreeOnTheTypeAreAnErrorEverywhere) {
  const int other = job_size() - 1 - my_rank();
  const halyard_edge edge{other, 0, 0, 64, 64};
  const halyard_strip_type type = my_rank() == 0 ? HALYARD_STRIP_FLOAT : HALYARD_STRIP_DOUBLE;
  halyard_halo halo = nullptr;
  EXPECT_STATUS(halyard_halo_create_typed(HALYARD_WORLD, &edge, &type, 1, &halo), HALYARD_MISMATCH);
  if (my_rank() == 0) {
    EXPECT_THAT(last_message(), testing::HasSubstr("64 bytes of floats"));
  }
}

// Field 0 rotates among three arrays. Field 1 is exchanged at one step in three, and field 2 holds integers.
void run_grid(bool is_damaged) {
  constexpr int kRows = 4, kColumns = 512;
  const halyard_grid_options options{.size = sizeof options,
                                     .dimensions = 2,
                                     .cells = {kRows * job_size(), kColumns},
                                     .periodic = {1},
                                     .blocks = {job_size(), 1},
                                     .placement = HALYARD_PLACE_LAST_FASTEST};
  halyard_grid grid = nullptr;
  ASSERT_OK(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  using Array = std::array<std::array<uint32_t, kColumns>, kRows + 2>;
  std::vector<Array> arrays(5);
  for (const halyard_field_type type : {HALYARD_FIELD_FLOAT, HALYARD_FIELD_FLOAT, HALYARD_FIELD_INT32}) {
    const halyard_field field{.size = sizeof field, .type = type, .ghost = {{1, 1}}, .data = &arrays[0]};
    ASSERT_OK(halyard_grid_add_field(grid, &field, nullptr));
  }
  ASSERT_OK(halyard_grid_commit(grid));

  const auto cell = [](int field, int step, int row, int column) {
    const int global_row = (my_rank() * kRows + row - 1 + kRows * job_size()) % (kRows * job_size());
    return codec::test::value_of<float>(Kind::kWave, (global_row * 3 + field) * kColumns + column, step);
  };
  for (int step = 0; step < (is_damaged ? 150 : 40); ++step) {
    const std::vector<int> fields = step % 3 == 2 ? std::vector{0, 1, 2} : std::vector{0};
    const auto array_of = [&](int field) -> Array& { return arrays[field == 0 ? step % 3 : 2 + field]; };
    for (const int field : fields) {
      for (const int row : {1, kRows})
        for (int column = 0; column < kColumns; ++column) array_of(field)[row][column] = cell(field, step, row, column);
      ASSERT_OK(halyard_grid_bind(grid, field, &array_of(field), sizeof(Array)));
    }
    const uint64_t raw = counter("compressible_bytes"), sent = counter("compressed_bytes");
    ASSERT_OK(halyard_grid_exchange(grid, fields.data(), fields.size()));
    for (const int field : fields)
      for (const int row : {0, kRows + 1})
        for (int column = 0; column < kColumns; ++column)
          ASSERT_EQ(array_of(field)[row][column], cell(field, step, row, column));
    if (step >= 30 && !is_damaged) {
      EXPECT_GT(counter("compressible_bytes") - raw,
                (fields.size() == 1 ? 2 : 1.3) * (counter("compressed_bytes") - sent))
          << step;
    }
  }
  EXPECT_OK(halyard_grid_destroy(grid));
}

TEST(Compressed, AGridPredictsEachFieldFromItsOwnPast) {
  run_grid(false);
  EXPECT_EQ(counter("strips_refetched"), 0);
}

TEST(Compressed, LoansAndBoxesShareOneHistory) {
  TypedRing ring;
  for (int step = 0; step < 30; ++step) ring.step_with_loans();
  EXPECT_GT(ring.run(2, Kind::kWave), 1.7);
  ring.step_with_loans();
  EXPECT_EQ(counter("strips_refetched"), 0);
}

// These run on every route: shared memory, TCP with and without compression, and with strips that are read again.
TEST(Rounded, EveryKindOfValueArrivesWithTheSameBits) {
  std::fesetround(std::array{FE_TONEAREST, FE_UPWARD, FE_TOWARDZERO}[my_rank() % 3]);
  for (const auto& [floats, doubles, bits] : {std::array{8201, 333, 15}, std::array{3, 700, 7}}) {
    TypedRing ring(floats, doubles, bits);
    const double ratio = ring.run(40, Kind::kWave);
    if (counter("compressible_bytes") != 0 && counter("strips_refetched") == 0) {
      EXPECT_GT(ratio, 3);
    }
    for (const Kind kind : codec::test::kKinds) ring.run(12, kind);
    for (int step = 0; step < 30; ++step) ring.step_with_loans();
  }
  std::fesetround(FE_TONEAREST);
  EXPECT_EQ(counter("strips_refetched") != 0, std::getenv("HALYARD_IMPAIR") != nullptr);
}

TEST(Rounded, EndsThatDisagreeOrAskTheImpossibleAreAnErrorEverywhere) {
  const auto create = [](halyard_strip_type type, int bits) {
    const halyard_edge edge{job_size() - 1 - my_rank(), 0, 0, 64, 64};
    halyard_halo halo = nullptr;
    return halyard_halo_create_rounded(HALYARD_WORLD, &edge, &type, &bits, 1, &halo);
  };
  for (const int bits : {-1, 1, 16}) EXPECT_STATUS(create(HALYARD_STRIP_FLOAT, bits), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(create(HALYARD_STRIP_BYTES, 8), HALYARD_INVALID_ARGUMENT);
  EXPECT_STATUS(create(HALYARD_STRIP_FLOAT, my_rank() == 0 ? 15 : 0), HALYARD_MISMATCH);
}

TEST(Rounded, AGridRoundsOnlyTheGhostCellsOfTheFieldsThatAsk) {
  constexpr int kColumns = 600;
  const codec::StreamShape shape{Element::kFloat32, 4 * kColumns, codec::kMaxDepth, 9};
  halyard_grid_options options{.size = sizeof options, .dimensions = 2, .cells = {job_size(), kColumns}};
  std::array<Bytes, 2> arrays{Bytes(3 * shape.strip_bytes), Bytes(3 * shape.strip_bytes)};
  halyard_grid grid = nullptr;
  ASSERT_OK(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  std::vector<float> whole(job_size() * kColumns);
  const halyard_field any{.size = sizeof any, .type = HALYARD_FIELD_FLOAT, .data = whole.data()};
  ASSERT_OK(halyard_grid_add_field(grid, &any, nullptr));
  EXPECT_STATUS(halyard_grid_round_field(grid, 0, shape.bits), HALYARD_INVALID_ARGUMENT);
  EXPECT_THAT(last_message(), testing::HasSubstr("give the number of blocks"));
  EXPECT_OK(halyard_grid_destroy(grid));

  options.blocks[0] = job_size();
  ASSERT_OK(halyard_grid_create(HALYARD_WORLD, &options, &grid));
  for (Bytes& array : arrays) {
    const halyard_field field{
        .size = sizeof field, .type = HALYARD_FIELD_FLOAT, .ghost = {{1, 1}}, .data = array.data()};
    ASSERT_OK(halyard_grid_add_field(grid, &field, nullptr));
  }
  ASSERT_OK(halyard_grid_round_field(grid, 1, shape.bits));
  ASSERT_OK(halyard_grid_commit(grid));
  halyard_block block;
  ASSERT_OK(halyard_grid_block(grid, &block));
  for (int step = 0; step < 20; ++step) {
    const auto row_of = [&](int row) { return make_strip(shape, Kind::kWave, step + block.place[0] + row - 1); };
    for (Bytes& array : arrays) std::ranges::copy(row_of(1), &array[shape.strip_bytes]);
    ASSERT_OK(halyard_grid_exchange(grid, nullptr, 0));
    for (const int row : {0, 1, 2}) {
      if (row != 1 && block.neighbour[0][row / 2] == HALYARD_NO_MEMBER) continue;
      const Bytes exact = row_of(row), rounded = row == 1 ? exact : codec::test::as_received(shape, exact);
      EXPECT_TRUE(std::equal(exact.begin(), exact.end(), &arrays[0][row * shape.strip_bytes])) << step;
      EXPECT_TRUE(std::equal(rounded.begin(), rounded.end(), &arrays[1][row * shape.strip_bytes])) << step;
    }
  }
  EXPECT_OK(halyard_grid_destroy(grid));
}

// HALYARD_IMPAIR damages histories.
TEST(Damaged, AStripThatFailsItsCheckIsReadAgainAndCompressionResumes) {
  TypedRing ring;
  EXPECT_GT(ring.run(300, Kind::kWave), 1.4);
  EXPECT_GT(counter("strips_refetched"), 0);
}

TEST(Damaged, AStripIsRightBeforeItIsLent) {
  const uint64_t before = counter("strips_refetched");
  TypedRing ring;
  for (int step = 0; step < 150; ++step) ring.step_with_loans();
  EXPECT_GT(counter("strips_refetched"), before);
}

TEST(Damaged, AStripThatCameEarlyIsRightBeforeItIsLent) {
  const uint64_t before = counter("strips_refetched");
  TypedRing ring;
  for (int step = 0; step < 150; ++step) ring.step_with_loans(halyard_halo_wait_each);
  EXPECT_GT(counter("strips_refetched"), before);
}

TEST(Damaged, ALongStripIsReadAgainThoughItWasCompressedFromElsewhere) {
  TypedRing ring(8201, 1);
  for (const bool lends : {false, true}) {
    const uint64_t before = counter("strips_refetched");
    for (int step = 0; step < 150; ++step) lends ? ring.step_with_loans() : void(ring.run(1, Kind::kWave));
    EXPECT_GT(counter("strips_refetched"), before);
  }
}

TEST(Damaged, EachFieldOfAGridIsReadAgainFromItsOwnPlace) {
  const uint64_t before = counter("strips_refetched");
  run_grid(true);
  EXPECT_GT(counter("strips_refetched"), before);
}

// HALYARD_COMPRESS_MEMORY is 100 KiB. Each strip of history takes 20 KiB for the usual ring.
TEST(Limited, ObjectsShareTheLimitAndGiveItBack) {
  {
    TypedRing first, second;
    EXPECT_GT(first.run(20, Kind::kWave), 1.2);
    EXPECT_EQ(second.run(20, Kind::kWave), 0);
  }
  EXPECT_EQ(TypedRing(20'000, 1).run(3, Kind::kWave), 0);
  EXPECT_GT(TypedRing().run(20, Kind::kWave), 1.2);
}

// HALYARD_COMPRESS is auto, and each rank is a host. The first trial switches compression off after 28 steps.
TEST(Automatic, StripsStayRightAsCompressionIsSwitchedOffAndOn) {
  TypedRing ring;
  EXPECT_GT(ring.run(28, Kind::kWave), 1.5);
  EXPECT_EQ(ring.run(22, Kind::kWave), 1);
  EXPECT_GT(ring.run(400, Kind::kWave), 1.01);
  EXPECT_EQ(counter("strips_refetched"), 0);
}

TEST(Automatic, NoiseIsSoonSentAsItIs) {
  TypedRing ring;
  EXPECT_LT(ring.run(9, Kind::kNoise), 1);
  EXPECT_EQ(ring.run(19, Kind::kNoise), 1);
}

TEST(Automatic, AJumpInTheDataIsNotTakenForNoise) {
  TypedRing ring;
  ring.run(9, Kind::kWave);
  ring.run(1, Kind::kNoise);
  ring.run(10, Kind::kWave);
  EXPECT_GT(ring.run(8, Kind::kWave), 1.3);
}

// HALYARD_COMPRESS is auto.
TEST(OneHost, NothingIsCompressed) { EXPECT_EQ(TypedRing().run(10, Kind::kWave), 0); }

}  // namespace
}  // namespace halyard::test
