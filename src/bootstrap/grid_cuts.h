// Where the launchers have chosen to cut a job's grids. They reach the ranks as words that follow the LauncherPage.
#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/text.h"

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

// A job's ranks on each host, and its cuts. As text they are as in "2,3;20,52x72".
struct ShapeWords {
  std::vector<int64_t> counts{};
  std::vector<GridCuts> cuts{};

  std::string text() const {
    std::string text = fmt::format("{}", fmt::join(counts, ","));
    for (const GridCuts& axes : cuts)
      for (const std::vector<int64_t>& lengths : axes)
        text += fmt::format("{}{}", &lengths == &axes.front() ? ';' : 'x', fmt::join(lengths, ","));
    return text;
  }

  // What is no number is taken for 0.
  static ShapeWords parse(std::string_view text) {
    const auto numbers_in = [](std::string_view list) {
      std::vector<int64_t> numbers;
      for (const std::string_view word : split(list, ','))
        std::from_chars(word.data(), word.data() + word.size(), numbers.emplace_back());
      return numbers;
    };
    ShapeWords shape;
    for (const std::string_view part : split(text, ';')) {
      if (shape.counts.empty())
        shape.counts = numbers_in(part);
      else
        std::ranges::transform(split(part, 'x'), std::back_inserter(shape.cuts.emplace_back()), numbers_in);
    }
    return shape;
  }
};

}  // namespace halyard
