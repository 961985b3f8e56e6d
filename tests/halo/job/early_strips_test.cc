// Strips that come while others have not, on three ranks over TCP.
#include <numeric>

#include "collective/helpers.h"

namespace halyard::test {
namespace {

// Rank 0 has `count` edges to rank 2, and then one to rank 1. Each strip is a word that names its step and its edge.
class Fan {
 public:
  explicit Fan(int count, bool rank_1_is_first) {
    const auto add = [&](int member, int tag) { edges_.push_back({member, tag, tag, sizeof step_, sizeof step_}); };
    for (int tag = 0; tag < count && my_rank() != 1; ++tag) add(2 - my_rank(), tag);
    if (my_rank() != 2) add(1 - my_rank(), count);
    if (rank_1_is_first) std::ranges::reverse(edges_);
    EXPECT_OK(halyard_alloc(sizeof *go_, sizeof *go_, reinterpret_cast<void**>(&go_)));
    *go_ = 0;
    EXPECT_OK(halyard_halo_create(HALYARD_WORLD, edges_.data(), edges_.size(), &halo_));
  }
  Fan(const Fan&) = delete;
  ~Fan() {
    EXPECT_OK(halyard_halo_destroy(halo_));
    EXPECT_OK(halyard_free(go_));
  }

  // Rank 2 starts only once it is released. Returns the edges in the order of their unpacking.
  std::vector<size_t> step(decltype(&halyard_halo_wait_with) wait) {
    const halyard_pack pack = [](size_t edge, void* strip, size_t, void* argument) {
      *static_cast<uint64_t*>(strip) = static_cast<Fan*>(argument)->word(edge);
    };
    const halyard_unpack unpack = [](size_t edge, const void* strip, size_t, void* argument) {
      Fan& self = *static_cast<Fan*>(argument);
      EXPECT_EQ(*static_cast<const uint64_t*>(strip), self.word(edge));
      self.order_.push_back(edge);
      if (self.is_released_by_unpacking && self.edges_[edge].member == 1) self.release();
    };
    ++step_;
    if (my_rank() == 2) {
      EXPECT_OK(halyard_wait(go_, HALYARD_GE, step_, nullptr, nullptr));
    }
    EXPECT_OK(halyard_halo_start_with(halo_, pack, this));
    EXPECT_OK(wait(halo_, unpack, this));
    if (my_rank() == 1 && !is_released_by_unpacking) {
      EXPECT_OK(halyard_halo_quiet(halo_));
      release();
    }
    return std::exchange(order_, {});
  }

  bool is_released_by_unpacking = false;  // of rank 1's strip; otherwise by the landing of that

 private:
  uint64_t word(size_t edge) const { return 1000 * step_ + edges_[edge].send_tag; }
  void release() const {
    EXPECT_OK(halyard_put_signal_nbi(HALYARD_DEFAULT_CONTEXT, nullptr, nullptr, 0, go_, 1, HALYARD_SIGNAL_ADD, 2));
  }

  std::vector<halyard_edge> edges_;
  halyard_halo halo_ = nullptr;
  uint64_t* go_ = nullptr;
  uint64_t step_ = 0;
  std::vector<size_t> order_;
};

std::vector<size_t> all_edges(size_t count) {
  std::vector<size_t> edges(count);
  std::iota(edges.begin(), edges.end(), 0);
  return edges;
}

// Forty edges are more than a step's counter can tell apart.
TEST(EarlyStrips, AreLentAtOnceToAProgramThatAsks) {
  for (const int count : {1, 40}) {
    Fan fan(count, count == 40);
    fan.is_released_by_unpacking = true;
    for (int step = 0; step < 10; ++step) {
      const std::vector<size_t> order = fan.step(halyard_halo_wait_each);
      if (my_rank() != 0) continue;
      EXPECT_THAT(order, testing::UnorderedElementsAreArray(all_edges(count + 1)));
      EXPECT_EQ(order.front(), count == 40 ? 0 : count);
    }
  }
}

TEST(EarlyStrips, WaitForTheirTurnOtherwise) {
  Fan fan(3, false);
  for (int step = 0; step < 10; ++step) {
    const std::vector<size_t> order = fan.step(halyard_halo_wait_with);
    EXPECT_EQ(order, all_edges(order.size()));
  }
}

}  // namespace
}  // namespace halyard::test
