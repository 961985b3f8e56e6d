#include "inspect/commands.h"

#include <algorithm>
#include <thread>

#include "inspect/metrics.h"
#include "inspect/stall.h"
#include "inspect/task_board.h"
#include "inspect/terminal.h"
#include "inspect/trace.h"
#include "inspect/why.h"
#include "inspect/wording.h"

namespace halyard::inspect {
namespace {

// Takes surveys at a steady pace, and keeps the last two.
class Sampler {
 public:
  explicit Sampler(const Options& options)
      : surveyor_(options.choice), interval_(options.interval), after_(surveyor_.take(Detail::kBrief)) {}

  Time due() const { return taken_at_ + interval_; }
  pid_t launcher() const { return surveyor_.launcher(); }

  // Valid until the next call. Nothing once no rank is to be seen, and no restart has brought any.
  std::optional<Top> next() {
    for (const Time asked = now();; std::this_thread::sleep_for(kRestartCheck)) {
      if (surveyor_.follow_restart()) {
        take();
        std::this_thread::sleep_until(due());
      }
      take();
      if (std::ranges::any_of(after_.ranks, [](const auto& rank) { return rank.has_value(); }))
        return Top(before_, after_);
      if (!surveyor_.may_restart() || now() - asked > kLongestRestart) return std::nullopt;
    }
  }

 private:
  void take() {
    taken_at_ = now();
    before_ = std::exchange(after_, surveyor_.take(needs_recent_writes() ? Detail::kRecentWrites : Detail::kBrief));
  }

  // The tables of recent writes can be large, and are needed only to explain a long wait for a program's own word.
  bool needs_recent_writes() const {
    return std::ranges::any_of(after_.ranks, [](const std::optional<Snapshot>& rank) {
      return rank && !rank->waits.empty() && rank->waits.front().activity <= Activity::kPoll &&
             rank->age(rank->waits.front().since) >= kStuckAfter;
    });
  }

