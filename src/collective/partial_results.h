// A sum of floating-point numbers depends on its brackets, and the tree's shape depends on the hosts. So the brackets
// are set by position alone: members are folded in aligned pairs, then pairs of those, and so on. A branch of the tree
// passes on one *partial result* for each of the largest such blocks that it holds whole.
#pragma once

#include <array>
#include <bit>

#include "collective/tree.h"

namespace halyard {

// Tracks the blocks of a branch that grows at its end. Their values are the caller's, in slots numbered from 0.
class PartialResults {
 public:
  PartialResults(Tree::Branch branch, size_t members) : members_(members), end_(branch.begin) {
    for (; end_ < branch.end; end_ = end_of_block(end_, branch.end)) begins_[count_++] = end_;
  }

  // No branch of a group of that size has more.
  static size_t most(size_t members) { return members <= 2 ? 1 : 2 * (std::bit_width(members - 1) - size_t{1}); }
  size_t count() const { return count_; }

  // Takes in the branch from here to `end`. For each of its blocks in turn, `take(slot, is_new)` must copy the value to
  // that slot if it is new, and otherwise fold it in. `join(slot)` must fold the next slot into that one.
  void extend_to(size_t end, const auto& take, const auto& join) {
    const auto is_whole = [&](size_t slot) { return end_of_block(begins_[slot], end_) == end_; };
    while (end_ < end) {
      const size_t begin = end_;
      end_ = end_of_block(begin, end);
      const bool is_new = !is_whole(count_ - 1);
      if (is_new) begins_[count_++] = begin;
      take(count_ - 1, is_new);
      for (; count_ > 1 && is_whole(count_ - 2); --count_) join(count_ - 2);
    }
  }

 private:
  // The group's end cuts its last blocks short.
  size_t end_of_block(size_t begin, size_t limit) const {
    const size_t longest = limit == members_ ? std::bit_ceil(members_) : std::bit_floor(limit - begin);
    return std::min(limit, begin + (size_t{1} << std::countr_zero(begin | longest)));
  }

  size_t members_;
  size_t end_;
  size_t count_ = 0;
  std::array<size_t, 64> begins_;  // two blocks for each bit of a Member
};

}  // namespace halyard
