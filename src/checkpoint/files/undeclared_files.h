// The files that the program has opened itself. The library cannot take them back, so it finds out whether going back
// has harmed them.
#pragma once

#include <set>
#include <span>
#include <vector>

#include "checkpoint/files/file_notes.h"
#include "checkpoint/files/flush.h"
#include "checkpoint/files/samples.h"

namespace halyard::checkpoint {

// An output that a restart could harm, as it is after a flush.
struct SeenFile {
  std::string name;
  int descriptor = -1;
  struct stat facts {};
  uint64_t offset = 0;
  FileNote note;
  bool has_append_flag = false;
  bool is_idle_database = false;
  bool is_mapped = false;       // or has a write-ahead log, so its times need not show a change
  bool is_only_synced = false;  // whoever started the process looks after it
};
// One for each file, however often it is open.
std::vector<SeenFile> see_files(std::span<const Output> outputs);
std::optional<SeenFile> see_closed_file(const std::string& name);
// The kernel's files, shared memory, and the folders that MPI's launcher has made for it.
bool is_no_output(const std::string& path);

// In nanoseconds, by the clock that dates files.
int64_t file_time();
// From Linux 6.13 on, a file may be dated by this too.
int64_t exact_file_time();
// For a process that has run no step yet.
bool is_written_by_first_set_up(const std::string& name, int64_t began_at);

// The program may still put a file right after a restore, and an inner loop may go further. So a file is watched until
// the steps have gone on.
class FileWatch {
 public:
  bool is_empty() const { return watched_.empty(); }
  bool has_gone_back() const { return went_back_at_.has_value(); }
  // As file_time, or 0. What the former ranks have written is older, and what the repeated steps write is not.
  int64_t restored_at() const { return restored_at_; }
  void enter_loop(bool restores);
  // A restore has gone back to `note`.
  void begin(const std::string& name, const FileNote& note, FileDoubts& doubts);
  void end(const std::string& name) { watched_.erase(name), known_.insert(name); }

  enum class Moment : uint8_t { kBeforeSteps, kAfterAStep, kLast };
  void look(std::span<const SeenFile> open_files, Moment moment, FileDoubts& doubts);
  // A restart also goes back over a file that no save has seen. One that is appended to is in doubt if it is older
  // than the going back, and not empty at first sight.
  void look_for_unnoted(std::span<const SeenFile> open_files, FileDoubts& doubts);
  // A save from before the steps have gone on must leave the next restore the same to judge.
  void put_notes_back(std::map<std::string, FileNote>& notes) const;

 private:
  struct Watched {
    FileNote note;
    uint64_t found_length = 0;
    bool has_tail = false;  // beyond the noted length, and the program has not cut it off
    bool appends = false;
    std::optional<uint64_t> first_offset{};
    Bytes last_saved{}, first_of_tail{};  // samples
    std::optional<WrittenWord> written{};
  };
  static std::optional<FileDoubt> judge(const std::string& name, Watched& file, const SeenFile* open, Moment moment);

  std::map<std::string, Watched> watched_;
  std::set<std::string> known_;  // from a note, or from an earlier look
  std::optional<uint32_t> incarnation_;
  std::optional<timespec> went_back_at_;
  int64_t restored_at_ = 0;
};

}  // namespace halyard::checkpoint
