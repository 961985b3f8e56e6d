#include "inspect/top.h"

#include <algorithm>

#include "inspect/why.h"
#include "inspect/wording.h"

namespace halyard::inspect {
namespace {

constexpr size_t kMostHeadlines = 3;
// In 80 columns, this leaves room for the wait and for whom it is on.
constexpr const char* kColumns = "{:>4} {:>4} {:>4} {:>4} {:>8} {:>6} {:>6} {:>8} {:>5}  {}";

std::string percent(double share) { return fmt::format("{:.0f}%", 100 * share); }

std::optional<double> ratio_of(double before, double after) {
  return after > 0 ? std::optional(before / after) : std::nullopt;
}

Json times_in_json(const StepTimes& times) {
  return {{"seconds", times.mean},
          {"slowest_seconds", times.slowest},
          {"computing", times.computing},
          {"waiting", times.waiting},
          {"saving", times.saving}};
}

uint64_t open_paths(const Snapshot& rank) {
  return rank.count(&Counters::paths_opened) -
         std::min(rank.count(&Counters::paths_closed), rank.count(&Counters::paths_opened));
}

}  // namespace

Top::Top(const Survey& before, const Survey& after) : survey_(after), diagnosis_(diagnose(after, kStuckAfter)) {
  for (Rank rank = 0; rank < after.size(); ++rank) {
    const std::optional<Snapshot>& old = before.ranks[rank];
    const std::optional<Snapshot>& present = after.ranks[rank];
    Row& row = rows_.emplace_back(Row{rank, present ? &*present : nullptr});
    if (!old || !present || old->facts.started != present->facts.started) continue;
    const Rates& rates = row.rates.emplace(rates_between(*old, *present));
    for (const auto field :
         {&Rates::writes, &Rates::bytes_out, &Rates::resends, &Rates::compressible_bytes, &Rates::compressed_bytes})
      total_.*field += rates.*field;
  }
  sort(Order::kSlowest);
}

Top::Rates Top::rates_between(const Snapshot& before, const Snapshot& after) {
  const double seconds = in_seconds(after.age(before.taken_at) + 1ns);
  const auto rate = [&](Counter Counters::*field) {
    return static_cast<double>(after.count(field) - std::min(before.count(field), after.count(field))) / seconds;
  };
  double waited = in_seconds(after.waited()) - in_seconds(before.waited());
  if (!after.halted() && !after.waits.empty())  // the counter leaves out polling
    waited = std::max(waited, in_seconds(after.age(after.waits.front().since)));
  return {.waiting = std::clamp(waited / seconds, 0.0, 1.0),
          .cpu = in_seconds(after.cpu - before.cpu) / seconds,
          .writes = rate(&Counters::direct_writes) + rate(&Counters::fragments_sent),
          .bytes_out = rate(&Counters::direct_bytes) + rate(&Counters::bytes_sent),
          .bytes_in = rate(&Counters::bytes_received),
          .resends = rate(&Counters::retransmits),
          .compressible_bytes = rate(&Counters::compressible_bytes),
          .compressed_bytes = rate(&Counters::compressed_bytes),
          .codec = rate(&Counters::codec_ns) / 1e9,
          .times = StepTimes::between(before, after)};
}

void Top::sort(Order order) {
  std::ranges::sort(rows_, {}, [&](const Row& row) {
    if (order == Order::kRank) return std::tuple(0, 0.0, row.rank);
    const Rates rates = row.rates.value_or(Rates());
    if (order == Order::kResends) return std::tuple(0, -rates.resends, row.rank);
    // The ranks of a host that cannot be seen have a line in the summary, and must not crowd out the rest.
    const int place = row.running() ? 1 : !row.snapshot && survey_.unseen_host_of(row.rank) ? 2 : 0;
    return std::tuple(place, rates.waiting, row.rank);
  });
}

std::vector<std::string> Top::summary() const {
  std::vector<std::string> lines{fmt::format("job {}: {} on {}", job_text(survey_.job),
                                             count_text(survey_.size(), "rank"), count_text(survey_.hosts, "host"))};
  if (const auto seen = std::ranges::find_if(rows_, &Row::snapshot); seen != rows_.end())
    lines.back() += fmt::format(", running {} for {}", seen->snapshot->program.data(),
                                duration_text(seen->snapshot->age(seen->snapshot->facts.started)));
  lines.push_back(fmt::format("in all: {} writes/s, {}B/s, {} resends/s", quantity_text(total_.writes),
                              quantity_text(total_.bytes_out), quantity_text(total_.resends)));
  if (const std::optional<std::string> line = compression()) lines.push_back(*line);
  if (const StepTimes times = times_of_job(); times.slowest) {
    const auto text = [](double seconds) {
      return duration_text(std::chrono::duration_cast<Duration>(std::chrono::duration<double>(std::min(seconds, 1e9))));
    };
    lines.push_back(fmt::format("a step: {}, slowest {}; computing {}, waiting {}, saving {}",
                                times.mean ? text(*times.mean) : "none has ended", text(*times.slowest),
                                percent(times.computing), percent(times.waiting), percent(times.saving)));
  }
  lines.push_back(spread_of_waiting());
  for (const Finding& finding :
       std::span(diagnosis_.findings).first(std::min(kMostHeadlines, diagnosis_.findings.size())))
    lines.push_back(headline(finding, diagnosis_, survey_));
  if (const size_t unseen = survey_.unseen.size(); unseen > 0)
    lines.push_back(account(survey_.unseen.front()) +
                    (unseen > 1 ? fmt::format("; {} unseen in all", count_text(unseen, "host")) : ""));
  lines.emplace_back();
  return lines;
}

std::string Top::heading() {
  return fmt::format(kColumns, "RANK", "HOST", "WAIT", "CPU", "WRITES/s", "OUT/s", "IN/s", "RESENT/s", "PATHS", "NOW");
}

std::optional<std::string> Top::compression() const {
  if (total_.compressed_bytes == 0) return std::nullopt;
  size_t ranks = 0;
  double sum = 0;
  double most = 0;
  for (const Row& row : rows_) {
    if (!row.rates || row.rates->codec == 0) continue;
    ++ranks;
    sum += row.rates->codec;
    most = std::max(most, row.rates->codec);
  }
  return fmt::format(
      "compression: {:.2f} to 1, saving {}B/s; it takes {:.1f}% of a core on each of {}, {:.1f}% at most",
      total_.compressible_bytes / total_.compressed_bytes,
      quantity_text(std::max(total_.compressible_bytes - total_.compressed_bytes, 0.0)),
      100 * sum / std::max<size_t>(ranks, 1), count_text(ranks, "rank"), 100 * most);
}

// The shares are the means of the running ranks', and the times are the longest.
StepTimes Top::times_of_job() const {
  StepTimes job;
  double ranks = 0;
  for (const Row& row : rows_) {
    if (!row.running() || !row.rates) continue;
    const StepTimes& times = row.rates->times;
    ++ranks;
    for (const auto share : {&StepTimes::computing, &StepTimes::waiting, &StepTimes::saving})
      job.*share += (times.*share - job.*share) / ranks;
    job.mean = std::max(job.mean, times.mean);
    job.slowest = std::max(job.slowest, times.slowest);
  }
  return job;
}

std::string Top::spread_of_waiting() const {
  std::vector<double> shares;
  for (const Row& row : rows_)
    if (row.running() && row.rates) shares.push_back(row.rates->waiting);
  if (shares.empty()) return "no rank is running";
  std::ranges::sort(shares);
  return fmt::format("waiting: least {}, median {}, most {}; the least sets the pace", percent(shares.front()),
                     percent(shares[shares.size() / 2]), percent(shares.back()));
}

std::string Top::row(size_t index) const {
  const Row& row = rows_[index];
  const std::string host = row.snapshot ? std::to_string(row.snapshot->facts.host) : "";
  if (!row.rates) return fmt::format(kColumns, row.rank, host, "", "", "", "", "", "", "", present_activity(row));
  const Rates& rates = *row.rates;
  return fmt::format(kColumns, row.rank, host, percent(rates.waiting), percent(rates.cpu), quantity_text(rates.writes),
                     quantity_text(rates.bytes_out) + "B", quantity_text(rates.bytes_in) + "B",
                     quantity_text(rates.resends), open_paths(*row.snapshot), present_activity(row));
}

std::string_view Top::state(const Row& row) const {
  if (row.snapshot) return name_of(row.snapshot->condition);
  return survey_.unseen_host_of(row.rank) ? "unseen" : "gone";
}

std::string Top::present_activity(const Row& row) const {
  if (row.snapshot && !row.running())
    return fmt::format("{} {}", state(row), duration_text(row.snapshot->age(row.snapshot->last_ran())));
  if (diagnosis_.waits[row.rank].empty()) return std::string(state(row));
  const Dependence& dependence = diagnosis_.waits[row.rank].front();
  const std::string wait = fmt::format("{} {}", name_of(dependence.wait->activity),
                                       duration_text(row.snapshot->age(dependence.wait->since)));
  return dependence.on.empty() ? wait : fmt::format("{} on {}", wait, numbers_text(dependence.on));
}

Json Top::row_in_json(const Row& row) const {
  Json json{{"rank", row.rank}, {"state", state(row)}};
  if (!row.snapshot) return json;
  const Snapshot& rank = *row.snapshot;
  json.update({{"host", rank.facts.host},
               {"hostname", rank.machine.data()},
               {"pid", rank.pid},
               {"incarnation", rank.incarnation},
               {"paths", open_paths(rank)},
               {"now", present_activity(row)}});
  if (const std::optional<Rates>& rates = row.rates)
    json.update({{"waiting", rates->waiting},
                 {"cpu", rates->cpu},
                 {"writes_per_s", rates->writes},
                 {"bytes_out_per_s", rates->bytes_out},
                 {"bytes_in_per_s", rates->bytes_in},
                 {"resends_per_s", rates->resends},
                 {"compression_ratio", ratio_of(rates->compressible_bytes, rates->compressed_bytes)},
                 {"compression_cpu", rates->codec},
                 {"step", times_in_json(rates->times)}});
  Json counters = Json::object();
  for (size_t index = 0; index < kCounterTable.size(); ++index)
    counters.set(kCounterTable[index].name, rank.counters[index]);
  for (const CounterInfo& counter : kFormerCounterNames) counters.set(counter.name, rank.count(counter.field));
  json.set("counters", counters);
  return json;
}

Json Top::in_json() const {
  Json ranks = Json::array();
  for (const Row& row : rows_) ranks.push_back(row_in_json(row));
  Json json = job_in_json(survey_);
  json.set("compression_ratio", ratio_of(total_.compressible_bytes, total_.compressed_bytes));
  json.set("step", times_in_json(times_of_job()));
  json.set("ranks", std::move(ranks));
  return json;
}

}  // namespace halyard::inspect