  Surveyor surveyor_;
  Duration interval_;
  Time taken_at_ = now();
  Survey before_;
  Survey after_;
};

// This and `show_top` return false if the job ended first.
bool print_top(Sampler& sampler, const Options& options) {
  const unsigned count = options.count.value_or(1);
  for (unsigned done = 0; count == 0 || done < count; ++done) {
    std::this_thread::sleep_until(sampler.due());
    std::optional<Top> top = sampler.next();
    if (!top) return false;
    top->sort(options.order);
    if (options.json) {
      Json json = top->in_json();
      json.set("metrics", metrics_in_json(sampler.launcher()));
      fmt::print("{}\n", json.dump());
    } else {
      if (done > 0) fmt::print("\n");
      for (const std::string& line : top->summary()) fmt::print("{}\n", line);
      fmt::print("{}\n", Top::heading());
      for (size_t row = 0; row < top->rows(); ++row) fmt::print("{}\n", top->row(row));
    }
    std::fflush(stdout);
  }
  return true;
}

// Brings `first` into range, and returns how many rows fit.
ptrdiff_t draw_top(const Terminal& terminal, const Top& top, ptrdiff_t& first) {
  std::vector<std::string> lines = terminal.wrap(top.summary());
  const size_t heading = lines.size();
  lines.push_back(Top::heading());
  const auto rows = static_cast<ptrdiff_t>(top.rows());
  const ptrdiff_t room = std::max<ptrdiff_t>(static_cast<ptrdiff_t>(terminal.height()) - std::ssize(lines) - 1, 1);
  first = std::max<ptrdiff_t>(std::min(first, rows - room), 0);
  const ptrdiff_t end = std::min(first + room, rows);
  for (ptrdiff_t row = first; row < end; ++row) lines.push_back(top.row(row));
  lines.resize(heading + 1 + room);
  lines.push_back(
      fmt::format("{}-{} of {}   arrows scroll   sort: s slowest, r resends, n rank   q quits", first + 1, end, rows));
  terminal.draw(lines, heading);
  return room;
}

bool show_top(Sampler& sampler, Order order) {
  constexpr Duration kFirstInterval = 200ms;
  std::this_thread::sleep_until(std::min(sampler.due(), now() + kFirstInterval));
  Terminal terminal;
  for (ptrdiff_t first = 0; std::optional<Top> top = sampler.next();) {
    for (char key = Terminal::kRedraw; key != Terminal::kNoKey; key = terminal.await_key(sampler.due())) {
      if (key == 'q') return true;
      if (key == 's' || key == 'r' || key == 'n') {
        order = key == 's' ? Order::kSlowest : key == 'r' ? Order::kResends : Order::kRank;
        first = 0;
      }
      top->sort(order);
      const ptrdiff_t page = draw_top(terminal, *top, first);
      const ptrdiff_t move = key == 'j' ? 1 : key == 'k' ? -1 : key == ' ' ? page : key == 'b' ? -page : 0;
      if (move != 0) draw_top(terminal, *top, first += move);
    }
  }
  return false;
}

ptrdiff_t count_ranks(const Survey& survey) {
  return std::ranges::count_if(survey.ranks, [](const auto& rank) { return rank.has_value(); });
}

// Says which step was slow and why, and returns the survey for its timeline.
Survey await_stall(Surveyor& surveyor, Duration limit) {
  const Time began = now();
  std::set<Rank> stopped;
  std::optional<std::pair<Survey, SlowStep>> under_way;  // in case the job ends, or restarts, before the step does
  size_t unseen_hosts = SIZE_MAX;                        // at the latest look
  Time fell_silent = kLongAgo;
  const auto explain = [&](Survey& survey, const SlowStep& slow) {
    const Origin origin = find_origin(survey, slow, stopped);
    const bool is_of_silent_host =
        origin.evidence == Origin::Evidence::kBehind && !survey.unseen.empty() && fell_silent != kLongAgo;
    fmt::print("{}\n{}\n", account(slow),
               is_of_silent_host ? "the stall probably began where " + account(survey.unseen.front())
                                 : account(origin, survey));
    return std::move(survey);
  };
  fmt::print(stderr, "halyard: waiting for a step that is slower than {}\n", duration_text(limit));
  Duration rest = kLookForStalls;
  for (Time seen = began;; std::this_thread::sleep_for(rest)) {
    const Time asked = now();
    // Once a host has fallen silent, each look may be the last before a restart.
    Survey survey = surveyor.take(now() < fell_silent + kForEndOfStall ? Detail::kEvents : Detail::kSpans);
    if (survey.unseen.size() > std::exchange(unseen_hosts, survey.unseen.size())) fell_silent = asked;
    if (asked > fell_silent + kForEndOfStall) rest = std::max(kLookForStalls, kRestAfterLook * (now() - asked));
    bool is_any_stopped = false;
    for (const std::optional<Snapshot>& rank : survey.ranks)
      if (rank && rank->halted() && rank->condition != Condition::kOut)
        stopped.insert(rank->facts.rank), is_any_stopped = true;
    const std::optional<SlowStep> slow = find_slow_step(survey, limit, now() - began);
    if (slow && (slow->has_ended || slow->span.length > limit + kForEndOfStall)) {
      Survey whole = surveyor.take(Detail::kEvents);
      // By now more ranks have ended that step, unless they have ended altogether.
      const std::optional<SlowStep> again = find_slow_step(whole, limit, now() - began);
      return again && count_ranks(whole) >= count_ranks(survey) ? explain(whole, *again) : explain(survey, *slow);
    }
    if (under_way && (count_ranks(survey) < count_ranks(under_way->first) || survey.job != under_way->first.job))
      return explain(under_way->first, under_way->second);
    if (count_ranks(survey) > 0) seen = asked;
    if (!slow && !is_any_stopped) stopped.clear();
    under_way = slow ? std::optional(std::pair(std::move(survey), *slow)) : std::nullopt;
    if (!surveyor.follow_restart() && seen != asked && (!surveyor.may_restart() || now() - seen > kLongestRestart))
      fail(HALYARD_NOT_STARTED, "the job has ended, and no step was slower than {}", duration_text(limit));
  }
}

}  // namespace

bool is_live(const Options& options) { return !options.json && !options.count && Terminal::available(); }

void report_end_of_job(const Options& options) {
  if (!is_live(options) && options.count != 0U) fail(HALYARD_NOT_STARTED, "the job has ended");
  fmt::print(stderr, "halyard: the job has ended\n");
}

void run_top(const Options& options) {
  if (show_tasks(options)) return;
  Sampler sampler(options);
  if (!(is_live(options) ? show_top(sampler, options.order) : print_top(sampler, options))) report_end_of_job(options);
}

int run_why(const Options& options) {
  constexpr size_t kFewWaits = 8;
  Surveyor surveyor(options.choice);
  Survey survey = surveyor.take(Detail::kRecentWrites);
  Diagnosis diagnosis = diagnose(survey, options.stuck_after);
  // The hosts answer at different times, so only waits that two surveys share are known to have overlapped.
  if (std::ranges::count(diagnosis.findings, Finding::Cause::kDeadlock, &Finding::cause) > 0) {
    const Survey first = std::exchange(survey, surveyor.take(Detail::kRecentWrites));
    survey.keep_waits_of(first);
    diagnosis = diagnose(survey, options.stuck_after);
  }
  fmt::print("{}", options.json ? explain_in_json(diagnosis, survey).dump() + "\n"
                                : explain(diagnosis, survey, options.all ? SIZE_MAX : kFewWaits));
  const auto is_certain_deadlock = [](const Finding& finding) {
    return finding.cause == Finding::Cause::kDeadlock && finding.certain;
  };
  return std::ranges::any_of(diagnosis.findings, is_certain_deadlock) ? kDeadlockStatus : 0;
}

void run_trace(const Options& options) {
  Surveyor surveyor(options.choice);
  Survey survey =
      options.slower_than == 0s ? surveyor.take(Detail::kEvents) : await_stall(surveyor, options.slower_than);
  std::vector<Snapshot> snapshots;
  for (std::optional<Snapshot>& rank : survey.ranks)
    if (rank) snapshots.push_back(std::move(*rank));
  const size_t operations = write_trace(options.file, snapshots);
  for (const Survey::UnseenHost& host : survey.unseen) fmt::print(stderr, "halyard: {}\n", account(host));
  fmt::print("wrote {} of {} to {}, which Perfetto opens\n", count_text(operations, "operation"),
             count_text(snapshots.size(), "rank"), options.file);
}

}  // namespace halyard::inspect
