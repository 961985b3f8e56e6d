// Keeps this process's status page. What the fast path calls is inline, and takes no lock. Threads that race can lose a
// count of recent writes, which is only a hint. They lose no event until they have flooded the ring: see Flood.
#pragma once

#include "base/handles.h"
#include "bootstrap/bootstrap.h"
#include "status/page.h"
#include "status/sole_writer.h"
#include "status/thresholds.h"

namespace halyard {

// Threads that record at once pass the page's cache lines to and fro, which costs ten times as much as their puts. Once
// they have filled the ring in that way between two readings of the clock, it shows only microseconds anyway. So each
// then records only a sample of its transfers, until the next reading.
struct Flood {
  Time time;
  uint64_t next_index;   // of this thread's next event, if no other thread comes between
  uint64_t interleaved;  // how often one has, at that time
  uint64_t skips;        // the transfers that are still to be left out
  uint64_t uncounted_writes;
  uint64_t uncounted_bytes;
};
[[gnu::tls_model("initial-exec")]] inline constinit thread_local Flood flood{};

class Recorder {
 public:
  // `segment` is where `segment_file` is mapped.
  Recorder(const Job& job, const Fd& segment_file, const void* segment);

  const Fd& file() const { return file_; }
  Counters& counters() { return page_.counters; }

  void note_put(Rank rank, Address target, size_t bytes, const Address* signal) {
    const bool is_noted = sample({latest_time(), target, bytes, rank, signal ? Activity::kPutSignal : Activity::kPut});
    if (signal || (is_noted && bytes <= sizeof(uint64_t))) count_write(rank, signal ? *signal : target);
  }
  void note_get(Rank rank, Address source, size_t bytes) {
    sample({latest_time(), source, bytes, rank, Activity::kGet});
  }
  void note_atomic(Rank rank, Address word, size_t width, bool writes) {
    if (sample({latest_time(), word, width, rank, Activity::kAtomic}) && writes) count_write(rank, word);
  }
  // Follows the note of a put or an atomic that was a direct store.
  void count_direct_write(size_t bytes) {
    ++flood.uncounted_writes;
    flood.uncounted_bytes += bytes;
    if (flood.skips % thresholds::kTransfersPerSample != 0) return;
    page_.counters.direct_writes.add(std::exchange(flood.uncounted_writes, 0));
    page_.counters.direct_bytes.add(std::exchange(flood.uncounted_bytes, 0));
  }
  void note_halo_start(Time now, uint64_t step) {
    note_time(now);
    note({.time = now, .amount = step, .activity = Activity::kHaloStart});
    if (page_.counters.steps.get() == 0) note_step(now, step, Span::Kind::kStep, thresholds::kLongEvent);
  }
  // Ends the step under way, which has proved to be of that `kind`, and begins another. Until a checkpoint object has
  // been given a step, each halo exchange begins one.
  void note_step(Time now, uint64_t step, Span::Kind kind, Duration shortest_kept = 0s) {
    Cell<Span>& under_way = page_.step_under_way;
    if (const Time began = under_way.get(&Span::began); began != Time() && now - began >= shortest_kept)
      note_span({began, now - began, waited() - under_way.get(&Span::waited), under_way.get(&Span::step), kind});
    under_way.set(&Span::waited, waited());
    under_way.set(&Span::step, step);
    under_way.set(&Span::kind, kind);
    under_way.set(&Span::began, now);
  }
  void note_end_of_steps() { page_.step_under_way.set(&Span::kind, Span::Kind::kBetweenLoops); }
  // Give what `begin_span` has returned to `end_span`.
  Span begin_span(Span::Kind kind, std::string_view name = {}) const;
  void end_span(Span span);
  void note_span(const Span& span);
  void note(const Event& event) {
    const auto note_alone = [&] {
      const uint64_t index = page_.events_recorded.load(std::memory_order_relaxed);
      page_.events_recorded.store(index + 1, std::memory_order_relaxed);
      EventSlot& slot = page_.events[index % StatusPage::kEvents];
      slot.stamp.store(EventSlot::kBeingWritten, std::memory_order_relaxed);
      fill(slot, index, event);
    };
    if (sole_writer_.run(note_alone)) [[likely]]
      return;
    const auto [index, slot] = claim_slot();
    flood.interleaved += std::exchange(flood.next_index, index + 1) != index;
    if (slot) fill(*slot, index, event);
  }
  // Code that has read the clock for its own purposes reports the time here. Events use it, and read no clock.
  void note_time(Time now) { page_.counters.clock_ns.set(now.time_since_epoch().count()); }
  void note_progress(ProgressCounter progress) {
    Cell<ProgressCounter>& place = page_.progress_counters[progress.topic % StatusPage::kProgressCounters];
    place.set(&ProgressCounter::round, progress.round);
    place.set(&ProgressCounter::topic, progress.topic);
  }

