#include "record/pool.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "launcher/process/thresholds.h"

namespace halyard::sim {

using Stage = Processes::Stage;

namespace {

// Ten thousand whole records would take 20 GB. In a larger pool than this, a host that will not be a keeper knows only
// itself and those that may be. Only keepers pass the record on, so every message is the same.
constexpr int kMostWholeCopies = 1000;

Record with_only_keepers(Record record) {
  size_t successors = 0;
  std::erase_if(record.members,
                [&](const auto& each) { return !record.is_keeper(each.first) && ++successors > kMostKeepers; });
  record.commands.clear();
  for (auto& [id, world] : record.worlds) world.placement.clear();
  return record;
}

}  // namespace

Pool::Pool(Dice& dice, int hosts, uint32_t restarts, const Tasks& tasks, Rank ranks, const HostRange& range)
    : dice_(dice) {
  std::vector<Applicant> founders;
  for (HostIndex index = 0; index < static_cast<HostIndex>(hosts); ++index)
    founders.push_back({{add_machine().token}, index, restarts});
  const Record first =
      found_job(dice.word(), ranks > 0 ? ranks : hosts * 3 + dice.between(0, hosts), founders, tasks, range);
  for (const Life life : judge_.see_version(first, true)) worlds_[life] = first.worlds.at(life.world);
  const Record few = with_only_keepers(first);
  for (const Applicant& founder : founders) {
    Machine& each = machine(founder.contact.token);
    if (!first.has_tasks()) each.parts.try_emplace(0, each.token, 0, false);
    each.has_part_of_record = hosts > kMostWholeCopies && !few.members.contains(each.token);
    Record own = each.has_part_of_record ? few : first;
    own.members[each.token] = *first.member(each.token);
    if (each.has_part_of_record) own.worlds[0].placement = {first.worlds.at(0).placement[founder.asked_index]};
    each.node = std::make_unique<Node>(founder, Timing{}, std::move(own), now_ + each.clock_offset);
  }
  after(0s, [this] { tick_ranks(); });
}

Machine& Pool::add_machine() {
  Machine& added = *machines_.emplace_back(std::make_unique<Machine>(dice_.word() | 1));
  added.clock_offset = dice_.up_to(1000h) - 59min;
  added.report.most_guests = 100'000;
  by_token_[added.token] = &added;
  machines_on_ += 1;
  after(dice_.up_to(5ms), [this, &added] { run_launcher(added); });
  return added;
}

Machine& Pool::add_spare() {
  Machine& spare = add_machine();
  std::vector<Token> known;
  for (const auto& [token, member] : record().members) known.push_back(token);
  spare.node = std::make_unique<Node>(Applicant{{spare.token}}, Timing{}, known, now_ + spare.clock_offset);
  return spare;
}

void Pool::switch_off(Machine& machine) {
  machines_on_ -= std::exchange(machine.is_on, false);
  machine.quiet_since = std::min(machine.quiet_since, now_);
}

void Pool::pause(Machine& machine, Duration span) {
  if (!machine.runs(now_)) return;
  machine.paused_until = now_ + span;
  machine.quiet_since = now_;
  after(span, [this, &machine] {
    if (!machine.is_on) return;
    if (now_ - std::exchange(machine.quiet_since, kNever) > 2s)
      for (auto& [id, part] : machine.parts) fail(part, Cause::Kind::kVerdict, machine.token);
    run_launcher(machine);
  });
}

void Pool::stop_launcher(Machine& machine, Duration span) {
  if (!machine.runs_launcher(now_)) return;
  machine.stopped_until = now_ + span;
  after(span, [this, &machine] { run_launcher(machine); });
}

void Pool::run_for(Duration span) {
  const Time end = now_ + span;
  while (machines_on_ > 0 && events_.begin()->first <= end) {
    auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  if (machines_on_ > 0) now_ = end;
}

bool Pool::all_step() const {
  const World& world = record().worlds.at(0);
  return !world.closed && std::ranges::all_of(world.placement, [&](const Share& share) {
    Machine& host = *by_token_.at(share.host);
    return host.runs(now_) && host.stage_in({0, world.incarnation}) == Stage::kStepping &&
           !host.parts.at(0).processes.awaits_stragglers;
  });
}

void Pool::run_launcher(Machine& machine) {
  if (!machine.runs_launcher(now_)) return;
  Node& node = *machine.node;
  const Time clock = now_ + machine.clock_offset;
  Time next = kNever;
  do {
    if (node.record()) do_duties(machine);
    node.set_report(machine.report, machine.judged);
    next = node.poll(clock);
  } while (node.record() && node.record()->version != machine.judged);
  for (Outgoing& outgoing : node.take_outbox()) transmit(machine, std::move(outgoing));

  const auto is_empty = [](const auto& each) { return each.second.processes.stage == Stage::kNone; };
  if (machine.is_on && node.may_exit(clock) && std::ranges::all_of(machine.parts, is_empty)) {
    machine.exit_status = node.record()->ending ? node.record()->ending->exit_status : 0;
    return switch_off(machine);
  }
  if (node.lease_end() > clock)
    next = std::min(next, node.lease_end());
  else if (node.lease_end() + kWatchedBeyondLease > clock)
    next = std::min(next, node.lease_end() + kWatchedBeyondLease);
  for (const auto& [id, part] : machine.parts) next = std::min(next, part.vigil.due());
  next = std::max(next - machine.clock_offset, now_ + 10us);
  if (machine.wake_at > now_ && machine.wake_at <= next) return;
  machine.wake_at = next;
  after(next - now_, [this, &machine] {
    if (machine.wake_at == now_) run_launcher(machine);
  });
}

void Pool::judge_record(Machine& machine) {
  const Record& known = *machine.node->record();
  if (std::exchange(machine.judged, known.version) == known.version || machine.has_part_of_record) return;
  if (traces && known.version > record().version) {
    fmt::print("{:.3f} {:x}: version {}, {} members, {} keepers{}\n", in_seconds(now_ - Time() - 1h),
               machine.token >> 48, known.version, known.members.size(), known.keepers.size(),
               known.ending ? ", ended: " + known.ending->text : "");
    for (const auto& [id, world] : known.worlds)
      if (!record().worlds.contains(id) || encoding::encode(record().worlds.at(id)) != encoding::encode(world))
        fmt::print("  world {}, incarnation {}{} on {:x}, {} stragglers, move {}: {}\n", id, world.incarnation,
                   world.closed ? " closed" : "", fmt::join(world.hosts(), " "), world.stragglers.size(), world.move,
                   world.cause.text);
  }
  for (const Life life : judge_.see_version(known, dice_.chance((has_faults ? 16.0 : 0.1) / machines_.size()))) {
    worlds_[life] = known.worlds.at(life.world);
    for (const Token host : judge_.hosts_of(life))
      by_token_.at(host)->parts.try_emplace(life.world, host, life.world, known.has_tasks()).first->second.placed_in =
          known.version;
  }
}

// As WorldPart does.
Duties::Facts Pool::facts_of(Machine& machine, WorldId id, Part& part) {
  static const World over;
  const Record& known = *machine.node->record();
  const World& world = known.worlds.contains(id) ? known.worlds.at(id) : over;
  const Time clock = now_ + machine.clock_offset;
  const Stage stage = part.processes.stage;
  if (part.times) {
    if (stage == Stage::kStepping) part.times->note_watched(clock);
    part.guards_deadline = part.times->kill_deadline(
        known, world, {.lease_end = machine.node->lease_end(), .next_keepers = machine.node->next_keepers()},
        {.are_running = part.duties.state() == Duties::State::kRunning,
         .are_calm = stage != Stage::kEnding,
         .are_watched = stage == Stage::kStepping,
         .have_finalized = stage == Stage::kFinalizing});
    if (const Life life{id, part.processes.incarnation};
        stage == Stage::kNone && !part.vigil.knows_end_of(life.incarnation))
      part.vigil.note_end(worlds_.at(life), contacts_of(machine, life), clock);
  }
  return {.has_lease = machine.node->lease_end() > clock,
          .is_out_of_time = clock >= part.guards_deadline.watched,
          .has_processes = stage != Stage::kNone,
          .watched = stage == Stage::kStepping,
          .congested = network.is_congested,
          .readiness = stage == Stage::kFinalizing ? WorldReport::Readiness::kBusy : readiness,
          .outwaited = part.vigil.review(world, clock)};
}

void Pool::follow_orders(Machine& machine, WorldId id, Part& part) {
  const Record& known = *machine.node->record();
  Processes& processes = part.processes;
  for (;;) {
    const Duties::Order order = part.duties.review(known, facts_of(machine, id, part));
    if (order == Duties::Order::kNone) break;
    if (order == Duties::Order::kKill) processes.stage = Stage::kNone;
    if (order == Duties::Order::kEnd && processes.stage != Stage::kNone)
      processes = {Stage::kEnding, processes.incarnation,
                   now_ + (dice_.chance(0.1) && has_lingerers ? kGraceBeforeRestart - 50ms : 0ms)};
    if (order == Duties::Order::kStart) {
      processes = {Stage::kSpawning, known.worlds.at(id).incarnation, now_ + dice_.up_to(100ms)};
      const Life life{id, processes.incarnation};
      part.times.emplace(Timing().failure_timeout, 0s, now_ + machine.clock_offset);
      part.has_entered_finalize = false;
      living_[life] = now_;
      judge_.see_start(machine, life);
      if (known.has_tasks()) judge_admission(life);  // its program need not call halyard_init
    }
  }
}

void Pool::do_duties(Machine& machine) {
  judge_record(machine);
  const Record& known = *machine.node->record();
  add_to_report(machine);
  machine.report.worlds.clear();
  machine.report.store = {};
  for (auto& [id, part] : machine.parts) {
    follow_orders(machine, id, part);
    if (save_interval != 0s && part.processes.stage == Stage::kStepping)
      report_save(machine, {id, part.processes.incarnation});
    if (const WorldReport* report = part.duties.report())
      machine.report.worlds.emplace_back(*report).waits_in_init =
          part.processes.stage == Stage::kInInit || part.processes.stage == Stage::kMet;
  }
  std::erase_if(machine.parts, [&](const auto& each) {
    return known.has_tasks() && !each.second.duties.report() && each.second.placed_in <= known.version;
  });
  std::erase_if(machine.report.drains, [&](const DrainRequest& request) {
    return known.departure_of(request.host) || std::ranges::count(known.refusals, request.id, &Refusal::drain) > 0;
  });
}

void Pool::transmit(Machine& from, Outgoing outgoing) {
  if (const auto fuse = fuses_.find(from.token); fuse != fuses_.end() && fuse->second-- == 0) switch_off(from);
  Machine& to = machine(outgoing.to);
  const bool passes =
      from.is_beyond_cut == to.is_beyond_cut || (from.is_beyond_cut ? network.passes_outward : network.passes_inward);
  if (!from.is_on || !passes || network.starves_launchers) return;
  from.sent.add(outgoing.message.size());
  const auto arrival = [this, sender = from.token, &to, message = std::move(outgoing.message)] {
    deliver(sender, to, message);
  };
  if (dice_.chance(network.lateness)) after(dice_.up_to(3s), arrival);
  if (!dice_.chance(network.loss)) after(dice_.between(10us, network.latency), arrival);
}

void Pool::deliver(Token from, Machine& to, const Bytes& message) {
  if (!to.is_on) return;
  if (!to.runs_launcher(now_))
    return after(std::max(to.paused_until, to.stopped_until) - now_, [=, this, &to] { deliver(from, to, message); });
  to.received.add(message.size());
  to.node->handle(from, message, now_ + to.clock_offset);
  run_launcher(to);
}

}  // namespace halyard::sim
