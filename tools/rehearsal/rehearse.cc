#include "rehearsal/rehearse.h"

#include <algorithm>
#include <cstdlib>
#include <set>
#include <span>
#include <utility>

#include "base/error.h"
#include "bootstrap/launcher_page.h"
#include "rehearsal/comparison.h"
#include "rehearsal/file_results.h"
#include "rehearsal/results.h"
#include "rehearsal/stage.h"

namespace halyard::rehearsal {
namespace {

// A line that shows a time can be the same in two runs by chance. So one that a restart seems to change is tried again.
constexpr int kTrialsOfALine = 3;
// Times that are this far apart differ in whole seconds, however they are rounded.
constexpr Duration kSurelyVisible = 2s;

std::vector<Line> select(std::vector<Line> lines, const Run& run, bool is_printed) {
  const std::set<Line> printed(run.lines.begin(), run.lines.end());
  std::erase_if(lines, [&](const Line& line) { return printed.contains(line) != is_printed; });
  return lines;
}

std::vector<Line> last_of_each_rank(const std::vector<Line>& lines) {
  std::map<Rank, std::string> last;
  for (const auto& [rank, text] : lines) last[rank] = text;
  return {last.begin(), last.end()};
}

JobOptions as_first_task(JobOptions options) {
  fmt::print(stderr, "halyard: rehearsal: of the tasks, only task 0 is rehearsed\n");
  setenv("HALYARD_TASK", "0", 1);
  setenv("HALYARD_TASKS", std::to_string(options.tasks).c_str(), 1);
  options.ranks = std::exchange(options.ranks_per_task, 0);
  options.tasks = 0;
  return options;
}

class Rehearsal {
 public:
  Rehearsal(const JobOptions& options, const std::vector<std::string>& command)
      : stage_(options, command), reference_(stage_.run({"undisturbed"})), plan_(make_plan(reference_.folder)) {}

  // Returns what has been shown, or throws a Failure.
  std::string perform() {
    if (plan_.loops == 0) throw Failure{"the program has no checkpoint loop to rehearse"};
    if (reference_.has_restarted) {
      fmt::print(stderr,
                 "halyard: rehearsal: a rank failed by itself, so of the output only last lines are compared\n");
      reference_.lines = last_of_each_rank(reference_.lines);
    }
    run_control(plan_.pauses);
    find_files_to_put_aside();
    const std::set<Line> at_odd = try_restarts(restarts("at an odd step", plan_.at_odd_steps));
    const std::set<Line> at_even = try_restarts(restarts("at an even step", plan_.at_even_steps));
    // A restart in a later loop prints the earlier loops' results again. Those do not depend on its step.
    std::vector<Line> announcements;
    std::ranges::set_symmetric_difference(at_odd, at_even, std::back_inserter(announcements));
    free_forms_.merge(new_forms(announcements));
    repeats_results_ = true;
    try_restarts(restarts("after each loop", plan_.after_loops, archive::Stop::kKillAtOnce));
    if (!reference_.has_restarted)
      for (auto& [disturbance, run] : restarted_runs_) check_results(disturbance, std::move(run));
    if (!run_with_a_doubt_.empty())  // the comparisons say more, if they find it too
      throw Failure{fmt::format("{}, the job names a file that it may have spoilt", run_with_a_doubt_),
                    kFileInDoubtStatus};
    files_.report(left_in_place_);
    if (plan_.loops <= kMostLoopsStopped) return "restarts change nothing";
    return fmt::format("restarts in the first {0} and the last {0} of the {1} loops change nothing",
                       kMostLoopsStopped / 2, plan_.loops);
  }

 private:
  Disturbance restarts(const std::string& where, const Stops& stops,
                       archive::Stop::Kind kind = archive::Stop::kKill) const {
    return {"with a restart " + where, stops, kind, plan_.last_steps};
  }

  // A restarted run that leaves a part of a file unwritten must not find an earlier run's bytes there. But the program
  // may need a file that was there before the rehearsal, which only a run without it shows.
  void find_files_to_put_aside() {
    put_aside_ = files_.compared_whole();
    const auto is_older = [&](const auto& path) { return !reference_.written.made.contains(path); };
    if (std::ranges::none_of(put_aside_, is_older)) return;
    try {
      const Run run = run_from_nothing({"without the files that it writes, in case it can make them"});
      for (const auto& path : files_.changed_in(run.written))
        if (is_older(path)) left_in_place_.insert(put_aside_.extract(path));
    } catch (const Failure& failure) {
      if (failure.text == kInterrupted) throw;
      std::ranges::copy_if(put_aside_, std::inserter(left_in_place_, left_in_place_.end()), is_older);
      std::erase_if(put_aside_, is_older);
    }
  }

