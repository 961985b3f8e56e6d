#include "launcher/planner/rebuild_plan.h"

#include <set>

namespace halyard::launcher::record {
namespace {

// How many more hosts every checkpoint could lose.
size_t margin_of(const Record& record) {
  int margin = losses_survived(record.catalog.latest_ring(), {});
  for (const auto& [id, object] : record.catalog.of(0).objects)
    if (object.saved && object.saved->layout != kNoSerial)
      margin = std::min(margin, hosts_lost_survived(record, *object.saved));
  return margin;
}

bool is_any_link_full(const Situation& situation) {
  return std::ranges::any_of(situation.survey.hosts, [&](const auto& each) {
    return situation.hears(each.first) && std::ranges::any_of(each.second.report.worlds, &WorldReport::congested);
  });
}

}  // namespace

Duration RebuildPlan::patience(const Situation& situation) const {
  const bool remembers = latest_false_alarm_ > situation.survey.now - kFalseAlarmsKept;
  return situation.periods.overdue * (1 << (remembers ? std::min(false_alarms_, kMostFalseAlarms) : 0));
}

Entry RebuildPlan::readmit(const Situation& situation) {
  Entry entry;
  for (const auto& [host, known] : situation.record.members) {
    if (!known.silent || !situation.survey.of(host) || situation.silence_of(host) >= situation.periods.overdue)
      continue;
    Member member = known;
    member.silent = false;
    entry.push_back(SetMember{member});
  }
  if (entry.empty()) return entry;
  false_alarms_ = latest_false_alarm_ > situation.survey.now - kFalseAlarmsKept ? false_alarms_ + 1 : 1;
  latest_false_alarm_ = situation.survey.now;
  return entry;
}

// With no spare, the code may change, and then every part is sent anew. That is worth it only after a verdict.
Entry RebuildPlan::next_step(const Situation& situation) {
  const Record& record = situation.record;
  const Ring& ring = record.catalog.latest_ring();
  if (record.has_tasks() || record.restarts == 0) return {};
  if (Entry entry = readmit(situation); !entry.empty()) return entry;
  if (ring.empty() || situation.since(situation.survey.leading_since) < situation.periods.all_have_called) return {};

  const auto is_overdue = [&](Token host) { return situation.whole_silence_of(host) > patience(situation); };
  const auto is_news = [&](const auto& each) { return !each.second.silent && is_overdue(each.first); };
  if (std::ranges::none_of(record.members, is_news) || is_any_link_full(situation)) return {};
  const std::set<Token> holders(ring.begin(), ring.end());
  std::vector<Member> overdue;
  size_t silent = 0;
  size_t spares = 0;
  for (const auto& [host, member] : record.members) {
    if (member.silent)
      ++silent;
    else if (!is_overdue(host))
      spares += situation.is_free_spare(member) && !holders.contains(host);
    else if (holders.contains(host) || record.is_keeper(host))
      overdue.push_back(member);
  }
  if (2 * (silent + overdue.size()) < margin_of(record)) return {};

  Entry entry;
  for (Member& member : overdue) {
    const bool has_verdict =
        record.worlds.at(0).closed && situation.silence_of(member.token()) >= situation.periods.silence;
    member.silent = true;
    if (entry.size() < spares || has_verdict) entry.push_back(SetMember{member});
  }
  return entry;
}

}  // namespace halyard::launcher::record
