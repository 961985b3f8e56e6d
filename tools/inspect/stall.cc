#include "inspect/stall.h"

#include <algorithm>

#include "inspect/thresholds.h"
#include "inspect/wording.h"

namespace halyard::inspect {
namespace {

Duration own_time(const Span& span) { return span.length - span.waited; }
Duration counted_time(const Span& step) { return step.kind == Span::Kind::kStep ? step.length : own_time(step); }

// The hosts' clocks may differ, but their snapshots were taken at about one moment. So times count back from that.
struct Period {
  Period(const Span& span, const Snapshot& rank) : from(span.began - rank.taken_at), to(from + span.length) {}
  Duration shared_with(const Period& other) const {
    return std::max<Duration>(std::min(to, other.to) - std::max(from, other.from), 0s);
  }

  Duration from, to;
};

// One rank's part in a stall.
struct Part {
  const Snapshot* rank = nullptr;
  Span step;
  Duration busy{};
  std::optional<Span> longest_wait{};
};

Part part_in(const Period& stall, const Snapshot& rank) {
  Part part{&rank, rank.step_under_way};
  Duration longest{};
  const auto consider = [&](const Span& span) {
    const Duration shared = Period(span, rank).shared_with(stall);
    // It may have been busy outside the shared time, but not while it was waiting.
    const Duration busy = std::max<Duration>(shared - span.waited, 0s);
    if (span.is_step() && busy > part.busy) part.step = span, part.busy = busy;
    if (span.kind == Span::Kind::kWait && shared > longest) part.longest_wait = span, longest = shared;
  };
  std::ranges::for_each(rank.spans, consider);
  consider(rank.step_under_way);
  for (const SeenWait& wait : rank.waits)
    consider({wait.since,
              rank.age(wait.since),
              {},
              rank.step_under_way.step,
              Span::Kind::kWait,
              wait.activity,
              wait.rank_count == 1 ? wait.ranks[0] : kNoRank});
  if (longest < (stall.to - stall.from) / kShareOfAStall) part.longest_wait.reset();
  return part;
}

std::optional<Span> span_within(const Part& part) {
  std::optional<Span> found;
  const Period step(part.step, *part.rank);
  for (const Span& span : part.rank->spans)
    if ((span.kind == Span::Kind::kNamed || span.kind == Span::Kind::kSave) &&
        Period(span, *part.rank).shared_with(step) - span.waited > part.busy / 2 &&
        (!found || span.length < found->length))
      found = span;
  return found;
}

// A rank that is held up within a wait falls behind those that then wait for it, and is the first to go on.
Origin furthest_behind(std::span<const Part> parts, const SlowStep& slow, const Snapshot& witness) {
  Origin origin{slow.rank, Origin::Evidence::kBehind, slow.span};
  std::pair<uint64_t, Duration> least{UINT64_MAX, Duration::max()};
  for (const Part& part : parts) {
    if (!part.longest_wait || part.rank->count(&Counters::loop_group) != witness.count(&Counters::loop_group)) continue;
    const std::pair place(part.longest_wait->step,
                          part.longest_wait->end().time_since_epoch() + part.rank->to_unix_time);
    if (place < least) least = place, origin.rank = part.rank->facts.rank, origin.step = *part.longest_wait;
  }
  return origin;
}

std::string when(const Span& step) {
  return fmt::format("{} step {}", step.kind == Span::Kind::kBetweenLoops ? "between loops, after" : "in", step.step);
}

}  // namespace

std::optional<SlowStep> find_slow_step(const Survey& survey, Duration limit, Duration recent) {
  std::optional<SlowStep> found;
  const auto weight = [](const SlowStep& each) { return std::pair(each.has_ended, counted_time(each.span)); };
  const auto consider = [&](const SlowStep& each) {
    if (each.span.is_step() && counted_time(each.span) > limit && (!found || weight(each) > weight(*found)))
      found = each;
  };
  for (const std::optional<Snapshot>& rank : survey.ranks) {
    if (!rank) continue;
    for (const Span& span : rank->spans)
      if (rank->age(span.end()) <= recent) consider({rank->facts.rank, span, true});
    consider({rank->facts.rank, rank->step_under_way, false});
  }
  return found;
}

Origin find_origin(const Survey& survey, const SlowStep& slow, const std::set<Rank>& stopped) {
  const Snapshot& witness = survey.ranks.at(slow.rank).value();
  const Period stall(slow.span, witness);
  std::vector<Part> parts;
  for (const std::optional<Snapshot>& rank : survey.ranks)
    if (rank) parts.push_back(part_in(stall, *rank));
  std::ranges::stable_sort(parts, std::greater(), &Part::busy);
  for (const Part& part : parts)
    if (stopped.contains(part.rank->facts.rank)) return {part.rank->facts.rank, Origin::Evidence::kStopped, part.step};

  const Part& busiest = parts.front();
  if (busiest.busy < slow.span.length / kShareOfAStall) return furthest_behind(parts, slow, witness);
  Origin origin{busiest.rank->facts.rank, Origin::Evidence::kBusy, busiest.step, span_within(busiest)};
  for (const Part& other : std::span(parts).subspan(1))
    if (other.busy > busiest.busy - busiest.busy / kSpreadOfBusyRanks) origin.as_busy.push_back(other.rank->facts.rank);
  std::ranges::sort(origin.as_busy);
  return origin;
}

std::string account(const SlowStep& slow) {
  const bool is_between = slow.span.kind == Span::Kind::kBetweenLoops;
  return fmt::format("{}step {} {} {}", is_between ? "the time between two loops after " : "", slow.span.step,
                     slow.has_ended ? "took" : "has so far taken", duration_text(slow.span.length));
}

std::string account(const Origin& origin, const Survey& survey) {
  const Snapshot& rank = survey.ranks.at(origin.rank).value();
  const bool is_guess = origin.evidence == Origin::Evidence::kBehind || !origin.as_busy.empty();
  std::string text =
      fmt::format("the stall {}began at rank {}, process {} on {} (host {}), which ", is_guess ? "probably " : "",
                  origin.rank, rank.pid, rank.machine.data(), rank.facts.host);
  if (origin.evidence == Origin::Evidence::kStopped) return text + "was stopped";
  if (origin.evidence == Origin::Evidence::kBehind)
    return text + fmt::format("was furthest behind while all were waiting{}; it was not run, or its network held it up",
                              origin.step.peer == kNoRank ? "" : fmt::format(", itself for rank {}", origin.step.peer));
  text += fmt::format("was busy for {} {}", duration_text(own_time(origin.step)), when(origin.step));
  if (origin.within)
    text +=
        origin.within->kind == Span::Kind::kSave ? ", saving" : fmt::format(", in '{}'", origin.within->name.data());
  if (!origin.as_busy.empty()) text += fmt::format("; {} took about as long", ranks_text(origin.as_busy));
  return text;
}

}  // namespace halyard::inspect
