#include "inspect/snapshot.h"

#include <algorithm>
#include <cstring>
#include <functional>

#include "halyard/wait.h"

namespace halyard::inspect {
namespace {

template <typename AnySnapshot, typename Visit>
void for_each_list(AnySnapshot& snapshot, const Visit& visit) {
  visit(snapshot.waits);
  visit(snapshot.progress_counters);
  visit(snapshot.overdue_acks);
  visit(snapshot.verdicts);
  visit(snapshot.recent_writes);
  visit(snapshot.events);
  visit(snapshot.spans);
}

// A C enumeration may not even be loaded while it is out of range.
bool is_cause(const halyard_cause& cause) {
  uint32_t number = 0;
  std::memcpy(&number, &cause, sizeof number);
  return number <= HALYARD_CAUSE_LEFT || number == HALYARD_CAUSE_UNCONFIRMED;
}

bool is_in_job(Rank rank, Rank ranks) { return rank >= 0 && rank < ranks; }
bool is_event(const Event& event) { return event.activity <= Activity::kHaloStart; }
bool is_span(const Span& span) { return span.kind <= Span::Kind::kNamed && is_wait(span.activity); }
bool is_verdict(const VerdictRecord& heard) { return is_cause(heard.verdict.cause); }

bool is_sound(const Snapshot& snapshot, Rank ranks) {
  const auto in_job = [&](Rank rank) { return is_in_job(rank, ranks); };
  const auto sound_wait = [&](const SeenWait& wait) { return inspect::is_sound(wait, ranks); };
  return in_job(snapshot.facts.rank) && snapshot.condition <= Condition::kExited && snapshot.program.back() == 0 &&
         snapshot.machine.back() == 0 && is_event(snapshot.last_event) && snapshot.waits.size() <= StatusPage::kWaits &&
         std::ranges::all_of(snapshot.waits, sound_wait) && std::ranges::all_of(snapshot.events, is_event) &&
         std::ranges::all_of(snapshot.overdue_acks, in_job, &OverdueAck::rank) &&
         std::ranges::all_of(snapshot.recent_writes, in_job, &RecentWrite::rank) &&
         std::ranges::all_of(snapshot.verdicts, is_verdict);
}

// Nine years of uptime. Sums of a page's times then cannot overflow.
constexpr Duration kLatestTime(int64_t{1} << 58);
constexpr Duration kLatestDate(int64_t{1} << 62);  // in the year 2116

void bound(Time& time) { time = std::clamp(time, Time(), Time(kLatestTime)); }

void bound(Event& event) {
  bound(event.time);
  event.amount = std::min<uint64_t>(event.amount, kLatestTime.count());
}

void make_printable(std::span<char> text) {
  std::ranges::replace_if(
      text, [](char each) { return each != 0 && (each < ' ' || each > '~'); }, '?');
}

void bound(Span& span) {
  bound(span.began);
  span.length = std::clamp(span.length, Duration(), kLatestTime);
  span.waited = std::clamp(span.waited, Duration(), span.length);
  span.name.back() = 0;
  make_printable(span.name);
}

}  // namespace

bool is_sound(const WaitRecord& wait, Rank ranks) {
  return is_wait(wait.activity) && wait.rank_count <= WaitRecord::kMaxRanks && wait.compare <= HALYARD_LE &&
         wait.type <= HALYARD_WORD_I16 &&
         std::ranges::all_of(wait.named(), [&](Rank rank) { return is_in_job(rank, ranks); });
}

void make_sound(Snapshot& snapshot) {
  const auto outside_job = [&](const auto& record) { return !is_in_job(record.rank, snapshot.facts.ranks); };
  std::erase_if(snapshot.overdue_acks, outside_job);
  std::erase_if(snapshot.recent_writes, outside_job);
  std::erase_if(snapshot.verdicts, std::not_fn(is_verdict));
  std::erase_if(snapshot.events, std::not_fn(is_event));
  if (!is_event(snapshot.last_event)) snapshot.last_event = {};
  std::erase_if(snapshot.spans, std::not_fn(is_span));
  if (!snapshot.step_under_way.is_step()) snapshot.step_under_way = {};

  bound(snapshot.taken_at);
  bound(snapshot.step_under_way);
  for (Span& span : snapshot.spans) bound(span);
  snapshot.to_unix_time = std::clamp(snapshot.to_unix_time, -kLatestTime, kLatestDate);
  snapshot.cpu = std::clamp(snapshot.cpu, Duration(), kLatestTime);
  bound(snapshot.facts.started);
  bound(snapshot.last_event);
  for (Event& event : snapshot.events) bound(event);
  for (OverdueAck& overdue_ack : snapshot.overdue_acks) bound(overdue_ack.since);
  for (VerdictRecord& heard : snapshot.verdicts) bound(heard.time);
  for (SeenWait& wait : snapshot.waits) {
    bound(wait.since);
    bound(wait.began);
    if (wait.try_ended_at != kNever) bound(wait.try_ended_at);
  }
  for (uint64_t& counter : snapshot.counters) counter = std::min<uint64_t>(counter, kLatestTime.count());

  make_printable(snapshot.program);
  make_printable(snapshot.machine);
}

uint64_t Snapshot::count(Counter Counters::*field) const {
  return counters[std::ranges::find(kCounterTable, field, &CounterInfo::field) - kCounterTable.begin()];
}

// The counter includes a wait only once it has ended.
Duration Snapshot::waited() const {
  Duration waited(count(&Counters::waited_ns));
  const Time end = halted() ? last_ran() : taken_at;
  for (const SeenWait& wait : waits)
    if (wait.try_ended_at == kNever) waited += end - wait.began;
  return waited;
}

uint64_t Snapshot::progress_in(uint64_t topic) const {
  const auto own = std::ranges::find(progress_counters, topic, &ProgressCounter::topic);
  return own == progress_counters.end() ? 0 : own->round;
}

const OverdueAck* Snapshot::overdue_ack_of(Rank rank) const {
  const auto found = std::ranges::find(overdue_acks, rank, &OverdueAck::rank);
  return found == overdue_acks.end() ? nullptr : &*found;
}

// The page's layout, the number of snapshots, and for each its Summary and then its lists, each with a count.
Bytes encode(std::span<const Snapshot> snapshots) {
  const std::array<uint64_t, 2> head{StatusPage::layout(), snapshots.size()};
  Bytes bytes(bytes_of(head).begin(), bytes_of(head).end());
  const auto append = [&](ByteView part) { bytes.insert(bytes.end(), part.begin(), part.end()); };
  for (const Snapshot& snapshot : snapshots) {
    append(bytes_of<Summary>(snapshot));
    for_each_list(snapshot, [&](const auto& list) {
      append(bytes_of(uint64_t{list.size()}));
      append(std::as_bytes(std::span(list)));
    });
  }
  return bytes;
}

std::optional<std::vector<Snapshot>> decode(ByteView bytes, Rank ranks) {
  bool whole = true;
  const auto take = [&](ByteSpan into) {
    whole = whole && into.size() <= bytes.size();
    if (!whole) return;
    std::copy_n(bytes.begin(), into.size(), into.begin());
    bytes = bytes.subspan(into.size());
  };
  const auto take_word = [&] {
    uint64_t word = 0;
    take(writable_bytes_of(word));
    return word;
  };

  if (take_word() != StatusPage::layout()) return std::nullopt;
  std::vector<Snapshot> snapshots;
  for (const uint64_t count = take_word(); whole && snapshots.size() < count;) {
    Snapshot& snapshot = snapshots.emplace_back();
    take(writable_bytes_of<Summary>(snapshot));
    for_each_list(snapshot, [&](auto& list) {
      const uint64_t length = take_word();
      whole = whole && length <= bytes.size() / sizeof list[0];
      if (whole) list.resize(length);
      take(std::as_writable_bytes(std::span(list)));
    });
    whole = whole && is_sound(snapshot, ranks);
    if (whole) make_sound(snapshot);
  }
  if (!whole || !bytes.empty()) return std::nullopt;
  return snapshots;
}

}  // namespace halyard::inspect
