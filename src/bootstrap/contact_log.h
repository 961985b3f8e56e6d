// When one rank last heard from each host, and until when its detector vouches for it. It lies in memory that the rank
// shares with its launcher and the guard, so it can be read however the rank has stuck or gone. See record/old_ranks.h
// in the launcher for what that proves.
#pragma once

#include <atomic>
#include <optional>
#include <span>

#include "base/error.h"
#include "base/handles.h"
#include "base/ids.h"
#include "base/time.h"

namespace halyard {

class ContactLog {
 public:
  static Fd make_file(HostIndex hosts) {
    return make_memory_file("halyard-contacts", (kFirstHost + hosts) * sizeof(Word));
  }
  ContactLog(const Fd& file, Mapping::Access access) : mapping_(file, access) {}
  // For reading. A descriptor is missing if none was free.
  static std::optional<ContactLog> open(const Fd& file) try {
    return file ? std::optional<ContactLog>(std::in_place, file, Mapping::Access::kRead) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }

  // Any thread may call these.
  void note_start(Time now) { raise(kStarted, now); }
  void note_finalizing(Time now) { raise(kFinalizing, now); }
  void note_finalized(Time now) { raise(kFinalized, now); }
  void note_contact(HostIndex host, Time when) { raise(kFirstHost + host, when); }
  // Only the detector's thread calls this.
  void vouch_until(Time time) { words()[kVouched] = time; }

  HostIndex hosts() const { return std::max(words().size(), kFirstHost) - kFirstHost; }
  // Each is kLongAgo if it has not happened.
  Time started_at() const { return read(kStarted); }
  Time finalizing_since() const { return read(kFinalizing); }
  Time finalized_at() const { return read(kFinalized); }
  Time vouched_until() const { return read(kVouched); }
  Time heard_at(HostIndex host) const { return read(kFirstHost + host); }

 private:
  using Word = std::atomic<Time>;
  static constexpr size_t kStarted = 0;
  static constexpr size_t kFinalizing = 1;
  static constexpr size_t kFinalized = 2;
  static constexpr size_t kVouched = 3;
  static constexpr size_t kFirstHost = 4;

  std::span<Word> words() const { return {reinterpret_cast<Word*>(mapping_.data()), mapping_.size() / sizeof(Word)}; }

  void raise(size_t place, Time time) {
    if (place >= words().size()) return;
    Time known = words()[place].load();
    while (known < time && !words()[place].compare_exchange_weak(known, time)) continue;
  }

  Time read(size_t place) const {
    const Time time = place < words().size() ? words()[place].load() : Time();
    return time == Time() ? kLongAgo : time;
  }

  Mapping mapping_;
};

}  // namespace halyard
