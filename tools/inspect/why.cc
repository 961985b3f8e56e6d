#include "inspect/why.h"

#include "inspect/wording.h"
#include "memory/arrivals.h"
#include "path/interfaces.h"

namespace halyard::inspect {
namespace {

using Cause = Finding::Cause;

constexpr size_t kMostCulprits = 4;

std::string location_line(const Snapshot& rank, Cause cause) {
  std::string text = fmt::format("  rank {} is process {} on {} (host {})", rank.facts.rank, rank.pid,
                                 rank.machine.data(), rank.facts.host);
  if (cause == Cause::kLate && rank.waits.empty())
    text += rank.asleep ? "; its main thread is asleep" : "; it is computing";
  return text + "\n";
}

// The verdict on a rank, if any rank that is still running has recorded one.
std::string verdict_line(Rank rank, const Survey& survey) {
  for (const std::optional<Snapshot>& observer : survey.ranks) {
    if (!observer || observer->halted()) continue;
    for (const VerdictRecord& heard : observer->verdicts)
      if (heard.verdict.process.rank == rank)
        return fmt::format("  {} ago the job was told that rank {} {}\n", duration_text(observer->age(heard.time)),
                           rank, describe(heard.verdict.cause));
  }
  return "";
}

std::string list_waits(const Finding& finding, const Diagnosis& diagnosis, const Survey& survey, size_t most) {
  std::vector<Rank> ranks = finding.ranks;
  std::erase_if(ranks, [&](Rank rank) { return diagnosis.waits[rank].empty(); });
  for (const std::vector<Rank>& ring : finding.rings) ranks.insert(ranks.end(), ring.begin(), ring.end());
  std::string text;
  for (const Rank rank : std::span(ranks).first(std::min(most, ranks.size())))
    for (const Dependence& dependence : diagnosis.waits[rank])
      text += fmt::format("  rank {} {}\n", rank, account(dependence, *survey.ranks[rank], survey));
  if (ranks.size() > most) text += fmt::format("  and {} more, which --all lists\n", ranks.size() - most);
  return text;
}

std::string nothing_is_stuck(const Diagnosis& diagnosis, const Survey& survey) {
  size_t waiting = 0;
  Duration longest{};
  for (const std::optional<Snapshot>& rank : survey.ranks) {
    if (!rank || diagnosis.waits[rank->facts.rank].empty()) continue;
    ++waiting;
    longest = std::max(longest, rank->age(rank->waits.front().since));
  }
  const std::string waits = fmt::format("{} of {} waiting, for {} at most", waiting, count_text(survey.size(), "rank"),
                                        duration_text(longest));
  return fmt::format("no rank is stuck: {}\nhalyard top shows which are slow\n",
                     waiting == 0 ? "none is waiting" : waits);
}

// A halo's word is shown as the count of the strips that have signalled it, which are those of every second step.
SeenWait in_strips_if_halo(SeenWait wait) {
  if (wait.activity != Activity::kHalo) return wait;
  const uint64_t earlier = (halo_step_of(wait) - 1) / 2 * Arrivals::strips_in(wait.value);
  for (uint64_t* word : {&wait.value, &wait.seen}) *word = earlier + Arrivals::strips_in(*word);
  return wait;
}

Json wait_in_json(const Dependence& dependence, const Snapshot& waiter) {
  const SeenWait wait = in_strips_if_halo(*dependence.wait);
  Json json{
      {"rank", waiter.facts.rank}, {"in", name_of(wait.activity)},       {"for_s", in_seconds(waiter.age(wait.since))},
      {"on", dependence.on},       {"basis", name_of(dependence.basis)}, {"network", dependence.network}};
  if (wait.activity == Activity::kHalo) json.update({{"halo", wait.object}, {"step", halo_step_of(wait)}});
  if (wait.words == 0) return json;
  json.update({{"word", address_text(wait.word)},
               {"pointer", fmt::format("{:#x}", wait.pointer)},
               {"words", wait.words},
               {"compare", symbol_of(wait.compare)},
               {"value", Json::parse(value_text(wait.value, wait.type))},
               {wait.seen_now ? "holds" : "held", Json::parse(value_text(wait.seen, wait.type))}});
  return json;
}

}  // namespace

std::string explain(const Diagnosis& diagnosis, const Survey& survey, size_t most_waits) {
  if (diagnosis.findings.empty()) return nothing_is_stuck(diagnosis, survey);
  std::string text;
  for (const Finding& finding : diagnosis.findings) {
    text += fmt::format("{}{}\n", text.empty() ? "" : "\n", headline(finding, diagnosis, survey));
    for (const Rank rank : std::span(finding.ranks).first(std::min(kMostCulprits, finding.ranks.size()))) {
      if (finding.cause == Cause::kHalted || finding.cause == Cause::kLate)
        text += location_line(*survey.ranks[rank], finding.cause);
      if (finding.cause <= Cause::kUnseen) text += verdict_line(rank, survey);
    }
    if (finding.cause == Cause::kUnseen)
      for (const auto& host : std::span(survey.unseen).first(std::min(most_waits, survey.unseen.size())))
        text += fmt::format("  {}\n", account(host));
    text += list_waits(finding, diagnosis, survey, most_waits);
  }
  return text;
}

Json explain_in_json(const Diagnosis& diagnosis, const Survey& survey) {
  Json findings = Json::array();
  Json waits = Json::array();
  for (const Finding& finding : diagnosis.findings)
    findings.push_back({{"cause", name_of(finding.cause)},
                        {"ranks", finding.ranks},
                        {"rings", finding.rings},
                        {"certain", finding.certain},
                        {"text", headline(finding, diagnosis, survey)}});
  for (Rank rank = 0; rank < survey.size(); ++rank)
    for (const Dependence& dependence : diagnosis.waits[rank])
      waits.push_back(wait_in_json(dependence, *survey.ranks[rank]));
  Json json = job_in_json(survey);
  json.update({{"findings", findings}, {"waits", waits}});
  return json;
}

Json job_in_json(const Survey& survey) {
  Json unseen = Json::array();
  for (const Survey::UnseenHost& host : survey.unseen)
    unseen.push_back(
        {{"host", host.index}, {"address", halyard::address_text(host.record.address)}, {"trouble", host.trouble}});
  return {{"job", job_text(survey.job)}, {"time_unix", survey.unix_time}, {"host", survey.seen_from},
          {"hostname", survey.hostname}, {"size", survey.size()},         {"hosts", survey.hosts},
          {"unseen_hosts", unseen}};
}

}  // namespace halyard::inspect
