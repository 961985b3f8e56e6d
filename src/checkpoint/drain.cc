#include "checkpoint/drain.h"

#include <algorithm>
#include <set>

#include "base/digest.h"

namespace halyard::checkpoint {

void count_checkpointing(Bootstrap& bootstrap, bool starts) {
  static std::mutex mutex;
  static int objects = 0;
  const std::lock_guard lock(mutex);
  objects += starts ? 1 : -1;
  if (objects == (starts ? 1 : 0)) bootstrap.report_checkpointing(starts);
}

void Drain::on_step(const Session& session, uint64_t steps) {
  thread_local const auto of_this_thread = std::make_shared<Siblings>();
  if (siblings_ != of_this_thread) {
    leave_siblings();
    const std::lock_guard lock(of_this_thread->mutex);
    of_this_thread->list.push_back(this);
    siblings_ = of_this_thread;
  }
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
  leaving_.clear();
  has_waited_ = has_saved_ = false;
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

  const Member self = members_->self();
  std::vector<uint64_t> bitmap((members_->size() + 63) / 64);
  if (session.group().agent().bootstrap().move_requested()) bitmap[self / 64] = uint64_t{1} << self % 64;
  messenger.reduce(Topic::kLeavers, bitmap, [](uint64_t a, uint64_t b) { return a | b; });
  std::set<Rank> leavers;
  for (Member member = 0; member < members_->size(); ++member)
    if (bitmap[member / 64] >> member % 64 & 1) leavers.insert(members_->rank_of(member));
  for (Drain* each : enlisted) {
    each->leaving_.resize(members_->size());
    for (Member member = 0; member < members_->size(); ++member)
      each->leaving_[member] = leavers.contains(each->members_->rank_of(member));
  }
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

// A request that came after the leavers were agreed is answered only by the next drain, since this checkpoint may keep
// shards at that member. Groups cannot wait for each other because of this: every group that stands still has seen the
// earliest of its members' requests.
void wait_for_leavers(Session& session, bool is_leaving) {
  Agent& agent = session.group().agent();
  if (is_leaving) agent.bootstrap().report_ready_to_move();
  for (;;) agent.waits().wait_for([] { return false; }, [&] { session.check(); }, {Activity::kReplacement, {}});
}

}  // namespace halyard::checkpoint
