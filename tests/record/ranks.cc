// The model of the ranks: how they start, step and finish, and what their failure detector tells their launchers.
#include "base/digest.h"
#include "launcher/process/thresholds.h"
#include "record/pool.h"

namespace halyard::sim {

using Stage = Processes::Stage;

constexpr Duration kGuardsLateness = kGuardsHeadStart + kGuardsLook;  // the most that it ever is

void Pool::tick_ranks() {
  std::vector<Life> due;
  for (const auto& [life, time] : living_)
    if (time <= now_) due.push_back(life);
  for (const Life life : due)
    if ((living_[life] = tick_incarnation(life)) == kNever) living_.erase(life);
  after(40ms, [this] { tick_ranks(); });
}

Time Pool::tick_incarnation(Life life) {
  const std::vector<Token>& hosts = judge_.hosts_of(life);
  const auto has_processes = [&](Token token) {
    return machine(token).is_on && machine(token).stage_in(life) != Stage::kNone;
  };
  if (std::ranges::none_of(hosts, has_processes)) return kNever;
  if (std::ranges::none_of(hosts, [&](Token token) { return has_processes(token) && machine(token).runs(now_); }))
    return now_;
  for (const Token token : hosts)
    if (Part* part = machine(token).part_in(life); part && part->is_cut_off != has_ranks_cut_off(machine(token)))
      part->is_cut_off ^= true, part->crossed_at = now_;
  for (const bool beyond_cut : {false, true}) detect_failures(life, beyond_cut);
  // How far they have all come, as far as they can tell each other.
  Stage least = Stage::kFinalizing;
  bool is_any_held = false;
  for (const Token token : hosts) {
    Machine& host = machine(token);
    const Part* part = host.part_in(life);
    const WorldReport* report = part ? part->duties.report() : nullptr;
    if (report && report->phase == WorldReport::Phase::kFinished) continue;
    const bool takes_part = host.runs(now_) && has_ranks_cut_off(host) == has_ranks_cut_off(machine(hosts[0])) &&
                            host.stage_in(life) != Stage::kEnding;
    least = std::min(least, takes_part ? host.stage_in(life) : Stage::kNone);
    is_any_held |= part && part->processes.awaits_stragglers;
  }
  Time due = kNever;
  for (const Token token : hosts) {
    Machine& host = machine(token);
    const Stage before = host.stage_in(life);
    if (!host.runs(now_) || !host.part_in(life)) continue;
    enforce_lease(host, life);
    advance_stage(host, life, is_any_held && host.stage_in(life) == Stage::kStepping ? Stage::kMet : least);
    due = std::min(due, host.part_in(life)->processes.next_stage_at);
    if (host.stage_in(life) != before) run_launcher(host);
  }
  return !has_faults && least == Stage::kStepping ? due : now_;
}

// What OrphanKiller does for a launcher that is stopped, with the deadline that it last had from it.
void Pool::enforce_lease(Machine& host, Life life) {
  Part* part = host.part_in(life);
  if (!part || !host.runs(now_) || host.runs_launcher(now_)) return;
  Processes& processes = part->processes;
  const Time late = now_ - kGuardsLateness;
  const bool is_spared =
      processes.stage == Stage::kStepping || late < processes.failed_at ||
      (processes.stage == Stage::kFinalizing && late < processes.finalized_at + kUnleasedAfterFinalize);
  const Time deadline = is_spared ? part->guards_deadline.watched : part->guards_deadline.unwatched;
  if (processes.stage == Stage::kNone || late + host.clock_offset < deadline) return;
  processes.stage = Stage::kNone;
  part->duties.note_failure({.kind = Cause::Kind::kConsequence, .host = host.token, .text = "killed by the guard"});
}

void Pool::judge_admission(Life life) {
  if (!judges_admissions) return;
  for (const Token token : judge_.hosts_before(life)) {
    Machine& earlier = machine(token);
    if (const auto part = earlier.parts.find(life.world); part != earlier.parts.end())
      enforce_lease(earlier, {life.world, part->second.processes.incarnation});
    judge_.see_admission(life, earlier, now_);
  }
}

// Shards do not pass through the record, so they take no time here.
void Pool::report_save(Machine& machine, Life life) const {
  const Record& known = *machine.node->record();
  const WorldCatalog& stored = known.catalog.of(life.world);
  if (stored.run == 0) return machine.report.store.asked.push_back(life.world);
  const uint64_t count = (now_ - Time() + save_interval * (mix(life.world, 2) % 1000) / 1000) / save_interval;
  const CheckpointId id{life.world, mix(life.world, 3), {stored.run, life.incarnation, count}};
  if (!may_commit(known, id) || stored.current_layout() == kNoSerial) return;
  const World& world = known.worlds.at(life.world);
  machine.report.store.spread.push_back(
      {.checkpoint = {id, count, static_cast<uint32_t>(world.ranks), world.ranks, {}, {known.job}},
       .layout = stored.current_layout(),
       .ranks = world.ranks_on(machine.token),
       .digest = mix(machine.token, count)});
}

void Pool::advance_stage(Machine& host, Life life, Stage least) {
  Part& part = *host.part_in(life);
  Processes& processes = part.processes;
  if (now_ >= processes.evicted_at) fail(part, Cause::Kind::kConsequence, host.token);
  const bool is_admitted = host.runs_launcher(now_) && part.duties.may_admit();
  if (is_admitted && std::exchange(processes.awaits_stragglers, false)) judge_admission(life);
  switch (processes.stage) {
    case Stage::kNone:
      return;
    case Stage::kSpawning:
      if (now_ >= processes.next_stage_at) processes.stage = Stage::kInInit;
      return;
    case Stage::kInInit:
      if (least < Stage::kInInit || !(is_admitted || (sets_up_early && host.runs_launcher(now_)))) return;
      processes.awaits_stragglers = !is_admitted;
      if (is_admitted) judge_admission(life);
      part.duties.note_phase(WorldReport::Phase::kMet);
      processes.stage = Stage::kMet;
      return;
    case Stage::kMet:
      if (least >= Stage::kMet) processes.stage = Stage::kStepping;
      processes.next_stage_at = now_ + task_length * (500 + mix(life.world, 1) % 1001) / 1000;
      return;
    case Stage::kStepping:
      if (least < Stage::kStepping || now_ < (task_length == 0s ? work_ends_at : processes.next_stage_at)) return;
      for (const Token token : judge_.hosts_of(life))  // all have entered the barrier
        if (Part* other = machine(token).part_in(life)) other->has_entered_finalize = true;
      processes.stage = Stage::kFinalizing;
      processes.finalized_at = now_;
      processes.next_stage_at = now_ + dice_.up_to(work_after_finalize);
      if (processes.next_stage_at >= now_ + kUnleasedAfterFinalize)
        after(kUnleasedAfterFinalize, [this, &host] { run_launcher(host); });
      return;
    case Stage::kFinalizing:
      if (now_ < processes.next_stage_at) return;
      part.duties.note_phase(WorldReport::Phase::kFinished);
      judge_.see_finish(host, life);
      processes.stage = Stage::kNone;
      return;
    case Stage::kEnding:  // it may be that only their launcher would end them
      if (now_ >= processes.next_stage_at && host.runs_launcher(now_)) processes.stage = Stage::kNone;
  }
}

// A host that has crossed the cut has heard the other side until then.
Contacts Pool::contacts_of(const Machine& host, Life life) {
  const Part& part = host.parts.at(life.world);
  Contacts contacts{.may_have_finalized = part.has_entered_finalize};
  const std::vector<Token>& hosts = judge_.hosts_of(life);
  for (const Share& share : worlds_.at(life).placement) {
    const HostIndex index = task_length == 0s ? share.index : std::ranges::find(hosts, share.host) - hosts.begin();
    if (const auto heard = heard_.find({life, share.host}); heard != heard_.end())
      contacts.heard_at[index] = std::max(heard->second[part.is_cut_off], part.crossed_at) + host.clock_offset;
  }
  return contacts;
}

// The verdicts come as early as they ever do, and those whom they name find out as late as is allowed.
void Pool::detect_failures(Life life, bool beyond_cut) {
  std::vector<Machine*> silent;
  std::vector<Machine*> observers;
  for (const Token token : judge_.hosts_of(life)) {
    Machine& host = machine(token);
    const Stage stage = host.stage_in(life);
    Time& heard = heard_[{life, token}][beyond_cut];
    const bool is_near = host.runs(now_) && has_ranks_cut_off(host) == beyond_cut;
    if (heard == Time() || (is_near && stage != Stage::kNone)) heard = now_;
    if (now_ - heard > 2050ms) silent.push_back(&host);
    if (is_near && (stage == Stage::kMet || stage == Stage::kStepping)) observers.push_back(&host);
  }
  if (silent.empty()) return;
  const bool has_majority = 2 * silent.size() < judge_.hosts_of(life).size();
  Machine* const first_accused = dice_.one_of(silent);
  could_differ |= has_majority && silent.size() > 1 && observers.size() > 1;
  for (Machine* observer : observers) {
    Part& part = *observer->part_in(life);
    if (!has_majority) {
      part.processes.evicted_at = std::min(part.processes.evicted_at, now_ + 850ms);
      continue;
    }
    Machine& accused = *(observers_differ ? dice_.one_of(silent) : first_accused);
    if (Part* its = accused.part_in(life))
      its->processes.evicted_at = std::min(its->processes.evicted_at, now_ + 900ms);
    part.duties.note_silence();
    fail(part, Cause::Kind::kVerdict, accused.token);
    run_launcher(*observer);
  }
}

// Some programs ignore the error, and stay until they are ended.
void Pool::fail(Part& part, Cause::Kind kind, Token culprit) {
  Processes& processes = part.processes;
  if (processes.stage != Stage::kMet && processes.stage != Stage::kStepping) return;
  part.duties.note_failure(
      {.kind = kind, .host = culprit, .text = "rank 12345 has been silent (pid 123456 on host 3086)"});
  processes = {Stage::kEnding, processes.incarnation, dice_.chance(0.5) ? now_ : kNever};
  processes.failed_at = now_;
}

}  // namespace halyard::sim