  // Numbers this process's halo objects from 0, for the tools to name them by.
  uint64_t number_halo_object() { return halo_objects_++; }

  // One thread at a time may call these.
  void note_joined(Incarnation incarnation);
  void note_host(const Endpoint& endpoint);
  void note_grid(GridRecord grid);
  void note_verdict(const Verdict& verdict, bool caused_eviction);
  void note_overdue_acks(std::span<const OverdueAck> overdue_acks);

 private:
  friend class WaitRecorder;
  using RecentWriteSet = std::array<Cell<RecentWrite>, StatusPage::kRecentWriteWays>;

  Time latest_time() const { return Time(Duration(page_.counters.clock_ns.get())); }

  Duration waited() const { return Duration(page_.counters.waited_ns.get()); }

  // Notes a transfer, or returns false.
  bool sample(const Event& event) {
    if (event.time != flood.time) [[unlikely]] {
      flood.time = event.time;
      flood.interleaved = flood.skips = 0;
    }
    if (flood.skips != 0 && --flood.skips != 0) return false;
    if (flood.interleaved >= StatusPage::kEvents) flood.skips = thresholds::kTransfersPerSample;
    note(event);
    return true;
  }

  static void fill(EventSlot& slot, uint64_t index, const Event& event) {
    std::atomic_thread_fence(std::memory_order_release);  // pairs with a tool's fence, before its second look
    slot.event.set(&Event::time, event.time);
    slot.event.set(&Event::address, event.address);
    slot.event.set(&Event::amount, event.amount);
    slot.event.set(&Event::peer, event.peer);
    slot.event.set(&Event::activity, event.activity);
    slot.stamp.store(index + 1, std::memory_order_release);  // pairs with a tool's load
  }

  // A slot that a preempted thread is still writing is passed over. Null if this thread has been preempted itself, for
  // so long that its event is already older than the whole ring.
  std::pair<uint64_t, EventSlot*> claim_slot() {
    for (size_t tries = 0; tries < StatusPage::kEvents; ++tries) {
      const uint64_t index = page_.events_recorded.fetch_add(1, std::memory_order_relaxed);
      EventSlot& slot = page_.events[index % StatusPage::kEvents];
      uint64_t stamp = slot.stamp.load(std::memory_order_relaxed);
      while (stamp <= index && !slot.stamp.compare_exchange_weak(stamp, EventSlot::kBeingWritten)) {
      }
      if (stamp != EventSlot::kBeingWritten) return {index, stamp <= index ? &slot : nullptr};
    }
    return {};
  }

  void count_write(Rank rank, Address word) {
    constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    const uint64_t hash = (word.bits() + (static_cast<uint64_t>(rank) << 24)) * kGoldenRatio;
    RecentWriteSet& set = page_.recent_writes[hash / (UINT64_MAX / StatusPage::kRecentWriteSets + 1)];
    if (!count_if_same(set[0], rank, word)) count_write_slow_path(set, rank, word);
  }
  static bool count_if_same(Cell<RecentWrite>& place, Rank rank, Address word) {
    if (place.get(&RecentWrite::word).bits() != word.bits() || place.get(&RecentWrite::rank) != rank) return false;
    place.set(&RecentWrite::count, place.get(&RecentWrite::count) + 1);
    return true;
  }
  [[gnu::noinline]] static void count_write_slow_path(RecentWriteSet& set, Rank rank, Address word);

  Fd file_;
  Mapping mapping_;
  StatusPage& page_;
  SoleWriter sole_writer_;
  size_t verdicts_ = 0;
  std::atomic<uint64_t> halo_objects_{0};
  // For WaitRecorder: a bit for each slot that may be between tries, and when a failed test may next be shown.
  std::atomic<uint32_t> between_tries_{0};
  std::atomic<Time> next_poll_{};
};

// Notes its life as a span.
class ScopedSpan {
 public:
  ScopedSpan(Recorder& recorder, Span::Kind kind, uint64_t step)
      : recorder_(recorder), span_(recorder.begin_span(kind)) {
    span_.step = step;
  }
  ScopedSpan(const ScopedSpan&) = delete;
  ~ScopedSpan() { recorder_.end_span(span_); }

 private:
  Recorder& recorder_;
  Span span_;
};

}  // namespace halyard
