#include "inspect/wording.h"

#include <algorithm>

#include "memory/words.h"
#include "path/interfaces.h"

namespace halyard::inspect {
namespace {

using Cause = Finding::Cause;

struct ActivityWords {
  std::string_view name;
  std::string_view phrase;  // what a wait is, before the ranks that it is for
};
constexpr ActivityWords kActivities[] = {{"wait", "for"},
                                         {"poll", "for"},
                                         {"halo"},
                                         {"barrier", "in a barrier for"},
                                         {"collective", "in a collective call for"},
                                         {"allocation", "in halyard_alloc, free or register for"},
                                         {"set-up", "in the set-up of a group or halo object for"},
                                         {"finalize", "in halyard_finalize for"},
                                         {"quiet", "in a quiet for"},
                                         {"window", "for room in its window to"},
                                         {"reply", "for a reply from"},
                                         {"connect", "for a connection to"},
                                         {"verdict", "for a verdict on"},
                                         {"put"},
                                         {"put with signal"},
                                         {"get"},
                                         {"atomic"},
                                         {"halo start"}};
static_assert(std::size(kActivities) == static_cast<size_t>(Activity::kHaloStart) + 1);

template <typename Enum>
std::string_view pick(Enum choice, std::initializer_list<std::string_view> names) {
  return std::data(names)[static_cast<size_t>(choice)];
}

const char* by_number(const Finding& finding, const char* one, const char* several) {
  return finding.ranks.size() == 1 ? one : several;
}

// While a job starts, a rank that has no page has probably not made it yet.
bool any_is_joining(const Survey& survey) {
  const auto has_verdicts = [](const auto& rank) { return rank && !rank->verdicts.empty(); };
  const auto joins = [](const auto& rank) { return rank && rank->condition == Condition::kJoining; };
  return std::ranges::any_of(survey.ranks, joins) && std::ranges::none_of(survey.ranks, has_verdicts);
}

// The ranks may have halted in different ways, and then each way gets a clause.
std::string halted_clause(const Finding& finding, const Survey& survey) {
  std::map<Condition, std::vector<Rank>> ways;
  for (const Rank rank : finding.ranks) ways[survey.ranks[rank]->condition].push_back(rank);
  std::string text;
  for (const auto& [condition, ranks] : ways) {
    Duration longest{};
    for (const Rank rank : ranks) longest = std::max(longest, survey.ranks[rank]->age(survey.ranks[rank]->last_ran()));
    text +=
        fmt::format("{}{} {} ", text.empty() ? "" : ", and ", ranks_text(ranks), ranks.size() == 1 ? "has" : "have");
    if (condition == Condition::kStopped) text += "been stopped for " + duration_text(longest);
    if (condition == Condition::kDebugged) text += "been stopped in a debugger for " + duration_text(longest);
    if (condition == Condition::kFrozen) text += "not run for " + duration_text(longest);
    if (condition == Condition::kOut) text += "been evicted from the job";
  }
  return text;
}

std::string late_clause(const Finding& finding, const Survey& survey) {
  Duration idle = Duration::max();
  for (const Rank rank : finding.ranks) {
    const Snapshot& late = *survey.ranks[rank];
    const Event& last = late.last_event;
    const Time ended = last.time + Duration(is_wait(last.activity) ? last.amount : 0);
    idle = std::min(idle, late.waits.empty() ? late.age(std::max(ended, late.facts.started)) : Duration());
  }
  const std::string who = fmt::format("{} {} running, but", ranks_text(finding.ranks), by_number(finding, "is", "are"));
  if (idle < kClearlyIdle) return who + " late";
  return fmt::format("{} {} not communicated for {}", who, by_number(finding, "has", "have"), duration_text(idle));
}

// Only the pair with the oldest overdue acknowledgement is named.
std::string network_clause(const Finding& finding, const Diagnosis& diagnosis, const Survey& survey) {
  std::string text = ranks_text(finding.ranks) + by_number(finding, " waits", " wait") + " on the network";
  std::tuple<Duration, Rank, Rank> worst{};
  const auto consider = [&](Rank from, Rank to) {
    if (const OverdueAck* overdue_ack = survey.ranks[from] ? survey.ranks[from]->overdue_ack_of(to) : nullptr)
      worst = std::max(worst, {survey.ranks[from]->age(overdue_ack->since), from, to});
  };
  for (const Rank rank : finding.ranks)
    for (const Dependence& dependence : diagnosis.waits[rank])
      for (const Rank peer : dependence.on) consider(rank, peer), consider(peer, rank);
  const auto [silence, from, to] = worst;
  if (silence == Duration::zero()) return text;
  return fmt::format(
      "{}: rank {} (host {}) has had no answer from rank {}{} for {}", text, from, survey.ranks[from]->facts.host, to,
      survey.ranks[to] ? fmt::format(" (host {})", survey.ranks[to]->facts.host) : "", duration_text(silence));
}

std::string deadlock_clause(const Finding& finding) {
  constexpr size_t kSpeltOut = 4;
  const std::vector<Rank>& ranks = finding.ranks;
  std::string text = fmt::format("{}deadlock: rank {} waits on ", finding.certain ? "" : "probably a ", ranks.front());
  if (ranks.size() == 1) return text + "itself";
  for (size_t index = 1; index < std::min(ranks.size(), kSpeltOut); ++index)
    text += fmt::format("rank {}, which waits on ", ranks[index]);
  if (ranks.size() > kSpeltOut) text += fmt::format("a chain of {} more that ends in ", ranks.size() - kSpeltOut);
  return text + fmt::format("rank {}", ranks.front());
}

std::string cause_clause(const Finding& finding, const Diagnosis& diagnosis, const Survey& survey) {
  const std::string ranks = ranks_text(finding.ranks);
  switch (finding.cause) {
    case Cause::kGone:
      return ranks + by_number(finding, " has", " have") +
             (any_is_joining(survey) ? " not joined yet" : " exited or finalized");
    case Cause::kHalted:
      return halted_clause(finding, survey);
    case Cause::kUnseen:
      return ranks + " cannot be seen from here";
    case Cause::kNetwork:
      return network_clause(finding, diagnosis, survey);
    case Cause::kLate:
      return late_clause(finding, survey);
    case Cause::kUnknownWriter:
      return fmt::format("{} {} for a word with no known writer, and {}", ranks, by_number(finding, "waits", "wait"),
                         diagnosis.free_ranks == 0
                             ? "every rank is waiting"
                             : count_text(diagnosis.free_ranks, "rank") + " could still write it");
    case Cause::kDeadlock:
      break;
  }
  return deadlock_clause(finding);
}

std::string condition_clause(const SeenWait& wait) {
  const bool programs_own_word = wait.activity == Activity::kWait || wait.activity == Activity::kPoll;
  if (wait.words == 0 || !programs_own_word) return "";
  return fmt::format(
      ": {} {} {}, and must be {} {}{}", address_text(wait.word), wait.seen_now ? "is" : "was",
      value_text(wait.seen, wait.type), symbol_of(wait.compare), value_text(wait.value, wait.type),
      wait.words > 1 ? fmt::format(" (or any of {} will do)", count_text(wait.words - 1, "other word")) : "");
}

// Completes "has waited 1.2 s ...".
std::string halo_clause(const Dependence& dependence, const Survey& survey) {
  const SeenWait& wait = *dependence.wait;
  const std::vector<Rank>& on = dependence.on;
  std::string text = fmt::format("in step {} of halo object {} for ", halo_step_of(wait), wait.object);
  if (on.empty()) return text + fmt::format("one of its more than {} neighbours", WaitRecord::kMaxRanks);
  text += fmt::format("{}its neighbour{}, {}", dependence.network ? "what is on its way from " : "",
                      on.size() == 1 ? "" : "s", ranks_text(on));
  if (on.size() > 1 || !survey.ranks[on.front()] || survey.ranks[on.front()]->has_reached(wait.awaited)) return text;
  const uint64_t started = survey.ranks[on.front()]->progress_in(wait.awaited.topic);
  return text + (started == 0 ? ", which has started no step" : fmt::format(", which last started step {}", started));
}

}  // namespace

std::string_view name_of(Activity activity) { return kActivities[static_cast<size_t>(activity)].name; }

std::string_view name_of(Condition condition) {
  return pick(condition, {"running", "joining", "stopped", "debugged", "frozen", "out", "exited"});
}

std::string_view name_of(Cause cause) {
  return pick(cause, {"gone", "halted", "unseen", "network", "late", "unknown_writer", "deadlock"});
}

std::string_view name_of(Dependence::Basis basis) { return pick(basis, {"known", "habit", "elimination"}); }

std::string_view symbol_of(uint16_t compare) { return pick(compare, {"==", "!=", ">", ">=", "<", "<="}); }

std::string duration_text(Duration span) {
  const double seconds = in_seconds(span);
  if (span < 1ms) return fmt::format("{:.0f} us", seconds * 1e6);
  if (span < 100ms) return fmt::format("{:.0f} ms", seconds * 1e3);
  if (span < 100s) return fmt::format("{:.1f} s", seconds);
  return span < 100min ? fmt::format("{:.0f} min", seconds / 60) : fmt::format("{:.1f} h", seconds / 3600);
}

std::string quantity_text(double amount) {
  constexpr std::array kPrefixes{"", "k", "M", "G", "T", "P"};
  size_t prefix = 0;
  for (; amount >= 999.5 && prefix + 1 < kPrefixes.size(); ++prefix) amount /= 1000;
  return fmt::format("{:.{}f}{}", amount, prefix > 0 && amount < 9.95 ? 1 : 0, kPrefixes[prefix]);
}

std::string count_text(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string numbers_text(std::span<const Rank> unordered) {
  constexpr size_t kMostRuns = 6;
  std::vector<Rank> ranks(unordered.begin(), unordered.end());
  std::ranges::sort(ranks);
  std::vector<std::string> runs;
  size_t next = 0;
  for (; next < ranks.size() && runs.size() < kMostRuns; ++next) {
    const size_t first = next;
    size_t last = next;
    while (last + 1 < ranks.size() && ranks[last + 1] == ranks[last] + 1) ++last;
    if (last > first + 1) next = last;
    runs.push_back(next == first ? std::to_string(ranks[first]) : fmt::format("{}-{}", ranks[first], ranks[next]));
  }
  if (next < ranks.size()) runs.push_back(fmt::format("{} more", ranks.size() - next));
  std::string text;
  for (size_t index = 0; index < runs.size(); ++index)
    text += (index == 0 ? "" : index + 1 == runs.size() ? " and " : ", ") + runs[index];
  return text;
}

std::string ranks_text(std::span<const Rank> ranks) {
  return (ranks.size() == 1 ? "rank " : "ranks ") + numbers_text(ranks);
}

std::string address_text(Address address) {
  if (address.shareable())
    return fmt::format("{}+{:#x}", address.region() == Address::kHeap ? "heap" : "arena", address.offset());
  return fmt::format("region{}+{:#x}", address.region() - Address::kFirstRegistered, address.offset());
}

std::string value_text(uint64_t value, uint16_t type) {
  const size_t spare = 64 - 8 * width_of(static_cast<halyard_word_type>(type));
  const bool is_signed = type % 2 != 0;
  return is_signed ? std::to_string(static_cast<int64_t>(value << spare) >> spare)
                   : std::to_string(value << spare >> spare);
}

std::string job_text(JobId job) { return fmt::format("{:08x}", job >> 32); }

std::string headline(const Finding& finding, const Diagnosis& diagnosis, const Survey& survey) {
  std::string text = cause_clause(finding, diagnosis, survey);
  const std::vector<std::vector<Rank>>& rings = finding.rings;
  if (rings.empty()) return text;
  const bool one = rings[0].size() == 1;
  text += fmt::format("; {} {}{} on {}", count_text(rings[0].size(), "rank"), finding.certain ? "" : "probably ",
                      one ? "waits" : "wait", by_number(finding, "it", "them"));
  if (rings.size() > 1) text += fmt::format(" and {} on {}", rings[1].size(), one ? "that one" : "them");
  size_t beyond = 0;
  for (size_t ring = 2; ring < rings.size(); ++ring) beyond += rings[ring].size();
  return beyond == 0 ? text : fmt::format("{}, with {} more behind", text, beyond);
}

std::string account(const Dependence& dependence, const Snapshot& waiter, const Survey& survey) {
  const SeenWait& wait = *dependence.wait;
  if (wait.activity == Activity::kHalo)
    return fmt::format("has waited {} {}", duration_text(waiter.age(wait.since)), halo_clause(dependence, survey));
  std::string whom = dependence.on.empty() ? "anyone" : ranks_text(dependence.on);
  if (dependence.network && !needs_only_an_agent(wait.activity)) whom = "what is on its way from " + whom;
  if (!dependence.on.empty()) whom += pick(dependence.basis, {"", " (from its past writes)", " (by elimination)"});
  return fmt::format("has {} {} {} {}{}", wait.activity == Activity::kPoll ? "polled" : "waited",
                     duration_text(waiter.age(wait.since)), kActivities[static_cast<size_t>(wait.activity)].phrase,
                     whom, condition_clause(wait));
}

std::string account(const Survey::UnseenHost& host) {
  return fmt::format("host {} ({}) {}", host.index, halyard::address_text(host.record.address), host.trouble);
}

}  // namespace halyard::inspect
