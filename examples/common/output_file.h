// Writing results without harming what is already there.
//
// A regular file is written under a temporary name and then renamed, so a failed write leaves the old contents. It
// replaces only an empty file or an earlier result of this program. A device or a pipe is written to, never replaced.
#pragma once

#include <filesystem>
#include <string_view>

namespace seismic {

// Every result names its maker within its first bytes, in ASCII or in SEG-Y's EBCDIC.
struct Maker {
  std::string_view program, in_ascii, in_ebcdic;
};

bool same_file(const std::filesystem::path& one, const std::filesystem::path& other);
// Makes the file's name, in its directory, outlast a loss of power.
void sync_name(const std::filesystem::path& path);

// Throws if write_output would refuse. With `overwrite`, any regular file may be replaced.
void check_output(const Maker& maker, const std::filesystem::path& path, bool overwrite);
// It waits for a pipe's reader, but not for ever if `reader_may_have_left`.
void write_output(const Maker& maker, const std::filesystem::path& path, std::string_view bytes, bool overwrite,
                  bool reader_may_have_left);

}  // namespace seismic
