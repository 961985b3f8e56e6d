// All that the planner knows at one moment.
#pragma once

#include "launcher/record/report.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher::record {

struct Situation {
  const Record& record;
  const Survey& survey;
  const Periods& periods;

  Duration since(Time time) const { return survey.now - time; }
  // The hosts have had the time to call a new leader.
  bool is_settled() const { return since(survey.leading_since) >= kToFindNewLeader; }
  // No lease of that host counts from later than this.
  Time leased_at(Token host) const {
    const Observation* seen = survey.of(host);
    return std::max(seen ? seen->heard_at : kLongAgo, survey.earlier_leases_from);
  }
  // For how long this leader has listened in vain.
  Duration silence_of(Token host) const {
    const Observation* seen = survey.of(host);
    return since(seen ? seen->heard_at : survey.leading_since);
  }
  // With the election before that, if it was a quick one. So a lost leader is noticed as soon as any other host.
  Duration whole_silence_of(Token host) const {
    const bool was_quick = survey.earlier_leases_from > survey.leading_since - kToFindNewLeader;
    return was_quick && !survey.of(host) ? std::max(silence_of(host), since(leased_at(host))) : silence_of(host);
  }
  bool hears(Token host) const { return survey.of(host) && silence_of(host) < periods.silence; }

  // What a host says of the world's present incarnation, if anything.
  const WorldReport* report_of(Token host, WorldId world) const {
    const Observation* seen = survey.of(host);
    const WorldReport* report = seen ? seen->report.of(world) : nullptr;
    return report && report->incarnation == record.worlds.at(world).incarnation ? report : nullptr;
  }

  bool has_finished(Token host, WorldId world) const {
    const WorldReport* report = report_of(host, world);
    return (report && report->phase == WorldReport::Phase::kFinished) ||
           std::ranges::count(record.worlds.at(world).finished, host) > 0;
  }

  const std::string* objection() const {
    for (const auto& [host, seen] : survey.hosts)
      if (!seen.report.objection.empty() && record.member(host)) return &seen.report.objection;
    return nullptr;
  }

  // A move would put a file in doubt, so its ranks go only for a drain or a notice, or if they cannot start there.
  bool is_pinned(Token host) const {
    const Observation* seen = survey.of(host);
    return seen && std::ranges::any_of(seen->report.worlds, &WorldReport::keeps_local_file);
  }
  bool avoids(const Member& member) const {
    return (member.shunned || member.sick) && (member.unpinned || !is_pinned(member.token()));
  }

  bool is_free_spare(const Member& member) const {
    return member.index == kNoHost && member.stays() && !member.shunned && !member.sick && hears(member.token());
  }
  // A new leader has yet to be called by one, which might be the best place for some ranks.
  bool awaits_a_spare() const {
    return !is_settled() && std::ranges::any_of(record.members, [&](const auto& each) {
      return each.second.index == kNoHost && each.second.stays() && !survey.of(each.first);
    });
  }
  bool has_free_spare() const {
    return std::ranges::any_of(record.members, [&](const auto& each) { return is_free_spare(each.second); });
  }
};

}  // namespace halyard::launcher::record
