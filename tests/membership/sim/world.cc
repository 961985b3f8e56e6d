#include "membership/sim/world.h"

#include <fmt/format.h>

#include <algorithm>

#include "membership/observer_graph.h"

namespace halyard::sim {
namespace {

constexpr Duration kStartupTimeout = 60s;
constexpr Duration kAgentPeriod = 100ms;

uint64_t pair_of(HostIndex one, HostIndex other) { return uint64_t{std::min(one, other)} << 32 | std::max(one, other); }

template <typename... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};
template <typename... Cases>
Overloaded(Cases...) -> Overloaded<Cases...>;

}  // namespace

Time Process::told_of(Identity process) const {
  if (const auto found = verdicts.find(process.rank); found != verdicts.end())
    for (const Told& told : found->second)
      if (told.verdict.process >= process) return told.when;
  return kNever;
}

// A card's pid is the index of its process, and serves as its address too.
World::World(const std::vector<HostIndex>& placement, Duration failure_timeout, Dice& dice)
    : dice_(dice), failure_timeout_(failure_timeout) {
  for (const HostIndex host : placement) {
    endpoints_.push_back({.host = host, .pid = static_cast<uint32_t>(processes.size()), .token = dice.word()});
    processes.push_back({.rank = static_cast<Rank>(processes.size()), .endpoint = endpoints_.back()});
  }
  report_conversations();
}

void World::schedule(Time when, Happening happening) {
  if (spare_.empty()) {
    spare_.push_back(happenings_.size());
    happenings_.emplace_back();
  }
  happenings_[spare_.back()] = std::move(happening);
  agenda_.emplace(when, spare_.back());
  spare_.pop_back();
}

void World::after(Duration span, std::function<void()> action) { schedule(now_ + span, {.action = std::move(action)}); }

void World::run_until(Time end) {
  while (agenda_.top().first <= end) {
    now_ = agenda_.top().first;
    Happening next = std::move(happenings_[agenda_.top().second]);
    spare_.push_back(agenda_.top().second);
    agenda_.pop();
    if (next.action)
      next.action();
    else if (!next.letter.datagram.empty())
      deliver(*next.process, std::move(next.letter));
    else if (next.process->runs_at == now_)
      run(*next.process);
  }
  now_ = std::max(now_, end);
}

void World::start(Process& process) {
  if (process.dead) return;
  process.membership = std::make_unique<Membership>(
      Membership::Setup{endpoints_, process.rank, process.endpoint, false, {}, failure_timeout_, kStartupTimeout},
      now_);
  wake(process, now_);
}

Process& World::start_replacement(Rank rank, std::optional<Incarnation> seen_exit, std::vector<Endpoint> endpoints) {
  const Endpoint endpoint{
      .host = endpoints_[rank].host, .pid = static_cast<uint32_t>(processes.size()), .token = dice_.word()};
  Process& process =
      processes.emplace_back(Process{.rank = rank, .endpoint = endpoint, .endpoints = std::move(endpoints)});
  process.membership = std::make_unique<Membership>(
      Membership::Setup{process.endpoints, rank, endpoint, true, seen_exit, failure_timeout_, kStartupTimeout}, now_);
  wake(process, now_);
  return process;
}

void World::kill(Process& process) {
  process.dead = true;
  for (Process& other : processes)
    if (other.endpoint.host == process.endpoint.host &&
        std::ranges::count(other.exits_watched, process.rank, &Identity::rank))
      wake(other, now_);
}

void World::announce_exit(const Process& process, const std::vector<Endpoint>& endpoints) {
  const Datagram obituary{.header = {.kind = Datagram::Kind::kFailureNotice, .to = {0, 0}},
                          .verdicts = {{process.identity(), HALYARD_CAUSE_EXITED}}};
  // The process has told its launcher of those that it heard of.
  const auto failed = [&](Rank rank) { return process.told_of({rank, endpoints[rank].incarnation}) != kNever; };
  for (const Rank watcher : watchers_to_tell(endpoints, process.rank, failed))
    for (int copy = 0; copy < 3; ++copy) transmit(process.endpoint, {endpoints[watcher], obituary.encode(), true});
}

void World::pause(Process& process, Duration span, bool keeps_mail) {
  process.paused_until = std::max(process.paused_until, now_ + span);
  process.keeps_mail = keeps_mail;
}

