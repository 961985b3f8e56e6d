// How the keepers choose each version: Paxos with a lasting leader, and one proposal at a time. The keepers of a
// version choose the next, so an entry may replace any number of them.
//
// Nothing is written to a disk, because a vote belongs to a process. One that starts again has another token, and has
// no vote until the record gives it one.
#pragma once

#include <functional>
#include <set>

#include "launcher/paxos/log.h"

namespace halyard::launcher::record {

class Keeper {
 public:
  using Send = std::function<void(Token to, Body body)>;

  Keeper(Token self, Log& log, Send send) : self_(self), log_(log), send_(std::move(send)) {}

  // The first keeper of a new job leads without an election.
  void found(Time now);

  // `theirs` is the sender's version.
  void handle(Token from, Version theirs, const Canvass& canvass, Time now);
  void handle(Token from, Version theirs, const Support& support, Time now);
  void handle(Token from, Version theirs, const Lead& lead, Time now);
  void handle(Token from, Version theirs, const Follow& follow, Time now);
  // At rest a courier's Lead rides on its Grant, and the Follow on its next Batch, which spares the leader most
  // packets.
  std::optional<Lead> lead_to_carry(Token to, Time now);
  void handle_carried(Version theirs, const Lead& lead, Time now);
  std::optional<Follow> follow_to_carry(Time now);
  // The log has been brought up to date by another launcher.
  void note_learned(Time now);
  // Returns when it should next be called.
  Time poll(Time now);

  // Until this time, no other leader had a majority, and no later version than the log's was chosen by one. It is
  // kLongAgo unless this keeper leads.
  Time led_until() const { return finishes_other_proposal_ ? kLongAgo : majority_of(&Follower::stamp); }
  // No other term's `led_until` is later than this.
  Time others_led_until() const { return others_led_until_; }
  Term term() const { return promised_; }
  // Those that it has accepted for the next version, which may have been chosen without its knowing. Usually none.
  std::span<const Token> next_keepers() const;
  bool has_proposal() const { return proposal_.has_value(); }
  // Only while it leads, and has no proposal.
  void propose(Entry entry, Time now);

 private:
  // The latest Follow of the present term from one keeper.
  struct Follower {
    Time stamp = kLongAgo;
    Time heard_at = kLongAgo;
    Version version = 0;
    Term accepted_in;
    std::optional<Entry> accepted;
  };
  struct Acceptance {
    Version after = 0;
    Term term;
    Entry entry;
  };

  const std::vector<Token>& keepers() const { return log_.record().keepers; }
  size_t majority() const { return keepers().size() / 2 + 1; }
  Time majority_of(Time Follower::*field) const;
  Time leaderless_from() const;
  void canvass(Time now);
  void lead_if_supported(Time now);
  void begin_to_lead(Term term, Time now);
  void stop_leading();
  void promise(Term term);
  Follow follow(Version theirs, const Lead& lead, Time now);
  Follow answer(Time stamp, Time now) const;
  void lead(Time now);
  void review(Time now);

  Token self_;
  Log& log_;
  Send send_;

  Term promised_;
  Term given_up_;
  Acceptance accepted_;
  Time followed_at_ = kLongAgo;        // when it last heard the promised term
  Time answered_at_ = kLongAgo;        // when it last sent a Follow with a batch
  Time followed_other_at_ = kLongAgo;  // and an earlier one
  std::optional<Time> unanswered_;     // the stamp of the Lead that it heard last, if that was carried

  Time canvassing_since_ = kNever;
  std::set<Token> supporters_;
  Token favourite_ = kNoToken;  // the earliest in the list of the candidates to which it has been bound
  Time favourite_until_ = kLongAgo;
  uint64_t highest_number_ = 0;

  bool leads_ = false;
  Time next_round_ = kLongAgo;
  Time awaits_majority_since_ = kLongAgo;
  Time others_led_until_ = kLongAgo;
  std::map<Token, Follower> followers_;
  std::map<Token, Time> carried_at_;
  std::optional<Entry> proposal_;
  bool finishes_other_proposal_ = false;  // which may have been chosen already
};

}  // namespace halyard::launcher::record
