#include "collective/health.h"

namespace halyard {

std::optional<Roster> Health::roster() const {
  const std::lock_guard lock(mutex_);
  return roster_;
}

uint64_t Health::round() const {
  const std::lock_guard lock(mutex_);
  return round_;
}

uint64_t Health::call_to_recover() {
  const uint64_t next = round() + 1;
  if (const std::optional<Notice> notice = agent_.notice(id_); notice && notice->round >= next) return notice->round;
  agent_.proclaim(id_, next);
  return next;
}

void Health::suspend() {
  const std::lock_guard lock(mutex_);
  suspended_ = true;
  sound_at_ = kNotSound;
  ++suspensions_;
}

void Health::close_round(uint64_t round) {
  const std::lock_guard lock(mutex_);
  round_ = round;
}

void Health::restore(const Roster& roster, uint64_t round) {
  const std::lock_guard lock(mutex_);
  roster_ = roster;
  round_ = round;
  if (parent_) parent_round_ = parent_->round();
  suspended_ = false;
  sound_at_ = kNotSound;  // until it has been examined
}

std::optional<Verdict> Health::examine() const {
  const std::lock_guard lock(mutex_);
  const uint64_t news = agent_.news();  // first, so that what comes in meanwhile is examined next time
  const Verdict own_recovery{agent_.self(), HALYARD_CAUSE_RECOVERING};
  if (!roster_) return agent_.out().value_or(own_recovery);
  if (const std::optional<Verdict> failure = roster_->failure(agent_, members_)) return failure;
  if (const std::optional<Notice> notice = agent_.notice(id_); notice && notice->round > round_)
    return Verdict{notice->author, HALYARD_CAUSE_RECOVERING};
  if (const std::optional<Verdict> trouble = parent_ ? parent_->trouble() : std::nullopt) return trouble;
  if (suspended_ || (parent_ && parent_->round() != parent_round_)) return own_recovery;
  sound_at_ = news;
  return std::nullopt;
}

void Health::report(const Verdict& verdict) const {
  agent_.check_not_out();
  if (verdict != Verdict{agent_.self(), HALYARD_CAUSE_RECOVERING}) throw Error(verdict);
  throw Error(verdict, roster() ? "the group cannot be used until halyard_recover has succeeded on it"
                                : "a replacement cannot use a group until it has called halyard_recover on it");
}

}  // namespace halyard