  Run run_from_nothing(const Disturbance& disturbance) {
    FilesPutAside aside(put_aside_);
    Run run = stage_.run(disturbance);
    const FileResults::Paths changed = files_.changed_in(run.written);
    for (const auto& path : put_aside_)
      if (!changed.contains(path)) aside.drop(path);
    return run;
  }

  // The pause makes the lines that show a time differ, and those are compared no further.
  void run_control(const Stops& stops, bool outlasts_reference = false) {
    Disturbance control{"with one more save and a pause, but no restart", stops};
    if (outlasts_reference) control.pause = reference_.took / std::ssize(stops) + kSurelyVisible;
    const Run run = run_and_compare(control);
    free_forms_.merge(new_forms(run.lines));
    reference_.lines = select(std::move(reference_.lines), run, true);
    files_.learn(run.written);
    results_.learn_times(run);
  }

  // State that is left out, and never feeds back into what is saved, shows only in the output. Returns the last run's
  // lines.
  std::set<Line> try_restarts(const Disturbance& disturbance) {
    std::set<Line> printed;
    if (disturbance.stops.empty()) return printed;
    std::vector<Line> missing = reference_.lines, added;
    Written written;
    for (int trial = 0; trial < kTrialsOfALine; ++trial) {
      if (trial > 0) {
        run_control(disturbance.stops, trial == 1);  // the undisturbed run may have been slower by just the usual pause
        missing = select(std::move(missing), reference_, true);
        if (missing.empty() && unexplained(added).empty() && files_.changed_in(written).empty()) return printed;
      }
      const Run run = run_and_compare(disturbance);
      if (trial == 0) restarted_runs_.emplace_back(disturbance, run);
      printed = {run.lines.begin(), run.lines.end()};
      missing = repeats_results_ ? changed(missing, run) : select(std::move(missing), run, false);
      if (repeats_results_) {
        added = unexplained(without_later_announcements(run));
      } else {
        free_forms_.merge(new_forms(std::span(run.lines).first(run.early_lines)));
        forms_after_restarts_.merge(new_forms(run.lines));
        results_.learn_announcements(run);
      }
      written = run.written;
      if (missing.empty() && added.empty() && files_.changed_in(written).empty()) return printed;
    }
    // A checksum that the program prints follows from its file, whose cure is the right one.
    if (const FileResults::Paths files = files_.changed_in(written); !files.empty())
      throw files_.failure(disturbance, *files.begin(), written);
    if (missing.empty()) throw new_line(disturbance, added.front());
    throw Failure{
        fmt::format("{}, the saved state is the same, but rank {} no longer prints \"{}\"; add to the checkpoint "
                    "whatever that line "
                    "is computed from, or print it to the standard error if it is no result",
                    disturbance.name, missing.front().first, missing.front().second)};
  }

  // A restart may also add a result, change one that stands beside a time, or append another one to a file.
  void check_results(const Disturbance& disturbance, Run run) {
    for (int trial = 1;; ++trial) {
      const std::vector<Line> lines = results_.new_in(run);
      FileResults::Paths files = files_.changed_additions_in(run.written);
      files.merge(written_twice(disturbance, run));
      if (lines.empty() && files.empty()) return;
      if (trial == kTrialsOfALine)
        throw lines.empty() ? files_.failure(disturbance, *files.begin(), run.written)
                            : new_line(disturbance, lines.front());
      run_control(disturbance.stops, trial == 1);
      run = run_and_compare(disturbance);
    }
  }

  // A restart that repeats no step tells the steps' lines from those of the set-up, which a log may well have twice.
  FileResults::Paths written_twice(Disturbance disturbance, const Run& run) {
    if (disturbance.stops == plan_.after_loops || files_.longer_in(run.written).empty()) return {};
    disturbance.name = "with a restart that repeats no step";
    disturbance.kind = archive::Stop::kKillAtOnce;
    return files_.longer_in(run.written, run_and_compare(disturbance).written);
  }

