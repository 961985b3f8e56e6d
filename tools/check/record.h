// What a checked run leaves on disk. The workers and the injector write it, and the judge reads nothing else.
//
// Each process appends to three files with one write() for each item, so being killed loses nothing. One that has
// rejoined begins three more, so a log is that of one rank in one incarnation.
//   RANK-START.events    a few JSON lines: its start and end, and every failure that it was told of
//   RANK-START.traffic   fixed-size entries: what it issued and what it saw
//   RANK-START.waits     JSON lines, and usually none: when the disk of these files held it up
// Faults are JSON lines in any file named *.faults.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/handles.h"
#include "base/time.h"

namespace halyard::check {

using UnixTime = double;  // as unix_now gives it

// How a batch of puts is ordered, and so which promise a wrong byte in it breaks.
enum class Ordering : uint8_t {
  kSignalled,  // each put has a signal word of its own
  kCounted,    // every put adds to one word
  kFenced,     // decoys, a fence, the data, a fence, a flag
  kRelayed,    // puts to a third rank, a quiet, a flag; the receiver then gets them from there
};

struct Entry {
  enum class Kind : uint8_t {
    kIssued,   // a batch that this process is about to send
    kSeen,     // a batch as this process read it
    kFetched,  // a fetching atomic added `pooled` to a word that only this channel uses, and found `signalled` there
    kRound,    // after a round: the pool held `signalled`, and `stale` counts writes by evicted processes
    kStep,     // step `number` of the stencil load, whose strips had `wrong` wrong bytes, some of them from `sender`
  };

  UnixTime time = 0;
  uint64_t epoch = 0;  // names one group's work in one incarnation
  uint64_t number = 0;
  uint64_t bytes = 0;
  uint64_t digest = 0;
  uint64_t signalled = 0;  // the sum of the batch's signal updates, or of its signal words
  uint64_t expected = 0;   // seen only: what that sum should be
  uint64_t pooled = 0;     // what the batch adds to the pool, a word that all of the receiver's senders share
  uint32_t sender = 0;
  uint32_t receiver = 0;
  uint32_t wrong = 0;  // seen only: bytes that differ from the batch's pattern
  uint32_t stale = 0;  // seen only: bytes written into the batch before, after that had been read and wiped
  uint32_t puts = 0;
  Kind kind = Kind::kIssued;
  Ordering ordering = Ordering::kSignalled;
  uint16_t strips = 0;  // how many of the puts are of 64 KiB
};
static_assert(sizeof(Entry) == 88);

// One incarnation of a rank, and where it ran.
struct Process {
  int rank = -1;
  int64_t incarnation = -1;  // unknown until it has joined
  int host = -1;

  // The host is left out, because a report of a failed start cannot name it.
  auto operator<=>(const Process& other) const {
    return std::pair(rank, incarnation) <=> std::pair(other.rank, other.incarnation);
  }
  bool operator==(const Process& other) const { return rank == other.rank && incarnation == other.incarnation; }
};

// The ranks of a group are consecutive, and so are their hosts.
struct Range {
  int first = 0;
  int last = -1;

