// The ranks' programs, what their launcher learns of them, and its guard.
#include <fmt/format.h>

#include "launcher/process/thresholds.h"
#include "overlap/site.h"

namespace halyard::sim {

using record::Cause;
using Phase = record::WorldReport::Phase;
using Stage = Run::Stage;

// A guard that looks so often is as late as the real one ever is.
constexpr Duration kTick = launcher::kGuardsHeadStart + launcher::kGuardsLook;

void Site::tick() {
  for (auto& [incarnation, job] : jobs_) job.members->run_until(now_);
  for (Host& host : hosts_) {
    if (!host.runs(now_) || !host.run || !host.run->has_programs()) continue;
    bool has_changed = advance_stage(host);
    for (Run::Program& program : host.run->programs) {
      if (program.member->membership && !program.member->dead)
        program.vouched_until = program.member->membership->vouches_until();
      if (program.is_alive && !program.is_mute && program.has_error() && program.ends_at == kNever)
        program.ends_at = now_ + (dice_.chance(odds_of_exit) ? dice_.up_to(50ms) : 24h);
      if (!program.is_alive || now_ < program.ends_at) continue;
      end_program(host, program);
      has_changed = true;
    }
    if (host.runs_launcher(now_) && (read_reports(host) || has_changed || now_ >= host.run->guards_deadline.watched))
      run_launcher(host);
    guard(host);
  }
  after(kTick, [this] { tick(); });
}

World& Site::job_of(const record::World& world) {
  const auto [found, is_new] = jobs_.try_emplace(world.incarnation, Job{world, nullptr});
  Job& job = found->second;
  if (!is_new) return *job.members;
  std::vector<HostIndex> placement;
  std::map<HostIndex, Host*> hosts;
  for (const record::Share& share : world.placement) {
    placement.insert(placement.end(), share.ranks.count, share.index);
    hosts[share.index] = &host(share.host);
  }
  job.members = std::make_unique<World>(placement, failure_timeout_, dice_);
  job.members->conditions = conditions;
  job.members->tracing = traces_;
  job.members->is_cut = [=, this](HostIndex from, HostIndex to) {
    return loses(*hosts.at(from), *hosts.at(to), kHeartbeats);
  };
  job.members->on_contact = [hosts](const Process& process, HostIndex with, Time when) {
    Run& run = *hosts.at(process.machine())->run;
    if (&run.job->processes[process.rank] == &process) run.contacts.heard_at[with] = when;
  };
  job.members->run_until(now_);
  return *job.members;
}

void Site::start_ranks(Host& host) {
  const record::World& world = host.node->record()->worlds.at(0);
  Run& run = host.run.emplace(Run{world, {failure_timeout_, 10s, now_}, &job_of(world)});
  for (const Rank rank : world.ranks_on(host.token)) run.programs.push_back({&run.job->processes[rank]});
  host.duties.note_phase(Phase::kArrived);
}

bool Site::have_all_reached(const Run& run, Stage stage) {
  return std::ranges::all_of(run.world.placement, [&](const record::Share& share) {
    const std::optional<Run>& other = host(share.host).run;
    return other && other->job == run.job && other->stage >= stage;
  });
}

// The last message of a barrier may take long, and is not lost in a cut. Returns whether the stage has changed.
bool Site::advance_stage(Host& host) {
  Run& run = *host.run;
  const auto is_unharmed = [](const Run::Program& each) { return each.is_alive && !each.is_mute && !each.has_error(); };
  if (!std::ranges::all_of(run.programs, is_unharmed)) return false;
  const Stage before = run.stage;
  if (before == Stage::kStarted && host.runs_launcher(now_) && host.duties.may_admit() &&
      have_all_reached(run, before)) {
    host.duties.note_phase(Phase::kMet);
    for (Run::Program& program : run.programs) run.job->start(*program.member);
    run.stage = Stage::kMet;
  } else if (before == Stage::kMet && std::ranges::all_of(run.job->processes, &Process::ready)) {
    run.stage = Stage::kWorking;
  } else if (before == Stage::kWorking && now_ >= finalize_at) {
    run.contacts.may_have_finalized = true;
    for (Run::Program& program : run.programs) program.member->membership->enter_finalize(now_);
    run.stage = Stage::kFinalizing;
  } else if (before == Stage::kFinalizing && dice_.chance(in_seconds(kTick) / in_seconds(failure_timeout_)) &&
             have_all_reached(run, before)) {
    trace("finalizes", host);
    run.finalized_at = now_;
    for (Run::Program& program : run.programs) run.job->leave(*program.member);
    run.stage = Stage::kFinalized;
  }
  return run.stage != before;
}

// As FaultFinder. Returns whether there were any.
bool Site::read_reports(Host& host) {
  Run& run = *host.run;
  bool has_news = false;
  for (Run::Program& program : run.programs) {
    if (program.is_mute && program.is_alive) continue;
    const Process& member = *program.member;
    const size_t errors = member.verdicts.size() + member.out.has_value() + !program.is_alive;
    if (std::exchange(program.errors_read, errors) == errors) continue;
    has_news = true;
    run.is_calm = false;
    host.duties.note_failure({.kind = Cause::Kind::kConsequence, .host = host.token, .text = "a rank has an error"});
    for (const auto& [rank, told] : member.verdicts) {
      if (told.back().verdict.cause != HALYARD_CAUSE_SILENT) continue;
      const Token accused = run.world.share_of(rank).host;
      host.duties.note_silence();
      host.duties.note_failure({.kind = Cause::Kind::kVerdict, .host = accused, .text = "a rank has been silent"});
    }
  }
  return has_news;
}

// What OrphanKiller does with the deadline that its launcher last gave it.
void Site::guard(Host& host) {
  Run& run = *host.run;
  const launcher::KillDeadline& deadline = run.guards_deadline;
  const bool has_logs = run.world.hosts().size() > 1;
  for (Run::Program& program : run.programs)
    if (now_ >= (has_logs ? deadline.by_log(program.vouched_until, run.finalized_at) : deadline.watched))
      end_program(host, program);
}

void Site::end_program(Host& host, Run::Program& program) {
  if (!std::exchange(program.is_alive, false) || program.member->dead) return;
  World& job = *host.run->job;
  job.run_until(now_);
  job.kill(*program.member);
  if (host.runs_launcher(now_) && program.member->membership) job.announce_exit(*program.member);
}

void Site::mute_ranks(Host& host, bool ends_detectors) {
  if (!host.runs(now_) || !host.run || host.run->stage != Stage::kWorking) return;
  host.run->job->run_until(now_);
  for (Run::Program& program : host.run->programs) {
    program.is_mute = true;
    if (ends_detectors && !program.member->dead) host.run->job->kill(*program.member);
  }
}

void Site::kill_a_rank(Host& host) {
  if (!host.runs(now_) || !host.run) return;
  end_program(host, host.run->programs[dice_.word() % host.run->programs.size()]);
  host.duties.note_failure({.kind = Cause::Kind::kExit, .host = host.token, .text = "a rank was killed"});
  run_launcher(host);
}

}  // namespace halyard::sim
