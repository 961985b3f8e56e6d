#include "checkpoint/drain.h"

#include <algorithm>

#include "base/digest.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {
namespace {

// Collective. Each member that is asked to move names those that leave with it or ahead of it. One that is only waiting
// for its turn names itself, in a second bitmap.
Drain::Leavers agree_on_leavers(Session& session) {
  const Members& members = session.group().members();
  const Bootstrap& bootstrap = session.group().agent().bootstrap();
  const size_t words = (members.size() + 63) / 64;
  std::vector<uint64_t> bitmaps(2 * words);
  const std::span<uint64_t> now_leaving = std::span(bitmaps).first(words);
  const std::span<uint64_t> due = std::span(bitmaps).last(words);
  const auto set = [](std::span<uint64_t> bitmap, Member member) { bitmap[member / 64] |= uint64_t{1} << member % 64; };
  const auto has = [](std::span<uint64_t> bitmap, Member member) {
    return (bitmap[member / 64] >> member % 64 & 1) != 0;
  };
  const bool is_asked = bootstrap.move_requested();
  const MoveQuestion question = bootstrap.move_question();
  if (question.id != kNoMove && !question.launcher_stays) set(due, members.self());
  for (Member member = 0; is_asked && member < members.size(); ++member)
    if (member == members.self() || std::ranges::binary_search(question.leavers, members.rank_of(member)))
      set(now_leaving, member);
  Messenger(session, true).reduce(Topic::kLeavers, bitmaps, [](uint64_t a, uint64_t b) { return a | b; });
  Drain::Leavers leavers{.are_all_due = true};
  for (Member member = 0; member < members.size(); ++member) {
    if (has(now_leaving, member)) leavers.ranks.insert(members.rank_of(member));
    leavers.are_all_due &= has(now_leaving, member) || has(due, member);
  }
  return leavers;
}

void pause_between_polls(Session& session, Duration time) {
  try {
    session.group().agent().waits().wait_for([] { return false; }, [&] { session.check(); },
                                             {Activity::kReplacement, {}}, now() + time);
  } catch (const Error& error) {
    if (error.status() != HALYARD_TIMED_OUT) throw;
  }
}

}  // namespace

void Drain::on_step(const Session& session, uint64_t steps) {
  thread_local const auto of_this_thread = std::make_shared<Siblings>();
  if (siblings_ != of_this_thread) {
    leave_siblings();
    const std::lock_guard lock(of_this_thread->mutex);
    of_this_thread->list.push_back(this);
    siblings_ = of_this_thread;
  }
  consent_.on_step();
  members_ = &session.group().members();
  position_ = mix(session.tag(Topic::kLeavers), steps);
}

void Drain::leave_siblings() {
  if (const std::shared_ptr<Siblings> siblings = std::exchange(siblings_, nullptr)) {
    const std::lock_guard lock(siblings->mutex);
    std::erase(siblings->list, this);
  }
}

void Drain::reset() {
  leave_siblings();
  call_off();
}

void Drain::call_off() {
  if (has_begun()) consent_.set_phase(MoveConsent::Phase::kStepping);
  leaving_.clear();
  are_all_due_ = has_waited_ = has_saved_ = false;
}

// The others are enlisted only if every member has the same ones, in one order and at the same steps. An object that
// every member of this group has, in a group of the same size, has exactly these members, though perhaps in another
// order.
void Drain::begin(Session& session) {
  const std::lock_guard lock(siblings_->mutex);
  std::vector<Drain*> enlisted = siblings_->list;
  std::erase_if(enlisted, [&](const Drain* each) { return each->members_->size() != members_->size(); });
  uint64_t positions = 0;
  for (const Drain* each : enlisted) positions = mix(positions, each->position_);
  Unanimous same_objects(positions);
  Messenger messenger(session, true);
  messenger.maximum(Topic::kLeavers, same_objects);
  if (!same_objects.holds()) enlisted = {this};

  if (const Leavers leavers = agree_on_leavers(session); !leavers.ranks.empty())
    for (Drain* each : enlisted) {
      each->set_leavers(leavers);
      each->enlisted_by_ = this;
    }
}

void Drain::set_leavers(const Leavers& leavers) {
  are_all_due_ = leavers.are_all_due;
  leaving_.resize(members_->size());
  for (Member member = 0; member < members_->size(); ++member)
    leaving_[member] = leavers.ranks.contains(members_->rank_of(member));
}

Drain::Action Drain::next_action() {
  if (!has_begun()) return Action::kNone;
  const std::lock_guard lock(siblings_->mutex);
  const Drain* const first = *std::ranges::find_if(siblings_->list, &Drain::has_begun);
  if (first != this && !first->has_saved_ && !std::exchange(has_waited_, true)) return Action::kNone;
  const auto is_to_come = [](const Drain* each) { return each->has_begun() && !each->has_saved_; };
  const bool is_last = std::exchange(has_saved_, true) || std::ranges::none_of(siblings_->list, is_to_come);
  return is_last ? Action::kSaveAndStandStill : Action::kSave;
}

// A save for some leavers does for fewer too, unless they were the whole group and so had nobody to leave shards with.
// The objects that other groups have enlisted on this thread do not stand still with this one, and are left alone.
void Drain::stand_still(Session& session) {
  for (Duration took{};;) {
    const Duration period = std::clamp(kPollPeriodInPolls * took, kPollPeriod, kLongestPollPeriod);
    consent_.expect_poll_by(now() + 2 * period);
    pause_between_polls(session, period);
    const Time began = now();
    const Leavers leavers = agree_on_leavers(session);
    took = now() - began;

    const std::lock_guard lock(siblings_->mutex);
    if (leavers.ranks.empty()) {
      for (Drain* each : enlisted_with_this()) each->call_off();
      return;
    }
    const bool were_everyone = std::ranges::count(leaving_, false) == 0;
    bool must_save_again = were_everyone && leavers.ranks.size() < leaving_.size();
    for (Member member = 0; member < members_->size(); ++member)
      must_save_again |= !leaving_[member] && leavers.ranks.contains(members_->rank_of(member));
    if (!must_save_again) continue;
    for (Drain* each : enlisted_with_this()) {
      each->set_leavers(leavers);
      if (each->has_saved_) each->save_again_();
    }
  }
}

std::vector<Drain*> Drain::enlisted_with_this() const {
  std::vector<Drain*> enlisted = siblings_->list;
  std::erase_if(enlisted, [&](const Drain* each) { return !each->has_begun() || each->enlisted_by_ != enlisted_by_; });
  return enlisted;
}

}  // namespace halyard::checkpoint
