#include "rehearsal/results.h"

#include <algorithm>
#include <cctype>
#include <charconv>

namespace halyard::rehearsal {
namespace {

struct SplitLine {
  Line form;
  std::vector<std::string> numbers{};
  std::set<size_t> times{};  // those that a unit of time follows
};

bool is_unit_of_time(std::string_view word) {
  static constexpr std::string_view kUnits[] = {"us", "ms", "s", "sec", "secs", "second", "seconds", "minutes"};
  return std::ranges::count(kUnits, word.substr(0, word.find('.'))) != 0;
}

std::optional<uint64_t> as_count(std::string_view word) {
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), count);
  return error == std::errc() && end == word.data() + word.size() ? std::optional(count) : std::nullopt;
}

SplitLine split_line(const Line& line) {
  SplitLine split{{line.first, ""}};
  std::string& form = split.form.second;
  std::string word;
  for (const char letter : line.second + ' ') {
    if (std::isalnum(static_cast<unsigned char>(letter)) || letter == '.' || letter == '-' || letter == '+') {
      word += letter;
      continue;
    }
    const size_t digit = word.find_last_of("0123456789");
    const bool is_number = digit != std::string::npos || word.ends_with("nan") || word.ends_with("inf");
    if (is_number) split.numbers.push_back(word), form += '#';
    if (form.ends_with('#') && !split.numbers.empty() && is_unit_of_time(word.substr(digit + 1)))
      split.times.insert(split.numbers.size() - 1);
    if (!is_number) form += word;
    if (letter != ' ') form += letter;
    word.clear();
  }
  return split;
}

}  // namespace

Line form_of(const Line& line) { return split_line(line).form; }

Results::Results(const Run& undisturbed, const Plan& plan)
    : lines_(undisturbed.lines.begin(), undisturbed.lines.end()), forms_(forms_in(undisturbed)) {
  for (const auto& [object, last] : plan.last_steps) loop_lengths_.insert({last.step, last.step + 1});
}

Results::Forms Results::forms_in(const Run& run) {
  Forms forms;
  for (const Line& line : run.lines) {
    const SplitLine split = split_line(line);
    Columns& columns = forms[split.form];
    for (size_t index = 0; index < split.numbers.size(); ++index) columns[index].insert(split.numbers[index]);
  }
  return forms;
}

void Results::learn_times(const Run& control) {
  Forms found = forms_in(control);
  for (const auto& [form, columns] : found)
    if (!forms_.contains(form)) timed_.try_emplace(form);
  for (const auto& [form, expected] : forms_) {
    Columns& columns = found[form];
    if (columns == expected) continue;
    std::erase_if(timed_.try_emplace(form, expected).first->second,
                  [&](const auto& column) { return column.second != columns[column.first]; });
  }
}

void Results::learn_announcements(const Run& restarted) {
  for (size_t index = 0; index < restarted.lines.size(); ++index)
    if (!restarted.results.contains(index) && is_new(restarted.lines[index]))
      announcements_.insert(form_of(restarted.lines[index]));
}

// A line that gives a time often says how many steps or cells were timed, and a restart has done fewer steps' worth.
bool Results::counts_fewer_steps(const std::string& number, const std::set<std::string>& expected) const {
  const uint64_t part = as_count(number).value_or(UINT64_MAX);
  return std::ranges::any_of(expected, [&](const std::string& word) {
    const uint64_t whole = as_count(word).value_or(0);
    return part < whole && std::ranges::any_of(loop_lengths_, [&](uint64_t steps) {
             return steps != 0 && whole % steps == 0 && part % (whole / steps) == 0;
           });
  });
}

bool Results::is_new(const Line& line) const {
  if (lines_.contains(line)) return false;
  const SplitLine split = split_line(line);
  const auto timed = timed_.find(split.form);
  return timed == timed_.end() || std::ranges::any_of(timed->second, [&](const auto& column) {
           return column.first < split.numbers.size() && !split.times.contains(column.first) &&
                  !column.second.contains(split.numbers[column.first]) &&
                  !counts_fewer_steps(split.numbers[column.first], column.second);
         });
}

std::vector<Line> Results::new_in(const Run& restarted) const {
  const Forms found = forms_in(restarted);
  std::set<Rank> reworded;  // a shorter time may have another unit
  for (const auto& [form, columns] : timed_)
    if (forms_.contains(form) && !found.contains(form)) reworded.insert(form.first);
  std::vector<Line> lines;
  for (const size_t index : restarted.results) {
    const Line &line = restarted.lines[index], form = form_of(line);
    if (is_new(line) && !announcements_.contains(form) && (forms_.contains(form) || !reworded.contains(line.first)))
      lines.push_back(line);
  }
  return lines;
}

}  // namespace halyard::rehearsal
