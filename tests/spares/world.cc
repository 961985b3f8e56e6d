#include "spares/world.h"

#include <fmt/format.h>

#include "base/digest.h"

namespace halyard::launcher::placement {
namespace {

constexpr Duration kStep = 10ms;
constexpr Duration kVerdictAfter = 2300ms;
constexpr Duration kLongestGossip = 200ms;
constexpr Duration kTimeToJoin = 300ms;
constexpr Duration kLongestRound = 3s;  // with the losses that the tests use

}  // namespace

World::Machine::Machine(World& world, Token token)
    : world(world),
      token(token),
      node(world.options_, token, world.conditions_.chaotic ? Timeouts{0s, 0s} : Timeouts{2s, 10s}, *this) {}

std::vector<FailedHost> World::Machine::failed_hosts(const Placement& placement) {
  std::vector<FailedHost> hosts;
  if (world.conditions_.chaotic) {
    for (HostIndex host = 0; host < placement.host_count(); ++host)
      if (world.below(4) != 0) hosts.push_back({host, true});
    return hosts;
  }
  std::map<HostIndex, std::pair<size_t, bool>> counts;
  for (const auto& [rank, failure] : world.failed_) {
    const Duration gossip(mix(token, failure.at.time_since_epoch().count()) % kLongestGossip.count());
    if (!owned.contains(rank) && (cut_off || world.now_ < failure.at + gossip)) continue;
    auto& [count, went_silent] = counts[placement.host_of(rank)];
    ++count;
    went_silent |= failure.silent_runner == placement.holder(placement.host_of(rank)).token;
  }
  for (const auto& [host, count] : counts)
    if (count.first == placement.ranks_on(host).size()) hosts.push_back({host, count.second});
  return hosts;
}

bool World::Machine::has_members() {
  return world.conditions_.chaotic ||
         std::ranges::any_of(owned, [&](Rank rank) { return world.processes_[rank].runner == token; });
}

World::World(HostIndex hosts, Rank ranks, uint64_t seed, const Conditions& conditions)
    : options_{.ranks = ranks, .hosts = hosts}, conditions_(conditions), random_(seed) {
  std::vector<Holder> holders;
  for (HostIndex host = 0; host < hosts; ++host) holders.push_back({add_spare(host).token});
  for (Machine& each : machines_) each.node.found(holders, now_);
  for (Rank rank = 0; rank < ranks; ++rank) processes_.push_back({holders[options_.host_of(rank)].token});
  step();
}

World::Machine& World::add_spare(HostIndex preferred) {
  Machine& added = machines_.emplace_back(*this, kFirstToken + machines_.size());
  added.node.stand_by(Standby{{added.token}, preferred});
  return added;
}

World::Machine* World::holder_of(HostIndex host) {
  return latest().held(host) ? &machine(latest().holder(host).token) : nullptr;
}

void World::drain(Machine& machine) {
  machine.leaving = true;
  machine.starting.clear();
  for (const Rank rank : machine.owned) stop(machine, rank);
  machine.node.leave();
}

void World::stop(Machine& machine, Rank rank) {
  machine.starting.erase(rank);
  if (processes_[rank].runner != machine.token) return;
  processes_[rank] = {};
  failed_[rank] = {now_, 0};
}

void World::run(Duration time) {
  for (const Time end = now_ + time; now_ < end;) step();
}

std::optional<Duration> World::run_until_whole(Duration limit) {
  for (const Time began = now_; now_ - began < limit; step())
    if (whole()) return now_ - began;
  return std::nullopt;
}

bool World::whole() {
  return failed_.empty() && std::ranges::all_of(processes_, [&](const Process& process) {
           return machine(process.runner).active() && !machine(process.runner).cut_off;
         });
}

void World::step() {
  now_ += kStep;
  judge_ranks();
  while (!network_.empty() && network_.begin()->first <= now_) {
    const InFlight message = network_.extract(network_.begin()).mapped();
    Machine& receiver = machine(message.to);
    if (receiver.up && receiver.cut_off == machine(message.from).cut_off)
      receiver.unread.emplace_back(message.from, *message.envelope);
  }
  for (Machine& each : machines_)
    if (each.active()) run_launcher(each);
}

void World::judge_ranks() {
  for (Rank rank = 0; rank < options_.ranks; ++rank) {
    Process& process = processes_[rank];
    if (process.runner == 0) continue;
    const Machine& runner = machine(process.runner);
    process.unheard_since = runner.active() && !runner.cut_off ? kNever : std::min(process.unheard_since, now_);
    if (process.unheard_since == kNever || now_ - process.unheard_since < kVerdictAfter) continue;
    failed_[rank] = {now_, process.runner};
    process = {};
  }
}

void World::run_launcher(Machine& machine) {
  const auto look = [&] {
    const Placement* placement = machine.node.placement();
    if (placement && std::exchange(machine.version, placement->version()) != placement->version())
      follow_placement(machine, *placement);
  };
  for (const auto& [from, envelope] : std::exchange(machine.unread, {})) {
    machine.node.handle(from, envelope, now_);
    look();
  }
  machine.node.advance(now_);
  look();
  if (const Placement* placement = machine.node.placement()) start_ranks(machine, *placement);

  for (Outgoing& outgoing : machine.node.take_outgoing()) {
    const auto envelope = std::make_shared<const Envelope>(std::move(outgoing.envelope));
    if (outgoing.to == kAnyHolder)
      outgoing.to = latest().holder(below(options_.hosts)).token;
    else if (outgoing.to == kEveryone || outgoing.to == kEverySpare)
      for (const Machine& other : machines_)
        if (outgoing.to == kEveryone || !other.node.index()) post(machine.token, other.token, envelope);
    if (outgoing.to >= kFirstToken) post(machine.token, outgoing.to, envelope);
  }
}

void World::post(Token from, Token to, const std::shared_ptr<const Envelope>& envelope) {
  if (from == to) return;
  ++messages_;
  for (int copies = below(20) == 0 ? 2 : 1; copies > 0; --copies)
    if (static_cast<double>(below(1000)) >= 1000 * conditions_.loss)
      network_.emplace(now_ + Duration(below(conditions_.longest_delay.count())), InFlight{from, to, envelope});
}

void World::follow_placement(Machine& machine, const Placement& placement) {
  check_version(placement);
  const std::optional<HostIndex> index = machine.node.index();
  std::set<Rank> owned;
  if (index) owned.insert(placement.ranks_on(*index).begin(), placement.ranks_on(*index).end());
  if (!index) machine.leaving = machine.confirming = false;
  for (const Rank rank : machine.owned)
    if (!owned.contains(rank)) stop(machine, rank);
  std::vector<Rank> released;
  for (const Rank rank : owned) {
    if (!machine.owned.contains(rank) && placement.version() > kFirstVersion && !machine.leaving)
      machine.starting[rank] = now_ + kTimeToJoin;
    if (!placement.can_go_home(rank)) continue;
    stop(machine, rank);
    released.push_back(rank);
  }
  machine.node.release(released);
  machine.owned = std::move(owned);
}

// A rank that failed under this launcher is started again only once the others have confirmed its index.
void World::start_ranks(Machine& machine, const Placement& placement) {
  const bool confirmed = !machine.node.take_answers().empty();
  machine.confirming &= !confirmed;
  for (const Rank rank : machine.owned) {
    if (!failed_.contains(rank) || machine.starting.contains(rank) || machine.leaving || placement.can_go_home(rank))
      continue;
    if (confirmed)
      machine.starting[rank] = now_ + kTimeToJoin;
    else if (!std::exchange(machine.confirming, true))
      machine.node.ask(Question::Kind::kStillHolder);
  }
  // The coordinators evict a process whose launcher no longer runs its rank, so such a one is not counted as joining.
  std::erase_if(machine.starting, [&](const auto& entry) {
    const Rank rank = entry.first;
    if (now_ < entry.second || machine.cut_off || !failed_.contains(rank)) return false;
    if (latest().holder(latest().host_of(rank)).token != machine.token) return true;
    processes_[rank] = {machine.token, now_};
    failed_.erase(rank);
    return true;
  });
}

void World::check_version(const Placement& placement) {
  const auto [known, is_new] = versions_.try_emplace(placement.version(), placement);
  for (HostIndex host = 0; host < options_.hosts; ++host)
    if (known->second.holder(host).token != placement.holder(host).token)
      violate(fmt::format("two launchers hold index {} in version {}", host, placement.version()));
  for (Rank rank = 0; rank < options_.ranks; ++rank)
    if (known->second.host_of(rank) != placement.host_of(rank))
      violate(fmt::format("rank {} is on two hosts in version {}", rank, placement.version()));
  if (!is_new || conditions_.chaotic) return;

  for (Rank rank = 0; rank < std::ssize(processes_); ++rank) {
    const Token runner = processes_[rank].runner;
    if (runner == 0 || runner == placement.holder(placement.host_of(rank)).token) continue;
    // A replacement can join between a survey and its change. Only one that has run for longer was robbed.
    if (now_ - processes_[rank].joined_at > kLongestRound)
      violate(fmt::format("version {} takes rank {} from a launcher on which it runs", placement.version(), rank));
    processes_[rank] = {};
    failed_[rank] = {now_, 0};
  }
}

}  // namespace halyard::launcher::placement
