// Members of a recut that are threads.
#pragma once

#include <gtest/gtest.h>

#include <barrier>
#include <condition_variable>
#include <deque>
#include <map>

#include "archive/recut.h"
#include "base/split_mix.h"

namespace halyard::archive {

struct Post {
  explicit Post(size_t members) : barrier(static_cast<ptrdiff_t>(members)), offers(members) {}

  std::barrier<> barrier;
  std::vector<ByteView> offers;
  std::mutex mutex;
  std::condition_variable has_come;
  std::map<std::pair<size_t, size_t>, std::deque<Bytes>> queues;  // by sender and receiver
  size_t bytes = 0;
  size_t longest_queue = 0;
};

class DealingMember final : public Team, public Courier {
 public:
  DealingMember(Post& post, size_t self) : post_(post), self_(self) {}

  void gather(ByteView own, ByteSpan all) override {
    meet(own, [&] {
      for (size_t member = 0; self_ == 0 && member < post_.offers.size(); ++member)
        copy_bytes(post_.offers[member], all.subspan(member * own.size()));
    });
  }
  void broadcast(ByteSpan bytes, int root) override {
    meet(bytes, [&] {
      if (std::cmp_not_equal(root, self_)) copy_bytes(post_.offers[root], bytes);
    });
  }
  void send(size_t member, ByteView message) override {
    EXPECT_LE(message.size(), kMostBytes);
    const std::lock_guard lock(post_.mutex);
    std::deque<Bytes>& queue = post_.queues[{self_, member}];
    post_.bytes += queue.emplace_back(message.begin(), message.end()).size();
    post_.longest_queue = std::max(post_.longest_queue, queue.size());
    post_.has_come.notify_all();
  }
  std::pair<size_t, Bytes> receive(std::span<const size_t> members) override {
    for (std::unique_lock lock(post_.mutex);; post_.has_come.wait(lock))
      for (const size_t member : members)
        if (std::deque<Bytes>& queue = post_.queues[{member, self_}]; !queue.empty()) {
          std::pair taken(member, std::move(queue.front()));
          queue.pop_front();
          return taken;
        }
  }

 private:
  void meet(ByteView own, FunctionRef<void()> read) {
    post_.offers[self_] = own;
    post_.barrier.arrive_and_wait();
    read();
    post_.barrier.arrive_and_wait();
  }

  Post& post_;
  size_t self_;
};

inline std::vector<CellBox> random_blocks(uint64_t& seed, const Cells& grid) {
  std::vector<CellBox> blocks{{{}, grid}};
  for (int axis = 0; axis < kAxes; ++axis)
    for (uint64_t cuts = split_mix(seed) % (axis == 0 ? 3 : 2); cuts > 0; --cuts) {
      const auto at = static_cast<int64_t>(1 + split_mix(seed) % (grid[axis] - 1));
      for (size_t index = blocks.size(); index-- > 0;)
        if (blocks[index].low[axis] < at && at < blocks[index].high[axis]) {
          blocks.push_back(CellBox(blocks[index]));
          blocks.back().low[axis] = blocks[index].high[axis] = at;
        }
    }
  return blocks;
}

}  // namespace halyard::archive
