#include "launcher/balance/service.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace halyard::launcher::balance {
namespace {

// Those with which `halyard resize` would ask for it.
std::string options_for(const record::Shape& shape) {
  std::vector<Rank> counts(shape.hosts());
  for (HostIndex host = 0; host < counts.size(); ++host) counts[host] = shape.count_of(host);
  std::string options = fmt::format("--shares {}", fmt::join(counts, ","));
  for (const GridCuts& axes : shape.cuts)
    for (const std::vector<int64_t>& lengths : axes)
      options += fmt::format("{}{}", &lengths == &axes.front() ? " --cuts " : "x", fmt::join(lengths, ","));
  return options;
}

}  // namespace

Service::Service(const Host& host, Transport& transport, Worlds& worlds, const metrics::StepCount& progress)
    : host_(host),
      transport_(transport),
      worlds_(worlds),
      progress_(progress),
      holders_(host.options.hosts),
      random_(host.token) {
  const bool moves_hosts = host.settings.move_slow_hosts && host.options.hosts > 1;
  if ((!moves_hosts && !host.options.balance) || host.options.tasks > 0) return;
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
  if (const auto* theirs = std::get_if<HostWork>(&message)) {
    if (theirs->is_plausible()) reports_[index_of(from)] = *theirs;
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
  } else if (const std::optional<HostWork> own = end_window()) {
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

std::optional<HostWork> Service::end_window() {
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
    const std::optional<HostWork> work = end_window();
    if (work && is_slow_machine(work->load, typical)) send(coordinator, *work);
    if (windows_left > 0) watch(coordinator, typical, windows_left - 1);
  });
}

// The gaps are random, so that the samples cannot fall into step with a periodic disturbance.
void Service::sample() {
  if (!meter_ || now() - asked_at_ > 2 * (balances_ ? kLongestWindow : kWindow)) return meter_.reset();
  meter_->sample();
  sample_timer_.set(kSamplePeriod / 2 + Duration(random_() % kSamplePeriod.count()), [this] { sample(); });
}

// The first window begins with the first step. One that held only a step or two would show who was at work just then.
bool Service::must_draw_out_window() const {
  if (!balances_ || progress_.steps == 0) return balances_;
  return window_began_.job == progress_.job && progress_.steps < window_began_.steps + kLeastStepsInWindow &&
         progress_.read_at < window_began_.read_at + kLongestWindow;
}

void Service::begin_window() {
  const bool is_drawn_out = must_draw_out_window();
  window_timer_.set(is_drawn_out ? kSamplePeriod : kWindow, [this] { begin_window(); });
  if (is_drawn_out && progress_.steps == 0 && coordinates() && now() - opened_at_ > kLongestWindow) {
    opened_at_ = now();  // so that the event log gets this once a minute
    explain({Stay::Kind::kUnmeasured, "it has made no step in a checkpoint loop"});
  }
  if (keepers_.empty() || is_drawn_out) return;
  note_pace();
  std::vector<Cut> cuts;
  for (const auto [one, other] : host_.relay.ranks_served_since(progress_.job, now() - kWindow)) {
    const auto [lower, higher] = std::minmax({world_.share_of(one).index, world_.share_of(other).index});
    if (lower != higher) cuts.push_back({lower, higher});
  }
  if (!cuts.empty()) send(holders_[keepers_.front()], cuts);
  if (!coordinates()) return;
  review_timer_.set(kTimeForReports, [this] { review(); });
  span_ = balances_ ? std::min(now() - std::exchange(asked_all_at_, now()), kLongestWindow) : kWindow;
  if (free_spares_ == 0 && !balances_) return;
  for (HostIndex host = 0; host < holders_.size(); ++host)
    if (holders_[host] != kNoToken && is_sampled(host)) send(holders_[host], WantLoad{});
}