  bool contains(int index) const { return first <= index && index <= last; }
  int size() const { return last - first + 1; }
};

// One member of a group at the start of an epoch, and the state that it was restored to.
struct EpochMember {
  int32_t rank = 0;
  int32_t host = 0;
  int64_t incarnation = 0;
  uint64_t launcher_id = 0;
  uint64_t step = 0;
  uint64_t history = 0;  // as in StencilState::Header
};

// The losses that a saved checkpoint is promised to survive.
struct Level {
  int hosts = 0;
  int ranks = 0;
  bool in_directory = false;
};

struct Event {
  enum class Kind {
    kStarted,     // `process`, which is this one, and its `machine`
    kJoined,      // `process`, `is_guest`, `group`, `group_hosts`, `job_size`, `recovers` and `restarts`
    kResumed,     // the group is running, in `epoch`, from `step`; one process on each host lists the `members`
    kComputed,    // it made no call from `began` on; `passed` lists the call after that, if it succeeded
    kTold,        // `call` returned peer-failed with `process`, `cause` and `message`
    kRecovering,  // it is entering halyard_rejoin, which outlasts further failures without telling it
    kFenced,      // since being told of `process`, has its memory `changed`, and which calls to it have `passed`?
    kRestoring,   // it is entering halyard_checkpoint_loop
    kRestored,    // that gave it `step` from `origin`, with so many bytes `wrong`
    kSaving,      // a checkpoint of `step` is due
    kSaved,       // the library has reported `step` as saved, at that `level`
    kDiskFull,    // the call for `step` of `epoch` said that a checkpoint could not be written
    kCompleted,   // its group's work is over
    kEnded,       // `ending`, `message`, and some of the library's `counters`
  };
  enum class Ending {
    kNone,
    kFinished,
    kOut,
    kGaveUp,         // after a failure, with no restarts or in halyard_finalize
    kRejoined,       // the process goes on, in a new log
    kNoReplacement,  // halyard_rejoin said that no incarnation follows for it
    kError,
  };

  Kind kind = Kind::kStarted;
  UnixTime time = 0;
  UnixTime began = 0;
  Process process;
  std::string machine;
  Range group;
  Range group_hosts;
  int job_size = 0;
  bool is_guest = false;  // its host runs it in place of one that was lost
  bool recovers = false;  // a failure restarts the job
  int64_t restarts = -1;  // how many are allowed in a row, if that is to be judged
  uint64_t epoch = 0;
  uint64_t step = 0;
  std::vector<EpochMember> members;
  std::string origin;
  uint64_t wrong = 0;
  Level level;
  std::string call;
  std::string cause;
  std::string message;
  std::vector<std::string> passed;
  bool changed = false;
  Ending ending = Ending::kNone;
  std::vector<std::pair<std::string, uint64_t>> counters;
};

struct Fault {
  enum class Kind { kKill, kPause, kCut, kDrain, kFullDisk };

  Kind kind = Kind::kKill;
  std::string name;  // what the report counts it as
  UnixTime at = 0;
  UnixTime until = 0;
  std::optional<Process> process;     // it hit one process...
  std::vector<std::string> machines;  // ...or these machines, which keep their names when spares take over...
  std::vector<Process> on_machines;   // (the processes that were there; `load_records` fills this in)
  std::vector<int> hosts;             // ...or the hosts with these indices
  std::vector<int> others;            // if not empty, a cut parts `hosts` from these only
  bool others_may_fail = true;        // false if `hosts` alone are to blame
};

// A time in which a process made no call, because it was waiting for the disk of its records.
struct DiskWait {
  UnixTime began = 0;
  UnixTime ended = 0;
};

// Everything that one process recorded in one incarnation, and while it waited for the next.
struct ProcessLog {
  Process process;
  std::vector<Event> events;
  std::optional<std::vector<Entry>> traffic;  // unless that file was not gathered
  std::vector<DiskWait> disk_waits;

  const Event* first(Event::Kind kind, UnixTime from = 0) const;
  Event::Ending ending() const;
  UnixTime last_time() const;  // of an event or an entry
  bool waited_for_disk(UnixTime from, UnixTime to) const;
};

struct Records {
  std::vector<ProcessLog> logs;
  std::vector<Fault> faults;
};

// Reads every record under these files and folders. An item that was cut short by a crash is left out.
Records load_records(const std::vector<std::filesystem::path>& places);

// A file that is only appended to.
class RecordFile {
 public:
  explicit RecordFile(const std::filesystem::path& path);

  void append(const Entry& entry);
  void append(const Event& event);
  void append(const Fault& fault);
  void append(const DiskWait& wait);

 private:
  void write(ByteView item);
  void write(std::string_view line) { write(std::as_bytes(std::span(line))); }

  Fd file_;
};

}  // namespace halyard::check
