// Where the launchers have chosen to cut a job's grids. They reach the ranks as words that follow the LauncherPage.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/digest.h"

namespace halyard {

// For each axis of one grid, the lengths of its blocks. They are for any grid whose cells are their sums.
using GridCuts = std::vector<std::vector<int64_t>>;

// Names the grids of those cells.
inline uint64_t digest_of_grid_size(std::span<const int64_t> cells) { return digest(std::as_bytes(cells)); }

// Each grid is its number of axes, and then each axis is its number of blocks and their lengths.
inline std::vector<int64_t> words_of_cuts(std::span<const GridCuts> grids) {
  std::vector<int64_t> words;
  for (const GridCuts& axes : grids) {
    words.push_back(std::ssize(axes));
    for (const std::vector<int64_t>& lengths : axes) {
      words.push_back(std::ssize(lengths));
      words.insert(words.end(), lengths.begin(), lengths.end());
    }
  }
  return words;
}

inline std::vector<GridCuts> cuts_in_words(std::span<const int64_t> words) {
  std::vector<GridCuts> grids;
  for (auto word = words.begin(); word != words.end();)
    for (std::vector<int64_t>& lengths : grids.emplace_back(*word++)) {
      const int64_t count = *word++;
      lengths.assign(word, word + count);
      word += count;
    }
  return grids;
}

}  // namespace halyard
