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

void add_outages(const ProcessLog& log, std::vector<Outage>& outages) {
  bool running = true;
  for (const Event& event : log.events) {
    if (event.kind == Event::Kind::kTold) {
      if (std::exchange(running, false)) outages.push_back({event.time, event.time, 1});
      if (event.cause != kRecoveringCause)
        add_naming(outages.back(), event.process, {event.time, event.time, event.cause});
    } else if (event.kind == Event::Kind::kResumed && !std::exchange(running, true)) {
      outages.back().running_again = event.time;
    }
  }
}

}  // namespace

std::vector<Outage> find_outages(const Records& records) {
  std::vector<Outage> each;
  for (const ProcessLog& log : records.logs) add_outages(log, each);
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
