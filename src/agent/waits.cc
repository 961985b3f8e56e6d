// Waiting for a word, or for something that a turn of the loop brings about.
#include "agent/agent.h"
#include "base/sanitizer.h"

namespace halyard {
namespace {

// The kernel may be reading a put into the word, which `look` finds out afterwards. The thread sanitizer cannot follow
// that, so it is shown only that the load acquires.
uint64_t glimpse(const halyard_condition& condition) {
  const uint64_t seen = peek_word(condition.word, condition.type);
  sanitizer::acquire(condition.word);
  return seen;
}

}  // namespace

// Tries `done` after each turn. False at the deadline.
bool Agent::await_turns(FunctionRef<bool()> done, AbortCheck abort_check, const WaitReason& reason, Time deadline) {
  std::optional<uint64_t> tried;
  const auto done_after_turn = [&] {
    const uint64_t turns = turns_.load();
    return std::exchange(tried, turns) != turns && done();
  };
  WaitRecorder wait_recorder(recorder_, regions_, reason);
  return waiter_->wait({}, done_after_turn, abort_check, wait_recorder, deadline);
}

bool Agent::await(const WaitReason& reason, FunctionRef<bool()> done_under_lock, Time deadline,
                  AbortCheck abort_check) {
  const auto done = [&] {
    const std::lock_guard guard(loop_.lock());
    return done_under_lock();
  };
  return await_turns(done, abort_check, reason, deadline);
}

void Agent::wait_for(FunctionRef<bool()> done, AbortCheck abort_check, const WaitReason& reason, Time deadline) {
  if (!await_turns(done, abort_check, reason, deadline))
    fail(HALYARD_TIMED_OUT, "the other ranks did not answer in time");
}

inline std::optional<Agent::Met> Agent::look(std::span<const halyard_condition> conditions) {
  const auto first_met = [&]() -> std::optional<Met> {
    for (size_t index = 0; index < conditions.size(); ++index)
      if (const uint64_t seen = glimpse(conditions[index]); satisfies(seen, conditions[index])) return Met{index, seen};
    return std::nullopt;
  };
  const uint64_t direct_reads = network_->direct_reads().load();
  const std::optional<Met> met = first_met();
  if (met) sanitizer::acquire_from_other_processes();
  if (!met || (direct_reads % 2 == 0 && network_->direct_reads().load() == direct_reads)) return met;
  const std::lock_guard guard(loop_.lock());  // the word may have been half written, but between reads none is
  return first_met();
}

Agent::Met Agent::wait_any(std::span<const halyard_condition> conditions, AbortCheck abort_check,
                           const WaitReason& reason, Time deadline) {
  working_set_.end_round();
  WakeCondition interest{WakeCondition::Kind::kAnyWrite};
  if (conditions.size() == 1)
    interest = {WakeCondition::Kind::kWord, regions_.address_of(conditions[0].word, width_of(conditions[0].type)),
                conditions[0]};
  std::optional<Met> met;
  WaitRecorder wait_recorder(recorder_, regions_, reason, conditions);
  if (!waiter_->wait(
          interest, [&] { return (met = look(conditions)).has_value(); }, abort_check, wait_recorder, deadline))
    fail(HALYARD_TIMED_OUT, "the wait timed out");
  return *met;
}

std::optional<Agent::Met> Agent::test_any(std::span<const halyard_condition> conditions, AbortCheck abort_check,
                                          const WaitReason& reason) {
  WaitRecorder wait_recorder(recorder_, regions_, reason, conditions);
  working_set_.end_round();
  if (network_->holds_batch()) loop_.flush();
  if (generation() != 0) abort_check();
  if (const std::optional<Met> met = look(conditions)) return met;
  waiter_->between_tests(wait_recorder);
  const std::optional<Met> met = look(conditions);
  if (!met) wait_recorder.note_unsatisfied();
  return met;
}

}  // namespace halyard
