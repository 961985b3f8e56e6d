#include "launcher/admissions.h"

#include <algorithm>

#include "agent/errands.h"
#include "launcher/wording.h"

namespace halyard::launcher {

Admissions::Admissions(const JobOptions& options, std::string_view secret)
    : options_(options), block_(options.block_of(options.host_index)), secret_(secret), places_(block_.count) {}

void Admissions::take_over(JobId job, std::vector<Card> cards) {
  took_over_ = true;
  Roster& roster = roster_.emplace(job, std::move(cards));
  for (Rank rank = block_.first; rank < block_.end(); ++rank) {
    place(rank).in_job = true;
    roster.note_failed({rank, roster.cards()[rank].incarnation}, now());
  }
}

std::optional<Bytes> Admissions::request(Rank rank, Card card, const Fd& control) {
  card.host = options_.host_index;
  card.incarnation = 0;
  const bool predecessor_exited = !std::exchange(place(rank).card, card);
  const Waiter waiter{&control, in_job(rank) && predecessor_exited && replaces_ranks()};
  if (waiter.replacement && roster_ && !gathering_) {
    answer(*roster_, rank, waiter);
    return std::nullopt;
  }
  waiting_[rank] = waiter;
  if (!waiter.replacement) founders_.insert(rank);
  if (gathering_ || std::ssize(founders_) < block_.count) return std::nullopt;

  gathering_ = true;
  founders_.clear();
  Bytes cards;
  for (Place& each : places_) {
    each.in_job = true;
    std::ranges::copy(bytes_of(each.card.value_or(Card{})), std::back_inserter(cards));
  }
  return cards;
}

void Admissions::admit(ByteView gathered) {
  std::vector<Card> cards(options_.ranks);
  if (gathered.size() != cards.size() * sizeof(Card))
    return refuse(Error(HALYARD_LAUNCH_FAILED, "the hosts run different versions of Halyard"));
  std::ranges::copy(gathered, std::as_writable_bytes(std::span(cards)).begin());
  Roster& roster = roster_.emplace(std::move(cards));
  gathering_ = over_ = false;
  founder_.reset();
  for (Rank rank = block_.first; rank < block_.end(); ++rank) settle_exit(rank);
  for (const auto& [rank, waiter] : std::exchange(waiting_, {})) answer(roster, rank, waiter);
}

void Admissions::answer(Roster& roster, Rank rank, const Waiter& waiter) {
  const Card& predecessor = roster.cards()[rank];
  const Welcome welcome{.rank = rank,
                        .job = roster.job(),
                        .replaces_ranks = replaces_ranks(),
                        .replacement = waiter.replacement,
                        .saw_exit = place(rank).exited.contains(predecessor.token),
                        .seen_exit = predecessor.incarnation};
  send_packet(*waiter.control, bytes_of(welcome), &roster.table());
  const std::optional<Card>& card = place(rank).card;
  if (welcome.saw_exit && card) roster.note_claimant(rank, *card);
  introduce(rank);
}

std::optional<Card> Admissions::successor(Rank rank) const {
  return roster_ && !place(rank).exited.empty() ? place(rank).card : std::nullopt;
}

void Admissions::note_founder(JobId job, const Card& card) {
  if (!roster_ || roster_->job() != job) return;
  founder_ = card;
  for (Rank rank = block_.first; rank < block_.end(); ++rank) introduce(rank);
}

// One that has joined already is told too, since the founder may have no other card for a living rank.
void Admissions::introduce(Rank rank) const {
  const std::optional<Card> card = rank != 0 ? successor(rank) : std::nullopt;
  if (roster_ && founder_ && card) knock_for(secret_, roster_->job(), {.rank = 0, .card = *founder_}, rank, *card);
}

void Admissions::refuse(const Error& error) {
  founders_.clear();
  for (const auto& [rank, waiter] : std::exchange(waiting_, {})) send_refusal(*waiter.control, error);
}

void Admissions::refuse_as_overdue(Rank rank) {
  const auto waiter = waiting_.extract(rank);
  if (!waiter) return;
  founders_.erase(rank);
  std::vector<uint32_t> late;
  for (Rank other = block_.first; other < block_.end() && !gathering_; ++other)
    if (!place(other).card) late.push_back(other);
  const std::string who = late.empty() ? "some rank on another host" : name_some("rank", late, late.size());
  send_refusal(*waiter.mapped().control,
               Error(HALYARD_TIMED_OUT, who + " did not call halyard_init within HALYARD_STARTUP_TIMEOUT"));
}

bool Admissions::joined(Rank rank) const {
  const std::optional<Card>& card = place(rank).card;
  return roster_ && card && in_job(rank) && roster_->cards()[rank].token == card->token;
}

void Admissions::note_joined(Rank rank, const Card& card) {
  if (founder_ && founder_->token == card.token) founder_.reset();
  // A replacement can be let in, and die, before it has said so itself.
  if (roster_ && roster_->note_joined(rank, card) && block_.holds(rank)) settle_exit(rank);
}

void Admissions::note_verdict(Identity process) {
  if (roster_) roster_->note_failed(process, now());
}

void Admissions::note_finalized(Rank rank) {
  place(rank) = {};
  over_ = true;
}

void Admissions::note_exit(Rank rank) {
  waiting_.erase(rank);
  founders_.erase(rank);
  const std::optional<Card> card = std::exchange(place(rank).card, std::nullopt);
  if (!card) return;
  place(rank).exited.insert(card->token);
  settle_exit(rank);
}

void Admissions::settle_exit(Rank rank) {
  if (!roster_ || !place(rank).exited.contains(roster_->cards()[rank].token)) return;
  const Identity process{rank, roster_->cards()[rank].incarnation};
  roster_->note_failed(process, now());
  // Late word of a dead one's admission must not hide its successor from those who come after.
  if (const std::optional<Card>& card = place(rank).card) roster_->note_claimant(rank, *card);
  announce_exit(secret_, roster_->job(), roster_->cards(), process, [&](Rank other) { return roster_->vacant(other); });
}

}  // namespace halyard::launcher
