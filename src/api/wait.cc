#include <cstddef>
#include <cstring>

#include "api/boundary.h"
#include "api/checks.h"
#include "api/process.h"
#include "api/retries.h"
#include "base/program_threads.h"
#include "collective/deadlock.h"
#include "collective/peer_states.h"

using namespace halyard;

namespace {

// A wait or a test, once its arguments have been checked.
class Request {
 public:
  Request(const halyard_condition* conditions, size_t count, const halyard_wait_options* options)
      : process_(process()), conditions_(items(conditions, count, "conditions")) {
    for (const halyard_condition& condition : conditions_) {
      checked_choice(condition.compare, HALYARD_LE, "a comparison");
      checked_word(process_.agent(), condition.word,
                   width_of(checked_choice(condition.type, HALYARD_WORD_I16, "a word type")));
    }
    if (!options) return;
    if (options->size < offsetof(halyard_wait_options, is_slice))  // an older header ends there
      fail(HALYARD_INVALID_ARGUMENT, "set the options' size to sizeof(halyard_wait_options)");
    std::memcpy(&options_, options, offsetof(halyard_wait_options, is_slice));
    if (options->size >= sizeof options_) options_.is_slice = options->is_slice;
    if (options_.ranks) checked_ranks(process_.agent(), options_.ranks, options_.rank_count);
  }

  // The check that aborts the wait when a rank or group that it depends on has failed, or the incarnation has.
  auto abort_check() const {
    return [this, on_group = process_.group(options_.group).abort_check()] {
      if (!options_.ranks) return on_group();
      const Agent& agent = process_.agent();
      agent.view().check([&](Rank rank) { return contains(listed(), rank) || agent.bootstrap().launch().is_closed(); });
    };
  }

  Waits::Met wait_any() const {
    if (conditions_.empty()) fail(HALYARD_INVALID_ARGUMENT, "a wait for any of no conditions would never end");
    Time limit = deadline();
    return wait(conditions_, abort_check(), limit);
  }
  void wait_all() const {
    Time limit = deadline();
    const auto whole_wait = abort_check();
    for (const halyard_condition& condition : conditions_) wait({&condition, 1}, whole_wait, limit);
  }

  std::optional<Waits::Met> test_any() const { return test(conditions_); }
  bool test_all() const {
    return std::all_of(conditions_.begin(), conditions_.end(), [&](const halyard_condition& condition) {
      return test({&condition, 1}).has_value();
    });
  }

 private:
  Waits::Met wait(std::span<const halyard_condition> conditions, AbortCheck abort_check, Time& limit,
                  Time first_limit = kNever) const {
    const auto wait_until = [&](Time until) {
      return process_.agent().waits().wait_any(conditions, abort_check, reason(Activity::kWait), until);
    };
    const auto check = [&](Time began) {
      if (limit == kNever) process_.groups().standstill().includes(Standstill::Wait::kForAWord, began);
      const std::optional<Error> error = abandoned(HALYARD_MISMATCH);
      if (!error || limit != kNever || now() - began < thresholds::kAbandonedWait) return;
      if (is_being_debugged(process_.agent())) return;
      const bool depends_on_itself = !options_.ranks || contains(listed(), process_.agent().self().rank);
      if (!depends_on_itself || has_one_program_thread()) throw Error(*error);
    };
    try {
      const Waits::Met met = wait_with_checks(wait_until, check, limit);
      if (has_news()) Retries(conditions.front(), listed()).note_satisfied();
      return met;
    } catch (const Error& timeout) {
      if (timeout.status() == HALYARD_TIMED_OUT && options_.is_slice > 1) stand_still_between_slices();
      if (timeout.status() == HALYARD_TIMED_OUT && !options_.is_slice && limit != kNever) {
        const Duration allowed(options_.timeout_ns);
        first_limit = std::min(first_limit, limit);
        if (const auto later = process_.checkpoints().barriers.extend_wait(first_limit - allowed, allowed))
          return wait(conditions, abort_check, limit = *later, first_limit);
      }
      if (timeout.status() != HALYARD_TIMED_OUT || !has_news()) throw;
      std::optional<Error> error;
      Retries(conditions.front(), listed()).note_unsatisfied(Duration(options_.timeout_ns), [&] {
        error = abandoned(HALYARD_TIMED_OUT);
      });
      if (!error) throw;
      if (const auto met = process_.agent().waits().test_any(conditions, abort_check, reason(Activity::kWait)))
        return *met;
      throw Error(*error);
    }
  }

