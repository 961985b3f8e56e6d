#include "checkpoint/storage/choices.h"

#include "archive/names.h"
#include "base/error.h"

namespace halyard::checkpoint {

archive::Wish WishVote::wish(JobId job) const {
  if (has_named_step) return {job, true, named_step, least_choice};
  if (has_bare_step && !follows_an_object) return {job, true, bare_step, least_choice};
  return {.job = job, .least_choice = least_choice};
}

WishVote Choices::wish_for(const Options& options, const Settings& settings) {
  const std::lock_guard lock(mutex_);
  latest_ = std::max(latest_, settings.redone_at);  // --redo is a choice of no checkpoint at all
  WishVote vote{.follows_an_object = has_met_object_, .least_choice = latest_};
  for (const auto& [name, step] : settings.resume_steps) {
    if (name.empty() && settings.task)
      fail(HALYARD_BAD_SETTING, "HALYARD_RESUME_STEP must name a task's object, as in {}:{}", options.full_name(),
           step);
    if (name.empty()) vote.has_bare_step = true, vote.bare_step = step;
    if (name == options.full_name()) vote.has_named_step = true, vote.named_step = step;
  }
  has_met_object_ |= vote.has_bare_step || vote.has_named_step;
  vote.is_unnamed = !settings.resume_steps.empty() && !has_met_object_ && options.place.text.empty();
  return vote;
}

void Choices::match_listed_name(WishVote& vote, uint64_t stored_object, const Settings& settings) {
  const std::lock_guard lock(mutex_);
  for (const auto& [name, step] : settings.resume_steps) {
    if (name != archive::name_on_local_disks(settings.task.value_or(0), stored_object)) continue;
    vote.has_named_step = has_met_object_ = true;
    vote.named_step = step;
    vote.is_unnamed = false;
  }
}

uint64_t Choices::latest() const {
  const std::lock_guard lock(mutex_);
  return latest_;
}

void Choices::note(uint64_t choice) {
  const std::lock_guard lock(mutex_);
  latest_ = std::max(latest_, choice);
}

}  // namespace halyard::checkpoint
