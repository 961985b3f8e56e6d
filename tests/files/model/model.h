// A job in miniature: a straight line of operations on two files, by one or two ranks. It has the real history and the
// real verdict, and a file system of strings.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "checkpoint/files/file_history.h"

namespace halyard::checkpoint::model {

enum class Verb : uint8_t {
  kWhole,      // fopen with "w"
  kOverwrite,  // all of a record, through a descriptor that leaves the old bytes
  kAppend,
  kPlace,  // the second record
  kBump,   // adds to the first record
  kRead,
  kRemove,
  kRename,      // to the other file's name
  kMoveFolder,  // each has a folder of its own, and the other's is cleared first
  kLink,        // as by ln -f
};
constexpr int kVerbs = 10;

enum class Hosts : uint8_t { kOne, kSharingADisk, kWithOwnDisks };

struct Operation {
  Verb verb{};
  uint8_t file = 0, rank = 0;
};

// Its steps begin before the operation `begin`, and it saves before `save`. The next loop's begin ends it.
struct Loop {
  size_t begin = 0, save = 0;
};

struct Program {
  std::vector<Operation> operations;
  std::vector<Loop> loops;
  bool has_older_file = false, has_coarse_dates = false, has_short_steps = false;
  Hosts hosts{};

  std::string text() const;
};

// It comes before that operation, or inside it if that empties a file.
struct Kill {
  size_t before = SIZE_MAX;
  bool is_inside = false;
};

class Folder : public FileSystem {
 public:
  struct File {
    Stamp stamp;
    std::vector<uint64_t> records;
  };

  Folder(const Program& program, uint64_t first_inode);
  File& operator[](const std::string& name) { return files[name == "b/file"]; }
  // Its other name, if it has one, gets the same.
  void touch(File& file);

  Stamp stamp_of(const std::string& name) override { return (*this)[name].stamp; }
  uint64_t digest_of(const std::string& name) override;
  bool is_settled(const std::string&, const Stamp&, int64_t, int64_t) override { return !is_coarse_; }
  bool is_older_than(const std::string&, const Stamp&, const WorkStart&) override { return false; }
  uint64_t machine_of(const std::string&) override { return 0; }
  bool is_elsewhere(const WatchNote&, const Stamp&) override { return false; }
  uint64_t own_folder() override { return 1; }
  int64_t steady_time() override { return ++time_; }

  std::array<File, 2> files;

 private:
  bool is_coarse_;
  uint64_t first_inode_;
  static inline int64_t time_ = 0;
};

class Job {
 public:
  explicit Job(const Program& program) : program_(&program), folders_{Folder(program, 1), Folder(program, 100)} {}

  // Runs one life, which restores every save so far.
  // The last loop saves once more before the operation `later_save`.
  void live(Kill kill = {}, size_t later_save = SIZE_MAX);

  const std::array<Folder, 2>& folders() const { return folders_; }
  // Whether a folder's move has missed a file that a calm run moves, and that the rank has never heard of.
  bool has_missed_a_file(const Job& calm) const { return (unknown_and_missing_ & calm.moved_) != 0; }
  uint64_t result() const { return sum_; }
  const FileDoubts& doubts() const { return doubts_; }

 private:
  struct Save {
    uint64_t sum = 0;
    std::array<std::string, 2> notes;  // of each rank
  };

  size_t begin_loop(size_t loop, size_t at);
  void save(size_t loop, size_t at);
  void operate(size_t at, bool is_torn);
  void write(const std::string& name, size_t record, uint64_t value, FileEvent::How how);
  void log(const std::string& name, FileEvent::How how, FileEvent event = {});
  void move(const std::string& name, const std::string& other, size_t at);
  void look();
  void judge();

  const Program* program_;
  std::array<Folder, 2> folders_;
  Folder* folder_ = nullptr;  // of the rank that operates
  std::vector<Save> saves_;
  std::span<FileHistory> ranks_;
  FileHistory* rank_ = nullptr;  // that operates
  uint64_t lives_ = 0, tick_ = 0, sum_ = 0;
  uint64_t moved_ = 0, unknown_and_missing_ = 0;  // a bit for each operation
  std::array<size_t, 2> saved_at_{};
  FileDoubts doubts_;
};

}  // namespace halyard::checkpoint::model
