#include "launcher/missing_ranks.h"

#include <bit>

#include "launcher/wording.h"

namespace halyard::launcher {

void MissingRanks::review() {
  const RankTable* table = parts_.admissions.rank_table();
  if (!table || !parts_.admissions.replaces_ranks()) return;
  // A replacement that was already on its way can join after all.
  std::erase_if(given_up_, [&](Rank rank) {
    if (table->is_missing(rank) || lost_.erase(rank) == 0) return false;
    parts_.admissions.flags().clear(rank, kGivenUp);
    return true;
  });
  if (table->missing().empty())
    awaiting_ = false;
  else if (!timer_.pending())
    timer_.set(kMissingRankReview, [this] { tick(); });
}

void MissingRanks::note_awaiting() {
  if (!std::exchange(awaiting_, true)) {
    next_reminder_ = now() + kVersionReminder;
    reminders_ = 0;
  }
  parts_.restarts.note_awaited();
  if (!timer_.pending()) timer_.set(kMissingRankReview, [this] { tick(); });
}

// Only its own launcher knows whether a rank that exited has failed, or has simply finished without finalizing. So
// elsewhere its deadline counts only if that launcher is gone, or a rank here is waiting for it.
void MissingRanks::tick() {
  const RankTable* table = parts_.admissions.rank_table();
  if (!table || parts_.admissions.over() || parts_.shutdown.ending()) return;
  if (waits_for_network(*table)) return review();
  std::vector<Rank> expired;
  for (const auto& [rank, absence] : table->missing()) {
    if (!is_overdue(std::max(absence.since, counted_from_)) || given_up_.contains(rank)) continue;
    const bool host_gone = self_.placement && !self_.placement->held(self_.host_of(rank));
    if (parts_.admissions.owns(rank) ? !parts_.restarts.exited_with_0(rank) : host_gone || awaiting_)
      expired.push_back(rank);
  }
  for (const Rank rank : expired) expire(rank);
  if (!expired.empty() && !parts_.shutdown.ending() && !parts_.ranks.empty())
    parts_.output.say(first_loss_ + "; the ranks that do not need it carry on");
  if (awaiting_ && now() >= next_reminder_) remind_launchers(*table);
  review();
}

// The deadline is taken a little early, so that a rank whose own wait has timed out finds the launcher already knowing
// why it exits.
bool MissingRanks::is_overdue(Time since) const {
  return now() + 2 * kMissingRankReview - since >= self_.settings.startup_timeout;
}

// A launcher that has no rank left in the job, and no answer from the others, does not know that any rank is missing.
// A spare has probably taken its index, and it can become a spare itself when the cut heals. In a large job an
// answer shows little, since the voters may be cut off with it.
bool MissingRanks::waits_for_network(const RankTable& table) {
  const bool is_in_touch = !parts_.restarts.is_confirming() && self_.options.hosts <= kMostVoters;
  if (parts_.admissions.any_member() || is_in_touch) return false;
  Time earliest = kNever;
  for (const auto& [rank, absence] : table.missing())
    if (parts_.admissions.owns(rank)) earliest = std::min(earliest, absence.since);
  if (earliest == kNever || !is_overdue(earliest) || !parts_.rendezvous.may_be_cut_off(earliest)) return false;
  counted_from_ = now();
  return true;
}

// A replacement for a rank that exited normally comes within the first interval, so this is seldom sent. In a
// large job every host would send it at once, so those whose indices are far from the receiver's send it less often.
void MissingRanks::remind_launchers(const RankTable& table) {
  next_reminder_ = now() + kVersionReminder;
  if (!self_.placement) return;
  std::set<HostIndex> hosts;
  for (const auto& [rank, absence] : table.missing())
    if (absence.cause == HALYARD_CAUSE_EXITED && !given_up_.contains(rank)) hosts.insert(self_.host_of(rank));
  ++reminders_;
  for (const HostIndex host : hosts) {
    const HostIndex distance = (self_.host + self_.options.hosts - host) % self_.options.hosts;
    const bool is_turn = reminders_ % (1 + std::bit_width(distance / kMostHostsOnSmallNetwork)) == 0;
    if (is_turn && host != self_.host && self_.placement->held(host))
      parts_.rendezvous.send_to(self_.placement->holder(host).token, rendezvous::Awaited{});
  }
}

void MissingRanks::expire(Rank rank) {
  const Restarts::History* history = parts_.restarts.history_of(rank);
  std::string text =
      fmt::format("rank {} {}, and no replacement joined within {:g}s (HALYARD_STARTUP_TIMEOUT)", rank,
                  history ? history->first.account : "failed", in_seconds(self_.settings.startup_timeout));
  if (history && history->attempts > 0) text += "; the last attempt " + history->last.account;

  // In a job of one group nothing can carry on, and ranks that are outside the library would never be ended.
  const bool one_group = !parts_.rendezvous.job_has_subgroups();
  if (parts_.admissions.owns(rank)) {
    // A host with no rank in the job may be cut off, and so ends only itself. But if the last attempt did not even
    // call halyard_init, the network is not to blame.
    const bool program_at_fault = history && !history->last.reached_init;
    if (program_at_fault && one_group)
      return parts_.shutdown.end({.rank = rank, .exit_status = history->first.exit_status, .text = text},
                                 Tell::kEveryHost);
    if (!program_at_fault && !parts_.admissions.any_member())
      return parts_.shutdown.end({.rank = rank, .text = text}, Tell::kNobody);
    parts_.restarts.forget(rank);
    parts_.ranks.cancel_start(rank);
    if (RankProcess* process = parts_.ranks.find(rank)) process->dismiss();
    if (one_group)
      parts_.shutdown.end({.rank = rank, .exit_status = history ? history->first.exit_status : 1, .text = text},
                          Tell::kEveryHost);
    else
      parts_.rendezvous.announce_given_up(rank);
  } else if (one_group) {
    // This host may be the one that is cut off, so it ends only itself. The rank's own launcher may have the status.
    parts_.shutdown.expect_exit_status();
    parts_.shutdown.end({.firsthand = false, .rank = rank, .text = text}, Tell::kNobody);
  }
  if (lost_.empty()) first_loss_ = std::move(text);
  lost_.insert(rank);
  give_up(rank);
}

void MissingRanks::note_abandoned(Rank rank, std::string reason) {
  parts_.output.say(reason + "; the ranks that do not need it carry on");
  parts_.restarts.forget(rank);
  parts_.rendezvous.announce_given_up(rank);
  if (lost_.empty()) first_loss_ = std::move(reason);
  lost_.insert(rank);
  give_up(rank);
}

void MissingRanks::note_dependency_lost(Rank rank) {
  give_up(rank);
  parts_.rendezvous.announce_given_up(rank);
}

void MissingRanks::note_given_up_elsewhere(std::span<const Rank> ranks) {
  for (const Rank rank : ranks)
    if (RankRange{0, self_.options.ranks}.holds(rank)) give_up(rank);
}

void MissingRanks::give_up(Rank rank) {
  given_up_.insert(rank);
  parts_.admissions.flags().set(rank, kGivenUp);
}

void MissingRanks::forget() {
  for (const Rank rank : std::exchange(given_up_, {})) parts_.admissions.flags().clear(rank, kGivenUp);
  lost_.clear();
  awaiting_ = false;
}

rendezvous::Done MissingRanks::describe_end() const {
  return {.loss = lost_.empty() ? describe_unexplained_loss() : describe_loss(), .firsthand = !lost_.empty()};
}

std::string MissingRanks::describe_loss() const {
  const std::vector<uint32_t> ranks(lost_.begin(), lost_.end());
  std::set<uint32_t> host_set;
  for (const Rank rank : lost_) host_set.insert(self_.host_of(rank));
  const std::vector<uint32_t> hosts(host_set.begin(), host_set.end());
  return fmt::format("lost {}, of {}: {}; groups that did not need {} ran to their end",
                     name_some("rank", ranks, ranks.size()), name_some("host", hosts, hosts.size()), first_loss_,
                     ranks.size() == 1 ? "it" : "them");
}

std::string MissingRanks::describe_unexplained_loss() const {
  std::vector<uint32_t> ranks;
  if (const RankTable* table = parts_.admissions.rank_table();
      table && !parts_.admissions.empty() && !parts_.admissions.over())
    std::ranges::copy_if(given_up_, std::back_inserter(ranks), [&](Rank rank) { return table->is_missing(rank); });
  if (!ranks.empty()) return "the job gave up " + name_some("rank", ranks, ranks.size());
  ranks = parts_.admissions.unfinished();
  return ranks.empty() ? "" : name_some("rank", ranks, ranks.size()) + " did not run to the end";
}

std::set<HostIndex> MissingRanks::hosts_lost_unwatched() const {
  return parts_.rendezvous.hosts_lost_unwatched(!parts_.admissions.awaits_first_job());
}

bool MissingRanks::any_missing() const {
  const RankTable* table = parts_.admissions.rank_table();
  return (table && !table->missing().empty()) || !hosts_lost_unwatched().empty();
}

// No verdict comes on a host that is lost while the job starts, so the hubs' word stands in for it.
std::vector<placement::FailedHost> MissingRanks::failed_hosts(const placement::Placement& placement) const {
  const RankTable* table = parts_.admissions.rank_table();
  struct Count {
    size_t missing = 0;
    size_t given_up = 0;
    bool went_silent = false;
  };
  std::map<HostIndex, Count> counts;
  const std::map<Rank, RankTable::Absence> none;
  for (const auto& [rank, absence] : table ? table->missing() : none) {
    const HostIndex host = placement.host_of(rank);
    Count& count = counts[host];
    ++count.missing;
    count.given_up += given_up_.contains(rank);
    // Silence from before the index last changed hands says nothing about its new holder.
    count.went_silent |= absence.cause != HALYARD_CAUSE_EXITED &&
                         table->endpoints()[rank].launcher_id == launcher_id_of(placement.holder(host).token);
  }
  for (const HostIndex host : hosts_lost_unwatched())
    if (placement.runs_ranks(host)) counts[host].missing = placement.ranks_on(host).size();
  std::vector<placement::FailedHost> failed;
  for (const auto& [host, count] : counts)
    if (count.missing == placement.ranks_on(host).size())
      failed.push_back({host, count.went_silent, count.given_up == count.missing});
  return failed;
}

}  // namespace halyard::launcher