  void stand_still_between_slices() const {
    thread_local uint64_t number = 0;
    thread_local Time began;
    if (std::exchange(number, options_.is_slice) != options_.is_slice) began = now();
    Agent& agent = process_.agent();
    const std::span<const Rank> writers = options_.ranks ? listed() : process_.group(options_.group).members().ranks();
    const auto leaver = std::ranges::find_if(writers, [&](Rank rank) { return is_finalizing(agent, rank); });
    using enum Standstill::Wait;
    if (process_.groups().standstill().includes(leaver == writers.end() ? kAlone : kAloneForALeaver, began))
      throw Error({{*leaver}, HALYARD_CAUSE_LEFT},
                  fmt::format("this wait can never be satisfied, because rank {} has called halyard_finalize, and "
                              "every other rank is waiting too",
                              *leaver),
                  HALYARD_MISMATCH);
  }

  std::optional<Waits::Met> test(std::span<const halyard_condition> conditions) const {
    return process_.agent().waits().test_any(conditions, abort_check(), reason(Activity::kPoll));
  }

  // Until the membership view has changed, no peer is known to finalize.
  bool has_news() const { return process_.agent().view().generation() != 0; }

  std::optional<Error> abandoned(halyard_status status) const {
    Group& group = process_.group(options_.ranks ? HALYARD_WORLD : options_.group);
    return find_abandoned(group, options_.ranks ? listed() : group.members().ranks(), status);
  }

  std::span<const Rank> listed() const { return {options_.ranks, options_.ranks ? options_.rank_count : 0}; }
  WaitReason reason(Activity activity) const {
    return {.activity = activity, .ranks = listed(), .has_timeout = options_.timeout_ns != 0};
  }

  Time deadline() const {
    constexpr uint64_t kAsGoodAsNever = uint64_t{1} << 62;
    return options_.timeout_ns == 0 || options_.timeout_ns > kAsGoodAsNever ? kNever
                                                                            : now() + Duration(options_.timeout_ns);
  }

  Process& process_;
  std::span<const halyard_condition> conditions_;
  halyard_wait_options options_{};
};

halyard_condition on_signal(const uint64_t* signal, const halyard_compare& compare, uint64_t value) {
  return {signal, value, checked_choice(compare, HALYARD_LE, "a comparison"), HALYARD_WORD_U64};
}

}  // namespace

halyard_status halyard_wait(const uint64_t* signal, halyard_compare compare, uint64_t value,
                            const halyard_wait_options* options, uint64_t* seen) {
  return guarded([&] {
    const halyard_condition condition = on_signal(signal, compare, value);
    const Waits::Met met = Request(&condition, 1, options).wait_any();
    if (seen) *seen = met.value;
  });
}

halyard_status halyard_wait_any(const halyard_condition* conditions, size_t count, const halyard_wait_options* options,
                                size_t* index) {
  return guarded([&] {
    const Waits::Met met = Request(conditions, count, options).wait_any();
    if (index) *index = met.index;
  });
}

halyard_status halyard_wait_all(const halyard_condition* conditions, size_t count,
                                const halyard_wait_options* options) {
  return guarded([&] { Request(conditions, count, options).wait_all(); });
}

halyard_status halyard_test(const uint64_t* signal, halyard_compare compare, uint64_t value,
                            const halyard_wait_options* options, int* met, uint64_t* seen) {
  return guarded([&] {
    const halyard_condition condition = on_signal(signal, compare, value);
    int& result = required(met, "met");
    const Request request(&condition, 1, options);
    const auto found = request.test_any();
    const halyard_condition always = on_signal(signal, HALYARD_GE, 0);
    const uint64_t latest = (found ? found : Request(&always, 1, options).test_any())->value;
    result = satisfies(latest, condition);
    if (seen) *seen = latest;
  });
}

halyard_status halyard_test_any(const halyard_condition* conditions, size_t count, const halyard_wait_options* options,
                                int* met, size_t* index) {
  return guarded([&] {
    int& result = required(met, "met");
    const auto found = Request(conditions, count, options).test_any();
    result = found.has_value();
    if (found && index) *index = found->index;
  });
}

halyard_status halyard_test_all(const halyard_condition* conditions, size_t count, const halyard_wait_options* options,
                                int* met) {
  return guarded([&] {
    int& result = required(met, "met");
    result = Request(conditions, count, options).test_all();
  });
}