  static Failure new_line(const Disturbance& disturbance, const Line& line) {
    return {fmt::format(
        "{}, the saved state is the same, but only then does rank {} print \"{}\"; add to the checkpoint whatever "
        "that line is computed from, or print it to the standard error if it is no result",
        disturbance.name, line.first, line.second)};
  }

  // The forms of the lines that the undisturbed run did not print.
  std::set<Line> new_forms(std::span<const Line> lines) const {
    std::set<Line> forms;
    for (const Line& line : lines)
      if (!first_lines_.contains(line)) forms.insert(form_of(line));
    return forms;
  }

  // Until the second restart, no loop but the first has anything to announce.
  std::vector<Line> without_later_announcements(const Run& run) const {
    std::vector<Line> lines;
    for (size_t index = 0; index < run.lines.size(); ++index)
      if (index < run.early_lines || !forms_after_restarts_.contains(form_of(run.lines[index])))
        lines.push_back(run.lines[index]);
    return lines;
  }

  // Those that the undisturbed run did not print, and that neither show a time nor tell of a restart.
  std::vector<Line> unexplained(std::vector<Line> lines) const {
    std::erase_if(lines,
                  [&](const Line& line) { return first_lines_.contains(line) || free_forms_.contains(form_of(line)); });
    return lines;
  }

  // Those of `lines` that the run has not printed, or has printed a second time with other numbers.
  std::vector<Line> changed(const std::vector<Line>& lines, const Run& run) const {
    const std::set<Line> forms = new_forms(run.lines);
    std::vector<Line> found = select(lines, run, false);
    for (const Line& line : select(lines, run, true))
      if (const Line form = form_of(line); forms.contains(form) && !free_forms_.contains(form)) found.push_back(line);
    return found;
  }

  Run run_and_compare(const Disturbance& disturbance) {
    Run run = run_from_nothing(disturbance);
    if (run.has_file_in_doubt && run_with_a_doubt_.empty()) run_with_a_doubt_ = disturbance.name;
    if (const std::optional<Difference> difference = first_difference(reference_.folder, run.folder))
      throw Failure{explain(*difference, disturbance)};
    for (const auto& [object, moment] : disturbance.stops)
      if (disturbance.kills() && run.folder.stop(object))
        throw Failure{
            "the program did not come to the step at which it was to be restarted, as it did when undisturbed"};
    return run;
  }

  static std::string explain(const Difference& difference, const Disturbance& disturbance) {
    if (!disturbance.kills() && !difference.follows_restart)
      return fmt::format(
          "the program differs from itself with no restart: {}; look for a clock, a random seed, memory that is never "
          "set, a race, or a file that the run before has left",
          difference.text);
    return fmt::format("a restart changes the state: {}; {}", difference.text,
                       difference.has_healed
                           ? "it is the same again at the loop's end, as when only ghost cells or scratch values come "
                             "from an array that the checkpoint lacks; add that array"
                           : "add every array that changes to the checkpoint, and choose among time levels by the "
                             "step's number");
  }

  Stage stage_;
  Run reference_;  // with the lines that every run without a restart has printed
  const Plan plan_;
  Results results_{reference_, plan_};
  FileResults files_{reference_.written};
  FileResults::Paths put_aside_, left_in_place_;
  std::vector<std::pair<Disturbance, Run>> restarted_runs_;
  const std::set<Line> first_lines_{reference_.lines.begin(), reference_.lines.end()};
  std::set<Line> free_forms_;  // of lines that show a time, or say that there has been a restart
  std::set<Line> forms_after_restarts_;
  std::string run_with_a_doubt_;
  bool repeats_results_ = false;  // the restarts come after the results have been printed once
};

}  // namespace

int rehearse(const JobOptions& options, const std::vector<std::string>& command) {
  if (options.hosts > 1)
    fail(HALYARD_INVALID_ARGUMENT, "--rehearse runs on one machine; leave out --hosts, and use a small model");
  try {
    fmt::print(stderr, "halyard: rehearsal passed: {}\n",
               Rehearsal(options.tasks > 0 ? as_first_task(options) : options, command).perform());
    return 0;
  } catch (const Failure& failure) {
    fmt::print(stderr, "halyard: rehearsal failed: {}\n", failure.text);
    return failure.exit_status;
  }
}

}  // namespace halyard::rehearsal
