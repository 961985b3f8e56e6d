// The files that a run has written in and below the working directory, and those elsewhere that the ranks have seen.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "base/handles.h"

namespace halyard::rehearsal {

struct Contents {
  uint64_t digest = 0;
  uint64_t length = 0;  // in lines, if it is text, or else in bytes
  bool operator==(const Contents&) const = default;
};
using Files = std::map<std::filesystem::path, Contents>;

struct Written {
  Files whole;
  Files added;                             // beyond each file's former end
  std::set<std::filesystem::path> made{};  // they were not there before
  std::set<std::filesystem::path> ignored{};
  bool has_seen_all = true;
};

// Takes files out of a run's way, and puts each back unless `drop` says that the run has made the same again.
// Another process does that, so that it outlives a rehearsal which is killed.
class FilesPutAside {
 public:
  explicit FilesPutAside(const std::set<std::filesystem::path>& paths);
  FilesPutAside(const FilesPutAside&) = delete;
  ~FilesPutAside();
  void drop(const std::filesystem::path& path);

 private:
  std::map<std::filesystem::path, std::filesystem::path> places_;
  Fd lifeline_;
  pid_t keeper_ = 0;
};

class WrittenFiles {
 public:
  // A working directory may be a home with millions of files. Those that lie nearest to it are looked at.
  static constexpr size_t kMostEntries = 100'000;

  // Make it before the run. Nothing below `left_out` counts.
  WrittenFiles(std::filesystem::path left_out, std::set<std::filesystem::path> others)
      : left_out_(std::move(left_out)), others_(std::move(others)), before_(look().files) {}
  // After it, for a file that its ranks have changed, and found with that length.
  void add(const std::filesystem::path& path, uint64_t length);
  Written read() const;

 private:
  struct State {
    std::filesystem::file_time_type date;
    uintmax_t size = 0;
    bool operator==(const State&) const = default;
  };
  using States = std::map<std::filesystem::path, State>;
  struct Sight {
    States files;
    bool is_complete = false;
  };
  Sight look() const;
  Sight look_below(std::set<std::filesystem::path>& seen) const;

  const std::filesystem::path left_out_;
  std::set<std::filesystem::path> others_;
  States before_;
};

}  // namespace halyard::rehearsal
