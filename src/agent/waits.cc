#include "agent/waits.h"

#include "base/sanitizer.h"

namespace halyard {
namespace {

// The kernel may be reading a put into a word just now, which the caller detects afterwards. The thread sanitizer
// cannot follow that protocol, so it is shown only that each load acquires.
inline std::optional<Waits::Met> scan(std::span<const halyard_condition> conditions) {
  for (size_t index = 0; index < conditions.size(); ++index) {
    const uint64_t seen = peek_word(conditions[index].word, conditions[index].type);
    sanitizer::acquire(conditions[index].word);
    if (satisfies(seen, conditions[index])) return Waits::Met{index, seen};
  }
  return std::nullopt;
}

// A word may be written after it has been passed over, and before a later one. So the earlier ones are read again.
inline std::optional<Waits::Met> first_met_unchecked(std::span<const halyard_condition> conditions) {
  std::optional<Waits::Met> first;
  while (const std::optional<Waits::Met> met = scan(conditions)) {
    first = met;
    conditions = conditions.first(met->index);
  }
  return first;
}

}  // namespace

inline std::optional<Waits::Met> Waits::first_met(std::span<const halyard_condition> conditions) {
  const uint64_t reads = progress_.direct_reads();
  const std::optional<Met> met = first_met_unchecked(conditions);
  if (met) sanitizer::acquire_from_other_processes();
  if (!met || (reads % 2 == 0 && progress_.direct_reads() == reads)) return met;
  // A read from a socket overlapped the load, and may have written half of the word. No read runs under the lock.
  const Progress::Guard guard(progress_);
  return first_met_unchecked(conditions);
}

Waits::Met Waits::wait_any(std::span<const halyard_condition> conditions, AbortCheck abort_check,
                           const WaitReason& reason, Time deadline) {
  working_set_.end_round();
  WakeCondition wake{WakeCondition::Kind::kAnyWrite};
  if (conditions.size() == 1)
    wake = {WakeCondition::Kind::kWord, core_.regions.address_of(conditions[0].word, width_of(conditions[0].type)),
            conditions[0]};
  std::optional<Met> met;
  const auto done = [&] { return (met = first_met(conditions)).has_value(); };
  WaitRecorder wait_recorder(core_.recorder, core_.regions, reason, conditions);
  if (!progress_.waiter().wait(wake, done, abort_check, wait_recorder, deadline))
    fail(HALYARD_TIMED_OUT, "the wait timed out");
  note_success();
  return *met;
}

std::optional<Waits::Met> Waits::test_any(std::span<const halyard_condition> conditions, AbortCheck abort_check,
                                          const WaitReason& reason) {
  WaitRecorder wait_recorder(core_.recorder, core_.regions, reason, conditions);
  working_set_.end_round();
  progress_.waiter().send_batches();
  if (view_.generation() != 0) abort_check();
  std::optional<Met> met = first_met(conditions);
  if (!met) {
    progress_.waiter().between_tests(wait_recorder);
    met = first_met(conditions);
  }
  if (!met) wait_recorder.note_unsatisfied();
  progress_.waiter().confirm_membership(abort_check);
  note_success();
  return met;
}

bool Waits::is_report_due() const {
  const Launch& launch = core_.bootstrap->launch();
  return !launch.restarts && launch.page && launch.page->closed != 0 && now() >= next_report_.load();
}

void Waits::report_going_on() {
  next_report_ = now() + core_.settings.grace / thresholds::kReportsPerGrace;
  if (first_report_.load() == kNever) first_report_ = now();
  const Duration spared = now() - first_report_.load();
  if (spared / thresholds::kGracesToFinish < core_.settings.grace)
    return core_.bootstrap->report({.kind = Report::Kind::kGoingOn}, {});
  const std::vector<Verdict> verdicts = view_.verdicts();
  if (verdicts.empty()) return;
  const Error reason(verdicts.front(),
                     fmt::format("{}, and this rank has not finished in the {:.0f}s since; raise HALYARD_GRACE to give "
                                 "the other groups longer",
                                 view_.error_for(verdicts.front()).what(), in_seconds(spared)));
  Progress::Guard(progress_).resign(reason);
}

void Waits::wait_for(FunctionRef<bool()> done, AbortCheck abort_check, const WaitReason& reason, Time deadline) {
  if (!progress_.await_unlocked(reason, done, deadline, abort_check))
    fail(HALYARD_TIMED_OUT, "the other ranks did not answer in time");
}

}  // namespace halyard
