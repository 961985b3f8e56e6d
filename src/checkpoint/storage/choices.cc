#include "checkpoint/storage/choices.h"

#include <algorithm>

#include "archive/names.h"
#include "base/error.h"
#include "checkpoint/session/store_call.h"

namespace halyard::checkpoint {

archive::Wish WishVote::wish(JobId job) const {
  archive::Wish wish{.job = job, .least_choice = least_choice, .own_choice = own_choice};
  wish.has_step = has_named_step || (has_bare_step && !follows_an_object);
  if (wish.has_step) wish.step = has_named_step ? named_step : bare_step;
  return wish;
}

// The programs that a script has run before this one count as loops before its own.
void Choices::hear_from_launcher(const Session& session) {
  const EarlierChoices& earlier = session.launch().choices;
  latest_ = std::max(latest_, earlier.latest);
  has_met_object_ |= earlier.has_met_chosen_object != 0;
  for (uint64_t index = 0, count = session.launch().disk != 0 || earlier.job_has_asks; index < count; ++index) {
    const StoreAnswer answer = StoreCall(session, {.kind = StoreRequest::Kind::kAskAt, .count = index}).await();
    if (answer.status != HALYARD_OK) throw Error(answer.status, answer.reason.data());
    count = answer.count;
    if (index < count) asks_.push_back(answer.ask);
  }
  has_heard_from_launcher_ = true;
}

WishVote Choices::wish_for(const Options& options, const Session& session) {
  const Settings& settings = session.agent().settings();
  const std::lock_guard lock(mutex_);
  if (!has_heard_from_launcher_) hear_from_launcher(session);
  // --redo is a choice of no checkpoint at all.
  latest_ = std::max({latest_, settings.redone_at, date_of_redo(asks_, settings.task)});
  WishVote vote{.follows_an_object = has_met_object_,
                .least_choice = latest_,
                .own_choice = date_of_job(asks_, session.launch().job),
                .may_be_asked = !asks_.empty() || !settings.resume_steps.empty()};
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
  const uint64_t noted = date_of_job(asks_, job);
  const uint64_t date = noted != 0 ? noted : date_after(asks_, job, archive::date_of_choice());
  archive::Asks own = archive::asks_for(session.agent().settings().resume_steps, job, date);
  for (const archive::Ask& each : asks_)
    if (each.job == job) own.push_back(each);
  return own;
}

archive::Asks Choices::learn(const archive::Asks& asks) {
  const std::lock_guard lock(mutex_);
  archive::Asks news;
  for (const archive::Ask& each : asks)
    if (std::ranges::count(asks_, each) == 0) news.push_back(each);
  asks_.insert(asks_.end(), news.begin(), news.end());
  return news;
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
