// The records on a status page. They cross the network as they are, so none has padding. Every time is on the
// monotonic clock of the process's own host.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/endpoint.h"
#include "base/error.h"
#include "base/time.h"
#include "memory/address.h"

namespace halyard {

// What a process is doing when it waits, or did at an event.
enum class Activity : uint32_t {
  // Waits that end only when a peer's program makes some call.
  kWait,  // for a signal or another word that the program names
  kPoll,  // repeated tests of such words, which keep failing
  kHalo,
  kBarrier,
  kCollective,
  kAllocation,
  kSetUp,  // of a group or a halo object
  kFinalize,
  // Waits that need only the peer's agent to respond, whatever its program is doing.
  kQuiet,
  kWindow,
  kReply,
  kConnect,
  kVerdict,
  // Events that take no time.
  kPut,
  kPutSignal,
  kGet,
  kAtomic,
  kHaloStart,
};

constexpr bool is_wait(Activity activity) { return activity < Activity::kPut; }
constexpr bool needs_only_an_agent(Activity activity) { return activity >= Activity::kQuiet && is_wait(activity); }

// How many rounds a process has begun of an activity that it shares with peers, such as the steps of one halo object.
struct ProgressCounter {
  uint64_t topic = 0;  // identifies the activity, and is the same in each process; 0 for none
  uint64_t round = 0;
};

// An entry in the ring of recent operations.
struct Event {
  Time time;  // a wait's beginning; for the rest, which read no clock, the last reading before them
  Address address;
  uint64_t amount = 0;  // bytes; a wait's nanoseconds; a halo object's step
  Rank peer = kNoRank;
  Activity activity{};
};

// A stretch of one thread's time.
struct Span {
  enum class Kind : uint32_t {
    kStep,
    kBetweenLoops,  // from one loop's step to another's
    kWait,
    kSave,
    kSaveInBackground,
    kNamed,
  };

  Time end() const { return began + length; }
  bool is_step() const { return kind <= Kind::kBetweenLoops; }

  Time began;  // zero for an unused entry
  Duration length{};
  Duration waited{};  // within it, by any thread
  uint64_t step = 0;
  Kind kind{};
  Activity activity{};  // of a wait
  Rank peer = kNoRank;
  std::array<char, 36> name{};  // it ends in a zero
};

// How often a process has written to one word of one peer. It shows whom a wait for that word probably depends on.
struct RecentWrite {
  static constexpr uint32_t kPartial =
      1U << 31;  // in `count`: this entry displaced another, so earlier writes may be missing

  Address word;
  Rank rank = 0;
  uint32_t count = 0;  // 0 for an unused entry
};

// A wait that has lasted long enough to be worth showing. A program that repeats a test, or a wait that timed out, is
// shown as making several tries at one wait.
struct WaitRecord {
  static constexpr size_t kMaxRanks = 32;

  std::span<const Rank> named() const { return {ranks.data(), rank_count}; }

  Activity activity{};
  uint32_t rank_count = 0;  // 0 if it may depend on anyone
  std::array<Rank, kMaxRanks> ranks{};
  ProgressCounter awaited;  // a named rank that has reached this has done its part
  uint64_t object = 0;      // for kHalo: how many halo objects the process had made before this one

  Time since;                  // when the first try began
  Time began;                  // of this try
  Time try_ended_at = kNever;  // when this try timed out, or the test failed

  // The condition on the lowest of the words, if there are any.
  uint32_t words = 0;
  uint16_t compare = 0;     // a halyard_compare
  uint8_t type = 0;         // a halyard_word_type
  uint8_t has_timeout = 0;  // of the program's choosing
  Address word;
  Address last_word;
  uint64_t pointer = 0;  // to `word`, in the process
  uint64_t value = 0;
  uint64_t seen = 0;  // when the record was written

  uint64_t thread = 0;  // its id, as the process sees it
};

// A peer that owes this process an acknowledgement, and has been silent.
struct OverdueAck {
  Time since;  // zero for an unused entry
  Rank rank = 0;
  uint32_t paths = 0;
};

struct VerdictRecord {
  Time time;  // zero for an unused entry
  Verdict verdict;
  uint32_t caused_eviction = 0;  // whether this verdict is why this process was evicted
};

// The process's block of its grid, by which the launchers balance the job.
struct GridRecord {
  bool takes_cuts() const { return dimensions > 0 && is_rigid == 0; }

  std::array<int64_t, 3> cells{};  // of the whole grid
  std::array<int64_t, 3> first{};  // of the block
  // These are the program's options.
  int64_t min_block_cells = 0;
  std::array<int32_t, 3> blocks{};
  std::array<int32_t, 3> periodic{};
  uint32_t dimensions = 0;  // 0 if the process has made no grid
  uint32_t order = 0;
  uint32_t placement = 0;
  // It has chosen its blocks itself, or has grids that differ, whose blocks it may need to stay in line.
  uint32_t is_rigid = 0;
};

// One host of the job, and where its launcher shows its ranks to the other hosts.
struct HostRecord {
  IpAddress address;
  uint32_t port = 0;  // 0 if no launcher serves them
  Rank first_rank = 0;
  Rank ranks = 0;
  uint32_t unused = 0;
};

}  // namespace halyard
