#include "record/trial.h"

#include <fmt/format.h>

#include "record/pool.h"

namespace halyard::sim {
namespace {

class Trial {
 public:
  Trial(Dice& dice, int hosts, bool traces, const Tasks& tasks, bool observers_differ, bool sets_up_early)
      : dice_(dice), pool_(dice, hosts, 1000, tasks) {
    pool_.observers_differ = observers_differ;
    pool_.traces = traces;
    pool_.sets_up_early = sets_up_early;
    if (tasks.count > 0) pool_.task_length = dice.between(2s, 15s);
  }

  bool could_differ() const { return pool_.could_differ; }

  bool run(Weather weather) {
    if (weather == Weather::kApart) apart();
    if (weather == Weather::kStorm || weather == Weather::kTaskStorm) return storm();
    if (weather == Weather::kShutdown) return shutdown();
    if (weather == Weather::kCalm) calm();
    if (weather == Weather::kFullLink) full_link();
    if (weather == Weather::kMoves) moves();
    if (weather == Weather::kUnsaved) unsaved();
    if (weather == Weather::kLostLeader) lost_leader();
    if (weather == Weather::kTogether) together();
    if (weather == Weather::kEarlyLoss) early_loss();
    if (weather == Weather::kCut) lasting_cut();
    if (weather == Weather::kStopped) stopped();
    if (weather == Weather::kReturning) returning();
    return true;
  }

 private:
  void calm() {
    pool_.run_for(1s);
    for (int faults = dice_.between(1, 6); faults > 0; --faults) {
      if (dice_.chance(0.3)) {
        pool_.network.starves_launchers = true;
        pool_.run_for(dice_.up_to(10s));
        pool_.network.starves_launchers = false;
      } else {
        pool_.pause(victim("pause"), 1500ms);
      }
      pool_.run_for(dice_.between(1800ms, 4s));
    }
    demand(finish() && world().incarnation == 0, "a short pause or a full link restarts nothing");
  }

  void full_link() {
    pool_.run_for(2s);
    const bool is_full = dice_.chance(0.7);
    victim("starve").is_beyond_cut = true;
    pool_.network = {.passes_ranks = true, .is_congested = is_full};
    pool_.run_for(dice_.between(30s, 120s));
    demand((world().closed_in == 0) == is_full, "a silent launcher is given up, unless a full link explains it");
    pool_.network.is_congested = false;
    if (dice_.chance(0.5)) {
      pool_.run_for(25s);
      demand(world().closed_in != 0, "a link that was once full explains nothing");
    }
    heal();
    demand(finish(), "a majority is left");
  }

  void moves() {
    pool_.run_for(dice_.up_to(1s));
    for (int events = dice_.between(1, 8); events > 0; --events) {
      move();
      pool_.run_for(dice_.chance(0.5) ? dice_.up_to(50ms) : dice_.up_to(3s));
    }
    pool_.run_for(10s);
    for (const auto& each : pool_.machines())
      demand(!each->is_on || (!each->report.notice && each->report.drains.empty()), "every move comes to an end");
    demand(finish() && world().failures == 0, "a move uses no restart");
  }

  // One machine goes before it can say that it has notice, as does a spare that has not yet heard that it is a member.
  bool shutdown() {
    Machine& silent = dice_.chance(0.5) ? pool_.add_spare() : victim("switch off");
    pool_.run_for(dice_.up_to(1s));
    pool_.switch_off(silent);
    for (const auto& each : pool_.machines())
      each->report.notice = Cause{.kind = Cause::Kind::kInterrupt, .exit_status = 143, .text = "notice"};
    pool_.run_for(15s);
    const std::optional<Cause>& ending = pool_.record().ending;
    demand(ending ? ending->exit_status == 143 : !has_majority(), "a job whose hosts all have notice ends by that");
    return ending.has_value();
  }

  void lasting_cut() {
    if (dice_.chance(0.2)) return lose_host();
    pool_.run_for(dice_.up_to(2s));
    for (int count = dice_.between(1, static_cast<int>(pool_.machines().size() - 1) / 2); count > 0; --count)
      victim("cut off").is_beyond_cut = true;
    const bool ranks_first = dice_.chance(0.5);
    pool_.network = {.passes_outward = ranks_first, .passes_inward = ranks_first, .passes_ranks = !ranks_first};
    pool_.run_for(dice_.up_to(ranks_first ? 2s : 6s));
    if (!ranks_first) kill_rank();
    pool_.network = {.passes_outward = dice_.chance(0.3)};
    pool_.run_for(16s);
    demand(pool_.all_step() && world().incarnation > 0, "the majority goes on without the rest");
    heal();
    demand(finish(), "a majority is left");
  }

