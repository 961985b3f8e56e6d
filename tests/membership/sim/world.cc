#include "membership/sim/world.h"

#include <fmt/format.h>

#include <algorithm>

#include "membership/observer_graph.h"

namespace halyard::sim {
namespace {

constexpr size_t kPacketBytes = 25 + 42;  // the authentication, and the headers of UDP, IP and Ethernet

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
  const auto found = verdicts.find(process.rank);
  return found == verdicts.end() ? kNever : found->second.front().when;
}

// A endpoint's pid is the index of its process, and serves as its address too.
World::World(const std::vector<HostIndex>& placement, Duration failure_timeout, Dice& dice)
    : dice_(dice), failure_timeout_(failure_timeout) {
  for (const HostIndex host : placement) {
    endpoints_.push_back(
        {.host = host, .pid = static_cast<uint32_t>(processes.size()), .token = dice.word(), .launcher_id = host});
    processes.push_back({.rank = static_cast<Rank>(processes.size()), .endpoint = endpoints_.back()});
  }
  report_flows();
}

void World::schedule(Time when, Event event) {
  if (spare_.empty()) {
    spare_.push_back(events_.size());
    events_.emplace_back();
  }
  events_[spare_.back()] = std::move(event);
  queue_.emplace(when, spare_.back());
  spare_.pop_back();
}

void World::after(Duration span, std::function<void()> action) { schedule(now_ + span, {.action = std::move(action)}); }

void World::run_until(Time end) {
  while (queue_.top().first <= end) {
    now_ = queue_.top().first;
    Event next = std::move(events_[queue_.top().second]);
    spare_.push_back(queue_.top().second);
    queue_.pop();
    if (next.action)
      next.action();
    else if (!next.packet.datagram.empty())
      deliver(*next.process, std::move(next.packet));
    else if (next.process->runs_at == now_)
      run(*next.process);
  }
  now_ = std::max(now_, end);
}

void World::start(Process& process) {
  if (process.dead) return;
  Membership::Setup setup{endpoints_, process.rank, process.endpoint, failure_timeout_, kStartupTimeout};
  setup.most_voters = most_voters;
  setup.was_suspended = [this] { return suspended; };
  if (on_contact) setup.on_contact = [&](Rank peer, Time when) { on_contact(process, endpoints_[peer].host, when); };
  process.membership = std::make_unique<Membership>(setup, now_);
  wake(process, now_);
}

void World::kill(Process& process) {
  process.dead = true;
  for (Process& other : processes)
    if (other.machine() == process.machine() &&
        std::ranges::count(other.exits_monitored, process.rank, &Identity::rank))
      wake(other, now_);
}

void World::announce_exit(const Process& process) {
  std::optional<Verdict> heard;
  if (process.first_blamed != kNoRank) heard = process.verdicts.at(process.first_blamed).back().verdict;
  const Datagram notice = Datagram::notice_of({process.identity(), HALYARD_CAUSE_EXITED}, heard);
  // The process has told its launcher of those that it heard of.
  const auto failed = [&](Rank rank) { return process.told_of({rank}) != kNever; };
  for (const Rank observer : observers_to_tell(endpoints_, process.rank, failed))
    for (int copy = 0; copy < 3; ++copy) transmit(process.endpoint, {endpoints_[observer], notice.encode(), true});
}

void World::pause(Process& process, Duration span, bool keeps_packets) {
  process.paused_until = std::max(process.paused_until, now_ + span);
  process.keeps_packets = keeps_packets;
}

void World::leave(Process& process) {
  process.membership->leave(now_);
  wake(process, now_);
}

void World::broadcast_epoch(Process& process, const EpochBroadcast& broadcast) {
  process.membership->broadcast_epoch(broadcast);
  wake(process, now_);
}

void World::wake(Process& process, Time when) {
  if (when == kNever || !process.membership || process.runs_at <= std::max(when, now_) + conditions.lag) return;
  process.runs_at = std::max(when, now_) + dice_.up_to(conditions.lag);
  schedule(process.runs_at, {.process = &process});
}

// One turn of the loop in detector/failure_detector.cc.
void World::run(Process& process) {
  process.runs_at = kNever;
  if (process.dead) return;
  if (now_ < process.paused_until) return wake(process, process.paused_until);
  ++traffic.wakes;
  if (process.ready) process.last_ran = now_ - process.clock_lag;

  Membership& membership = *process.membership;
  const Time clock = now_ - process.clock_lag;
  for (const auto& [datagram, urgent] : std::exchange(process.received, {}))
    if (!membership.handle_datagram(datagram, clock)) violations.emplace_back("a datagram did not parse");
  for (bool busy = true; busy;) {
    for (const Identity peer : membership.exits_to_monitor())
      if (has_exited(membership.view().endpoint(peer.rank))) membership.handle_exit(peer);
    for (const Identity peer : membership.liveness_stamps_to_read(clock))
      membership.handle_liveness_stamp(peer, processes[membership.view().endpoint(peer.rank).pid].last_ran, clock);
    membership.advance(clock);
    for (const auto& outgoing : membership.take_outgoing()) transmit(process.endpoint, outgoing);

    process.exits_monitored = membership.exits_to_monitor();
    busy = std::ranges::any_of(process.exits_monitored,
                               [&](Identity peer) { return has_exited(membership.view().endpoint(peer.rank)); });
    Time done = now_;
    while (const auto event = membership.take_event()) {
      busy = true;
      if (done == now_ && std::holds_alternative<Verdict>(*event)) done += dice_.up_to(conditions.fencing);
      record(process, *event, done);
    }
    one_side_.after_turn(process, now_);
    if (done > now_) {
      pause(process, done - now_);
      return wake(process, done);
    }
  }
  if (const Time due = membership.next_wake(); due != kNever)
    wake(process, std::max(due + process.clock_lag, now_ + 10us));
}

void World::transmit(const Endpoint& source, const Membership::Outgoing& outgoing) {
  const auto& [to, datagram, urgent] = outgoing;
  const Machine from = source.launcher_id;
  ++traffic.datagrams;
  traffic.bytes += datagram.size();
  Time leaves = now_;
  if (from != to.launcher_id) {
    wire_bytes[from] += datagram.size() + kPacketBytes;
    const auto kind = static_cast<Datagram::Kind>(datagram[offsetof(Datagram::Header, kind)]);
    if (is_cut(from, to.launcher_id) || (kind == Datagram::Kind::kHeartbeat && loses_heartbeats(from, to.launcher_id)))
      return;
    leaves = route_opens(from, to.launcher_id) + queueing(from, to.launcher_id);
  }
  if (dice_.chance(conditions.loss)) return;
  for (int copies = dice_.chance(conditions.duplication) ? 2 : 1; copies > 0; --copies)
    schedule(leaves + conditions.delay + dice_.up_to(conditions.jitter),
             {.process = &processes[to.pid], .packet = {datagram, urgent}});
}

// When a packet that is sent now can leave. The first between two machines starts to open their route.
Time World::route_opens(Machine one, Machine other) {
  const auto [route, is_new] = warm_from_.try_emplace(pair_of(one, other));
  if (is_new) route->second = now_ + dice_.up_to(conditions.cold_hold);
  return std::max(now_, route->second);
}

void World::deliver(Process& process, Packet packet) {
  if (process.dead || (now_ < process.paused_until && !process.keeps_packets)) return;
  if (packet.urgent) wake(process, now_);
  process.received.push_back(std::move(packet));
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
                   if (process.verdicts.empty() && exit_within != 0s)
                     after(dice_.up_to(exit_within), [&] { kill(process), announce_exit(process); });
                   if (process.verdicts.empty()) process.first_blamed = verdict.process.rank;
                   process.verdicts[verdict.process.rank].push_back({verdict, when});
                 },
                 [&](const EpochBroadcast& broadcast) { process.rounds[broadcast.topic] = broadcast.round; },
                 [&](const Eviction& eviction) {
                   trace(fmt::format("ends its partial partition with rank {}", eviction.peer));
                 },
                 [&](const Membership::Ready&) {
                   trace("ready");
                   process.ready = true;
                 },
                 [&](const Membership::Excluded& out) {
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

void World::start_flow(Process& one, Process& other, Route route) {
  const bool local = one.machine() == other.machine();
  if (!local && route == Route::kWarm) warm_from_[pair_of(one.machine(), other.machine())] = now_;
  flows_.push_back({&one, &other, now_, local ? now_ : route_opens(one.machine(), other.machine())});
}

// Fewer than agent/stall_detector.cc sends.
void World::ping(size_t index) {
  const DataFlow& flow = flows_[index];
  const HostIndex here = flow.one->machine();
  const HostIndex there = flow.other->machine();
  const Duration silence = now_ - std::max(flow.flowed_at, flow.answered_at);
  const int pings = silence < failure_timeout_ / 4 ? 0 : silence < failure_timeout_ * 3 / 4 ? 1 : 10;
  for (int ping = 0; ping < pings; ++ping) {
    after(dice_.up_to(kAgentPeriod), [=, this] {
      after(queueing(here, there) + queueing(there, here), [=, this] { flows_[index].answered_at = now_; });
    });
  }
}

void World::report_flows() {
  after(kAgentPeriod, [this] { report_flows(); });
  const auto runs = [&](const Process& process) { return process.in_job() && now_ >= process.paused_until; };
  for (DataFlow& flow : flows_) {
    Process& one = *flow.one;
    Process& other = *flow.other;
    const HostIndex here = one.machine();
    const HostIndex there = other.machine();
    const bool open = now_ >= flow.opens_at && !black_holes.contains(std::minmax(one.rank, other.rank)) &&
                      (here == there || (!is_cut(here, there) && !is_cut(there, here)));
    const bool backs_off = backed_off.contains(std::minmax(one.rank, other.rank));
    const bool flows = runs(one) && runs(other) && open && !backs_off;
    if (flows) flow.flowed_at = now_;
    if (open && backs_off) ping(&flow - flows_.data());
    const Time since = std::max(flow.flowed_at, flow.answered_at);
    for (const auto& [end, peer] : {std::pair(&one, &other), std::pair(&other, &one)}) {
      if (!runs(*end)) continue;
      if (!flow.monitored) end->membership->monitor_data_peer(peer->identity(), true, now_ + kStartupTimeout, now_);
      if (flows) end->membership->heard(peer->identity(), now_);
      // A stall is reported after half the timeout. As long again at the full rate of pings proves it.
      const Time half_ago = now_ - failure_timeout_ / 2;
      const bool proven = std::max(since + failure_timeout_ / 2, end->paused_until) <= half_ago;
      if (since <= half_ago && !flows)
        end->membership->stalled(peer->identity(), {since, proven ? half_ago : kNever}, now_);
      if (finds_congestion(end->machine())) end->membership->found_congestion(now_ + 5 * failure_timeout_, now_);
    }
    flow.monitored = true;
  }
}

}  // namespace halyard::sim
