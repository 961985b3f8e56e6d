// What the watch logs. The children's preloaded library has this too, so it needs no C++ library.
#pragma once

#include <sys/stat.h>

#include <cstdint>

namespace halyard::checkpoint {

inline int64_t nanoseconds_of(timespec time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

// One version of a regular file. It is all zeros if there is none. Its dates are compared only with that file's own.
struct Stamp {
  uint64_t inode = 0, length = 0;
  int64_t written_at = 0, changed_at = 0;  // its mtime and ctime, in nanoseconds

  static Stamp of(const struct stat& facts) {
    if (!S_ISREG(facts.st_mode)) return {};
    return {facts.st_ino, static_cast<uint64_t>(facts.st_size), nanoseconds_of(facts.st_mtim),
            nanoseconds_of(facts.st_ctim)};
  }
  bool exists() const { return inode != 0; }
  bool has_whole_seconds() const { return exists() && changed_at % 1'000'000'000 == 0; }
  bool operator==(const Stamp&) const = default;
};

// Some writes to one file, in any order and by any ranks. Each adds a hash of its end to `sum`, and takes away that of
// its start. So the sum is that of one write from `low` to `high` only if they fill all that, with no gap.
struct Extent {
  uint64_t low = 0, high = 0, sum = 0;

  static Extent of(uint64_t low, uint64_t high) { return {low, high, hash(high) - hash(low)}; }
  bool is_empty() const { return high == 0; }
  bool has_no_gap() const { return sum == of(low, high).sum; }
  bool covers(uint64_t length) const { return !is_empty() && low == 0 && high >= length && has_no_gap(); }
  void add(const Extent& other) {
    if (is_empty() || other.is_empty()) return void(*this = is_empty() ? other : *this);
    const bool join = has_no_gap() && other.has_no_gap() && low <= other.high && other.low <= high;
    low = low < other.low ? low : other.low;
    high = high > other.high ? high : other.high;
    sum = join ? of(low, high).sum : sum + other.sum;
  }

 private:
  static uint64_t hash(uint64_t word) {
    for (int round = 0; round < 3; ++round) word = (word ^ word >> 31) * 0x9e3779b97f4a7c15;
    return word;
  }
};

struct FileEvent {
  enum class How : uint16_t {
    kRead,
    kWritable,  // it has been opened so that its bytes stay. Whether it is written shows later.
    kUpdated,
    kReplaced,
    kRemoved,
    kMadeBefore,     // a call that would have made it has failed, perhaps since a lost step has made the same call
    kWrittenOver,    // a descriptor that left its bytes has been closed, having written `extent`
    kMapped,         // shared, and for writing
    kUnwritten,      // a Fortran unit has dropped bytes that it could not write
    kMoved,          // a rename or a link, whose new name follows the old one and a zero
    kPrivateFolder,  // it has been made for this user alone, as by mkdtemp
    kStarting,       // `process` is about to run this program, or has just been told to
    kStarted,        // and that is watched, or has not run
  };
  enum Flags : uint16_t {
    kAppends = 1,
    kIsTracked = 2,  // its reads and writes are logged too
    kIsPrivate = 4,  // it has been made under a name that nothing had, for this user alone, as by mkstemp
    kHasLinks = 8,   // it has another name too
    // Of a move:
    kKeepsSource = 16,
    kIsOnlyRead = 32,  // for now, since the two names are exchanged
    kIsFolder = 64,    // whose files have been logged
    kHasFailed = 128,  // between two file systems, so the program may copy it instead
    kIsMoved = 256,    // on the read that it stands for
  };

  How how{};
  uint16_t flags = 0;
  int32_t process = 0;
  uint64_t device = 0;
  Stamp found{};      // before the change
  uint64_t tick = 0;  // see OpenLog
  int64_t time = 0;   // by this machine's steady clock, in nanoseconds
  Extent extent{};
  uint64_t length = 0;  // after those writes
  int64_t made_at = 0;  // its ctime once it has been replaced or written over, if that is known
  Stamp source{};       // of a move
};

}  // namespace halyard::checkpoint
