#include "launcher/slow_hosts/service.h"

#include <fmt/core.h>

namespace halyard::launcher::slow_hosts {

using rendezvous::LoadReport;
using rendezvous::WantLoad;
using rendezvous::WatchLoad;

Service::Service(Loop& loop, const Self& self, const Parts& parts)
    : self_(self),
      parts_(parts),
      random_(self.token),
      sample_timer_(loop),
      watch_timer_(loop),
      window_timer_(loop),
      review_timer_(loop) {
  if (!self.settings.move_slow_hosts || self.options.hosts == 1) return;
  parts.rendezvous.subscribe<WantLoad>([this](Token from, WantLoad&) {
    if (const std::optional<HostLoad> load = end_window()) parts_.rendezvous.reply(from, LoadReport{*load});
  });
  parts.rendezvous.subscribe<WatchLoad>([this](Token from, WatchLoad& request) {
    if (self_.placement && self_.host != kNoHost) watch(from, request.typical, kWindowsPerWatch);
  });
  parts.rendezvous.subscribe<LoadReport>([this](Token from, LoadReport& report) {
    const std::optional<HostIndex> host = self_.placement ? self_.placement->index_of(from) : std::nullopt;
    if (host && report.load.is_plausible()) loads_[*host] = report.load;
  });
  window_timer_.set(kWindow, [this] { ask_for_loads(); });
}

// A move would cost a program that keeps no checkpoints through the library more than its slow host does. A host that
// could not leave without losing one would only keep the next slowest from being moved.
std::vector<pid_t> Service::movable_ranks() {
  const RankTable* table = parts_.admissions.rank_table();
  std::vector<pid_t> pids;
  for (const auto& [rank, process] : parts_.ranks.processes()) {
    if (!table || !parts_.admissions.joined(rank) || !process.has_checkpointed()) return {};
    if (process.move_answer().safety == MoveSafety::kNever) return {};
    pids.push_back(static_cast<pid_t>(table->endpoints()[rank].pid));
  }
  return pids;
}

std::optional<HostLoad> Service::end_window() {
  asked_at_ = now();
  std::vector<pid_t> pids = movable_ranks();
  if (meter_ && meter_->ranks() == pids) return meter_->take();
  meter_.reset();
  if (pids.empty()) return std::nullopt;
  meter_.emplace(std::move(pids));
  sample();
  return std::nullopt;
}

// The request comes just after a review. The windows end when the voters' do, so that each review gets one report.
void Service::watch(Token coordinator, const TypicalLoad& typical, int windows_left) {
  if (self_.placement->is_voter(self_.host)) return;
  const Duration rest_of_window = windows_left == kWindowsPerWatch ? kWindow - kTimeForReports : kWindow;
  watch_timer_.set(rest_of_window, [=, this] {
    const std::optional<HostLoad> load = end_window();
    if (load && is_slow_machine(*load, typical)) parts_.rendezvous.send_to(coordinator, LoadReport{*load});
    if (windows_left > 0) watch(coordinator, typical, windows_left - 1);
  });
}

// The gaps are random, so that the samples cannot fall into step with a periodic disturbance.
void Service::sample() {
  if (!meter_ || now() - asked_at_ > 2 * kWindow) return meter_.reset();
  meter_->sample();
  sample_timer_.set(kSamplePeriod / 2 + Duration(random_() % kSamplePeriod.count()), [this] { sample(); });
}

void Service::ask_for_loads() {
  window_timer_.set(kWindow, [this] { ask_for_loads(); });
  review_timer_.set(kTimeForReports, [this] { review_loads(); });
  const placement::Holder* coordinator = parts_.placement.first_coordinator();
  if (!coordinator || coordinator->token != self_.token || parts_.placement.fresh_spares() == 0) return;
  if (const std::optional<HostLoad> load = end_window()) loads_[self_.host] = *load;
  for (const HostIndex host : self_.placement->voters())
    if (host != self_.host) parts_.rendezvous.send_to(self_.placement->holder(host).token, WantLoad{});
}

// Called once in each window, with the number of reports from hosts that do not vote.
void Service::renew_watch(const TypicalLoad& typical, size_t slow_reports) {
  const size_t watches = 1 + slow_reports / kReportsPerWatchSkipped;
  windows_between_watches_ = std::max(windows_between_watches_, kWindowsPerWatch * watches);
  // A slow machine would not know that it is, against a typical speed that was measured in a bad window.
  const bool is_outdated = announced_speed_ <= kShareOfSpeedStillCurrent * typical.speed;
  if (++windows_since_watch_ < windows_between_watches_ && !is_outdated) return;
  announced_speed_ = typical.speed;
  windows_since_watch_ = 0;
  windows_between_watches_ = kWindowsPerWatch;
  if (self_.options.hosts > kMostVoters) parts_.rendezvous.send_to(placement::kEveryone, WatchLoad{typical});
}

// With reports from only a few of the voters, their median says little about a typical host.
void Service::review_loads() {
  std::map<HostIndex, HostLoad> loads = std::exchange(loads_, {});
  std::map<HostIndex, HostLoad> sample = loads;
  std::erase_if(sample, [&](const auto& entry) { return !self_.placement->is_voter(entry.first); });
  TypicalLoad typical;
  if (!sample.empty() && 2 * sample.size() > self_.placement->voters().size()) {
    typical = typical_load(sample);
    renew_watch(typical, loads.size() - sample.size());
  } else {
    loads.clear();
  }
  const std::optional<Policy::Finding> finding = policy_.review(loads, typical, parts_.placement.fresh_spares(), now());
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
