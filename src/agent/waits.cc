#include "agent/waits.h"

#include "base/digest.h"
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
                           const WaitReason& reason, Time deadline, bool are_librarys,
                           std::optional<Meanwhile> meanwhile) {
  working_set_.end_round();
  WakeCondition wake{WakeCondition::Kind::kAnyWrite};
  if (conditions.size() == 1)
    wake = {WakeCondition::Kind::kWord, core_.regions.address_of(conditions[0].word, width_of(conditions[0].type)),
            conditions[0]};
  wake.is_librarys = are_librarys;
  std::optional<Met> met;
  const auto done = [&] { return (met = first_met(conditions)).has_value(); };
  WaitRecorder wait_recorder(core_.recorder, core_.regions, reason, conditions);
  const bool is_met = progress_.waiter().wait(wake, done, abort_check, wait_recorder, deadline, meanwhile);
  if (is_in_failed_job()) [[unlikely]]
    note_poll(conditions, is_met, reason);
  if (!is_met) fail(HALYARD_TIMED_OUT, "the wait timed out");
  note_success();
  return *met;
}

// Each look reads every word, so that their cache lines are fetched together. The thread sleeps for the last that is
// missing. If that changes in its last look before a sleep, it sleeps for one that holds, and any write wakes it.
void Waits::wait_all(std::span<const halyard_condition> conditions, bool are_stored_directly, AbortCheck abort_check,
                     const WaitReason& reason, Time deadline) {
  working_set_.end_round();
  WakeCondition wake{WakeCondition::Kind::kWord};
  const auto done = [&] {
    const halyard_condition* missing = nullptr;
    for (const halyard_condition& each : conditions)
      missing = satisfies(load_word(each.word, each.type), each) ? missing : &each;
    if (missing && missing->word != wake.condition.word)
      wake = {WakeCondition::Kind::kWord, core_.regions.address_of(missing->word, width_of(missing->type)), *missing,
              are_stored_directly, /*is_librarys=*/true};
    return !missing;
  };
  WaitRecorder wait_recorder(core_.recorder, core_.regions, reason);  // a tool would think that one word is enough
  if (!progress_.waiter().wait(wake, done, abort_check, wait_recorder, deadline))
    fail(HALYARD_TIMED_OUT, "the wait timed out");
  sanitizer::acquire_from_other_processes();
  note_success();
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
  if (is_in_failed_job()) [[unlikely]] {
    note_poll(conditions, met.has_value(), reason);
    report_going_on();
  }
  return met;
}

bool Waits::has_job_failed() const {
  const Launch& launch = core_.bootstrap->launch();
  return !launch.restarts && launch.page && launch.page->closed != 0;
}

// A poll that names a group or another rank has said who is to write, and they live.
void Waits::note_poll(std::span<const halyard_condition> conditions, bool is_met, const WaitReason& reason) {
  GoingOn::Poll poll{};
  for (const halyard_condition& each : conditions) {
    poll.conditions = mix(poll.conditions, mix(reinterpret_cast<uintptr_t>(each.word), each.value, each.compare));
    poll.values = mix(poll.values, peek_word(each.word, each.type));
  }
  if (is_met)
    going_on_.note_satisfied(poll, now());
  else if (reason.ranks.data() && std::ranges::all_of(reason.ranks, [&](Rank rank) { return rank == core_.self.rank; }))
    resigns_after(going_on_.note_unsatisfied(poll, core_.settings.grace, now()));
}

void Waits::report_work() {
  going_on_.note_work(now());
  report_going_on();
}

void Waits::report_going_on() {
  if (now() < next_report_.load() || resigns_after(going_on_.without_work(now()))) return;
  next_report_ = now() + core_.settings.grace / thresholds::kReportsPerGrace;
  core_.bootstrap->report({.kind = Report::Kind::kGoingOn}, {});
}

bool Waits::resigns_after(Duration in_vain) {
  if (in_vain / thresholds::kGracesInVain <= core_.settings.grace) return false;
  const std::vector<Verdict> verdicts = view_.verdicts();
  if (verdicts.empty()) return true;
  const Error reason(verdicts.front(),
                     fmt::format("{}, and this rank may have been polling for it for {:.0f}s; if not, list the ranks "
                                 "that it waits for, or raise HALYARD_GRACE",
                                 view_.error_for(verdicts.front()).what(), in_seconds(in_vain)));
  Progress::Guard(progress_).resign(reason);
  return true;
}

void Waits::wait_for(FunctionRef<bool()> done, AbortCheck abort_check, const WaitReason& reason, Time deadline) {
  if (!progress_.await_unlocked(reason, done, deadline, abort_check))
    fail(HALYARD_TIMED_OUT, "the other ranks did not answer in time");
}

// With no failure timeout, only the grace would end a wait for a lost host.
void Waits::wait_beyond_grace(FunctionRef<bool()> done, AbortCheck abort_check, const WaitReason& reason) {
  const Launch& launch = core_.bootstrap->launch();
  if (launch.restarts || !launch.page || core_.settings.failure_timeout == 0s)
    return wait_for(done, abort_check, reason);
  const Duration period = std::max<Duration>(core_.settings.grace / thresholds::kReportsPerGrace, 1ms);
  while (!progress_.await_unlocked(reason, done, now() + period, abort_check))
    if (has_job_failed()) core_.bootstrap->report({.kind = Report::Kind::kGoingOn}, {});
}

}  // namespace halyard