void Service::note_pace() {
  const metrics::StepCount began = std::exchange(window_began_, progress_);
  if (began.steps == 0 || began.job != progress_.job || progress_.read_at <= began.read_at) return;
  const auto steps = static_cast<double>(progress_.steps - began.steps);
  const std::optional<double> gain = policy_.note_pace(steps / in_seconds(progress_.read_at - began.read_at));
  if (!gain || !coordinates()) return;
  const std::optional<double> bar = policy_.raised_bar();
  host_.output.say(
      fmt::format("the move changed the job's pace by {:+.0f}%{}", 100 * *gain,
                  bar ? fmt::format(", so there will be no other unless it should add {:.0f}%", 100 * *bar) : ""));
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

void Service::gather_work(HostIndex host, HostWork report) {
  if (report.job != progress_.job) return;
  if (!report.grid.takes_cuts() && !std::exchange(has_warned_of_grid_, true))
    host_.output.say(
        "warning: the job is not balanced, since that needs grids of all ranks and of one size, whose blocks' "
        "lengths and members are left to the library");
  const HostLoad& load = report.load;
  host_.output.events().record("load {} {:.3f} {:.3f} {:.3f} {:.3f}", host, load.busy, load.cpu, load.speed,
                               delivered_speed(load, load.cores));
  work_[host] = {std::move(report)};
}

void Service::explain(const Stay& stay) {
  if (!balances_ || has_warned_of_grid_) return;
  host_.output.events().record("staying {}", stay.text);
  const bool is_brief = stay.kind == Stay::Kind::kMeasuring || stay.kind == Stay::Kind::kOnTrial;
  if (is_brief || stay.kind == explained_ || now() < next_explanation_) return;
  explained_ = stay.kind;
  next_explanation_ = now() + between_explanations_;
  between_explanations_ = std::min(2 * between_explanations_, kLongestBetweenExplanations);
  host_.output.say("the job keeps its blocks, since " + stay.text);
}

void Service::review() {
  Window window{.has_every_host = count_sampled() == holders_.size(),
                .spares = free_spares_,
                .start_up = progress_.start_up,
                .span = span_};
  for (auto& [host, report] : std::exchange(reports_, {})) {
    window.loads[host] = report.load;
    if (balances_) gather_work(host, std::move(report));
  }
  std::erase_if(work_, [&](const auto& each) {
    return each.second.work.job != progress_.job || each.second.reviews_since > kReviewsForLateReport;
  });
  for (auto& [host, dated] : work_) window.work[host] = dated.work, ++dated.reviews_since;
  std::erase_if(cuts_, [](const auto& each) { return each.second < now() - 2 * kWindow; });
  for (const auto& [cut, reported] : cuts_) window.cuts.insert(cut);
  std::map<HostIndex, HostLoad> sample = window.loads;
  std::erase_if(sample, [&](const auto& entry) { return !is_sampled(entry.first); });
  // With reports from only a few of the keepers, their median says little about a typical host.
  if (2 * sample.size() > count_sampled()) {
    const bool others_watched = now() < watch_renewed_ + (kWindowsPerWatch + 1) * kWindow + kWindow / 2;
    window.typical = typical_load(sample);
    renew_watch(window.typical, window.loads.size() - sample.size());
    if (!window.has_every_host && !others_watched) return;  // a slow keeper would seem to be the only slow host
  } else {
    window.loads.clear();
  }
  if (request_ && now() - requested_at_ > kFirstExplanation)
    explain({Stay::Kind::kMoving, "its ranks have yet to save, for the move that is due"});
  if (request_) return;
  const std::optional<Move> move = policy_.review(window);
  if (move) return announce(*move);
  if (!window.work.empty() || progress_.job == std::exchange(reviewed_job_, progress_.job)) explain(policy_.stay());
}

void Service::announce(const Move& move) {
  if (move.shape) {
    explained_.reset();
    requested_at_ = now();
    host_.output.events().record("balancing {}", options_for(*move.shape));
    policy_.expect(move);
    request_ = {
        .id = random_word() | 1,
        .shape = *move.shape,
        .why = fmt::format("balancing the job should add {:.0f}% to its pace, since {}", 100 * move.gain, move.reason),
        .based_on = resizings_};
  } else if (std::exchange(announced_, move.hosts) != move.hosts) {
    host_.output.say(fmt::format(
        "host {} holds the job back: {}; moving {} should add {:.0f}% to the job's pace", move.hosts[0], move.reason,
        move.hosts.size() == 1 ? "it" : fmt::format("hosts {}", fmt::join(move.hosts, ", ")), 100 * move.gain));
  }
  for (HostIndex host = 0; host < holders_.size(); ++host)
    if (holders_[host] != kNoToken && (is_keeper(host) || std::ranges::count(move.hosts, host) > 0) &&
        !(move.shape && holders_[host] == host_.token))
      send(holders_[host], move);
}

void Service::add_to(record::HostReport& report) const {
  report.is_slow = is_slow();
  if (request_) report.resizes.push_back(*request_);
}

void Service::follow_shape(const Record& record) {
  balances_ = host_.options.balance && record.recut.obstacle.empty();
  const record::Resizing::Answer* answer = request_ ? record.resizing.answer_to(request_->id) : nullptr;
  if (answer) request_.reset();
  if (answer && !answer->refusal.empty()) {
    policy_.note_refusal(std::ranges::any_of(holders_, [&](Token holder) {
      const record::Member* member = record.member(holder);
      return !member || !member->stays() || member->stalled;
    }));
    if (balances_) host_.output.say("the job could not be balanced: " + answer->refusal);
  }
  if (std::exchange(resizings_, record.resizing.count) == record.resizing.count) return;
  policy_.note_shape(record.shape);
  if (balances_) window_timer_.set(kSamplePeriod, [this] { begin_window(); });
}

void Service::follow(const Record& record) {
  std::vector<Token> before = std::exchange(holders_, holders_of(record));
  before.resize(holders_.size());
  if (record.worlds.at(0).incarnation != world_.incarnation) opened_at_ = now();
  world_ = record.worlds.at(0);
  free_spares_ = std::ranges::count_if(record.members, [&](const auto& each) {
    return host_.settings.move_slow_hosts && record.restarts > 0 && each.second.index == kNoHost &&
           each.second.stays() && !each.second.shunned;
  });
  if (index_of(host_.token) == kNoHost) slow_until_ = {};
  follow_shape(record);
  keepers_.clear();
  for (const Token keeper : record.keepers)
    if (const HostIndex host = index_of(keeper); host != kNoHost) keepers_.push_back(host);
  for (HostIndex host = 0; host < holders_.size(); ++host) {
    if (before[host] == holders_[host]) continue;
    policy_.note_new_machine(host);
    announced_.clear();
  }
}

}  // namespace halyard::launcher::balance
