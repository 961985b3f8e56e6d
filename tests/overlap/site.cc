// The launchers and their network.
#include "overlap/site.h"

#include <fmt/format.h>

namespace halyard::sim {

using record::Duties;

Site::Site(Dice& dice, int hosts, Rank ranks, Duration failure_timeout, bool traces)
    : dice_(dice), failure_timeout_(failure_timeout), traces_(traces) {
  std::vector<launcher::Applicant> founders;
  founders.reserve(hosts);
  for (int index = 0; index < hosts; ++index) founders.push_back({{add_host().token}, HostIndex(index), 1000});
  latest_ = record::found_job(dice.word(), ranks, founders);
  for (const launcher::Applicant& founder : founders)
    host(founder.contact.token).node =
        std::make_unique<record::Node>(founder, record::Timing{failure_timeout}, latest_, now_);
  after(0s, [this] { tick(); });
}

Host& Site::add_host() {
  Host& added = hosts_.emplace_back(dice_.word() | 1, hosts_.size());
  added.vigil.emplace(failure_timeout_, false);
  after(dice_.up_to(5ms), [this, &added] { run_launcher(added); });
  return added;
}

Host& Site::add_spare() {
  Host& spare = add_host();
  std::vector<Token> known;
  for (const auto& [token, member] : latest_.members) known.push_back(token);
  spare.node =
      std::make_unique<record::Node>(launcher::Applicant{{spare.token}}, record::Timing{failure_timeout_}, known, now_);
  return spare;
}

void Site::isolate(const Host& host, Loss loss) {
  for (const Host& other : hosts_) {
    cut(host, other, loss);
    cut(other, host, loss);
  }
}

bool Site::loses(const Host& from, const Host& to, Loss loss) const {
  const auto found = losses_.find({from.number, to.number});
  return found != losses_.end() && (found->second & loss) != 0;
}

void Site::switch_off(Host& host) {
  host.is_on = false;
  if (!host.run) return;
  for (Run::Program& program : host.run->programs) {
    program.is_alive = false;
    program.member->dead = true;
  }
}

void Site::pause(Host& host, Duration span) {
  host.paused_until = std::max(host.paused_until, now_ + span);
  if (!host.run || !host.run->has_programs()) return;
  host.run->job->run_until(now_);
  for (Run::Program& program : host.run->programs) host.run->job->pause(*program.member, span);
}

void Site::run_for(Duration span) {
  const Time end = now_ + span;
  while (events_.begin()->first <= end) {
    auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  now_ = end;
}

bool Site::run_until(FunctionRef<bool()> is_done, Duration limit) {
  for (const Time end = now_ + limit; !is_done(); run_for(10ms))
    if (now_ >= end) return false;
  return true;
}

void Site::trace(std::string_view what, const Host& host) const {
  if (traces_) fmt::print("{:8.3f} machine {}: {}\n", in_seconds(now_ - Time(1h)), host.number, what);
}

bool Site::all_work() {
  return !world().closed && std::ranges::all_of(world().placement, [&](const record::Share& share) {
    const std::optional<Run>& run = host(share.host).run;
    return run && run->world.incarnation == world().incarnation && run->stage >= Run::Stage::kWorking;
  });
}

void Site::run_launcher(Host& host) {
  if (!host.is_on) return;
  Time next = std::max(host.paused_until, host.stopped_until);
  if (host.runs_launcher(now_)) {
    record::Node& node = *host.node;
    do {
      if (node.record()) do_duties(host);
      node.set_report(host.report, host.acted_on);
      next = node.poll(now_);
    } while (node.record() && node.record()->version != host.acted_on);
    for (record::Outgoing& outgoing : node.take_outbox()) transmit(host, std::move(outgoing));
    if (node.may_exit(now_) && !(host.run && host.run->has_programs())) return switch_off(host);
    next = std::min(next, host.vigil->due());
    if (node.lease_end() > now_) next = std::min(next, node.lease_end());
  }
  next = std::max(next, now_ + 10us);
  if (host.wake_at > now_ && host.wake_at <= next) return;
  host.wake_at = next;
  after(next - now_, [this, &host] {
    if (host.wake_at == now_) run_launcher(host);
  });
}

void Site::transmit(Host& from, record::Outgoing outgoing) {
  Host& to = host(outgoing.to);
  if (loses(from, to, kLaunchers)) return;
  after(dice_.between(10us, 1ms),
        [this, sender = from.token, &to, message = std::move(outgoing.message)] { deliver(sender, to, message); });
}

void Site::deliver(Token from, Host& to, const Bytes& message) {
  if (!to.is_on) return;
  if (!to.runs_launcher(now_))
    return after(std::max(to.paused_until, to.stopped_until) - now_, [=, this, &to] { deliver(from, to, message); });
  to.node->handle(from, message, now_);
  run_launcher(to);
}

launcher::RunTimes::Ranks Site::state_of_ranks(const Host& host) const {
  const Run& run = *host.run;
  const bool is_running = host.duties.state() == Duties::State::kRunning;
  const bool is_in_job = run.stage == Run::Stage::kWorking || run.stage == Run::Stage::kFinalizing;
  return {.are_running = is_running,
          .are_calm = run.is_calm,
          .are_watched = is_running && run.is_calm && is_in_job,
          .have_finalized = run.stage == Run::Stage::kFinalized};
}

// As WorldPart::update.
void Site::do_duties(Host& host) {
  const record::Record& known = *host.node->record();
  host.acted_on = known.version;
  if (known.version > latest_.version) {
    latest_ = known;
    trace(fmt::format("version {}: {} members, {} keepers, incarnation {}{} on {} hosts, {} stragglers: {}",
                      known.version, known.members.size(), known.keepers.size(), world().incarnation,
                      world().closed ? " closed" : "", world().hosts().size(), world().stragglers.size(),
                      world().cause.text),
          host);
  }
  if (host.run) read_reports(host);
  const Time lease_end = host.node->lease_end();
  for (Duties::Order order = Duties::Order::kStart; order != Duties::Order::kNone;) {
    Duties::Facts facts{.has_lease = now_ < lease_end, .readiness = readiness};
    if (host.run) {
      Run& run = *host.run;
      const launcher::RunTimes::Ranks ranks = state_of_ranks(host);
      if (ranks.are_watched) run.times.note_watched(now_);
      facts.has_processes = run.has_programs();
      facts.watched = ranks.are_watched;
      facts.waits_in_init = run.stage < Run::Stage::kWorking;
      const launcher::Circumstances circumstances{.lease_end = lease_end, .next_keepers = host.node->next_keepers()};
      run.guards_deadline = run.times.kill_deadline(known, run.world, circumstances, ranks);
      facts.is_out_of_time = now_ >= run.guards_deadline.watched;
      if (!run.has_programs()) host.vigil->note_end(run.world, run.contacts, now_);
    }
    facts.outwaited = host.vigil->review(known.worlds.at(0), now_);
    order = host.duties.review(known, facts);
    if (order == Duties::Order::kStart) start_ranks(host);
    if (order != Duties::Order::kEnd && order != Duties::Order::kKill) continue;
    trace(order == Duties::Order::kEnd ? "ends its ranks" : "kills its ranks", host);
    host.run->is_calm = false;
    for (Run::Program& program : host.run->programs)
      if (order == Duties::Order::kKill)
        end_program(host, program);
      else
        program.ends_at =
            std::min(program.ends_at, now_ + (dice_.chance(odds_of_exit) ? 0s : record::kGraceBeforeRestart));
  }
  if (host.duties.may_admit() && host.run->stage == Run::Stage::kStarted) judge_admission(host);
  host.report.worlds.clear();
  if (const record::WorldReport* report = host.duties.report()) host.report.worlds.push_back(*report);
}

// Nothing can end the programs of a machine that is paused.
void Site::judge_admission(const Host& admitted) {
  for (const Host& other : hosts_)
    if (other.runs(now_ - 20ms) && other.run && other.run->world.incarnation < admitted.run->world.incarnation &&
        other.run->has_programs())
      throw std::logic_error(fmt::format("machine {} runs incarnation {} at {:.3f} s, when {} may begin", other.number,
                                         other.run->world.incarnation, in_seconds(now_ - Time(1h)),
                                         admitted.run->world.incarnation));
}

}  // namespace halyard::sim
