#include "status/recorder.h"

#include <unistd.h>

#include <algorithm>

namespace halyard {
namespace {

HostIndex count_hosts(const Job& job) { return std::ranges::max(job.cards, {}, &Card::host).host + 1; }

}  // namespace

Recorder::Recorder(const Job& job, const Fd& segment_file, const void* segment)
    : file_(make_memory_file(StatusPage::kFileName, StatusPage::bytes_for(count_hosts(job)))),
      mapping_(file_, Mapping::Access::kReadWrite),
      page_(*reinterpret_cast<StatusPage*>(mapping_.data())) {
  page_.facts = {.job = job.id,
                 .rank = job.rank,
                 .ranks = job.size(),
                 .host = job.cards[job.rank].host,
                 .hosts = count_hosts(job),
                 .pid = getpid(),
                 .segment_file = segment_file.get(),
                 .segment_pointer = reinterpret_cast<uintptr_t>(segment),
                 .started = now()};
  page_.secret = job.secret;
  note_time(page_.facts.started);
  for (Rank rank = job.size(); rank-- > 0;) {
    const Card& card = job.cards[rank];
    Cell<HostRecord>& host = page_.hosts()[card.host];
    host.store({card.addresses[0], static_cast<uint16_t>(card.status_port), rank, host.load().ranks + 1});
  }
  page_.ready.store(StatusPage::layout(), std::memory_order_release);  // pairs with a tool's load
}

void Recorder::note_joined(Incarnation incarnation) {
  page_.incarnation = incarnation;
  page_.joined = true;
}

// A replacement may have come with a new launcher, on a new machine.
void Recorder::note_host(const Card& card) {
  if (card.host >= page_.facts.hosts) return;
  Cell<HostRecord>& host = page_.hosts()[card.host];
  const HostRecord old = host.load();
  host.store({card.addresses[0], static_cast<uint16_t>(card.status_port), old.first_rank, old.ranks});
}

void Recorder::note_verdict(const Verdict& verdict, bool put_out) {
  if (verdict.cause == HALYARD_CAUSE_LEFT) return;
  page_.verdicts[verdicts_++ % StatusPage::kVerdicts].store({now(), verdict, put_out});
}

void Recorder::note_arrears(std::span<const Arrear> arrears) {
  for (size_t index = 0; index < StatusPage::kArrears; ++index)
    page_.arrears[index].store(index < arrears.size() ? arrears[index] : Arrear());
}

// The faintest makes way, so that a stream of writes to scattered words cannot wipe out the signals of a loop.
void Recorder::tread_further(FootprintSet& set, Rank rank, Address word) {
  for (size_t way = 1; way < set.size(); ++way)
    if (deepen(set[way], rank, word)) return;
  const auto depth = [](const Cell<Footprint>& place) { return place.get(&Footprint::count) & ~Footprint::kPartial; };
  Cell<Footprint>& faintest = *std::ranges::min_element(set, {}, depth);
  faintest.set(&Footprint::count, depth(faintest) == 0 ? 1 : Footprint::kPartial | 1);
  faintest.set(&Footprint::word, word);
  faintest.set(&Footprint::rank, rank);
}

}  // namespace halyard
