// Writing results without harming what is already there.
//
// A regular file is written under a temporary name and then renamed, so a failed write leaves the old contents. It
// replaces only an empty file or an earlier result of this program. A device or a pipe is written to, never replaced.
#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <string_view>

namespace seismic {

// Every result names its maker within its first bytes.
struct Maker {
  std::string_view program, in_ascii, product;

  // Of the textual header of its SEG-Y files.
  std::string first_line() const { return fmt::format("{:<80}", fmt::format("C 1 {}, BY {}", product, in_ascii)); }
};

bool same_file(const std::filesystem::path& one, const std::filesystem::path& other);

// Throws if write_output would refuse. With `overwrite`, any regular file may be replaced.
void check_output(const Maker& maker, const std::filesystem::path& path, bool overwrite);
// It waits for a pipe's reader, but not for ever if `reader_may_have_left`.
void write_output(const Maker& maker, const std::filesystem::path& path, std::string_view bytes, bool overwrite,
                  bool reader_may_have_left);

}  // namespace seismic
