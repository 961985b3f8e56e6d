// The status pages of a small job and its launchers' answers, as another user might forge them, through the reader and
// into all that the tools say.
#include <unistd.h>

#include "base/error.h"
#include "fuzz/script.h"
#include "inspect/top.h"
#include "inspect/trace.h"
#include "inspect/why.h"

using namespace halyard;
using namespace halyard::inspect;

namespace {

constexpr Rank kRanks = 3;

// Most of a page is its rings, so each part is as likely to be chosen as another.
ByteSpan choose_part(fuzz::Script& script, StatusPage& page) {
  const auto bytes = [](auto& part) { return ByteSpan(reinterpret_cast<std::byte*>(&part), sizeof part); };
  const std::array parts{bytes(page.facts.started),
                         bytes(page.joined),
                         bytes(page.events_recorded),
                         bytes(page.counters),
                         bytes(page.events[0]),
                         bytes(page.recent_writes[0]),
                         bytes(page.progress_counters[0]),
                         bytes(page.waits[0]),
                         bytes(page.waits[1].record),
                         bytes(page.overdue_acks[0]),
                         bytes(page.verdicts[0]),
                         bytes(page.hosts()[0]),
                         bytes(page.incarnation),
                         bytes(page.facts)};
  return parts[script.take() % parts.size()];
}

void change_a_word(fuzz::Script& script, ByteSpan part) {
  const ByteSpan place = part.subspan(script.take() * sizeof(uint32_t) % part.size());
  const uint64_t value = script.number();
  const size_t width = std::min<size_t>(place.size(), script.take() % 2 ? sizeof(uint32_t) : sizeof value);
  std::ranges::copy(bytes_of(value).first(width), place.begin());
}

void forge(fuzz::Script& script, StatusPage& page) {
  for (int changes = script.take() % 32; changes > 0; --changes) change_a_word(script, choose_part(script, page));
}

// Whoever forges a page knows its secret, and so can answer for the other hosts that it lists.
std::vector<Snapshot> forge_answer(fuzz::Script& script, const Snapshot& snapshot) {
  Bytes answer = encode({&snapshot, 1});
  for (int changes = script.take() % 8; changes > 0; --changes) change_a_word(script, answer);
  return decode(answer, kRanks).value_or(std::vector<Snapshot>());
}

Survey survey_of(fuzz::Script& script) {
  Survey survey{.ranks = std::vector<std::optional<Snapshot>>(kRanks)};
  for (Rank rank = 0; rank < kRanks; ++rank) {
    const Fd file = make_memory_file(StatusPage::kFileName, StatusPage::bytes_for(1));
    const Mapping mapping(file, Mapping::Access::kReadWrite);
    StatusPage& page = *reinterpret_cast<StatusPage*>(mapping.data());
    const ProcessInfo facts{.rank = rank, .ranks = kRanks, .hosts = 1};
    page.facts = facts;
    page.ready = StatusPage::layout();
    page.counters.clock_ns.add(now().time_since_epoch().count());
    page.waits[1].version = WaitSlot::kWaiting;
    page.waits[1].record.store({});
    forge(script, page);
    const std::optional<Reader> reader = Reader::open(file, getpid());
    if (!reader || !reader->shares_job_with(facts, page.secret)) continue;
    forge(script, page);
    reader->hosts();
    const Snapshot snapshot = reader->read(script.take() % 2 ? Detail::kEvents : Detail::kRecentWrites);
    for (Snapshot& each : script.take() % 2 ? forge_answer(script, snapshot) : std::vector{snapshot})
      survey.add(std::move(each));
  }
  return survey;
}

void check_printable(std::string_view text) {
  HALYARD_ASSERT(std::ranges::all_of(text, [](char each) { return each == '\n' || (each >= ' ' && each <= '~'); }));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  fuzz::Script script(data, size);
  const Survey before = survey_of(script);
  const Survey after = survey_of(script);
  const Diagnosis diagnosis = diagnose(after, 0s);
  check_printable(explain(diagnosis, after, SIZE_MAX));
  explain_in_json(diagnosis, after).dump();

  Top top(before, after);
  top.sort(static_cast<Order>(script.take() % 3));
  for (const std::string& line : top.summary()) check_printable(line);
  for (size_t row = 0; row < top.rows(); ++row) check_printable(top.row(row));
  top.in_json().dump();

  std::vector<Snapshot> snapshots;
  for (const std::optional<Snapshot>& rank : after.ranks)
    if (rank) snapshots.push_back(*rank);
  HALYARD_ASSERT(decode(encode(snapshots), kRanks).has_value());
  write_trace("/dev/null", snapshots);
  return 0;
}
