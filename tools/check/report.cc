#include "check/report.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "check/outage.h"
#include "common/json.h"

namespace halyard::check {
namespace {

// One bug tends to break thousands of batches, and one lost rack to be named in hundreds of ways.
constexpr size_t kMostComplaints = 20;
constexpr size_t kMostNames = 4;

std::vector<std::string> complaints(const Judgement& judgement) {
  std::vector<std::string> lines;
  for (const std::string& text : judgement.false_failures)
    if (lines.size() < kMostComplaints / 2) lines.push_back("False failure: " + text);
  for (const Violation& violation : judgement.violations)
    if (lines.size() < kMostComplaints) lines.push_back(violation.promise + ": " + violation.text);
  return lines;
}

std::vector<std::string> excuses(const Judgement& judgement) {
  std::vector<std::string> lines;
  for (const Violation& violation : judgement.excused)
    if (lines.size() < kMostComplaints) lines.push_back(violation.promise + ": " + violation.text);
  return lines;
}

double slowest_answer(const Judgement& judgement) {
  double slowest = 0;
  for (const Answer& answer : judgement.answers) slowest = std::max(slowest, answer.slowest);
  return slowest;
}

Json to_millisecond(std::optional<double> seconds) { return seconds ? Json(std::round(*seconds * 1e3) / 1e3) : Json(); }

Json json_of(const Answer& answer) {
  return {{"fault", answer.fault.name},
          {"at", to_millisecond(answer.fault.at)},
          {"phase", answer.phase},
          {"answered", answer.answered},
          {"slowest_s", to_millisecond(answer.slowest)},
          {"calls", answer.calls},
          {"replaced_s", to_millisecond(answer.replaced)},
          {"running_again_s", to_millisecond(answer.running_again)}};
}

Json json_of(const Outage& outage) {
  Json named = Json::array();
  for (const auto& [process, naming] : outage.named) {
    named.push_back({{"rank", process.rank},
                     {"incarnation", process.incarnation},
                     {"host", process.host},
                     {"cause", naming.cause},
                     {"first", to_millisecond(naming.first)},
                     {"last", to_millisecond(naming.last)}});
  }
  return {{"first_told", to_millisecond(outage.first_told)},
          {"last_told", to_millisecond(outage.last_told)},
          {"told", outage.told},
          {"running_again", to_millisecond(outage.running_again)},
          {"named", named}};
}

std::map<std::string, uint64_t> total_counters(const Records& records) {
  std::map<std::string, uint64_t> counters;
  for (const ProcessLog& log : records.logs)
    for (const auto& [name, value] : log.events.back().counters) counters[name] += value;
  return counters;
}

std::string fault_table(const Judgement& judgement) {
  struct Row {
    int count = 0;
    std::optional<double> slowest;
    std::optional<double> running_again;
  };
  std::map<std::string, Row> rows;
  for (const Answer& answer : judgement.answers) {
    Row& row = rows[answer.fault.name];
    ++row.count;
    if (answer.answered > 0) row.slowest = std::max(row.slowest.value_or(0), answer.slowest);
    row.running_again = std::max(row.running_again, answer.running_again);
  }
  if (rows.empty()) return "";

  const auto cell = [](std::optional<double> seconds) { return seconds ? fmt::format("{:.3f} s", *seconds) : "-"; };
  constexpr std::string_view kRow = "{:<22}{:>6}{:>17}{:>19}\n";
  std::string text = fmt::format(kRow, "fault", "count", "slowest answer", "running again by");
  for (const auto& [name, row] : rows)
    text += fmt::format(kRow, name, row.count, cell(row.slowest), cell(row.running_again));
  return text + '\n';
}

std::string outage_line(const Outage& outage) {
  std::vector<std::string> names;
  for (const auto& [process, naming] : outage.named)
    if (names.size() < kMostNames) names.push_back(fmt::format("{}, {}", describe(process), naming.cause));
  if (outage.named.size() > kMostNames) names.push_back(fmt::format("{} more", outage.named.size() - kMostNames));
  if (names.empty()) names.emplace_back("a restart");
  const std::string again = outage.running_again ? fmt::format("at {:.3f}", *outage.running_again) : "never";
  return fmt::format("{:.3f} to {:.3f}: {} told of {}; running again {}\n", outage.first_told, outage.last_told,
                     outage.told, fmt::join(names, "; "), again);
}

}  // namespace

std::string report_as_text(const Records& records, const JudgeOptions& options, const Judgement& judgement) {
  std::string text = fault_table(judgement);
  if (!options.faults_known) {
    for (const Outage& outage : find_outages(records)) text += outage_line(outage);
    text += "Answers and false failures are not judged without the faults; see --judge.\n";
  }
  if (judgement.steps > 0) {
    text += fmt::format("{} steps; restores by origin:", judgement.steps);
    for (const auto& [origin, count] : judgement.restores) text += fmt::format(" {} {}", origin, count);
    text += '\n';
  }
  if (const uint64_t damaged = total_counters(records)["damaged_records"])
    text += fmt::format("{} records arrived damaged, and were sent again\n", damaged);
  for (const std::string& line : excuses(judgement)) text += "Excused by the disk of the records: " + line + '\n';
  for (const std::string& line : complaints(judgement)) text += line + '\n';
  return text + fmt::format("{} puts ({:.2f} GB), {} faults, {} violations, {} false failures\n", judgement.puts,
                            judgement.bytes / 1e9, records.faults.size(), judgement.violations.size(),
                            judgement.false_failures.size());
}

std::string report_as_json(const Records& records, const JudgeOptions& options, const Judgement& judgement) {
  Json report{{"puts", judgement.puts},
              {"faults", records.faults.size()},
              {"violations", judgement.violations.size()},
              {"false_failures", judgement.false_failures.size()},
              {"slowest_answer_s", to_millisecond(slowest_answer(judgement))},
              {"failures_judged", options.faults_known},
              {"bytes", judgement.bytes},
              {"strips", judgement.strips},
              {"matched_batches", judgement.matched_batches},
              {"steps", judgement.steps},
              {"restores", judgement.restores},
              {"restores_that_had_to_succeed", judgement.restores_that_had_to_succeed},
              {"clean_drains", judgement.clean_drains},
              {"disk_errors", judgement.disk_errors},
              {"apart_checks", judgement.apart_checks},
              {"processes",
               records.logs.size() - std::ranges::count(records.logs, Event::Ending::kRejoined, &ProcessLog::ending)},
              {"counters", total_counters(records)},
              {"excused", excuses(judgement)},
              {"complaints", complaints(judgement)}};
  Json details = Json::array();
  for (const Answer& answer : judgement.answers) details.push_back(json_of(answer));
  if (!options.faults_known)
    for (const Outage& outage : find_outages(records)) details.push_back(json_of(outage));
  report.set(options.faults_known ? "answers" : "outages", details);
  return report.dump() + '\n';
}

}  // namespace halyard::check
