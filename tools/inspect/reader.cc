#include "inspect/reader.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <functional>

#include "inspect/proc.h"
#include "inspect/thresholds.h"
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

Condition condition_of(const Snapshot& snapshot, const std::optional<KernelStatus>& process, bool joined) {
  if (!process) return Condition::kExited;
  if (process->state == 'T') return Condition::kStopped;
  if (process->state == 't') return Condition::kDebugged;
  if (std::ranges::any_of(snapshot.verdicts, &VerdictRecord::caused_eviction)) return Condition::kOut;
  if (snapshot.facts.ranks > 1 && snapshot.age(snapshot.last_ran()) > kFrozenAfter) return Condition::kFrozen;
  return joined ? Condition::kRunning : Condition::kJoining;
}

}  // namespace

std::optional<Reader> Reader::open(const Fd& file, std::optional<pid_t> pid) {
  const auto bytes = static_cast<size_t>(std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0));
  if (bytes < sizeof(StatusPage)) return std::nullopt;
  Reader reader(Mapping(file, Mapping::Access::kRead), 0);
  // Pairs with the store in Recorder's constructor.
  if (reader.page().ready.load(std::memory_order_acquire) != StatusPage::layout()) return std::nullopt;
  const ProcessInfo& facts = reader.facts();
  if (bytes != StatusPage::bytes_for(facts.hosts) || facts.host >= facts.hosts || facts.rank < 0 ||
      facts.rank >= facts.ranks)
    return std::nullopt;
  reader.pid_ = pid.value_or(facts.pid);
  return reader;
}

std::vector<HostRecord> Reader::hosts() const {
  std::vector<HostRecord> hosts(facts().hosts);
  std::ranges::transform(std::span(page().hosts(), hosts.size()), hosts.begin(), &Cell<HostRecord>::load);
  return hosts;
}

Snapshot Reader::read(Detail detail) const {
  Snapshot snapshot;
  const auto timed = [](const VerdictRecord& heard) { return heard.time != Time(); };
  const auto owed = [](const OverdueAck& overdue_ack) { return overdue_ack.since != Time(); };
  copy_used(page().verdicts, timed, snapshot.verdicts);
  copy_used(page().overdue_acks, owed, snapshot.overdue_acks);
  read_summary(snapshot);
  read_waits(snapshot);
  copy_used(page().progress_counters, std::mem_fn(&ProgressCounter::topic), snapshot.progress_counters);
  if (detail == Detail::kRecentWrites)
    for (const auto& set : page().recent_writes)
      copy_used(set, std::mem_fn(&RecentWrite::count), snapshot.recent_writes);
  if (detail == Detail::kEvents) snapshot.events = read_events(kEventsInTrace / facts().ranks);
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
  snapshot.condition = condition_of(snapshot, process, page().joined);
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
    if (!record || record->try_ended_at < present - thresholds::kLongestRetryGap) continue;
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

// A word in registered memory can be read only by someone whom the kernel would allow to debug the process.
std::optional<uint64_t> Reader::read_word(const WaitRecord& wait) const {
  if (wait.words == 0) return std::nullopt;
  uint64_t word = 0;
  const size_t width = width_of(static_cast<halyard_word_type>(wait.type));
  ssize_t count = 0;
  if (wait.word.shareable()) {
    const Fd segment(::open(fmt::format("/proc/{}/fd/{}", pid_, facts().segment_file).c_str(), O_RDONLY | O_CLOEXEC));
    count = pread(segment.get(), &word, width, static_cast<off_t>(wait.pointer - facts().segment_pointer));
  } else {
    const iovec here{&word, width};
    const iovec there{reinterpret_cast<void*>(wait.pointer), width};
    count = process_vm_readv(pid_, &here, 1, &there, 1, 0);
  }
  return count == static_cast<ssize_t>(width) ? std::optional(word) : std::nullopt;
}

// The process goes on recording meanwhile, so the oldest that were copied may have been overwritten.
std::vector<Event> Reader::read_events(size_t most) const {
  constexpr size_t kSafe = StatusPage::kEvents - 1;                             // the next place may be half written
  const uint64_t end = page().events_recorded.load(std::memory_order_acquire);  // pairs with Recorder::note
  std::vector<Event> events(std::min({end, most, kSafe}));
  for (size_t back = 1; back <= events.size(); ++back)
    events[events.size() - back] = page().events[(end - back) % StatusPage::kEvents].load();
  std::atomic_thread_fence(std::memory_order_acquire);
  const uint64_t since = std::max(page().events_recorded.load(), end) - end;
  const size_t intact = std::min(events.size(), kSafe - std::min(since, kSafe));
  events.erase(events.begin(), events.end() - static_cast<ptrdiff_t>(intact));
  return events;
}

}  // namespace halyard::inspect
