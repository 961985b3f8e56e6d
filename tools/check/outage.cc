#include "check/outage.h"

#include <algorithm>

namespace halyard::check {
namespace {

UnixTime end_of(const Outage& outage) {
  UnixTime end = outage.running_again.value_or(outage.last_told);
  for (const auto& [process, naming] : outage.named) end = std::max(end, naming.last);
  return end;
}

void add_naming(Outage& outage, const Process& process, const Outage::Naming& naming) {
  Outage::Naming& known = outage.named.try_emplace(process, naming).first->second;
  known.first = std::min(known.first, naming.first);
  known.last = std::max(known.last, naming.last);
}

// By incarnation: when the last of its ranks was running.
std::map<int64_t, UnixTime> find_resumptions(const Records& records) {
  std::map<int64_t, UnixTime> times;
  for (const ProcessLog& log : records.logs) {
    const Event* resumed = log.first(Event::Kind::kResumed);
    if (resumed) times[log.process.incarnation] = std::max(times[log.process.incarnation], resumed->time);
  }
  return times;
}

}  // namespace

std::vector<Outage> find_outages(const Records& records) {
  std::vector<Outage> each;
  const std::map<int64_t, UnixTime> resumptions = find_resumptions(records);
  for (const ProcessLog& log : records.logs) {
    const Event* told = log.first(Event::Kind::kTold);
    if (!told) continue;
    Outage& outage = each.emplace_back(Outage{told->time, told->time, 1});
    if (told->process.rank >= 0) add_naming(outage, told->process, {told->time, told->time, told->cause});
    if (const auto next = resumptions.upper_bound(std::max(log.process.incarnation, told->process.incarnation));
        next != resumptions.end())
      outage.running_again = next->second;
  }
  std::ranges::sort(each, {}, &Outage::first_told);

  // Processes that never resume have outages of no length, so a short gap does not separate two.
  constexpr double kGap = 0.3;
  std::vector<Outage> merged;
  for (const Outage& outage : each) {
    if (merged.empty() || outage.first_told > end_of(merged.back()) + (merged.back().running_again ? 0 : kGap)) {
      merged.push_back(outage);
      continue;
    }
    Outage& whole = merged.back();
    whole.last_told = outage.last_told;
    whole.told += outage.told;
    whole.running_again = std::max(whole.running_again, outage.running_again);
    for (const auto& [process, naming] : outage.named) add_naming(whole, process, naming);
  }
  return merged;
}

}  // namespace halyard::check
