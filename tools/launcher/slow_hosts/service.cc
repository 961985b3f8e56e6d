#include "launcher/slow_hosts/service.h"

#include <fmt/core.h>

namespace halyard::launcher::slow_hosts {

using rendezvous::LoadReport;
using rendezvous::WantLoad;

Service::Service(Loop& loop, const Self& self, const Parts& parts)
    : self_(self), parts_(parts), random_(self.token), sample_timer_(loop), window_timer_(loop), review_timer_(loop) {
  if (!self.settings.move_slow_hosts || self.options.hosts == 1) return;
  parts.rendezvous.subscribe<WantLoad>([this](Token from, WantLoad&) { report_load(from); });
  parts.rendezvous.subscribe<LoadReport>([this](Token from, LoadReport& report) {
    const std::optional<HostIndex> host = self_.placement ? self_.placement->index_of(from) : std::nullopt;
    if (host && report.load.is_plausible()) loads_[*host] = report.load;
  });
  window_timer_.set(kWindow, [this] { ask_for_loads(); });
}

// A move would cost a program that keeps no checkpoints through the library more than its slow host does.
std::vector<pid_t> Service::movable_ranks() {
  const RankTable* table = parts_.admissions.rank_table();
  std::vector<pid_t> pids;
  for (const auto& [rank, process] : parts_.ranks.processes()) {
    if (!table || !parts_.admissions.joined(rank) || !process.has_checkpointed()) return {};
    pids.push_back(static_cast<pid_t>(table->endpoints()[rank].pid));
  }
  return pids;
}

void Service::report_load(Token coordinator) {
  asked_at_ = now();
  std::vector<pid_t> pids = movable_ranks();
  if (pids.empty()) return meter_.reset();
  if (!meter_ || meter_->ranks() != pids) {
    meter_.emplace(std::move(pids));
    return sample();
  }
  if (const std::optional<HostLoad> load = meter_->take()) parts_.rendezvous.send_to(coordinator, LoadReport{*load});
}

// The gaps are random, so that the samples cannot fall into step with a periodic disturbance.
void Service::sample() {
  if (!meter_ || now() - asked_at_ > 2 * kWindow) return meter_.reset();
  meter_->sample();
  sample_timer_.set(kSamplePeriod / 2 + Duration(random_() % kSamplePeriod.count()), [this] { sample(); });
}

void Service::ask_for_loads() {
  window_timer_.set(kWindow, [this] { ask_for_loads(); });
  loads_.clear();
  review_timer_.set(kTimeForReports, [this] { review_loads(); });
  const placement::Holder* coordinator = parts_.placement.first_coordinator();
  if (!coordinator || coordinator->token != self_.token || !parts_.placement.spare_free()) return;
  parts_.rendezvous.send_to(placement::kEveryone, WantLoad{});
  report_load(self_.token);
}

// With reports from only a few hosts, the median says little about a typical one.
void Service::review_loads() {
  if (2 * loads_.size() <= self_.options.hosts) loads_.clear();
  const std::optional<Policy::Finding> finding = policy_.review(loads_, now());
  if (!finding) return;
  if (std::exchange(moving_, finding).value_or(Policy::Finding{kNoHost, 0}).host != finding->host)
    parts_.output.say(fmt::format("host {} holds the job back: its machine runs at {:.0f}% of a typical host's speed",
                                  finding->host, 100 * finding->relative_speed));
  parts_.drains.request(finding->host, DrainReason::kSlow);
}

// A request to drain may be lost or refused, so a move counts only once the index has changed hands.
void Service::on_placement_changed() {
  holders_.resize(self_.placement->host_count());
  for (HostIndex host = 0; host < holders_.size(); ++host) {
    const Token holder = self_.placement->holder(host).token;
    if (std::exchange(holders_[host], holder) == holder) continue;
    policy_.forget_windows(host);
    if (!moving_ || moving_->host != host) continue;
    policy_.note_move(host, now());
    moving_.reset();
  }
}

}  // namespace halyard::launcher::slow_hosts
