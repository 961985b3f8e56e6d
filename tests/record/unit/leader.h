// A planner whose every entry is chosen at once, and whose hosts say what the test tells them to.
#pragma once

#include "launcher/planner/planner.h"

namespace halyard::launcher::record {

// The hosts have the tokens from 1, and the spares those that follow.
struct Leader {
  Leader(HostIndex hosts, HostIndex spares, uint32_t restarts = 3, const Tasks& tasks = {}) {
    std::vector<Applicant> founders;
    for (Token token = 1; token <= hosts + spares; ++token) {
      survey.hosts[token] = {.applicant = {{token}, kNoHost, restarts}, .report = {.most_guests = 100}};
      if (token > hosts) continue;
      survey.hosts[token].applicant.asked_index = token - 1;
      founders.push_back(survey.hosts[token].applicant);
    }
    record = found_job(1, static_cast<Rank>(hosts), founders, tasks);
    run_for(2s);
  }

  HostReport& report(Token host) { return survey.hosts.at(host).report; }
  const World& world() const { return record.worlds.at(0); }

  void run_for(Duration span) {
    for (const Time end = survey.now + span; survey.now < end && !record.ending; survey.now += kPlanInterval) {
      for (auto& [host, seen] : survey.hosts)
        if (!silent.contains(host)) call(host, seen);
      if (const Entry entry = planner.plan(record, survey, {{}, record.hosts}); !entry.empty()) advance(record, entry);
    }
  }

  void call(Token host, Observation& seen) const {
    seen.heard_at = survey.now;
    seen.version = record.version;
    std::erase_if(seen.report.worlds, [&](const WorldReport& each) {
      return each.oldest_process == kNoIncarnation &&
             (!record.worlds.contains(each.world) || record.worlds.at(each.world).incarnation != each.incarnation);
    });
    for (const auto& [id, each] : record.worlds) {
      if (!each.uses(host) || seen.report.of(id)) continue;
      WorldReport& added = seen.report.worlds.emplace_back(new_ranks);
      added.world = id;
      added.incarnation = each.incarnation;
    }
  }

  WorldReport new_ranks{.phase = WorldReport::Phase::kMet, .watched = true, .readiness = WorldReport::Readiness::kBusy};
  Record record;
  Survey survey{.now = Time(1h), .leading_since = Time(1h)};
  std::set<Token> silent;
  Planner planner;
};

}  // namespace halyard::launcher::record
