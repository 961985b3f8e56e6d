// The files that a run has written in and below the working directory.
#pragma once

#include <filesystem>
#include <map>

namespace halyard::rehearsal {

using FileDigests = std::map<std::filesystem::path, uint64_t>;

class WrittenFiles {
 public:
  // A working directory may be a home with millions of files. Those that lie nearest to it are looked at.
  static constexpr size_t kMostEntries = 100'000;

  // Make it before the run. Nothing below `left_out` counts.
  explicit WrittenFiles(std::filesystem::path left_out) : left_out_(std::move(left_out)), before_(look()) {}
  FileDigests digests() const;

 private:
  using Dates = std::map<std::filesystem::path, std::filesystem::file_time_type>;
  Dates look() const;

  const std::filesystem::path left_out_;
  const Dates before_;
};

}  // namespace halyard::rehearsal
