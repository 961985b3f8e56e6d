#include "launcher/record/tasks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>
#include <utility>

namespace halyard::launcher::record {
namespace {

constexpr std::array kMarks{&TaskMarks::in_doubt, &TaskMarks::with_own_inputs, &TaskMarks::without_inputs,
                            &TaskMarks::checked, &TaskMarks::changed};

}  // namespace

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

void Redos::add(const Redos& others) {
  for (const auto& [date, tasks] : others.by_date) by_date[date].add(tasks);
}

TaskSet Redos::unknown_to(const Redos& others) const {
  TaskSet unknown;
  for (const auto& [date, tasks] : by_date) {
    const auto known = others.by_date.find(date);
    unknown.add(known == others.by_date.end() ? tasks : tasks.without(known->second));
  }
  return unknown;
}

uint64_t Redos::latest_date_of(WorldId task) const {
  uint64_t latest = 0;
  for (const auto& [date, tasks] : by_date)
    if (tasks.contains(task)) latest = date;
  return latest;
}

void TaskMarks::add(const TaskMarks& others) {
  for (const auto mark : kMarks) (this->*mark).add(others.*mark);
}

TaskMarks TaskMarks::without(const TaskSet& tasks) const {
  TaskMarks rest;
  for (const auto mark : kMarks) rest.*mark = (this->*mark).without(tasks);
  return rest;
}

TaskMarks TaskMarks::of(const TaskSet& tasks) const {
  TaskSet all;
  all.add(0, TaskSet::kNoEnd);
  return without(all.without(tasks));
}

bool TaskMarks::includes(const TaskMarks& others) const {
  return std::ranges::all_of(kMarks, [&](const auto mark) { return (this->*mark).includes(others.*mark); });
}

void DoneTasks::add(const DoneTasks& others) {
  if (is_of_other_start(others)) {
    if (others.began > began) *this = others;
    return;
  }
  if (others.began > began) began = others.began, began_empty = others.began_empty;
  marks = marks.without(others.redos.unknown_to(redos));
  marks.add(others.marks.without(redos.unknown_to(others.redos)));
  done = since(others.redos);
  done.add(others.since(redos));
  redos.add(others.redos);
}

WorldId Tasks::first_unbegun(WorldId from) const {
  const TaskSet left = reopened.within(from, TaskSet::kNoEnd);
  return left.empty() ? done.first_missing(std::max(from, next)) : left.ranges().begin()->first;
}

TaskSet Tasks::ever_done() const {
  TaskSet all = done;
  all.add(done_beyond);
  return all;
}

DoneTasks Tasks::news_in(const DoneTasks& found) const {
  if (found.began > began && !has_begun_here) return found;
  if (found.began != began && !found.is_blank() && !list().is_blank()) return {};
  if (!found.redos.unknown_to(redos).empty()) return found;
  TaskSet settled;
  settled.add(0, next);
  TaskSet news = found.since(redos).without(settled.without(reopened));
  TaskSet of_earlier_jobs = inherited;
  of_earlier_jobs.add(done_beyond);
  of_earlier_jobs.add(news);
  TaskMarks more = found.marks.without(redos.unknown_to(found.redos)).of(of_earlier_jobs);
  if (ever_done().includes(news) && marks.includes(more)) return {};
  return {std::move(news), found.redos, std::move(more), found.began, found.began_empty};
}

void Tasks::take_up(const DoneTasks& news) {
  TaskSet redone = news.redos.unknown_to(redos);
  if (news.is_of_other_start(list())) redone.add(0, TaskSet::kNoEnd);
  if (news.began > began) began = news.began, began_empty = news.began_empty;
  const TaskSet undone = inherited.without(inherited.without(redone));
  inherited = inherited.without(undone);
  done = done.without(undone);
  done_beyond = done_beyond.without(redone);
  marks = marks.of(ever_done());
  reopened.add(undone.within(0, next));
  redos.add(news.redos);

  const DoneTasks rest = news_in(news);
  const TaskSet& found = rest.done;
  marks.add(rest.marks);
  inherited.add(found.within(0, count));
  done.add(inherited);
  done_beyond.add(found.within(count, TaskSet::kNoEnd));
  reopened = reopened.without(found);
  next = done.first_missing(next);
}

}  // namespace halyard::launcher::record
