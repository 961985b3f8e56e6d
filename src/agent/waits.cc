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
bool Agent::await_turns(FunctionRef<bool()> done, Concern concern, const Reason& reason, Time deadline) {
  std::optional<uint64_t> tried;
  const auto done_after_turn = [&] {
    const uint64_t turns = turns_.load();
    return std::exchange(tried, turns) != turns && done();
  };
  Vigil vigil(recorder_, regions_, reason);
  return waiter_->wait({}, done_after_turn, concern, vigil, deadline);
}

bool Agent::await(const Reason& reason, FunctionRef<bool()> done_under_lock, Time deadline, Concern concern) {
  const auto done = [&] {
    const std::lock_guard guard(loop_.lock());
    return done_under_lock();
  };
  return await_turns(done, concern, reason, deadline);
}

void Agent::wait_for(FunctionRef<bool()> done, Concern concern, const Reason& reason, Time deadline) {
  if (!await_turns(done, concern, reason, deadline)) fail(HALYARD_TIMED_OUT, "the other ranks did not answer in time");
}

inline std::optional<Agent::Met> Agent::look(std::span<const halyard_condition> conditions) {
  const auto first_met = [&]() -> std::optional<Met> {
    for (size_t index = 0; index < conditions.size(); ++index)
      if (const uint64_t seen = glimpse(conditions[index]); satisfies(seen, conditions[index])) return Met{index, seen};
    return std::nullopt;
  };
  const uint64_t landings = network_->landings().load();
  const std::optional<Met> met = first_met();
  if (met) sanitizer::heard_from_others();
  if (!met || (landings % 2 == 0 && network_->landings().load() == landings)) return met;
  const std::lock_guard guard(loop_.lock());  // the word may have been half written, but between reads none is
  return first_met();
}

Agent::Met Agent::wait_any(std::span<const halyard_condition> conditions, Concern concern, const Reason& reason,
                           Time deadline) {
  working_set_.end_round();
  Interest interest{Interest::Kind::kAnyWrite};
  if (conditions.size() == 1)
    interest = {Interest::Kind::kWord, regions_.address_of(conditions[0].word, width_of(conditions[0].type)),
                conditions[0]};
  std::optional<Met> met;
  Vigil vigil(recorder_, regions_, reason, conditions);
  if (!waiter_->wait(
          interest, [&] { return (met = look(conditions)).has_value(); }, concern, vigil, deadline))
    fail(HALYARD_TIMED_OUT, "the wait timed out");
  return *met;
}

std::optional<Agent::Met> Agent::test_any(std::span<const halyard_condition> conditions, Concern concern,
                                          const Reason& reason) {
  Vigil vigil(recorder_, regions_, reason, conditions);
  working_set_.end_round();
  if (network_->holds_batch()) loop_.flush();
  if (news() != 0) concern();
  if (const std::optional<Met> met = look(conditions)) return met;
  waiter_->between_tests(vigil);
  const std::optional<Met> met = look(conditions);
  if (!met) vigil.lapse();
  return met;
}

}  // namespace halyard
