// Keeps this process's status page. What the fast path calls is inline, and is only plain loads and stores: threads
// that race can lose or mix up an event or a count, which is better than making them take turns.
#pragma once

#include "base/handles.h"
#include "bootstrap/bootstrap.h"
#include "status/page.h"

namespace halyard {

class Recorder {
 public:
  // `segment` is where `segment_file` is mapped.
  Recorder(const Job& job, const Fd& segment_file, const void* segment);

  const Fd& file() const { return file_; }
  Counters& counters() { return page_.counters; }

  void note_put(Rank rank, Address target, size_t bytes, const Address* signal) {
    note({latest_time(), target, bytes, rank, signal ? Activity::kPutSignal : Activity::kPut});
    if (signal || bytes <= sizeof(uint64_t)) tread(rank, signal ? *signal : target);
  }
  void note_get(Rank rank, Address source, size_t bytes) { note({latest_time(), source, bytes, rank, Activity::kGet}); }
  void note_atomic(Rank rank, Address word, size_t width, bool writes) {
    note({latest_time(), word, width, rank, Activity::kAtomic});
    if (writes) tread(rank, word);
  }
  void note_halo_start(Time now, uint64_t step) {
    note_time(now);
    note({.time = now, .amount = step, .activity = Activity::kHaloStart});
  }
  void note(const Event& event) {
    const uint64_t index = page_.events_recorded.load(std::memory_order_relaxed);
    Cell<Event>& place = page_.events[index % StatusPage::kEvents];
    place.set(&Event::time, event.time);
    place.set(&Event::address, event.address);
    place.set(&Event::amount, event.amount);
    place.set(&Event::peer, event.peer);
    place.set(&Event::activity, event.activity);
    page_.events_recorded.store(index + 1, std::memory_order_release);  // pairs with a tool's load
  }
  // Whoever has read the clock anyway says so, and the events that follow take their time from that.
  void note_time(Time now) { page_.counters.clock_ns.set(now.time_since_epoch().count()); }
  void reach(Milestone milestone) {
    Cell<Milestone>& place = page_.milestones[milestone.topic % StatusPage::kMilestones];
    place.set(&Milestone::round, milestone.round);
    place.set(&Milestone::topic, milestone.topic);
  }

  // One thread at a time may call these.
  void note_joined(Incarnation incarnation);
  void note_host(const Card& card);
  void note_verdict(const Verdict& verdict, bool put_out);
  void note_arrears(std::span<const Arrear> arrears);

 private:
  friend class Vigil;
  using FootprintSet = std::array<Cell<Footprint>, StatusPage::kFootprintWays>;

  Time latest_time() const { return Time(Duration(page_.counters.clock_ns.get())); }

  void tread(Rank rank, Address word) {
    constexpr uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    const uint64_t hash = (word.bits() + (static_cast<uint64_t>(rank) << 24)) * kGoldenRatio;
    FootprintSet& set = page_.footprints[hash / (UINT64_MAX / StatusPage::kFootprintSets + 1)];
    if (!deepen(set[0], rank, word)) tread_further(set, rank, word);
  }
  static bool deepen(Cell<Footprint>& place, Rank rank, Address word) {
    if (place.get(&Footprint::word).bits() != word.bits() || place.get(&Footprint::rank) != rank) return false;
    place.set(&Footprint::count, place.get(&Footprint::count) + 1);
    return true;
  }
  [[gnu::noinline]] static void tread_further(FootprintSet& set, Rank rank, Address word);

  Fd file_;
  Mapping mapping_;
  StatusPage& page_;
  size_t verdicts_ = 0;
  // For vigils: a bit for each slot that may have lapsed, and when a failed test is next worth showing.
  std::atomic<uint32_t> lapsed_{0};
  std::atomic<Time> next_poll_{};
};

}  // namespace halyard
