// A copy of one process's status page, with what the kernel says about the process.
#pragma once

#include <optional>
#include <vector>

#include "status/page.h"

namespace halyard::inspect {

// How much to copy. Each of the others adds one large list to kBrief, and kEvents adds the spans too.
enum class Detail : uint16_t { kBrief, kRecentWrites, kSpans, kEvents };

enum class Condition : uint32_t {
  kRunning,
  kJoining,
  kStopped,   // by a signal
  kDebugged,  // stopped by a debugger
  kFrozen,    // it has missed its heartbeats, for some reason that the kernel does not give
  kOut,
  kExited,
};

struct Summary {
  ProcessInfo facts;
  Incarnation incarnation = 0;
  Condition condition{};
  int32_t pid = 0;       // as the reader sees it
  uint32_t asleep = 0;   // whether its main thread is
  uint64_t threads = 0;  // the program's own
  Time taken_at;
  Duration to_unix_time{};  // what to add to any of its times
  Duration cpu{};
  Event last_event;
  Span step_under_way;  // so far
  std::array<uint64_t, kCounterTable.size()> counters{};
  std::array<char, 32> program{};  // both end in a zero
  std::array<char, 64> machine{};
};

struct SeenWait : WaitRecord {
  uint64_t seen_now = 0;  // whether `seen` was read with the snapshot, and not when the wait began
};

struct Snapshot : Summary {
  std::vector<SeenWait> waits;  // the longest first
  std::vector<ProgressCounter> progress_counters;
  std::vector<OverdueAck> overdue_acks;
  std::vector<VerdictRecord> verdicts;
  std::vector<RecentWrite> recent_writes;
  std::vector<Event> events;  // the oldest first
  std::vector<Span> spans;    // likewise

  uint64_t count(Counter Counters::*field) const;
  Time last_ran() const { return Time(Duration(count(&Counters::clock_ns))); }
  Duration age(Time time) const { return std::max(taken_at - time, Duration::zero()); }
  // The time that it has spent in waits, those in progress included.
  Duration waited() const;
  // Whether it can no longer do its part, for now or for good.
  bool halted() const { return condition > Condition::kJoining; }
  // The round that it has reached in that topic, or 0 if it has not begun.
  uint64_t progress_in(uint64_t topic) const;
  bool has_reached(ProgressCounter progress) const { return progress_in(progress.topic) >= progress.round; }
  const OverdueAck* overdue_ack_of(Rank rank) const;
};

bool is_sound(const WaitRecord& wait, Rank ranks);
// Drops the records that are out of range, brings the times into range, and replaces what a terminal would act on.
void make_sound(Snapshot& snapshot);

Bytes encode(std::span<const Snapshot> snapshots);
// Nothing unless every field is in range for a job of this size.
std::optional<std::vector<Snapshot>> decode(ByteView bytes, Rank ranks);

}  // namespace halyard::inspect
