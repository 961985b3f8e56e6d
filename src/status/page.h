// The status page: a file in memory, with no name, that a process only writes and that tools only read. They reach it
// through /proc/PID/fd, which the kernel opens only to the same user, so it works while the process is stopped and
// goes when the process does. All zeros is a valid start for every part.
#pragma once

#include "base/bytes.h"
#include "base/counters.h"
#include "path/secret.h"
#include "status/records.h"
#include "status/relaxed_cell.h"

namespace halyard {

// The part of the page that never changes.
struct ProcessInfo {
  JobId job = 0;
  Rank rank = 0;
  Rank ranks = 0;
  HostIndex host = 0;
  HostIndex hosts = 0;
  int32_t pid = 0;               // as the process sees it
  int32_t segment_file = 0;      // a descriptor, through which an awaited word can be read
  uint64_t segment_pointer = 0;  // where that is mapped
  Time started;
};

class WaitSlot {
 public:
  enum State : uint64_t { kFree, kBusy, kWaiting, kBetweenTries };
  static State state_of(uint64_t version) { return static_cast<State>(version % 4); }
  static uint64_t next(uint64_t version, State state) { return (version | 3) + 1 + state; }

  // A sequence lock: it rises at every change, and its low two bits are the State. The record changes only in kBusy.
  std::atomic<uint64_t> version;
  Cell<WaitRecord> record;
};

// A place in the ring of events. The stamp is 0 while it is empty, kBeingWritten, or else one more than its event's
// index.
struct EventSlot {
  static constexpr uint64_t kBeingWritten = UINT64_MAX;

  std::atomic<uint64_t> stamp;
  Cell<Event> event;
};

// The latest spans of about one length. A long one is thus displaced only by others as long, so a stall can be read
// well after the ring of events has forgotten it.
struct SpanRing {
  static constexpr size_t kSpans = 32;
  struct Slot {
    std::atomic<uint64_t> stamp;  // 0 while it is empty or being written, or else one more than its span's index
    Cell<Span> span;
  };

  std::atomic<uint64_t> recorded;
  std::array<Slot, kSpans> slots;
};

struct StatusPage {
  static constexpr const char* kFileName = "halyard-status";
  static constexpr size_t kEvents = 1024;
  static constexpr size_t kRecentWriteWays = 4;
  static constexpr size_t kRecentWriteSets = 128;
  static constexpr size_t kProgressCounters = 256;
  static constexpr size_t kWaits = 16;
  static constexpr size_t kOverdueAcks = 16;
  static constexpr size_t kVerdicts = 8;
  static constexpr size_t kSpanRings = 8;

  // Tools and launchers must agree on this with the library. Raise the revision with any change of layout or meaning.
  static constexpr uint64_t layout() {
    constexpr uint64_t kRevision = 6;
    return kRevision << 48 | kCounterTable.size() << 32 | sizeof(StatusPage);
  }

  static size_t bytes_for(HostIndex hosts) { return sizeof(StatusPage) + hosts * sizeof(Cell<HostRecord>); }
  // The table that follows the page.
  Cell<HostRecord>* hosts() { return reinterpret_cast<Cell<HostRecord>*>(this + 1); }
  const Cell<HostRecord>* hosts() const { return reinterpret_cast<const Cell<HostRecord>*>(this + 1); }

  std::atomic<uint64_t> ready;  // `layout()`, once `facts`, the secret and the hosts are written
  ProcessInfo facts;
  Secret secret;
  std::atomic<Incarnation> incarnation;
  std::atomic<uint8_t> joined;  // not a bool, since a forged page may hold any value

  alignas(kCacheLine) std::atomic<uint64_t> events_recorded;
  Counters counters;

  alignas(kCacheLine) std::array<EventSlot, kEvents> events;
  std::array<std::array<Cell<RecentWrite>, kRecentWriteWays>, kRecentWriteSets> recent_writes;
  std::array<Cell<ProgressCounter>, kProgressCounters> progress_counters;  // by topic, modulo their number
  std::array<WaitSlot, kWaits> waits;
  std::array<Cell<OverdueAck>, kOverdueAcks> overdue_acks;
  std::array<Cell<VerdictRecord>, kVerdicts> verdicts;  // the latest
  Cell<GridRecord> grid;
  Cell<Span> step_under_way;  // its `waited` is the counter's value when it began
  std::array<SpanRing, kSpanRings> spans;
};
static_assert(sizeof(StatusPage) <= 80 * kKiB);

}  // namespace halyard
