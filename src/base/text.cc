#include "base/text.h"

#include <algorithm>
#include <cctype>
#include <charconv>
#include <numeric>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"

namespace halyard {
namespace {

struct Unit {
  std::string_view suffix;
  double scale;
};

// A number that is not negative, times the scale of the unit that follows it.
std::optional<double> parse_quantity(std::string_view text, std::initializer_list<Unit> units) {
  double number = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || !(number >= 0)) return std::nullopt;
  std::string suffix(rest, text.data() + text.size());
  for (char& letter : suffix) letter = static_cast<char>(std::tolower(letter));
  for (const Unit& unit : units)
    if (suffix == unit.suffix && number * unit.scale < 1e18) return number * unit.scale;
  return std::nullopt;
}

size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<size_t> row(b.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : a) {
    size_t diagonal = row[0]++;
    for (size_t j = 1; j <= b.size(); ++j) {
      const size_t replaced = diagonal + (std::toupper(letter) != std::toupper(b[j - 1]));
      diagonal = row[j];
      row[j] = std::min({replaced, row[j] + 1, row[j - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> parts;
  while (!text.empty()) {
    const size_t end = std::min(text.find(separator), text.size());
    parts.push_back(text.substr(0, end));
    text.remove_prefix(std::min(end + 1, text.size()));
  }
  return parts;
}

uint64_t parse_integer(std::string_view text, uint64_t least, uint64_t most) {
  uint64_t number = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || rest != text.data() + text.size() || number < least || number > most)
    fail(HALYARD_BAD_SETTING, "'{}' is not a whole number from {} to {}", text, least, most);
  return number;
}

double parse_number(std::string_view text, double least, double most) {
  const auto number = parse_quantity(text, {{"", 1}});
  if (!number || *number < least || *number > most)
    fail(HALYARD_BAD_SETTING, "'{}' is not a number from {} to {}", text, least, most);
  return *number;
}

double parse_probability(std::string_view text) {
  const auto number = parse_quantity(text, {{"", 1}, {"%", 0.01}});
  if (!number || *number > 1) fail(HALYARD_BAD_SETTING, "'{}' is not a probability from 0 to 1", text);
  return *number;
}

bool parse_switch(std::string_view text) {
  if (text == "on" || text == "1") return true;
  if (text == "off" || text == "0") return false;
  fail(HALYARD_BAD_SETTING, "'{}' is neither on nor off", text);
}

Duration parse_duration(std::string_view text) {
  if (text == "0") return Duration::zero();
  const auto number = parse_quantity(text, {{"ns", 1}, {"us", 1e3}, {"ms", 1e6}, {"s", 1e9}, {"min", 60e9}});
  if (!number) fail(HALYARD_BAD_SETTING, "'{}' is not a time such as 200us, 3ms or 1.5s", text);
  return Duration(static_cast<int64_t>(*number));
}

// Every unit is a power of 1,024, as it is for memory sizes in Slurm and OpenSHMEM.
size_t parse_size(std::string_view text) {
  constexpr double kTiB = 1024.0 * kGiB;
  // clang-format off
  const auto number = parse_quantity(text, {{"", 1},     {"b", 1},
                                            {"k", kKiB}, {"kb", kKiB}, {"ki", kKiB}, {"kib", kKiB},
                                            {"m", kMiB}, {"mb", kMiB}, {"mi", kMiB}, {"mib", kMiB},
                                            {"g", kGiB}, {"gb", kGiB}, {"gi", kGiB}, {"gib", kGiB},
                                            {"t", kTiB}, {"tb", kTiB}, {"ti", kTiB}, {"tib", kTiB}});
  // clang-format on
  if (!number) fail(HALYARD_BAD_SETTING, "'{}' is not a size such as 4096, 64K, 16GB or 2TiB", text);
  return static_cast<size_t>(*number);
}

std::optional<std::string_view> near_match(std::string_view word, std::span<const std::string_view> known) {
  const auto distance = [&](std::string_view other) { return edit_distance(word, other); };
  const auto nearest =
      std::min_element(known.begin(), known.end(), [&](auto a, auto b) { return distance(a) < distance(b); });
  if (nearest == known.end() || distance(*nearest) > std::max<size_t>(2, word.size() / 3)) return std::nullopt;
  return *nearest;
}

std::string suggestion(std::string_view word, std::span<const std::string_view> known) {
  const auto nearest = near_match(word, known);
  return nearest ? fmt::format("; did you mean {}?", *nearest) : "";
}

}  // namespace halyard
