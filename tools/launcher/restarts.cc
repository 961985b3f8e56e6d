#include "launcher/restarts.h"

namespace halyard::launcher {

void Restarts::replace(Rank rank, Failure failure) {
  History& history = histories_.try_emplace(rank, History{failure, failure}).first->second;
  history.last = failure;
  if (failure.unreachable_since)
    failure.unreachable_since = unreachable_since_.try_emplace(rank, *failure.unreachable_since).first->second;
  else if (failure.counts)
    unreachable_since_.erase(rank);
  Duration delay{};
  if (!failure.counts)
    delay = std::min(kFirstRestartDelay * (1 << std::min(history.attempts++, 8U)), kLongestRestartDelay);
  if (first_failure_.empty() && !failure.only_if_awaited)
    first_failure_ = fmt::format("rank {} {}", rank, failure.account);

  // A host that was paused or cut off must not start a rank that a spare may be starting too.
  const bool may_be_deposed = self_.placement && (failure.evicted || !failure.counts);
  pending_[rank] = {std::move(failure), now() + delay, !may_be_deposed};
  review();
}

void Restarts::note_awaited() {
  for (auto& [rank, each] : pending_) each.failure.only_if_awaited = false;
  review();
}

void Restarts::forget(Rank rank) {
  pending_.erase(rank);
  histories_.erase(rank);
  unreachable_since_.erase(rank);
  if (pending_.empty()) confirming_ = false;
}

void Restarts::note_job_over() {
  for (const auto& [rank, each] : std::exchange(pending_, {}))
    if (!each.failure.only_if_awaited)
      parts_.shutdown.end({.rank = rank,
                           .exit_status = each.failure.exit_status,
                           .text = fmt::format("rank {} {}{}", rank, each.failure.account, each.failure.location)},
                          Tell::kEveryHost);
}

bool Restarts::pending() const {
  return std::ranges::any_of(pending_, [](const auto& entry) { return !entry.second.failure.only_if_awaited; });
}

bool Restarts::exited_with_0(Rank rank) const {
  const auto found = pending_.find(rank);
  return found != pending_.end() && found->second.failure.only_if_awaited;
}

const Restarts::History* Restarts::history_of(Rank rank) const {
  const auto found = histories_.find(rank);
  return found == histories_.end() ? nullptr : &found->second;
}

unsigned Restarts::used_against(Rank rank) const {
  unsigned total = 0;
  for (const auto& [user, count] : used_)
    if (user == rank || !parts_.rendezvous.job_has_subgroups()) total += count;
  return total;
}

// An index is taken only from a host on which every rank has failed. So if the other launchers cannot be asked, a rank
// here that is still in the job is evidence enough.
void Restarts::review() {
  std::vector<Rank> unconfirmed;
  for (auto entry = pending_.begin(); entry != pending_.end() && !parts_.shutdown.ending();) {
    const auto [rank, each] = *entry;
    const bool due = !each.failure.only_if_awaited && now() >= each.due;
    if (due && (each.confirmed || (now() - each.due >= kConfirmationTimeout && parts_.admissions.any_member()))) {
      entry = pending_.erase(entry);
      start_or_end(rank, each.failure);
      continue;
    }
    if (due) unconfirmed.push_back(rank);
    ++entry;
  }
  if (pending() && !parts_.shutdown.ending()) timer_.set(kFirstRestartDelay, [this] { review(); });
  if (unconfirmed.empty() || std::exchange(confirming_, true)) return;
  parts_.placement.ask(placement::Question::Kind::kStillHolder, [this](bool /*yes*/) {
    confirming_ = false;
    for (auto& [rank, each] : pending_) each.confirmed = each.confirmed || now() >= each.due;
    review();
  });
}

void Restarts::start_or_end(Rank rank, const Failure& failure) {
  const std::string what = fmt::format("rank {} {}", rank, failure.account);
  const unsigned most = self_.options.restarts;
  const Duration timeout = self_.settings.startup_timeout;
  if (failure.irreplaceable) return stop_replacing(rank, failure, what + failure.location);
  if (failure.unreachable_since && now() - *failure.unreachable_since < timeout) {
    parts_.output.say(fmt::format("{} before it had recovered; trying again{}", what, failure.location));
  } else if (failure.unreachable_since && parts_.rendezvous.job_has_subgroups()) {
    return parts_.give_up(rank, fmt::format("rank {} could not reach its group for {:g}s (HALYARD_STARTUP_TIMEOUT){}",
                                            rank, in_seconds(timeout), failure.location));
  } else if (!failure.counts) {
    const History* history = history_of(rank);
    if (history && std::has_single_bit(history->attempts))  // so as not to fill the log
      parts_.output.say(fmt::format("{} before it joined; trying again (attempt {}){}", what, history->attempts + 1,
                                    failure.location));
  } else if (used_against(rank) < most) {
    ++used_[rank];
    const std::string tally = fmt::format(" ({} of {})", used_against(rank), most);
    parts_.output.say(
        fmt::format("{}; replacing it{}{}", what, most == JobOptions::kEndlessRestarts ? "" : tally, failure.location));
  } else {
    const std::string first =
        first_failure_ == what || first_failure_.empty() ? "" : "; the first failure here was that " + first_failure_;
    return stop_replacing(rank, failure, what + ", and no restarts are left" + failure.location + first);
  }
  parts_.ranks.start(rank);
}

// If the job has a group that is smaller than itself, only the rank is given up, since that group may not need it.
void Restarts::stop_replacing(Rank rank, const Failure& failure, const std::string& reason) {
  // A host that is cut off as a whole cannot speak for the job, which may yet find its ranks another place.
  const bool isolated = failure.cut_off && !parts_.admissions.any_member();
  if (parts_.rendezvous.job_has_subgroups() && parts_.admissions.in_job(rank) && !isolated)
    return parts_.give_up(rank, reason);
  if (!failure.cut_off) {  // the ranks that wait for a replacement can then exit, and need not be killed
    parts_.admissions.flags().set(rank, kGivenUp);
    parts_.rendezvous.announce_given_up(rank);
  }
  parts_.shutdown.end({.rank = rank, .exit_status = failure.exit_status, .text = reason},
                      failure.cut_off ? Tell::kNobody : Tell::kEveryHost);
}

}  // namespace halyard::launcher
