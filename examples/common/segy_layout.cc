#include "segy_layout.h"

#include <map>
#include <numeric>
#include <set>

#include "errors.h"

namespace seismic {
namespace {

constexpr const char* kChooseBytes = "say where the line numbers are with --inline-byte and --crossline-byte";

using Numbers = std::vector<int32_t>;  // one header field, for each trace

Numbers read_field(const SegyFile& file, int byte) {
  Numbers numbers(file.traces());
  for (int trace = 0; trace < file.traces(); ++trace) numbers[trace] = file.int32_field(trace, byte);
  return numbers;
}

bool is_constant(const Numbers& numbers) { return std::ranges::count(numbers, numbers[0]) == std::ssize(numbers); }

// Replaces each line number by its index among the distinct ones, and returns how many those are.
int to_indices(Numbers& numbers, const SegyFile& file, std::string_view kind) {
  Numbers lines = numbers;
  std::ranges::sort(lines);
  lines.erase(std::unique(lines.begin(), lines.end()), lines.end());
  for (size_t i = 2; i < lines.size(); ++i)
    if (int64_t{lines[i]} - lines[i - 1] != int64_t{lines[1]} - lines[0])
      file.refuse(fmt::format("its {} numbers are not evenly spaced, from {} to {}; {}", kind, lines[i - 1], lines[i],
                              kChooseBytes));
  for (int32_t& number : numbers) number = std::ranges::lower_bound(lines, number) - lines.begin();
  return lines.size();
}

// Whether each line's traces are together, or the lines take turns in one order, as they do in a sorted file.
bool is_sorted_either_way(const Numbers& lines) {
  const size_t count = std::set(lines.begin(), lines.end()).size();
  size_t runs = 1;
  bool take_turns = true;
  for (size_t trace = 1; trace < lines.size(); ++trace) {
    runs += lines[trace] != lines[trace - 1];
    take_turns &= lines[trace] == lines[trace % count];
  }
  return runs == count || take_turns;
}

// For a field that the file leaves blank: numbers the traces of each of the other field's lines by their CDP numbers.
// If those do not vary either, only the file's order is left.
Numbers count_within(const Numbers& lines, const SegyFile& file) {
  const Numbers cdps = read_field(file, SEGY_TR_ENSEMBLE);
  std::map<int32_t, std::vector<int>> traces_by_line;
  for (int trace = 0; trace < file.traces(); ++trace) traces_by_line[lines[trace]].push_back(trace);
  Numbers numbers(lines.size());
  bool uses_file_order = false;
  for (const auto& [line, traces] : traces_by_line) {
    Numbers places;
    for (const int trace : traces) places.push_back(cdps[trace]);
    if (is_constant(places)) {
      std::iota(places.begin(), places.end(), 0);
      uses_file_order |= places.size() > 1;
    } else if (to_indices(places, file, "CDP") != std::ssize(places)) {
      file.refuse(fmt::format("two traces of line {} have the same CDP number; {}", line, kChooseBytes));
    }
    for (size_t index = 0; index < traces.size(); ++index) numbers[traces[index]] = places[index];
  }
  if (uses_file_order && !is_sorted_either_way(lines))
    file.refuse(fmt::format("its traces are not sorted, and have no numbers along their lines; {}", kChooseBytes));
  return numbers;
}

// Whether the field could be a line number of a 3-D volume: it has several values, each in equally many traces.
bool repeats_evenly(const Numbers& numbers) {
  std::map<int32_t, size_t> counts;
  for (const int32_t number : numbers) ++counts[number];
  const size_t each = counts.begin()->second;
  return counts.size() > 1 && each > 1 && std::ranges::all_of(counts, [&](auto count) { return count.second == each; });
}

// A file with one inline at the standard's byte may be a section, or a volume that keeps its line numbers elsewhere.
void check_is_section(const SegyFile& file, bool has_line_numbers) {
  for (int byte = 1; byte < SEGY_TRACE_HEADER_SIZE; byte += 4)
    if (repeats_evenly(read_field(file, byte)))
      file.refuse(
          fmt::format("the numbers at byte {} suggest a 3-D volume, but its line numbers do not; {}, "
                      "or give --section if it is a 2-D line",
                      byte, kChooseBytes));
  if (!has_line_numbers && is_constant(read_field(file, SEGY_TR_ENSEMBLE)))
    file.refuse(
        fmt::format("its traces have no line or CDP numbers; {}, or give --section if it is a 2-D line", kChooseBytes));
}

TraceLayout in_file_order(const SegyFile& file) {
  TraceLayout layout{file.traces(), 1, std::vector<int>(file.traces())};
  std::iota(layout.traces.begin(), layout.traces.end(), 0);
  return layout;
}

}  // namespace

TraceLayout find_layout(const SegyFile& file, const ModelOptions& options) {
  if (options.section) return in_file_order(file);
  Numbers ys = read_field(file, options.inline_byte.value_or(SEGY_TR_INLINE));
  Numbers xs = read_field(file, options.crossline_byte.value_or(SEGY_TR_CROSSLINE));
  const bool has_line_numbers = ys[0] != 0 || xs[0] != 0 || !is_constant(ys) || !is_constant(xs);
  const bool has_one_x = is_constant(xs), has_one_y = is_constant(ys);
  if (has_one_x && has_one_y) check_is_section(file, has_line_numbers);
  if (has_one_x)
    xs = count_within(ys, file);
  else if (has_one_y && ys[0] == 0)
    ys = count_within(xs, file);

  TraceLayout layout{to_indices(xs, file, "crossline"), to_indices(ys, file, "inline")};
  if (int64_t{layout.length} * layout.width != file.traces())
    file.refuse(fmt::format("its inlines differ in length or overlap: {} traces do not fill {} inlines of {}; {}",
                            file.traces(), layout.width, layout.length, kChooseBytes));
  layout.traces.assign(file.traces(), -1);
  for (int trace = 0; trace < file.traces(); ++trace) {
    int& place = layout.traces[size_t{1} * ys[trace] * layout.length + xs[trace]];
    if (place >= 0)
      file.refuse(fmt::format("traces {} and {} have the same line numbers; {}", place + 1, trace + 1, kChooseBytes));
    place = trace;
  }

  if (layout.length == 1) std::swap(layout.length, layout.width);
  if (layout.width == 1 && !(has_one_x && has_one_y)) check_is_section(file, has_line_numbers);
  return layout;
}

}  // namespace seismic
