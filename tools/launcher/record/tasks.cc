#include "launcher/record/tasks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <utility>

namespace halyard::launcher::record {

void TaskSet::add(WorldId first, WorldId end) {
  if (first >= end) return;
  auto range = ends_.upper_bound(first);
  if (range != ends_.begin() && std::prev(range)->second >= first) --range;
  for (; range != ends_.end() && range->first <= end; range = ends_.erase(range)) {
    first = std::min(first, range->first);
    end = std::max(end, range->second);
  }
  ends_.emplace(first, end);
}

void TaskSet::add(const TaskSet& others) {
  for (const auto& [first, end] : others.ends_) add(first, end);
}

uint32_t TaskSet::size() const {
  uint32_t sum = 0;
  for (const auto& [first, end] : ends_) sum += end - first;
  return sum;
}

WorldId TaskSet::first_missing(WorldId from) const {
  const auto after = ends_.upper_bound(from);
  return after == ends_.begin() ? from : std::max(from, std::prev(after)->second);
}

TaskSet TaskSet::within(WorldId first, WorldId end) const {
  TaskSet part;
  for (const auto& range : ends_) part.add(std::max(first, range.first), std::min(end, range.second));
  return part;
}

TaskSet TaskSet::without(const TaskSet& others) const {
  TaskSet rest;
  WorldId from = 0;
  for (const auto& [first, end] : others.ends_) rest.add(within(std::exchange(from, end), first));
  rest.add(within(from, kNoEnd));
  return rest;
}

bool TaskSet::includes(const TaskSet& others) const {
  return std::ranges::all_of(others.ends_,
                             [&](const auto& range) { return first_missing(range.first) >= range.second; });
}

std::string TaskSet::text() const {
  std::vector<std::string> words;
  words.reserve(ends_.size());
  for (const auto& [first, end] : ends_)
    words.push_back(end == first + 1 ? std::to_string(first) : fmt::format("{}-{}", first, end - 1));
  return fmt::format("{}", fmt::join(words, ", "));
}

TaskSet Tasks::ever_done() const {
  TaskSet all = done;
  all.add(done_beyond);
  return all;
}

TaskSet Tasks::news_in(const TaskSet& found) const {
  TaskSet news = found.within(next, TaskSet::kNoEnd);
  return news.empty() || ever_done().includes(news) ? TaskSet() : news;
}

}  // namespace halyard::launcher::record
