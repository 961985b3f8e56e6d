#include "status/recorder.h"

#include <unistd.h>

#include <algorithm>
#include <bit>

namespace halyard {
namespace {

// A task may run on more hosts than its ranks have homes.
HostIndex count_hosts(const Job& job) {
  HostIndex last = 0;
  for (const Endpoint& endpoint : job.endpoints) last = std::max({last, endpoint.home(), endpoint.host});
  return last + 1;
}

}  // namespace

Recorder::Recorder(const Job& job, const Fd& segment_file, const void* segment)
    : file_(make_memory_file(StatusPage::kFileName, StatusPage::bytes_for(count_hosts(job)))),
      mapping_(file_, Mapping::Access::kReadWrite),
      page_(*reinterpret_cast<StatusPage*>(mapping_.data())) {
  page_.facts = {.job = job.id,
                 .rank = job.rank,
                 .ranks = job.size(),
                 .host = job.locate().host,
                 .hosts = count_hosts(job),
                 .pid = getpid(),
                 .segment_file = segment_file.get(),
                 .segment_pointer = reinterpret_cast<uintptr_t>(segment),
                 .started = now()};
  page_.secret = job.secret;
  note_time(page_.facts.started);
  for (Rank rank = job.size(); rank-- > 0;) {
    const Endpoint& endpoint = job.endpoints[rank];
    Cell<HostRecord>& host = page_.hosts()[endpoint.host];
    host.store({endpoint.addresses[0], endpoint.status_port, rank, host.load().ranks + 1});
  }
  page_.ready.store(StatusPage::layout(), std::memory_order_release);  // pairs with a tool's load
}

void Recorder::note_joined(Incarnation incarnation) {
  page_.incarnation = incarnation;
  page_.joined = true;
}

Span Recorder::begin_span(Span::Kind kind, std::string_view name) const {
  Span span{.began = now(), .waited = waited(), .step = page_.step_under_way.get(&Span::step), .kind = kind};
  name.copy(span.name.data(), span.name.size() - 1);
  return span;
}

void Recorder::end_span(Span span) {
  span.length = now() - span.began;
  span.waited = waited() - span.waited;
  note_span(span);
}

void Recorder::note_span(const Span& span) {
  const size_t bits = std::bit_width(static_cast<uint64_t>(span.length / thresholds::kShortestSpans));
  SpanRing& ring = page_.spans[std::min((bits + 1) / 2, StatusPage::kSpanRings - 1)];
  const uint64_t index = ring.recorded.fetch_add(1, std::memory_order_relaxed);
  SpanRing::Slot& slot = ring.slots[index % SpanRing::kSpans];
  slot.stamp.store(0, std::memory_order_relaxed);
  std::atomic_thread_fence(std::memory_order_release);  // pairs with a tool's fence, before its second look
  slot.span.store(span);
  slot.stamp.store(index + 1, std::memory_order_release);  // pairs with a tool's first load
}

void Recorder::note_grid(GridRecord grid) {
  if (const GridRecord first = page_.grid.load(); first.dimensions > 0) {
    const bool is_rigid = first.is_rigid || grid.is_rigid || first.cells != grid.cells || first.blocks != grid.blocks;
    const int64_t min_block_cells = std::max(first.min_block_cells, grid.min_block_cells);
    grid = first;
    grid.min_block_cells = min_block_cells;
    grid.is_rigid = is_rigid;
  }
  page_.grid.store(grid);
}

void Recorder::note_host(const Endpoint& endpoint) {
  if (endpoint.host >= page_.facts.hosts) return;
  Cell<HostRecord>& host = page_.hosts()[endpoint.host];
  const HostRecord old = host.load();
  host.store({endpoint.addresses[0], endpoint.status_port, old.first_rank, old.ranks});
}

void Recorder::note_verdict(const Verdict& verdict, bool caused_eviction) {
  if (verdict.cause == HALYARD_CAUSE_LEFT) return;
  page_.verdicts[verdicts_++ % StatusPage::kVerdicts].store({now(), verdict, caused_eviction});
}

void Recorder::note_overdue_acks(std::span<const OverdueAck> overdue_acks) {
  for (size_t index = 0; index < StatusPage::kOverdueAcks; ++index)
    page_.overdue_acks[index].store(index < overdue_acks.size() ? overdue_acks[index] : OverdueAck());
}

// The entry with the lowest count is evicted, so that writes to scattered words cannot displace a loop's signal words.
void Recorder::count_write_slow_path(RecentWriteSet& set, Rank rank, Address word) {
  for (size_t way = 1; way < set.size(); ++way)
    if (count_if_same(set[way], rank, word)) return;
  const auto writes = [](const Cell<RecentWrite>& place) {
    return place.get(&RecentWrite::count) & ~RecentWrite::kPartial;
  };
  Cell<RecentWrite>& least_used = *std::ranges::min_element(set, {}, writes);
  least_used.set(&RecentWrite::count, writes(least_used) == 0 ? 1 : RecentWrite::kPartial | 1);
  least_used.set(&RecentWrite::word, word);
  least_used.set(&RecentWrite::rank, rank);
}

}  // namespace halyard