void World::leave(Process& process) {
  process.membership->leave(now_);
  wake(process, now_);
}

void World::broadcast_epoch(Process& process, const EpochBroadcast& notice) {
  process.membership->broadcast_epoch(notice);
  wake(process, now_);
}

void World::wake(Process& process, Time when) {
  if (when == kNever || !process.membership || process.runs_at <= std::max(when, now_) + weather.lag) return;
  process.runs_at = std::max(when, now_) + dice_.up_to(weather.lag);
  schedule(process.runs_at, {.process = &process});
}

// One turn of the loop in detector/failure_detector.cc.
void World::run(Process& process) {
  process.runs_at = kNever;
  if (process.dead) return;
  if (now_ < process.paused_until) return wake(process, process.paused_until);
  ++traffic.wakes;
  if (process.incarnation) process.last_ran = now_;

  Membership& membership = *process.membership;
  for (const auto& [source, datagram, urgent] : std::exchange(process.mail, {}))
    if (!membership.handle_datagram(datagram, *source, now_)) violations.emplace_back("a datagram did not parse");
  for (bool busy = true; busy;) {
    for (const Identity peer : membership.exits_to_watch())
      if (has_exited(membership.view().endpoint(peer.rank))) membership.handle_exit(peer);
    for (const Identity peer : membership.liveness_stamps_to_read(now_))
      membership.handle_liveness_stamp(peer, processes[membership.view().endpoint(peer.rank).pid].last_ran, now_);
    membership.advance(now_);
    for (const auto& outgoing : membership.take_outgoing()) transmit(process.endpoint, outgoing);

    process.exits_watched = membership.exits_to_watch();
    busy = std::ranges::any_of(process.exits_watched,
                               [&](Identity peer) { return has_exited(membership.view().endpoint(peer.rank)); });
    Time done = now_;
    while (const auto event = membership.take_event()) {
      busy = true;
      if (done == now_ && std::holds_alternative<Verdict>(*event)) done += dice_.up_to(weather.fencing);
      record(process, *event, done);
    }
    if (done > now_) {
      pause(process, done - now_);
      return wake(process, done);
    }
  }
  wake(process, std::max(membership.next_wake(), now_ + 10us));
}

void World::transmit(const Endpoint& source, const Membership::Outgoing& outgoing) {
  const auto& [to, datagram, urgent] = outgoing;
  const HostIndex from = source.host;
  ++traffic.datagrams;
  traffic.bytes += datagram.size();
  Time leaves = now_;
  if (from != to.host) {
    const auto kind = static_cast<Datagram::Kind>(datagram[offsetof(Datagram::Header, kind)]);
    if (is_cut(from, to.host) || (kind == Datagram::Kind::kHeartbeat && loses_beats(from, to.host))) return;
    const auto [warm, is_new] = warm_from_.try_emplace(pair_of(from, to.host));
    if (is_new) warm->second = now_ + dice_.up_to(weather.cold_hold);
    leaves = std::max(now_, warm->second) + queueing(from, to.host);
  }
  if (dice_.chance(weather.loss)) return;
  for (int copies = dice_.chance(weather.duplication) ? 2 : 1; copies > 0; --copies)
    schedule(leaves + weather.delay + dice_.up_to(weather.jitter),
             {.process = &processes[to.pid], .letter = {&source, datagram, urgent}});
}

void World::deliver(Process& process, Letter letter) {
  if (process.dead || (now_ < process.paused_until && !process.keeps_mail)) return;
  if (letter.urgent) wake(process, now_);
  process.mail.push_back(std::move(letter));
}

