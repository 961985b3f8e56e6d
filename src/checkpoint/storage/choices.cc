#include "checkpoint/storage/choices.h"

#include "base/error.h"

namespace halyard::checkpoint {

WishVote Choices::wish_for(const Options& options, const Settings& settings) {
  const std::lock_guard lock(mutex_);
  latest_ = std::max(latest_, settings.redone_at);  // --redo is a choice of no checkpoint at all
  for (const auto& [name, step] : settings.resume_steps) {
    if (name.empty() && settings.task)
      fail(HALYARD_BAD_SETTING, "HALYARD_RESUME_STEP must name a task's object, as in {}:{}", options.full_name(),
           step);
    if (name.empty() ? has_met_object_ : name != options.full_name()) continue;
    has_met_object_ = true;
    return {.has_step = 1, .step = step, .least_choice = latest_};
  }
  return {.least_choice = latest_,
          .is_unnamed = !settings.resume_steps.empty() && !has_met_object_ && options.place.text.empty()};
}

void Choices::note(uint64_t choice) {
  const std::lock_guard lock(mutex_);
  latest_ = std::max(latest_, choice);
}

}  // namespace halyard::checkpoint