  // The election is over long before the verdict, so it must cost nothing, even when candidates stand together.
  void lost_leader() {
    pool_.network.latency = dice_.between(1ms, 20ms);
    pool_.has_lingerers = false;
    pool_.run_for(dice_.between(2s, 3s));
    const std::vector<Token> keepers = pool_.record().keepers;
    pool_.switch_off(pool_.machine(keepers[0]));
    if (keepers.size() > 16 && dice_.chance(0.5)) pool_.switch_off(pool_.machine(keepers[1]));
    pool_.run_for(3400ms);
    demand(pool_.all_step() && world().incarnation == 1, "a lost leader costs no more than any other host");
    demand(finish(), "a majority is left");
  }

  // The first verdict ends the incarnation, so the other lost hosts get none. Some are cut off, and run on.
  void together() {
    pool_.has_lingerers = false;
    pool_.run_for(dice_.between(2s, 3s));
    const size_t hosts = pool_.machines().size();
    std::set<Machine*> lost;
    while (lost.size() < std::max<size_t>(2, hosts / 20)) lost.insert(&victim("lose"));
    const bool has_verdict = dice_.chance(0.7);
    if (!has_verdict) {
      Machine* host = &victim("kill a rank on");
      while (lost.contains(host)) host = &victim("kill a rank on");
      pool_.after(200ms, [this, host] { kill_rank_on(*host); });
    }
    for (const auto& each : pool_.machines())
      if (lost.contains(each.get()))
        pool_.after(dice_.up_to(200ms), [this, &host = *each, is_cut = dice_.chance(0.5)] {
          is_cut ? void(host.is_beyond_cut = true) : pool_.switch_off(host);
        });
    while (!has_verdict && world().closed_in == 0) pool_.run_for(10ms);  // a lost leader puts that off
    pool_.run_for(has_verdict ? 3400ms + 500ms : 4200ms);  // with no word of them, the wait counts from the survivors
    demand(pool_.all_step() && world().incarnation == 1, "several lost hosts cost little more than one");
    heal();
    demand(finish(), "a majority is left");
  }

  void early_loss() {
    pool_.add_spare();
    pool_.run_for(dice_.between(150ms, 250ms));
    pool_.switch_off(*pool_.machines()[dice_.between(0, 1)]);
    demand(finish(), "a spare that was waiting has its vote at once");
  }

  bool storm() {
    if (dice_.chance(0.3)) pool_.work_ends_at = pool_.now() + dice_.up_to(10s);
    if (dice_.chance(0.5))
      pool_.network = {.latency = dice_.between(1ms, 200ms), .loss = dice_.between(0, 30) / 100.0, .lateness = 0.05};
    for (int faults = dice_.between(1, 12); faults > 0; --faults) {
      pool_.run_for(dice_.chance(0.4) ? dice_.up_to(100ms) : dice_.up_to(5s));
      strike();
    }
    pool_.run_for(dice_.up_to(5s));
    heal();
    pool_.network = {};
    return finish();
  }

  // The faults last, so the tasks must be done around them.
  void apart() {
    pool_.judge().troubled.emplace();
    for (int faults = dice_.between(1, 16); faults > 0; --faults) {
      pool_.run_for(dice_.between(100ms, 5s));
      strike();
    }
    demand(finish() && pool_.record().ending->exit_status == 0, "every task is done");
  }

  void unsaved() {
    const Duration deadline = Timing{}.startup_timeout;
    pool_.readiness = WorldReport::Readiness::kBusy;
    pool_.add_spare();
    pool_.run_for(3s);
    Machine& slow = pool_.machine(world().placement.back().host);
    slow.report.is_slow = true;
    pool_.run_launcher(slow);
    pool_.run_for(2 * deadline);
    demand(world().move != 0 && world().incarnation == 0, "a move for speed waits for a save");
    slow.report.drains.push_back({dice_.word(), slow.token});
    pool_.run_launcher(slow);
    pool_.run_for(deadline / 2);
    demand(world().incarnation == 0, "a drain has its own time in which to wait");
    pool_.run_for(deadline);
    demand(world().incarnation == 1, "a drain does not wait for ever");

    Machine& drained = pool_.machine(world().placement.back().host);
    drained.report.drains.push_back({dice_.word(), drained.token});
    pool_.run_launcher(drained);
    pool_.run_for(deadline + 5s);
    pool_.add_spare();
    pool_.run_for(2 * deadline);
    demand(world().move != 0 && world().incarnation == 2, "guests wait for a save before they go home");
    pool_.readiness = WorldReport::Readiness::kHeldUp;
    pool_.run_for(deadline + 5s);
    demand(world().incarnation == 3,
           "a loop that has saved does not stand still for ever, while another does not save");
  }

