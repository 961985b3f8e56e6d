#include "check/judge.h"

#include <fmt/format.h>

#include <set>
#include <utility>

namespace halyard::check {

Judgement judge(const Records& records, const JudgeOptions& options) {
  Judgement judgement;
  if (records.logs.empty() && !options.may_be_empty)
    judgement.violations.push_back({"Records", "no process left a record"});
  judge_data(records, judgement);
  judge_checkpoints(records, options, judgement);
  judge_disk(records, options, judgement);
  if (options.faults_known) {
    judge_apart(records, judgement);
    judge_answers(records, options, judgement);
    judge_incarnations(records, options, judgement);
    judge_failures(records, options, judgement);
  }
  return judgement;
}

std::string describe(const Process& process) {
  if (process.incarnation < 0) return fmt::format("rank {} (still starting, on host {})", process.rank, process.host);
  return fmt::format("rank {} (incarnation {}, on host {})", process.rank, process.incarnation, process.host);
}

Judgement judge_with_and_without_waits(Records& records, const JudgeOptions& options) {
  Judgement judgement = judge(records, options);
  bool any_wait = false;
  for (ProcessLog& log : records.logs) any_wait |= !std::exchange(log.disk_waits, {}).empty();
  if (!any_wait) return judgement;
  std::set<std::string> unexcused;
  for (const Violation& violation : judgement.violations) unexcused.insert(violation.text);
  for (const Violation& violation : judge(records, options).violations)
    if (!unexcused.contains(violation.text)) judgement.excused.push_back(violation);
  return judgement;
}

}  // namespace halyard::check
