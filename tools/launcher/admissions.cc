#include "launcher/admissions.h"

#include <algorithm>

#include "detector/launcher_notices.h"
#include "launcher/wording.h"

namespace halyard::launcher {

Admissions::Admissions(const JobOptions& options, std::string_view secret)
    : options_(options), block_(options.block_of(options.host_index)), secret_(secret), places_(block_.count) {}

void Admissions::take_over(JobId job, std::vector<Endpoint> endpoints) {
  took_over_ = true;
  RankTable& rank_table = rank_table_.emplace(job, std::move(endpoints));
  for (Rank rank = block_.first; rank < block_.end(); ++rank) {
    place(rank).in_job = true;
    rank_table.note_failed({rank, rank_table.endpoints()[rank].incarnation}, now());
  }
}

std::optional<Bytes> Admissions::request(Rank rank, Endpoint endpoint, const Fd& control) {
  endpoint.host = options_.host_index;
  endpoint.incarnation = 0;
  const bool predecessor_exited = !std::exchange(place(rank).endpoint, endpoint);
  const Waiter waiter{&control, in_job(rank) && predecessor_exited && replaces_ranks()};
  if (waiter.replacement && rank_table_ && !gathering_) {
    answer(*rank_table_, rank, waiter);
    return std::nullopt;
  }
  waiting_[rank] = waiter;
  if (!waiter.replacement) founders_.insert(rank);
  if (gathering_ || std::ssize(founders_) < block_.count) return std::nullopt;

  gathering_ = true;
  founders_.clear();
  Bytes endpoints;
  for (Place& each : places_) {
    each.in_job = true;
    std::ranges::copy(bytes_of(each.endpoint.value_or(Endpoint{})), std::back_inserter(endpoints));
  }
  return endpoints;
}

void Admissions::admit(ByteView gathered) {
  std::vector<Endpoint> endpoints(options_.ranks);
  if (gathered.size() != endpoints.size() * sizeof(Endpoint))
    return refuse(Error(HALYARD_LAUNCH_FAILED, "the hosts run different versions of Halyard"));
  std::ranges::copy(gathered, std::as_writable_bytes(std::span(endpoints)).begin());
  RankTable& rank_table = rank_table_.emplace(std::move(endpoints));
  gathering_ = over_ = false;
  founder_.reset();
  for (Rank rank = block_.first; rank < block_.end(); ++rank) settle_exit(rank);
  for (const auto& [rank, waiter] : std::exchange(waiting_, {})) answer(rank_table, rank, waiter);
}

void Admissions::answer(RankTable& rank_table, Rank rank, const Waiter& waiter) {
  const Endpoint& predecessor = rank_table.endpoints()[rank];
  const Welcome welcome{.rank = rank,
                        .job = rank_table.job(),
                        .replaces_ranks = replaces_ranks(),
                        .replacement = waiter.replacement,
                        .saw_exit = place(rank).exited.contains(predecessor.token),
                        .seen_exit = predecessor.incarnation};
  send_packet(*waiter.control, bytes_of(welcome), &rank_table.table());
  const std::optional<Endpoint>& endpoint = place(rank).endpoint;
  if (welcome.saw_exit && endpoint) rank_table.note_claimant(rank, *endpoint);
  introduce(rank);
}

std::optional<Endpoint> Admissions::successor(Rank rank) const {
  return rank_table_ && !place(rank).exited.empty() ? place(rank).endpoint : std::nullopt;
}

void Admissions::note_founder(JobId job, const Endpoint& endpoint) {
  if (!rank_table_ || rank_table_->job() != job) return;
  founder_ = endpoint;
  for (Rank rank = block_.first; rank < block_.end(); ++rank) introduce(rank);
}

// One that has joined already is told too, since the founder may have no other card for a living rank.
void Admissions::introduce(Rank rank) const {
  const std::optional<Endpoint> endpoint = rank != 0 ? successor(rank) : std::nullopt;
  if (rank_table_ && founder_ && endpoint)
    introduce_joiner(secret_, rank_table_->job(), {.rank = 0, .endpoint = *founder_}, rank, *endpoint);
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
    if (!place(other).endpoint) late.push_back(other);
  const std::string who = late.empty() ? "some rank on another host" : name_some("rank", late, late.size());
  send_refusal(*waiter.mapped().control,
               Error(HALYARD_TIMED_OUT, who + " did not call halyard_init within HALYARD_STARTUP_TIMEOUT"));
}

bool Admissions::joined(Rank rank) const {
  const std::optional<Endpoint>& endpoint = place(rank).endpoint;
  return rank_table_ && endpoint && in_job(rank) && rank_table_->endpoints()[rank].token == endpoint->token;
}

void Admissions::note_joined(Rank rank, const Endpoint& endpoint) {
  if (founder_ && founder_->token == endpoint.token) founder_.reset();
  // A replacement can be let in, and die, before it has said so itself.
  if (rank_table_ && rank_table_->note_joined(rank, endpoint) && block_.holds(rank)) settle_exit(rank);
}

void Admissions::note_verdict(Identity process) {
  if (rank_table_) rank_table_->note_failed(process, now());
}

void Admissions::note_finalized(Rank rank) {
  place(rank) = {};
  over_ = true;
}

void Admissions::note_exit(Rank rank) {
  waiting_.erase(rank);
  founders_.erase(rank);
  const std::optional<Endpoint> endpoint = std::exchange(place(rank).endpoint, std::nullopt);
  if (!endpoint) return;
  place(rank).exited.insert(endpoint->token);
  settle_exit(rank);
}

void Admissions::settle_exit(Rank rank) {
  if (!rank_table_ || !place(rank).exited.contains(rank_table_->endpoints()[rank].token)) return;
  const Identity process{rank, rank_table_->endpoints()[rank].incarnation};
  rank_table_->note_failed(process, now());
  // Late word of a dead one's admission must not hide its successor from those who come after.
  if (const std::optional<Endpoint>& endpoint = place(rank).endpoint) rank_table_->note_claimant(rank, *endpoint);
  announce_exit(secret_, rank_table_->job(), rank_table_->endpoints(), process,
                [&](Rank other) { return rank_table_->vacant(other); });
}

}  // namespace halyard::launcher
