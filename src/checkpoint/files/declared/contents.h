// The bytes of an open declared file, from one going back to the next. In that time they only grow, so a save's
// background thread can read and sync them while the program writes on. Its functions throw std::system_error.
#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <vector>

#include "checkpoint/files/declared/file_io.h"

namespace halyard::checkpoint {

class Contents {
 public:
  // A side file that the file has been taken back from, and how far the two are known to agree.
  struct Source {
    std::string name;
    Prefix shared;
  };

  Contents(const Fd& file, Prefix known, std::vector<Source> sources);

  // It reads only what no earlier call has read. Nothing if the file is shorter.
  std::optional<Prefix> prefix(uint64_t length, Progress progress);
  // Reads again all that earlier calls have read, and returns whether it is the same.
  bool is_unchanged(Progress progress);
  void begin_sync() const;
  // The file's name in `folder` too, unless that is among `synced_folders`, to which it is added.
  void sync(uint64_t length, const std::string& folder, std::set<std::string>& synced_folders);
  // Removes each source that the first `length` bytes contain. They must be synced.
  void remove_sources_within(uint64_t length, Progress progress);
  bool has_source();
  // Linux reports a failed write once, and then takes the pages for written. So the errno stays.
  int error() const { return error_; }

  // The file is about to be cut, and saves that are under way are to read this copy. Returns the sources.
  std::vector<Source> pass_to(const Fd& copy);

 private:
  std::optional<Prefix> locked_prefix(uint64_t length, Progress progress);
  bool contains(const Source& source, Progress progress);

  const Fd file_;
  std::atomic<int> error_ = 0;
  std::mutex mutex_;                    // guards the rest
  std::map<uint64_t, uint64_t> known_;  // digests, by length
  std::optional<uint64_t> synced_length_;
  bool is_name_synced_ = false;
  std::vector<Source> sources_;
};

}  // namespace halyard::checkpoint
