#include "launcher/record/shape.h"

#include <fmt/format.h>
#include <unistd.h>

#include <numeric>

namespace halyard::launcher::record {

Shape Shape::even(Rank ranks, HostIndex hosts) {
  Shape shape;
  for (HostIndex index = 0; index < hosts; ++index) shape.ends.push_back(halyard::block_of(index, ranks, hosts).end());
  return shape;
}

Shape Shape::of(std::span<const Rank> counts, std::vector<GridCuts> cuts) {
  Shape shape{std::vector<Rank>(counts.size()), std::move(cuts)};
  std::partial_sum(counts.begin(), counts.end(), shape.ends.begin());
  return shape;
}

bool has_a_block_for_each_rank(const GridCuts& axes, Rank ranks) {
  double blocks = 1;
  for (const std::vector<int64_t>& lengths : axes) {
    if (std::ranges::any_of(lengths, [](int64_t length) { return length < 1 || length >> 48 != 0; })) return false;
    blocks *= static_cast<double>(lengths.size());
  }
  return !axes.empty() && axes.size() <= 3 && blocks == ranks;
}

Shape Shape::read(const Fd& file) {
  std::string text(kMiB, '\0');
  text.resize(std::max<ssize_t>(pread(file.get(), text.data(), text.size(), 0), 0));
  const ShapeWords words = ShapeWords::parse(text);
  const auto is_count = [](int64_t count) { return count >= 1 && count <= kMostRanksByResizing; };
  if (!std::ranges::all_of(words.counts, is_count) || std::reduce(words.counts.begin(), words.counts.end()) > INT32_MAX)
    return {};
  const Shape shape = of(std::vector<Rank>(words.counts.begin(), words.counts.end()), words.cuts);
  const auto fits = [&](const GridCuts& axes) { return has_a_block_for_each_rank(axes, shape.ranks()); };
  return std::ranges::all_of(shape.cuts, fits) ? shape : Shape();
}

RankRange Shape::block_of(HostIndex index) const {
  const Rank first = index == 0 ? 0 : ends.at(index - 1);
  return {first, ends.at(index) - first};
}

HostIndex Shape::home_of(Rank rank) const { return std::ranges::upper_bound(ends, rank) - ends.begin(); }

std::string Shape::text() const {
  return fmt::format("{} rank{} on {} host{}", ranks(), ranks() == 1 ? "" : "s", hosts(), hosts() == 1 ? "" : "s");
}

const Resizing::Answer* Resizing::answer_to(uint64_t request) const {
  const auto found = std::ranges::find(answers, request, &Answer::request);
  return found == answers.end() ? nullptr : &*found;
}

void Resizing::answer(uint64_t request, std::string refusal) {
  constexpr size_t kMostKept = 64;
  if (request == 0) return;
  if (answers.size() == kMostKept) answers.erase(answers.begin());
  answers.push_back({request, std::move(refusal)});
}

void RecutFacts::add_grid(uint64_t cells) {
  if (grids.size() < kMostGrids && std::ranges::count(grids, cells) == 0) grids.push_back(cells);
}

bool RecutFacts::has_grid_for(const GridCuts& axes) const {
  std::vector<int64_t> cells;
  cells.reserve(axes.size());
  for (const std::vector<int64_t>& lengths : axes) cells.push_back(std::reduce(lengths.begin(), lengths.end()));
  return grids.size() == kMostGrids || std::ranges::count(grids, digest_of_grid_size(cells)) > 0;
}

}  // namespace halyard::launcher::record
