#include "checkpoint/storage/choices.h"

#include <algorithm>

#include "archive/names.h"
#include "base/error.h"
#include "checkpoint/session/store_call.h"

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

bool Choices::knows_of_asks(const Session& session) {
  const std::lock_guard lock(mutex_);
  for (uint64_t index = 0; session.launch().disk != 0 && !has_asked_store_; ++index) {
    const StoreAnswer answer = StoreCall(session, {.kind = StoreRequest::Kind::kAskAt, .count = index}).await();
    if (answer.status != HALYARD_OK) throw Error(answer.status, answer.reason.data());
    if (index < answer.count) asks_.push_back(answer.ask);
    has_asked_store_ = index + 1 >= answer.count;
  }
  return !asks_.empty() || !session.agent().settings().resume_steps.empty();
}

archive::Ask Choices::agree_on_ask(Agreement& agreement, const Session& session, const Options& options) {
  const std::string listed =
      archive::name_on_local_disks(session.agent().settings().task.value_or(0), session.stored().object);
  std::unique_lock lock(mutex_);
  archive::Ask ask = latest_ask(asks_, archive::name_in_asks(options.full_name()), archive::name_in_asks(listed));
  lock.unlock();
  uint64_t date = ask.date;
  agreement.maximum(date);
  if (ask.date != date) ask = {};
  agreement.maximum(ask);
  return ask;
}

archive::Asks Choices::own_asks(const Session& session) {
  const std::lock_guard lock(mutex_);
  const JobId job = session.launch().job;
  const auto noted = std::ranges::find(asks_, job, &archive::Ask::job);
  return archive::asks_for(session.agent().settings().resume_steps, job,
                           noted != asks_.end() ? noted->date : archive::date_of_choice());
}

void Choices::learn(const archive::Asks& asks) {
  const std::lock_guard lock(mutex_);
  for (const archive::Ask& each : asks)
    if (std::ranges::count(asks_, each) == 0) asks_.push_back(each);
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
