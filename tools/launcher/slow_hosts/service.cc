#include "launcher/slow_hosts/service.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace halyard::launcher::slow_hosts {

Service::Service(const Host& host, Transport& transport, Worlds& worlds, const metrics::StepCount& progress)
    : host_(host),
      transport_(transport),
      worlds_(worlds),
      progress_(progress),
      holders_(host.options.hosts),
      random_(host.token) {
  if (!host.settings.move_slow_hosts || host.options.hosts == 1 || host.options.tasks > 0) return;
  transport.subscribe(Channel::kLoad,
                      [this](Token from, ByteView message) { receive(from, encoding::decode<Message>(message)); });
  window_timer_.set(kWindow, [this] { begin_window(); });
}

HostIndex Service::index_of(Token host) const {
  const auto found = std::ranges::find(holders_, host);
  return found == holders_.end() ? kNoHost : found - holders_.begin();
}

void Service::receive(Token from, const Message& message) {
  const HostIndex self = index_of(host_.token);
  if (self == kNoHost || index_of(from) == kNoHost) return;
  if (const auto* theirs = std::get_if<HostLoad>(&message)) {
    if (theirs->is_plausible()) loads_[index_of(from)] = *theirs;
  } else if (const auto* typical = std::get_if<TypicalLoad>(&message)) {
    if (!is_sampled(self)) watch(from, *typical, kWindowsPerWatch);
  } else if (const auto* cuts = std::get_if<std::vector<Cut>>(&message)) {
    for (const Cut& cut : *cuts)
      if (std::ranges::max(cut) < holders_.size()) cuts_[cut] = now();
  } else if (const auto* move = std::get_if<Move>(&message)) {
    policy_.expect(*move);
    if (std::ranges::count(move->hosts, self) == 0 || movable_ranks().empty()) return;
    if (!is_slow()) host_.output.say(fmt::format("draining host {}, since it holds the job back", self));
    slow_until_ = now() + 2 * kWindow;
  } else if (const std::optional<HostLoad> own = end_window()) {
    send(from, *own);
  }
}

