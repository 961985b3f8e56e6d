#include "api/boundary.h"
#include "api/checks.h"
#include "api/process.h"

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
    if (options->size < sizeof options_)
      fail(HALYARD_INVALID_ARGUMENT, "set the options' size to sizeof(halyard_wait_options)");
    options_ = *options;
    if (options_.ranks) checked_ranks(process_.agent(), options_.ranks, options_.rank_count);
  }

  // The check that aborts the wait when a rank or group that it depends on has failed.
  auto abort_check() const {
    return
        [this, on_group = process_.group(options_.group).abort_check(), began = process_.agent().view().generation()] {
          if (!options_.ranks) return on_group();
          const auto listed = [&](Rank rank) { return contains({options_.ranks, options_.rank_count}, rank); };
          process_.agent().view().check(listed);
          process_.agent().view().check_since(began, listed);
        };
  }

  Waits::Met wait_any() const {
    if (conditions_.empty()) fail(HALYARD_INVALID_ARGUMENT, "a wait for any of no conditions would never end");
    return process_.agent().waits().wait_any(conditions_, abort_check(), reason(Activity::kWait), deadline());
  }
  void wait_all() const {
    const Time limit = deadline();
    const auto whole_wait = abort_check();
    for (const halyard_condition& condition : conditions_)
      process_.agent().waits().wait_any({&condition, 1}, whole_wait, reason(Activity::kWait), limit);
  }

  std::optional<Waits::Met> test_any() const {
    return process_.agent().waits().test_any(conditions_, abort_check(), reason(Activity::kPoll));
  }
  bool test_all() const {
    return std::all_of(conditions_.begin(), conditions_.end(), [&](const halyard_condition& condition) {
      return process_.agent().waits().test_any({&condition, 1}, abort_check(), reason(Activity::kPoll)).has_value();
    });
  }

 private:
  WaitReason reason(Activity activity) const {
    return {activity, {options_.ranks, options_.ranks ? options_.rank_count : 0}};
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
