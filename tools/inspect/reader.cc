#include "inspect/reader.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <functional>

#include "base/foreign_files.h"
#include "inspect/proc.h"
#include "inspect/thresholds.h"
#include "memory/segment.h"
#include "memory/words.h"
#include "status/thresholds.h"

namespace halyard::inspect {
namespace {

template <typename Cells, typename Used, typename T>
void copy_used(const Cells& cells, const Used& used, std::vector<T>& into) {
  for (const Cell<T>& cell : cells)
    if (const T value = cell.load(); used(value)) into.push_back(value);
}

// Nothing if the slot is free, or stays busy, as it does if its thread was stopped while writing it.
std::optional<WaitRecord> read_slot(const WaitSlot& slot) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    const uint64_t version =
        slot.version.load(std::memory_order_acquire);  // pairs with the store in WaitRecorder::mark
    if (WaitSlot::state_of(version) == WaitSlot::kFree) break;
    const WaitRecord record = slot.record.load();
    std::atomic_thread_fence(std::memory_order_acquire);  // pairs with the fence in WaitRecorder::write
    if (WaitSlot::state_of(version) != WaitSlot::kBusy && slot.version.load() == version) return record;
  }
  return std::nullopt;
}

std::vector<Span> read_spans(const StatusPage& page) {
  std::vector<Span> spans;
  for (const SpanRing& ring : page.spans) {
    for (const SpanRing::Slot& slot : ring.slots) {
      const uint64_t stamp = slot.stamp.load(std::memory_order_acquire);  // pairs with Recorder::note_span
      const Span span = slot.span.load();
      std::atomic_thread_fence(std::memory_order_acquire);
      if (stamp != 0 && slot.stamp.load() == stamp) spans.push_back(span);
    }
  }
  std::ranges::sort(spans, {}, &Span::began);
  return spans;
}

// The snapshot has its counters and waits.
Span so_far(Span step, const Snapshot& snapshot) {
  if (step.began <= Time() || step.waited < 0s || step.began > snapshot.taken_at) return {};
  step.length = snapshot.age(step.began);
  step.waited = std::max(snapshot.waited(), step.waited) - step.waited;
  return step;
}

Condition condition_of(const Snapshot& snapshot, const std::optional<KernelStatus>& process, bool joined) {
  if (!process) return Condition::kExited;
  if (process->state == 'T') return Condition::kStopped;
  if (process->state == 't') return Condition::kDebugged;
  if (std::ranges::any_of(snapshot.verdicts, &VerdictRecord::caused_eviction)) return Condition::kOut;
  if (snapshot.facts.ranks > 1 && snapshot.age(snapshot.last_ran()) > kFrozenAfter) return Condition::kFrozen;
  return joined ? Condition::kRunning : Condition::kJoining;
}

}  // namespace

Reader::Reader(Mapping mapping, uid_t owner, std::optional<pid_t> pid)
    : mapping_(std::move(mapping)),
      facts_(page().facts),
      secret_(page().secret),
      owner_(owner),
      pid_(pid.value_or(facts_.pid)) {}

std::optional<Reader> Reader::open(const Fd& file, std::optional<pid_t> pid) {
  if (!cannot_shrink(file)) return std::nullopt;
  const auto bytes = static_cast<size_t>(std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0));
  if (bytes < sizeof(StatusPage) || bytes > StatusPage::bytes_for(kMostRanksShown)) return std::nullopt;
  Mapping mapping;
  try {
    mapping = Mapping(file, Mapping::Access::kRead);
  } catch (const Error&) {  // it has grown meanwhile
    return std::nullopt;
  }
  // Pairs with the store in Recorder's constructor.
  if (reinterpret_cast<const StatusPage*>(mapping.data())->ready.load(std::memory_order_acquire) !=
      StatusPage::layout())
    return std::nullopt;
  Reader reader(std::move(mapping), owner_of(file), pid);
  const ProcessInfo& facts = reader.facts();
  if (bytes != StatusPage::bytes_for(facts.hosts) || facts.host >= facts.hosts || facts.rank < 0 ||
      facts.rank >= facts.ranks || facts.ranks > kMostRanksShown)
    return std::nullopt;
  return reader;
}

bool Reader::shares_job_with(const ProcessInfo& facts, const Secret& secret) const {
  return facts_.job == facts.job && facts_.ranks == facts.ranks && facts_.hosts == facts.hosts &&
         secret_.same_as(secret);
}

std::vector<HostRecord> Reader::hosts() const {
  std::vector<HostRecord> hosts(facts().hosts);
  std::ranges::transform(std::span(page().hosts(), hosts.size()), hosts.begin(), &Cell<HostRecord>::load);
  for (HostRecord& host : hosts) {
    host.first_rank = std::clamp(host.first_rank, 0, facts_.ranks);
    host.ranks = std::clamp(host.ranks, 0, facts_.ranks - host.first_rank);
  }
  return hosts;
}

