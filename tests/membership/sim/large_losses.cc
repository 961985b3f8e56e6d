#include "membership/sim/large_losses.h"

#include <algorithm>
#include <cmath>

namespace halyard::sim {
namespace {

constexpr int kRanksEach = 4;

// The largest divisor of `number` that is at most its `degree`th root.
int divisor_near_root(int number, int degree) {
  int divisor = static_cast<int>(std::pow(number + 0.5, 1.0 / degree));
  while (number % divisor != 0) --divisor;
  return divisor;
}

}  // namespace

HaloJob::HaloJob(uint64_t seed, const LargeLoss& loss)
    : loss_(loss), trial_(seed, even_placement(loss.hosts, kRanksEach)), ranks_(trial_.everyone()) {
  world().conditions = {.loss = 0.001, .delay = 1ms, .jitter = 4ms, .lag = loss.lag, .fencing = 1ms};
  trial_.start_job();
  for (Process* process : ranks_)
    for (const HostIndex host : neighbours_of(process->endpoint.host))
      if (host > process->endpoint.host)
        world().start_flow(*process, *first_ranks_on(host)[process->rank % kRanksEach]);
  world().run_for(500ms);
  world().conditions.cold_hold = loss.first_contact;
}

std::vector<HostIndex> HaloJob::neighbours_of(HostIndex host) const {
  const int x = divisor_near_root(loss_.hosts, 3);
  const int y = divisor_near_root(loss_.hosts / x, 2);
  std::vector<HostIndex> neighbours;
  int stride = 1;
  for (const int side : {x, y, loss_.hosts / x / y}) {
    const int place = static_cast<int>(host) / stride % side;
    for (const int step : {1, side - 1}) neighbours.push_back(host + ((place + step) % side - place) * stride);
    stride *= side;
  }
  return neighbours;
}

Processes HaloJob::first_ranks_on(HostIndex host) {
  Processes ranks;
  for (int place = 0; place < kRanksEach; ++place) ranks.push_back(&world().processes[host * kRanksEach + place]);
  return ranks;
}

// When packets stop passing in that direction.
Time HaloJob::cut_from(Machine from, Machine to) const {
  if (lost_hosts_.contains(from) == lost_hosts_.contains(to)) return kNever;
  switch (loss_.filters) {
    case LargeLoss::Filters::kOfTheLost:
      return filter_starts_[lost_hosts_.contains(from) ? from : to];
    case LargeLoss::Filters::kOutgoing:
      return filter_starts_[from];
    case LargeLoss::Filters::kIncoming:
      return filter_starts_[to];
    case LargeLoss::Filters::kBothWays:
      break;
  }
  return std::min(filter_starts_[from], filter_starts_[to]);
}

Time HaloJob::data_cut_from(HostIndex host) const {
  Time first = filter_starts_[host];
  for (const HostIndex other : neighbours_of(host))
    first = std::min({first, cut_from(host, other), cut_from(other, host)});
  return first;
}

LargeLossOutcome HaloJob::suffer_loss() {
  for (const int host : trial_.dice.some(loss_.lost, loss_.adjacent ? loss_.lost : loss_.hosts))
    lost_hosts_.insert(host);
  const Processes lost = trial_.on_hosts(lost_hosts_);
  began_ = world().now();
  filter_starts_.resize(loss_.hosts);
  for (Time& when : filter_starts_) when = began_ + trial_.dice.up_to(loss_.spread);
  world().is_cut = [this](Machine from, Machine to) { return world().now() >= cut_from(from, to); };

  LargeLossOutcome outcome;
  const auto is_settled = [&](const Process* process) { return process->out && has_verdict(*process); };
  while (world().now() < began_ + loss_.spread + 3s && !std::ranges::all_of(lost, is_settled)) world().run_for(100ms);
  // Any verdict on a route that the cut has brought into use would have come by then.
  world().run_for(loss_.first_contact > Duration::zero() ? loss_.first_contact + 3500ms : 500ms);
  time_answers(outcome);
  for (const Process& process : world().processes)
    outcome.healthy_ranks_lost += process.out && !lost_hosts_.contains(process.machine());
  outcome.violations = world().violations;
  return outcome;
}

bool HaloJob::has_verdict(const Process& lost) const {
  const auto is_healthy = [&](const Process* process) {
    return process->in_job() && !lost_hosts_.contains(process->machine());
  };
  const auto healthy = std::ranges::find_if(ranks_.rbegin(), ranks_.rend(), is_healthy);
  return healthy != ranks_.rend() && (*healthy)->told_of(lost.identity()) != kNever;
}

void HaloJob::time_answers(LargeLossOutcome& outcome) {
  const auto since = [](Time start, Time end) { return end == kNever ? Duration::max() : end - start; };
  for (const HostIndex host : lost_hosts_) {
    const Time cut = data_cut_from(host);
    for (const Process* lost : first_ranks_on(host)) {
      outcome.slowest_exclusion =
          std::max(outcome.slowest_exclusion, since(filter_starts_[host], lost->out ? lost->out->when : kNever));
      for (const Process& process : world().processes)
        if (process.in_job() && !lost_hosts_.contains(process.machine()))
          outcome.slowest_answer = std::max(outcome.slowest_answer, since(cut, process.told_of(lost->identity())));
    }
  }
}

}  // namespace halyard::sim
