// Parsers for settings and options. Each parser throws HALYARD_BAD_SETTING with a description of what it expected.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"

namespace halyard {

std::vector<std::string_view> split(std::string_view text, char separator);

uint64_t parse_integer(std::string_view text, uint64_t least, uint64_t most);
double parse_number(std::string_view text, double least, double most);  // never negative
double parse_probability(std::string_view text);
bool parse_switch(std::string_view text);        // on, off
Duration parse_duration(std::string_view text);  // 200us, 1.5s
size_t parse_size(std::string_view text);        // 4096, 64K, 2GiB

// "; did you mean X?" if one of `known` is close to `word`, and otherwise nothing.
std::string suggestion(std::string_view word, std::span<const std::string_view> known);
// The known word that `word` is probably a misspelling of.
std::optional<std::string_view> near_match(std::string_view word, std::span<const std::string_view> known);

}  // namespace halyard
