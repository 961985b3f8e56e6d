#include "membership/claim.h"

#include <utility>

#include "membership/mix.h"
#include "membership/watch_graph.h"

namespace halyard {
namespace {

constexpr size_t kDoorsAtOnce = 8;

}  // namespace

// The rank's watchers come first, because this host is already in touch with theirs.
Claim::Claim(const Timing& timing, const View& view, Rank rank, const Card& card, Time now)
    : timing_(timing),
      view_(view),
      rank_(rank),
      card_(card),
      untried_(fixed_watchers(view, rank)),
      sweep_(rank),
      quiet_until_(now) {}

std::vector<Claim::Door> Claim::take_doors(Time now) {
  if (now < quiet_until_) return {};
  if (now - answered_at_ < timing_.farewell) return {{sponsor_, view_.card(sponsor_)}};

  std::vector<Door> doors;
  for (; !untried_.empty() && doors.size() < kDoorsAtOnce; untried_.pop_back())
    doors.push_back({untried_.back(), view_.card(untried_.back())});
  for (Rank tried = 0; tried < view_.size() && doors.size() < kDoorsAtOnce && now > quiet_until_; ++tried) {
    sweep_ = (sweep_ + 1) % view_.size();
    if (sweep_ != rank_) doors.push_back({sweep_, view_.card(sweep_)});
  }
  auto fellow = fellows_.begin();
  for (size_t count = 0; fellow != fellows_.end() && count < kDoorsAtOnce; ++fellow, ++count)
    doors.push_back({fellow->first, fellow->second});
  return doors;
}

Admission Claim::request() const {
  Admission request{.rank = rank_, .card = card_};
  const Identity holder = view_.holder(rank_);
  request.card.incarnation = granted() ? holder.incarnation : 0;
  if (const auto verdict = view_.verdict_on(holder)) {
    request.cause = verdict->cause;
    request.card.incarnation = holder.incarnation + 1;
  }
  return request;
}

void Claim::answered_by(Rank sponsor, Time now) {
  sponsor_ = sponsor;
  answered_at_ = now;
  const Identity rival = view_.living(rank_) && !granted() ? view_.holder(rank_) : Identity{};
  if (std::exchange(rival_, rival) != rival) rival_since_ = rival.rank == kNoRank ? kNever : now;
}

void Claim::start_over(Time now) {
  answered_at_ = kLongAgo;
  const uint64_t luck = mix(card_.token, view_.holder(rank_).incarnation);
  quiet_until_ = now + Duration(luck % (timing_.farewell.count() + 1));
}

bool Claim::refused(Time now) const {
  return timing_.enforced && rival_since_ <= std::min(now, answered_at_) - 2 * timing_.linger;
}

bool Claim::must_found(Time now) {
  const bool deserted = view_.living_count() == int{granted()} && now - answered_at_ > timing_.farewell &&
                        (fellows_.empty() || fellows_.begin()->first >= rank_);
  deserted_since_ = deserted ? std::min(deserted_since_, now) : kNever;
  // One of the others may have been admitted just before the last sponsor went, and would answer by now.
  return deserted && (view_.size() == 1 || now - deserted_since_ >= timing_.farewell);
}

}  // namespace halyard
