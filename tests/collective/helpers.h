// What the job tests and the fault tests share: above all, an exchange whose strips say who sent them and when.
#pragma once

#include <array>
#include <thread>
#include <utility>
#include <vector>

#include "support/calls.h"

namespace halyard::test {

inline uint8_t pattern(uint64_t seed, size_t at) { return (seed * 0x9E3779B97F4A7C15 + at * 0x0123456789ABCDEF) >> 56; }

inline void fill(void* memory, size_t bytes, uint64_t seed) {
  for (size_t at = 0; at < bytes; ++at) static_cast<uint8_t*>(memory)[at] = pattern(seed, at);
}

inline testing::AssertionResult is_filled(const void* memory, size_t bytes, uint64_t seed) {
  for (size_t at = 0; at < bytes; ++at)
    if (static_cast<const uint8_t*>(memory)[at] != pattern(seed, at))
      return testing::AssertionFailure() << "byte " << at << " of " << bytes << " is wrong";
  return testing::AssertionSuccess();
}

class Exchange {
 public:
  // If `status` is given, the creation may fail.
  Exchange(halyard_group group, std::vector<halyard_edge> edges, halyard_status* status = nullptr)
      : edges_(std::move(edges)) {
    EXPECT_OK(halyard_group_member(group, &self_));
    const halyard_status made = halyard_halo_create(group, edges_.data(), edges_.size(), &halo_);
    if (status)
      *status = made;
    else
      EXPECT_OK(made);
  }

  halyard_halo halo() const { return halo_; }

  halyard_status start(uint64_t stamp) {
    for (size_t edge = 0; edge < edges_.size(); ++edge) {
      void* strip = nullptr;
      if (const halyard_status status = halyard_halo_outbox(halo_, edge, &strip)) return status;
      fill(strip, edges_[edge].send_bytes, seed(stamp, self_, edges_[edge].send_tag));
    }
    return halyard_halo_start(halo_);
  }

  halyard_status finish(uint64_t stamp) {
    if (const halyard_status status = halyard_halo_wait(halo_)) return status;
    check(stamp);
    return HALYARD_OK;
  }

  void check(uint64_t stamp) const {
    for (size_t edge = 0; edge < edges_.size(); ++edge) {
      const void* strip = nullptr;
      ASSERT_OK(halyard_halo_inbox(halo_, edge, &strip));
      EXPECT_TRUE(
          is_filled(strip, edges_[edge].receive_bytes, seed(stamp, edges_[edge].member, edges_[edge].receive_tag)))
          << "edge " << edge << " at stamp " << stamp;
    }
  }

  // The same through the calls that lend. Each strip that is not empty must be lent once.
  halyard_status start_with_loans(uint64_t stamp) {
    stamp_ = stamp;
    loans_.assign(edges_.size(), 0);
    const halyard_pack pack = [](size_t edge, void* strip, size_t bytes, void* argument) {
      Exchange& self = *static_cast<Exchange*>(argument);
      EXPECT_EQ(bytes, self.edges_.at(edge).send_bytes);
      EXPECT_EQ(reinterpret_cast<uintptr_t>(strip) % 16, 0);
      fill(strip, bytes, seed(self.stamp_, self.self_, self.edges_[edge].send_tag));
    };
    return halyard_halo_start_with(halo_, pack, this);
  }

  // It only tests if `done` is given.
  halyard_status finish_with_loans(uint64_t stamp, int* done = nullptr) {
    if (std::exchange(stamp_, stamp) != stamp || loans_.empty()) loans_.assign(edges_.size(), 0);
    const halyard_unpack unpack = [](size_t edge, const void* strip, size_t bytes, void* argument) {
      Exchange& self = *static_cast<Exchange*>(argument);
      ++self.loans_.at(edge);
      EXPECT_EQ(bytes, self.edges_[edge].receive_bytes);
      EXPECT_TRUE(is_filled(strip, bytes, seed(self.stamp_, self.edges_[edge].member, self.edges_[edge].receive_tag)));
    };
    const halyard_status status =
        done ? halyard_halo_test_with(halo_, unpack, this, done) : halyard_halo_wait_with(halo_, unpack, this);
    for (size_t edge = 0; edge < edges_.size() && status == HALYARD_OK; ++edge) {
      const bool is_due = (!done || *done) && edges_[edge].member != HALYARD_NO_MEMBER && edges_[edge].receive_bytes;
      EXPECT_EQ(loans_[edge], is_due) << "edge " << edge << " at stamp " << stamp;
    }
    return status;
  }

  halyard_status step(uint64_t stamp) {
    if (const halyard_status status = start(stamp)) return status;
    return finish(stamp);
  }

 private:
  static uint64_t seed(uint64_t stamp, int sender, int tag) { return (stamp * 4099 + sender) * 31 + tag; }

  std::vector<halyard_edge> edges_;
  int self_ = 0;
  halyard_halo halo_ = nullptr;
  uint64_t stamp_ = 0;
  std::vector<int> loans_;  // of each edge's incoming strip, at that stamp
};

// The edges to the 6 cells that share a face, or to all 26 that touch.
inline std::vector<halyard_edge> torus(halyard_group group, size_t bytes, bool corners = false) {
  int size = 0;
  int self = 0;
  EXPECT_OK(halyard_group_size(group, &size));
  EXPECT_OK(halyard_group_member(group, &self));
  std::array<int, 3> shape{};
  std::vector<int> members(size);
  EXPECT_OK(halyard_grid_propose(group, shape.data(), members.data()));
  const int cell = static_cast<int>(std::ranges::find(members, self) - members.begin());

  std::vector<halyard_edge> edges;
  for (int way = 0; way < 27; ++way) {
    const std::array<int, 3> move{way % 3 - 1, way / 3 % 3 - 1, way / 9 - 1};
    const int distance = std::abs(move[0]) + std::abs(move[1]) + std::abs(move[2]);
    if (distance == 0 || (distance > 1 && !corners)) continue;
    int there = 0;
    for (int axis = 0, stride = 1; axis < 3; stride *= shape[axis++])
      there += (cell / stride + move[axis] + shape[axis]) % shape[axis] * stride;
    edges.push_back({members[there], way, 26 - way, bytes + way, bytes + 26 - way});
  }
  return edges;
}

inline halyard_group make_group(const std::vector<int>& ranks, uint64_t tag = 0) {
  halyard_group group = nullptr;
  EXPECT_OK(halyard_group_create(ranks.data(), ranks.size(), tag, &group));
  return group;
}

// Breaks a group of several members by two calls at once. The others must make no collective call on it.
inline void break_group(halyard_group group) {
  const std::jthread other([&] { EXPECT_NE(halyard_sync(group), HALYARD_OK); });
  EXPECT_NE(halyard_sync(group), HALYARD_OK);
}

inline std::vector<int> ranks_from(int first, int end, int stride = 1) {
  std::vector<int> ranks;
  for (int rank = first; rank < end; rank += stride) ranks.push_back(rank);
  return ranks;
}

}  // namespace halyard::test