  // Ranks that have finalized notice nobody's going, so nothing but the clock ends them.
  void stopped() {
    pool_.work_after_finalize = 12s;
    pool_.run_for(dice_.between(1s, 3s));
    pool_.work_ends_at = pool_.now() + dice_.up_to(4s);
    pool_.run_for(dice_.up_to(2s));
    Machine& host = victim("stop the launcher of");
    pool_.stop_launcher(host, dice_.between(1s, 25s));
    if (dice_.chance(0.3)) pool_.after(dice_.up_to(3s), [&host] { host.is_beyond_cut = true; });
    if (dice_.chance(0.6)) pool_.after(dice_.up_to(3s), [this] { kill_rank(); });
    pool_.run_for(30s);
    heal();
    pool_.work_after_finalize = 500ms;
    demand(finish() && pool_.record().ending->exit_status == 0, "a stopped launcher fails no job");
  }

  // The job ends as soon as one of them has learnt that it was lost.
  void returning() {
    pool_.network.latency = dice_.between(1ms, 100ms);
    pool_.run_for(2s);
    std::vector<Machine*> behind{&victim("cut off"), &pool_.add_spare()};
    pool_.run_for(3s);
    for (Machine* each : behind) each->is_beyond_cut = true;
    pool_.run_for(dice_.between(4s, 12s));
    while (!pool_.all_step()) pool_.run_for(100ms);
    heal();
    while (behind[0]->node->record()->member(behind[0]->token) && behind[0]->judged < world().closed_in)
      pool_.run_for(1ms);
    pool_.work_after_finalize = 1ms;
    pool_.work_ends_at = pool_.now();
    pool_.run_for(10s);
    for (const auto& each : pool_.machines()) demand(each->exit_status == 0, "every launcher learns of the ending");
  }

  const World& world() const { return pool_.record().worlds.at(0); }

  // The leader is hit far more often than by chance.
  Machine& victim(std::string_view what) {
    Machine* chosen = pool_.machines()[dice_.word() % pool_.machines().size()].get();
    if (dice_.chance(0.4))
      for (const auto& each : pool_.machines())
        if (each->runs(pool_.now()) && each->node->leads(pool_.now() + each->clock_offset)) chosen = each.get();
    if (auto& troubled = pool_.judge().troubled) {
      if (2 * (troubled->size() + 1) < std::min<size_t>(pool_.record().hosts, kMostKeepers))
        troubled->insert(chosen->token);
      if (!troubled->contains(chosen->token))
        chosen = &pool_.machine(dice_.one_of(std::vector(troubled->begin(), troubled->end())));
    }
    if (pool_.traces) fmt::print("{:.3f} {} {:x}\n", in_seconds(pool_.now() - Time() - 1h), what, chosen->token >> 48);
    return *chosen;
  }

  void lose_host() {
    pool_.run_for(dice_.between(1s, 3s));
    pool_.switch_off(victim("switch off"));
    if (pool_.machines().size() >= 40 && dice_.chance(0.5))
      for (size_t count = pool_.machines().size() / 10; count > 1; --count) pool_.switch_off(victim("switch off"));
    const bool also_moves = dice_.chance(0.5);
    if (also_moves) pool_.after(dice_.between(10ms, 1s), [this] { move(); });
    pool_.run_for(2400ms + kGraceBeforeRestart);  // some survivors take all their grace
    demand(also_moves || pool_.all_step(), "a lost host costs little more than its lease");
    demand(finish(), "a move beside a loss keeps the majority");
  }

  void move() {
    if (dice_.chance(0.35)) {
      if (!pool_.record().ending) pool_.add_spare();
      return;
    }
    const bool is_notice = dice_.chance(0.5);
    Machine& leaver = victim(is_notice ? "notice" : "drain");
    if (&leaver == pool_.machines()[1].get()) return;  // one machine is always left
    if (is_notice) leaver.report.notice = Cause{.kind = Cause::Kind::kInterrupt, .exit_status = 143, .text = "notice"};
    Machine& requester = is_notice ? leaver : victim("from");
    if (!is_notice) requester.report.drains.push_back({dice_.word(), leaver.token});
    pool_.run_launcher(requester);
  }

  void kill_rank() { kill_rank_on(victim("kill a rank on")); }