// A move would cost a program that keeps no checkpoints through the library more than its slow host does.
std::vector<pid_t> Service::movable_ranks() {
  std::vector<pid_t> pids;
  for (auto& [id, world] : worlds_) {
    for (const auto& [rank, process] : world.ranks().processes()) {
      if (process.stage() != RankProcess::Stage::kWorking || !process.keeps_checkpoints()) return {};
      pids.push_back(process.member_pid());
    }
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

// The request comes just after a review. The windows end when the keepers' do, so that each review gets one report.
void Service::watch(Token coordinator, const TypicalLoad& typical, int windows_left) {
  const Duration rest_of_window = windows_left == kWindowsPerWatch ? kWindow - kTimeForReports : kWindow;
  watch_timer_.set(rest_of_window, [=, this] {
    const std::optional<HostLoad> load = end_window();
    if (load && is_slow_machine(*load, typical)) send(coordinator, *load);
    if (windows_left > 0) watch(coordinator, typical, windows_left - 1);
  });
}

// The gaps are random, so that the samples cannot fall into step with a periodic disturbance.
void Service::sample() {
  if (!meter_ || now() - asked_at_ > 2 * kWindow) return meter_.reset();
  meter_->sample();
  sample_timer_.set(kSamplePeriod / 2 + Duration(random_() % kSamplePeriod.count()), [this] { sample(); });
}

void Service::begin_window() {
  window_timer_.set(kWindow, [this] { begin_window(); });
  if (sampled_.empty()) return;
  note_pace();
  std::vector<Cut> cuts;
  for (const auto [one, other] : host_.relay.ranks_served_since(progress_.job, now() - kWindow)) {
    const auto [lower, higher] = std::minmax({world_.share_of(one).index, world_.share_of(other).index});
    if (lower != higher) cuts.push_back({lower, higher});
  }
  if (!cuts.empty()) send(holders_[sampled_.front()], cuts);
  if (!coordinates()) return;
  review_timer_.set(kTimeForReports, [this] { review(); });
  if (free_spares_ == 0) return;
  for (const HostIndex host : sampled_) send(holders_[host], WantLoad{});
}

void Service::note_pace() {
  const metrics::StepCount began = std::exchange(window_began_, progress_);
  if (began.steps == 0 || began.job != progress_.job || progress_.read_at <= began.read_at) return;
  const auto steps = static_cast<double>(progress_.steps - began.steps);
  const std::optional<double> gain = policy_.note_pace(steps / in_seconds(progress_.read_at - began.read_at));
  if (gain && coordinates())
    host_.output.say(fmt::format(
        "the move changed the job's pace by {:+.0f}%{}", 100 * *gain,
        policy_.least_gain() == kLeastGain
            ? ""
            : fmt::format(", so there will be no other unless it should add {:.0f}%", 100 * policy_.least_gain())));
}

// Called once in each window, with the number of reports from hosts that are not keepers.
void Service::renew_watch(const TypicalLoad& typical, size_t slow_reports) {
  watches_skipped_ = std::max(watches_skipped_, static_cast<int>(slow_reports / kReportsPerWatchSkipped));
  // A slow machine would not know that it is, against a typical speed that was measured in a bad window.
  const bool is_outdated = announced_speed_ <= kShareOfSpeedStillCurrent * typical.speed;
  const Time due = watch_renewed_ + (1 + watches_skipped_) * kWindowsPerWatch * kWindow - kWindow / 2;
  if (now() < due && !is_outdated) return;
  announced_speed_ = typical.speed;
  watch_renewed_ = now();
  watches_skipped_ = 0;
  for (HostIndex host = 0; host < holders_.size(); ++host)
    if (holders_[host] != kNoToken && !is_sampled(host)) send(holders_[host], typical);
}

void Service::review() {
  Window window{.loads = std::exchange(loads_, {}),
                .has_every_host = sampled_.size() == holders_.size(),
                .spares = free_spares_,
                .start_up = progress_.start_up};
  std::erase_if(cuts_, [](const auto& each) { return each.second < now() - 2 * kWindow; });
  for (const auto& [cut, reported] : cuts_) window.cuts.insert(cut);
  std::map<HostIndex, HostLoad> sample = window.loads;
  std::erase_if(sample, [&](const auto& entry) { return !is_sampled(entry.first); });
  // With reports from only a few of the keepers, their median says little about a typical host.
  if (2 * sample.size() > sampled_.size()) {
    const bool others_watched = now() < watch_renewed_ + (kWindowsPerWatch + 1) * kWindow + kWindow / 2;
    window.typical = typical_load(sample);
    renew_watch(window.typical, window.loads.size() - sample.size());
    if (!window.has_every_host && !others_watched) return;  // a slow keeper would seem to be the only slow host
  } else {
    window.loads.clear();
  }
  const std::optional<Move> move = policy_.review(window);
  if (!move) return;
  if (std::exchange(announced_, move->hosts) != move->hosts)
    host_.output.say(fmt::format(
        "host {} holds the job back: {}; moving {} should add {:.0f}% to the job's pace", move->hosts[0], move->reason,
        move->hosts.size() == 1 ? "it" : fmt::format("hosts {}", fmt::join(move->hosts, ", ")), 100 * move->gain));
  for (HostIndex host = 0; host < holders_.size(); ++host)
    if (holders_[host] != kNoToken && (is_sampled(host) || std::ranges::count(move->hosts, host) > 0))
      send(holders_[host], *move);
}

void Service::follow(const Record& record) {
  std::vector<Token> before = std::exchange(holders_, holders_of(record));
  before.resize(holders_.size());
  world_ = record.worlds.at(0);
  free_spares_ = std::ranges::count_if(record.members, [&](const auto& each) {
    return record.restarts > 0 && each.second.index == kNoHost && each.second.stays() && !each.second.shunned;
  });
  if (index_of(host_.token) == kNoHost) slow_until_ = {};
  sampled_.clear();
  for (const Token keeper : record.keepers)
    if (const HostIndex host = index_of(keeper); host != kNoHost) sampled_.push_back(host);
  for (HostIndex host = 0; host < holders_.size(); ++host) {
    if (before[host] == holders_[host]) continue;
    policy_.note_new_machine(host);
    announced_.clear();
  }
}

}  // namespace halyard::launcher::slow_hosts