Snapshot Reader::read(Detail detail) const {
  Snapshot snapshot;
  const auto timed = [](const VerdictRecord& heard) { return heard.time != Time(); };
  const auto owed = [](const OverdueAck& overdue_ack) { return overdue_ack.since != Time(); };
  copy_used(page().verdicts, timed, snapshot.verdicts);
  copy_used(page().overdue_acks, owed, snapshot.overdue_acks);
  const Span step = page().step_under_way.load();  // first, so that it is among the spans if it ends meanwhile
  read_summary(snapshot);
  make_sound(snapshot);
  read_waits(snapshot);
  if (detail == Detail::kRecentWrites) snapshot.threads = count_program_threads(pid_);
  copy_used(page().progress_counters, std::mem_fn(&ProgressCounter::topic), snapshot.progress_counters);
  if (detail == Detail::kRecentWrites)
    for (const auto& set : page().recent_writes)
      copy_used(set, std::mem_fn(&RecentWrite::count), snapshot.recent_writes);
  if (detail == Detail::kEvents) snapshot.events = read_events(kEventsInTrace / facts().ranks);
  if (detail >= Detail::kSpans) snapshot.spans = read_spans(page());
  make_sound(snapshot);
  snapshot.step_under_way = so_far(step, snapshot);
  make_sound(snapshot);
  return snapshot;
}

void Reader::read_summary(Snapshot& snapshot) const {
  const std::optional<KernelStatus> process = read_process(pid_);
  snapshot.facts = facts();
  snapshot.incarnation = page().incarnation;
  snapshot.pid = pid_;
  snapshot.taken_at = now();
  snapshot.to_unix_time = std::chrono::system_clock::now().time_since_epoch() - snapshot.taken_at.time_since_epoch();
  std::ranges::transform(kCounterTable, snapshot.counters.begin(),
                         [&](const CounterInfo& counter) { return (page().counters.*counter.field).get(); });
  make_sound(snapshot);  // before any arithmetic on its times
  snapshot.condition = condition_of(snapshot, process, page().joined != 0);
  for (const Event& event : read_events(1)) snapshot.last_event = event;
  gethostname(snapshot.machine.data(), snapshot.machine.size() - 1);
  if (!process) return;
  snapshot.asleep = process->state != 'R';
  snapshot.cpu = process->cpu;
  process->name.copy(snapshot.program.data(), snapshot.program.size() - 1);
}

void Reader::read_waits(Snapshot& snapshot) const {
  const Time present = snapshot.halted() ? snapshot.last_ran() : snapshot.taken_at;
  for (const WaitSlot& slot : page().waits) {
    const std::optional<WaitRecord> record = read_slot(slot);
    if (!record || !is_sound(*record, facts_.ranks) || record->try_ended_at < present - thresholds::kLongestRetryGap)
      continue;
    SeenWait wait{*record};
    if (const std::optional<uint64_t> word = read_word(wait)) {
      wait.seen = *word;
      wait.seen_now = true;
      const halyard_condition condition{nullptr, wait.value, static_cast<halyard_compare>(wait.compare),
                                        static_cast<halyard_word_type>(wait.type)};
      if (!snapshot.halted() && satisfies(*word, condition)) continue;  // its thread has only to wake
    }
    snapshot.waits.push_back(wait);
  }
  std::ranges::sort(snapshot.waits, {}, &SeenWait::since);
}

// A word in registered memory can be read only by someone whom the kernel would allow to debug the process. So it
// is not read on the word of a user who could not do that.
std::optional<uint64_t> Reader::read_word(const WaitRecord& wait) const {
  if (wait.words == 0) return std::nullopt;
  uint64_t word = 0;
  const size_t width = width_of(static_cast<halyard_word_type>(wait.type));
  ssize_t count = 0;
  if (wait.word.shareable()) {
    const Fd segment =
        open_memory_file(descriptor_path(pid_, facts().segment_file), Segment::kFileName, Mapping::Access::kRead);
    if (owner_of(segment) != owner_) return std::nullopt;
    count = pread(segment.get(), &word, width, static_cast<off_t>(wait.pointer - facts().segment_pointer));
  } else if (owner_ == 0 || runs_only_as(pid_, owner_)) {
    const iovec here{&word, width};
    const iovec there{reinterpret_cast<void*>(wait.pointer), width};
    count = process_vm_readv(pid_, &here, 1, &there, 1, 0);
  }
  return count == static_cast<ssize_t>(width) ? std::optional(word) : std::nullopt;
}

// The process goes on recording meanwhile. So the newest may be half written, and the oldest overwritten.
std::vector<Event> Reader::read_events(size_t most) const {
  const uint64_t end = page().events_recorded.load();
  std::vector<Event> events;
  for (uint64_t back = 1; back <= std::min(end, StatusPage::kEvents - 1) && events.size() < most; ++back) {
    const uint64_t index = end - back;
    const EventSlot& slot = page().events[index % StatusPage::kEvents];
    const uint64_t stamp = slot.stamp.load(std::memory_order_acquire);  // pairs with Recorder::note
    const Event event = slot.event.load();
    std::atomic_thread_fence(std::memory_order_acquire);
    if (stamp == index + 1 && slot.stamp.load() == stamp)
      events.push_back(event);
    else if (page().events_recorded.load() - index > StatusPage::kEvents)
      break;
  }
  std::ranges::reverse(events);
  return events;
}

}  // namespace halyard::inspect