void World::record(Process& process, const Membership::Event& event, Time when) {
  const auto trace = [&](const std::string& what) {
    if (tracing)
      fmt::print("{:8.3f} rank {} (process {}, host {}): {}\n", in_seconds(when - Time(1h)), process.rank,
                 process.endpoint.pid, process.endpoint.host, what);
  };
  if (process.out && !std::holds_alternative<Membership::Gone>(event))
    violations.push_back(fmt::format("rank {} was told something after it was out", process.rank));

  std::visit(Overloaded{
                 [&](const Verdict& verdict) {
                   trace(Error(verdict).what());
                   if (process.verdicts.empty()) process.first_blamed = verdict.process.rank;
                   process.verdicts[verdict.process.rank].push_back({verdict, when});
                 },
                 [&](const Admission& admission) {
                   trace(fmt::format("rank {} joined as {}", admission.rank, admission.endpoint.incarnation));
                   process.joined[admission.rank] = admission.endpoint;
                   if (process.told_of({admission.rank, admission.endpoint.incarnation - 1}) == kNever)
                     violations.push_back(fmt::format("rank {} joined before any verdict on it", admission.rank));
                 },
                 [&](const EpochBroadcast& notice) { process.rounds[notice.topic] = notice.round; },
                 [&](const Eviction& eviction) { trace(fmt::format("ends its dispute with rank {}", eviction.peer)); },
                 [&](const Membership::Ready& ready) {
                   trace(fmt::format("ready as {}", ready.incarnation));
                   process.incarnation = ready.incarnation;
                   process.ready_at = now_;
                   on_ready(process);
                 },
                 [&](const Membership::Refused&) { process.refused = true; },
                 [&](const Membership::Out& out) {
                   trace(fmt::format("OUT: {}", Error(out.reason).what()));
                   process.out = {out.reason, when};
                 },
                 [&](const Membership::Gone&) {
                   process.gone = true;
                   after({}, [&] { kill(process); });
                 },
             },
             event);
}

// The way between the two is warm, as it is after a set-up call.
void World::converse(Process& one, Process& other) {
  conversations_.push_back({&one, &other, now_});
  if (one.endpoint.host != other.endpoint.host) warm_from_[pair_of(one.endpoint.host, other.endpoint.host)] = now_;
}

// Fewer than agent/stall_detector.cc sends.
void World::ping(size_t conversation) {
  const Conversation& talk = conversations_[conversation];
  const HostIndex here = talk.one->endpoint.host;
  const HostIndex there = talk.other->endpoint.host;
  const Duration silence = now_ - std::max(talk.flowed_at, talk.answered_at);
  const int pings = silence < failure_timeout_ / 4 ? 0 : silence < failure_timeout_ * 3 / 4 ? 1 : 10;
  for (int ping = 0; ping < pings; ++ping) {
    after(dice_.up_to(kAgentPeriod), [=, this] {
      after(queueing(here, there) + queueing(there, here),
            [=, this] { conversations_[conversation].answered_at = now_; });
    });
  }
}

void World::report_conversations() {
  after(kAgentPeriod, [this] { report_conversations(); });
  const auto runs = [&](const Process& process) { return process.in_job() && now_ >= process.paused_until; };
  for (Conversation& talk : conversations_) {
    Process& one = *talk.one;
    Process& other = *talk.other;
    const HostIndex here = one.endpoint.host;
    const HostIndex there = other.endpoint.host;
    const bool open = !black_holes.contains(std::minmax(one.rank, other.rank)) &&
                      (here == there || (!is_cut(here, there) && !is_cut(there, here)));
    const bool backs_off = backed_off.contains(std::minmax(one.rank, other.rank));
    const bool flows = runs(one) && runs(other) && open && !backs_off;
    if (flows) talk.flowed_at = now_;
    if (open && backs_off) ping(&talk - conversations_.data());
    const Time since = std::max(talk.flowed_at, talk.answered_at);
    for (const auto& [end, peer] : {std::pair(&one, &other), std::pair(&other, &one)}) {
      if (!runs(*end)) continue;
      if (!talk.engaged) end->membership->engage(peer->identity(), true, now_ + kStartupTimeout, now_);
      if (flows) end->membership->heard(peer->identity(), now_);
      // A stall is reported after half the timeout. As long again at the full rate of pings proves it.
      const Time half_ago = now_ - failure_timeout_ / 2;
      const bool proven = std::max(since + failure_timeout_ / 2, end->paused_until) <= half_ago;
      if (since <= half_ago && !flows)
        end->membership->stalled(peer->identity(), {since, proven ? half_ago : kNever}, now_);
      if (finds_link_full(end->endpoint.host)) end->membership->found_congestion(now_ + 5 * failure_timeout_);
    }
    talk.engaged = true;
  }
}

}  // namespace halyard::sim