  void kill_rank_on(Machine& host) {
    const auto part = std::ranges::find_if(
        host.parts, [](const auto& each) { return each.second.processes.stage != Processes::Stage::kNone; });
    if (!host.runs(pool_.now()) || part == host.parts.end()) return;
    part->second.processes.stage = Processes::Stage::kNone;
    part->second.duties.note_failure({.kind = Cause::Kind::kExit, .host = host.token, .text = "a rank was killed"});
    pool_.run_launcher(host);
  }

  void cut() {
    heal();
    for (int count = dice_.between(1, std::max<int>(1, pool_.machines().size() / 2)); count > 0; --count)
      victim("cut off").is_beyond_cut = true;
    pool_.network.passes_outward = dice_.chance(0.2);
    pool_.network.passes_inward = !pool_.network.passes_outward && dice_.chance(0.2);
    pool_.network.passes_ranks = dice_.chance(0.2);
  }

  void heal() {
    for (const auto& each : pool_.machines()) each->is_beyond_cut = false;
  }

  void strike() {
    switch (dice_.between(0, 8)) {
      case 0:
        return pool_.switch_off(victim("switch off"));
      case 1:
        pool_.crash_after(victim("crash while sending"), dice_.between(0, 20));
        return kill_rank();
      case 2:
        return pool_.pause(victim("pause"), dice_.up_to(8s));
      case 3:
      case 4:
        return cut();
      case 5:
        return heal();
      case 6:
        return kill_rank();
      default:
        return move();
    }
  }

  // The latest version may be known only to machines that have gone.
  bool has_majority() {
    const Record* known = nullptr;
    for (const auto& each : pool_.machines())
      if (const Record* its = each->node->record(); each->is_on && its && (!known || its->version > known->version))
        known = its;
    const auto can_decide = [&](const Record& record) {
      return 2 * std::ranges::count_if(record.keepers, [&](Token keeper) { return pool_.machine(keeper).is_on; }) >
             std::ssize(record.keepers);
    };
    return known && can_decide(*known) && can_decide(pool_.record());
  }

  bool finish() {
    pool_.run_for(15s);
    if (!pool_.record().ending && !has_majority()) return false;
    if (pool_.record().has_tasks()) return finish_tasks();
    const bool ended_in_storm = pool_.record().ending.has_value();
    demand(ended_in_storm || pool_.work_ends_at != kNever || pool_.all_step(), "the job steps again after the faults");
    pool_.work_ends_at = pool_.now();
    pool_.run_for(10s);
    if (!pool_.record().ending && !has_majority()) return false;
    const std::optional<Cause>& ending = pool_.record().ending;
    demand(ending.has_value(), "the job ends");
    demand(ending->exit_status == 0 || !pool_.machines()[1]->exit_status || ended_in_storm, "the job succeeds");
    for (const auto& [token, member] : pool_.record().members)
      demand(ended_in_storm || !pool_.machine(token).is_on, "every member learns of the ending, and exits");
    return true;
  }

  bool finish_tasks() {
    const Record& record = pool_.record();
    while (!record.ending) {
      const uint32_t done = record.tasks.done.size();
      pool_.run_for(100s);
      if (!record.ending && !has_majority()) return false;
      demand(record.ending || record.tasks.done.size() > done, "tasks are done as long as any are left");
    }
    demand(record.ending->exit_status == 0 || !fits_a_task(record), "only a pool that has become too small fails");
    return true;
  }

  Dice& dice_;
  Pool pool_;
};

struct Outcome {
  bool has_ended = false;
  bool could_differ = false;
};

Outcome run_once(Weather weather, uint64_t seed, int hosts, bool traces, bool observers_differ, bool sets_up_early) {
  Dice dice(seed);
  const bool has_tasks = weather == Weather::kApart || weather == Weather::kTaskStorm;
  if (hosts == 0) hosts = dice.chance(has_tasks ? 0.15 : 0.04) ? dice.between(10, 64) : dice.between(3, 9);
  Tasks tasks;
  if (has_tasks) {
    tasks.ranks = dice.between(1, std::min(12, 3 * (hosts / 2 + 1)));
    tasks.count = 1 + hosts * dice.between(3, 20) / tasks.ranks;
  }
  Trial trial(dice, hosts, traces, tasks, observers_differ, sets_up_early);
  return {trial.run(weather), trial.could_differ()};
}

}  // namespace

// A single verdict makes the wait for lost hosts longest, and many make it shortest. So a seed is run in both ways.
bool run_trial(Weather weather, uint64_t seed, int hosts, bool traces, bool sets_up_early) {
  const Outcome outcome = run_once(weather, seed, hosts, traces, false, sets_up_early);
  if (outcome.could_differ) run_once(weather, seed, hosts, traces, true, sets_up_early);
  return outcome.has_ended;
}

}  // namespace halyard::sim
