#include "launcher/paxos/keeper.h"

#include <bit>

namespace halyard::launcher::record {

void Keeper::found(Time now) {
  const Term first{1, keepers().front()};
  promise(first);
  followed_at_ = now;
  if (first.leader == self_) begin_to_lead(first, now);
}

Time Keeper::poll(Time now) {
  const auto place = std::ranges::find(keepers(), self_);
  if (place == keepers().end() || log_.record().ending) return kNever;
  if (leads_) {
    if (now >= next_round_) lead(now);
    if (now - std::max(awaits_majority_since_, majority_of(&Follower::heard_at)) > kLeaderGivesUp) {
      for (const Token keeper : keepers())
        if (keeper != self_) send_(keeper, Lead{.term = promised_, .stamp = now, .is_last = true});
      stop_leading();
      next_round_ = now + kLeaderSilence + kLeaderGivesUp;  // it may be deaf, so the others stand first
    }
    return next_round_;
  }
  const auto turn = static_cast<int>(std::bit_width<size_t>(place - keepers().begin()));  // of 1, 1, 2, 4... keepers
  const Time due = leaderless_from() + (turn + 1) * kElectionStagger;
  if (now < due) return due;
  if (now >= next_round_) canvass(now);
  return next_round_;
}

std::span<const Token> Keeper::next_keepers() const {
  if (accepted_.after != log_.version()) return {};
  for (const Change& change : accepted_.entry)
    if (const auto* next = std::get_if<SetKeepers>(&change)) return next->keepers;
  return {};
}

// A leader that has given up, or given up its vote, is not waited for.
Time Keeper::leaderless_from() const {
  return followed_at_ + (log_.record().is_keeper(promised_.leader) && given_up_ != promised_ ? kLeaderSilence : 0ms);
}

void Keeper::canvass(Time now) {
  if (canvassing_since_ == kNever) {
    canvassing_since_ = now;
    supporters_ = {self_};
    if (favourite_ == kNoToken) favourite_ = self_, favourite_until_ = now + kSupportBinds;
  }
  next_round_ = now + kLeadInterval;
  for (const Token keeper : keepers())
    if (keeper != self_) send_(keeper, Canvass{now});
  lead_if_supported(now);
}

// A second leader would have to wait out leases that the first might have granted. So a keeper supports one candidate
// at a time. If that splits the votes, the later in the list have given way by the next round.
void Keeper::handle(Token from, Version /*theirs*/, const Canvass& canvass, Time now) {
  if (leads_ || now < leaderless_from()) return;
  const auto precedes = [&](Token other) {
    return std::ranges::find(keepers(), from) <= std::ranges::find(keepers(), other);
  };
  if (now < favourite_until_ && from != favourite_ && !(favourite_ == self_ && precedes(self_))) return;
  send_(from, Support{canvass.stamp, promised_});
  // Only once, since it may be deaf, and never win.
  if (favourite_ != kNoToken && (from == favourite_ || !precedes(favourite_))) return;
  favourite_ = from;
  favourite_until_ = now + kSupportBinds;
  next_round_ = now + kLeadInterval + kElectionStagger;
  canvassing_since_ = kNever;
}

void Keeper::handle(Token from, Version /*theirs*/, const Support& support, Time now) {
  if (support.stamp < canvassing_since_) return;
  highest_number_ = std::max(highest_number_, support.promised.number);
  supporters_.insert(from);
  lead_if_supported(now);
}

void Keeper::lead_if_supported(Time now) {
  const size_t votes = std::ranges::count_if(keepers(), [&](Token keeper) { return supporters_.contains(keeper); });
  if (votes >= majority() && log_.record().is_keeper(self_)) begin_to_lead({highest_number_ + 1, self_}, now);
}

void Keeper::begin_to_lead(Term term, Time now) {
  promise(term);
  leads_ = true;
  awaits_majority_since_ = now;
  lead(now);
}

void Keeper::stop_leading() {
  leads_ = finishes_other_proposal_ = false;
  followers_.clear();
  carried_at_.clear();
  proposal_.reset();
}

void Keeper::promise(Term term) {
  if (term <= promised_) return;
  promised_ = term;
  highest_number_ = std::max(highest_number_, term.number);
  followed_other_at_ = std::max({followed_other_at_, followed_at_, answered_at_});
  unanswered_.reset();
  stop_leading();
}

// Its own answer comes last, since that may complete a majority and change the keepers.
void Keeper::lead(Time now) {
  next_round_ = now + (proposal_ ? kProposalRetry : kLeadInterval);
  const Lead message{promised_, now, proposal_};
  std::erase_if(carried_at_, [&](const auto& each) { return proposal_ || each.second < now - kCarriedLeadLasts; });
  for (const Token keeper : keepers())
    if (keeper != self_ && !carried_at_.contains(keeper)) send_(keeper, message);
  handle(self_, log_.version(), follow(log_.version(), message, now), now);
}

void Keeper::handle(Token from, Version theirs, const Lead& lead, Time now) { send_(from, follow(theirs, lead, now)); }

std::optional<Lead> Keeper::lead_to_carry(Token to, Time now) {
  if (!leads_ || proposal_ || to == self_ || !log_.record().is_keeper(to)) return std::nullopt;
  carried_at_[to] = now;
  return Lead{promised_, now};
}

void Keeper::handle_carried(Version theirs, const Lead& lead, Time now) {
  follow(theirs, lead, now);
  if (lead.term == promised_) unanswered_ = lead.stamp;
}

// The promise has held for as long as the answer has waited, so the stamp moves on by that much.
std::optional<Follow> Keeper::follow_to_carry(Time now) {
  const std::optional<Time> stamp = std::exchange(unanswered_, std::nullopt);
  if (!stamp || now - followed_at_ > kCarriedLeadLasts) return std::nullopt;
  answered_at_ = now;
  return answer(*stamp + (now - followed_at_), now);
}

Follow Keeper::follow(Version theirs, const Lead& lead, Time now) {
  promise(lead.term);
  if (lead.term == promised_) {
    followed_at_ = now;
    canvassing_since_ = kNever;
    favourite_ = kNoToken;
    unanswered_.reset();
    if (lead.is_last) given_up_ = promised_;
    if (lead.proposal && theirs == log_.version()) accepted_ = {theirs, lead.term, *lead.proposal};
  }
  return answer(lead.stamp, now);
}

Follow Keeper::answer(Time stamp, Time now) const {
  Follow answer{.promised = promised_, .stamp = stamp, .since_other_term = now - followed_other_at_};
  if (accepted_.after != log_.version() || accepted_.after == 0) return answer;
  answer.accepted_in = accepted_.term;
  if (accepted_.term != promised_) answer.accepted = accepted_.entry;
  return answer;
}

void Keeper::handle(Token from, Version theirs, const Follow& follow, Time now) {
  promise(follow.promised);
  if (!leads_ || follow.promised != promised_) return;
  others_led_until_ = std::max(others_led_until_, now - follow.since_other_term);
  if (Follower& follower = followers_[from]; follow.stamp >= follower.stamp)
    follower = {std::min(follow.stamp, now), now, theirs, follow.accepted_in, follow.accepted};
  review(now);
}

// A keeper accepts only for the version after its own. So the promise of one that is behind shows that it has accepted
// nothing for the next version, and that of one that is ahead shows nothing.
Time Keeper::majority_of(Time Follower::*field) const {
  std::vector<Time> times;
  for (const Token keeper : keepers())
    if (const auto found = followers_.find(keeper);
        found != followers_.end() && found->second.version <= log_.version())
      times.push_back(found->second.*field);
  if (times.size() < majority()) return kLongAgo;
  std::ranges::sort(times, std::greater());
  return times[majority() - 1];
}

void Keeper::review(Time now) {
  size_t acceptances = 0;
  const Follower* latest_other = nullptr;
  for (const auto& [keeper, follower] : followers_) {
    if (follower.version != log_.version() || !log_.record().is_keeper(keeper)) continue;
    acceptances += follower.accepted_in == promised_;
    if (follower.accepted && (!latest_other || follower.accepted_in > latest_other->accepted_in))
      latest_other = &follower;
  }
  if (proposal_ && acceptances >= majority()) {
    log_.append(*std::exchange(proposal_, std::nullopt));
    finishes_other_proposal_ = false;
    awaits_majority_since_ = now;
    for (const Token keeper : keepers())
      if (keeper != self_) send_(keeper, log_.news_since(log_.version() - 1));
    if (std::ranges::any_of(keepers(), [&](Token keeper) { return !followers_.contains(keeper); })) next_round_ = now;
    std::erase_if(followers_, [&](const auto& each) { return !log_.record().is_keeper(each.first); });
    // The promises of keepers that were ahead count from now on, and so must what they have accepted.
    log_.record().is_keeper(self_) ? review(now) : stop_leading();
  } else if (!proposal_ && latest_other && majority_of(&Follower::stamp) != kLongAgo) {
    finishes_other_proposal_ = true;
    propose(*latest_other->accepted, now);
  }
}

void Keeper::propose(Entry entry, Time now) {
  HALYARD_ASSERT(leads_ && !proposal_);
  proposal_ = std::move(entry);
  lead(now);
}

// Whoever chose those versions may have led until just now, with keepers that the present ones know nothing of.
void Keeper::note_learned(Time now) {
  others_led_until_ = now;
  proposal_.reset();
  finishes_other_proposal_ = false;
  if (!log_.record().is_keeper(self_) || log_.record().ending) stop_leading();
  if (leads_) review(now);
}

}  // namespace halyard::launcher::record
