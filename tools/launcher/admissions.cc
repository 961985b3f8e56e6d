#include "launcher/admissions.h"

#include <algorithm>

#include "bootstrap/bootstrap.h"
#include "detector/launcher_notices.h"
#include "launcher/delta_code.h"
#include "launcher/wording.h"

namespace halyard::launcher {
namespace {

// What is gathered for each rank.
struct Entry {
  Rank rank = kNoRank;
  uint32_t failure_timeout_ms = 0;
  JobKey job_key{};
  Endpoint endpoint;
};

Error timeout_mismatch(const Entry& odd, std::string_view other, uint32_t others_timeout_ms) {
  return Error(HALYARD_BAD_SETTING,
               describe_timeout_mismatch(fmt::format("rank {} on host {}", odd.rank, odd.endpoint.host),
                                         odd.failure_timeout_ms * 1ms, other, others_timeout_ms * 1ms));
}

}  // namespace

Admissions::Admissions(const Self& self) : self_(self), secret_(self.settings.secret), flags_(self.options.ranks) {}

// A guest that comes before the ranks have met makes this host's part incomplete, so it is gathered again.
void Admissions::add(Rank rank) {
  if (!rank_table_ && std::exchange(gathering_, false)) {
    for (auto& [each, place] : places_) place.in_job = false;
    for (auto& [each, waiter] : waiting_) {
      waiter.replacement = false;
      founders_.insert(each);
    }
  }
  places_[rank] = {.in_job = rank_table_.has_value()};
  if (!rank_table_) return;
  const Endpoint& predecessor = rank_table_->endpoints()[rank];
  rank_table_->note_failed({{rank, predecessor.incarnation}, HALYARD_CAUSE_EXITED}, now());
  if (const auto moved = exited_elsewhere_.find(rank);
      moved != exited_elsewhere_.end() && moved->second == predecessor.token)
    places_[rank].exited.insert(predecessor.token);
}

void Admissions::remove(Rank rank) {
  places_.erase(rank);
  starting_.erase(rank);
  waiting_.erase(rank);
  founders_.erase(rank);
}

std::vector<Rank> Admissions::ranks() const {
  std::vector<Rank> ranks;
  ranks.reserve(places_.size());
  for (const auto& [rank, place] : places_) ranks.push_back(rank);
  return ranks;
}

bool Admissions::enter(const rendezvous::RunningJob& job) {
  std::vector<Endpoint> endpoints = delta_decode<Endpoint>(job.endpoints);
  if (std::ssize(endpoints) != self_.options.ranks) return false;
  took_over_ = true;
  failure_timeout_ms_ = job.failure_timeout_ms;
  keys_ = job.keys;
  note_exits_elsewhere(job.exits);
  welcome(rank_table_.emplace(job.job, std::move(endpoints)));
  return true;
}

void Admissions::forget_job() {
  rank_table_.reset();
  founder_.reset();
  gathering_ = false;
}

rendezvous::RunningJob Admissions::describe_job() const {
  if (!rank_table_) return {};
  rendezvous::SeenExits exits;
  for (const auto& [rank, token] : exited_elsewhere_)
    if (rank >= 0 && rank < self_.options.ranks && rank_table_->endpoints()[rank].token == token)
      exits.processes.push_back({static_cast<uint64_t>(rank), token});
  return {.job = rank_table_->job(),
          .failure_timeout_ms = failure_timeout_ms_,
          .endpoints = delta_encode(rank_table_->endpoints()),
          .keys = keys_,
          .exits = std::move(exits)};
}

// In a job that replaces no ranks, a wrapper may go on to its next program. But a spare may have taken the rank all the
// same.
bool Admissions::is_replacement(Rank rank) const {
  const Place& place = places_.at(rank);
  return place.in_job && !place.endpoint && (replaces_ranks() || place.exited.empty());
}

std::optional<Bytes> Admissions::request(Rank rank, const Report& report, const Fd& control) {
  Endpoint endpoint = report.endpoint;
  endpoint.set_host(self_.host, self_.options.host_of(rank));
  endpoint.launcher_id = launcher_id_of(self_.token);
  endpoint.incarnation = 0;
  const Waiter waiter{&control, is_replacement(rank)};
  Place& place = places_.at(rank);
  place.endpoint = endpoint;
  place.job_key = report.job_key;
  place.failure_timeout_ms = report.failure_timeout_ms;
  if (waiter.replacement && rank_table_ && !gathering_) {
    answer(*rank_table_, rank, waiter);
    return std::nullopt;
  }
  waiting_[rank] = waiter;
  if (!waiter.replacement) {
    founders_.insert(rank);
    starting_.insert(rank);
  }
  if (gathering_ || founders_.size() < places_.size()) return std::nullopt;

  gathering_ = true;
  founders_.clear();
  std::vector<Entry> entries;
  for (auto& [each_rank, each] : places_) {
    each.in_job = true;
    entries.push_back({each_rank, each.failure_timeout_ms, each.job_key, each.endpoint.value_or(Endpoint{})});
  }
  return delta_encode<Entry>(entries);
}

void Admissions::admit(ByteView gathered) {
  const RankRange job{0, self_.options.ranks};
  const std::vector<Entry> entries = delta_decode<Entry>(gathered);
  if (std::ssize(entries) != job.count)
    return refuse(Error(HALYARD_LAUNCH_FAILED, "the hosts run different versions of Halyard"));
  gathering_ = false;
  const Entry& first = entries.front();
  std::vector<Endpoint> endpoints(job.count);
  std::vector<JobKey> keys;
  for (const Entry& entry : entries) {
    if (entry.failure_timeout_ms != first.failure_timeout_ms) {
      for (auto& [rank, place] : places_) place.in_job = false;
      return refuse(timeout_mismatch(entry, fmt::format("rank {} on host {}", first.rank, first.endpoint.host),
                                     first.failure_timeout_ms));
    }
    if (job.holds(entry.rank)) endpoints[entry.rank] = entry.endpoint;
    keys.push_back(entry.job_key);
  }
  keys_.begin_job(std::move(keys), over_);
  failure_timeout_ms_ = first.failure_timeout_ms;
  welcome(rank_table_.emplace(std::move(endpoints)));
}

void Admissions::welcome(RankTable& rank_table) {
  gathering_ = false;
  keys_are_distinct_ = keys_.are_distinct();
  set_over(false);
  founder_.reset();
  for (auto& [rank, place] : places_) {
    place.in_job = true;
    settle_exit(rank);
    // The host that had this rank before can have given its part first. The process here then replaces that host's.
    const Endpoint& listed = rank_table.endpoints()[rank];
    if (listed.launcher_id != launcher_id_of(self_.token))
      rank_table.note_failed({{rank, listed.incarnation}, HALYARD_CAUSE_EXITED}, now());
    if (waiting_.contains(rank) && place.endpoint && place.endpoint->token != listed.token)
      waiting_.at(rank).replacement = true;
  }
  founders_.clear();
  for (const auto& [rank, waiter] : std::exchange(waiting_, {})) answer(rank_table, rank, waiter);
}

void Admissions::answer(RankTable& rank_table, Rank rank, const Waiter& waiter) {
  flags_.clear(rank, kLeftBeforeCheckpoints);
  if (left_before_checkpoints_.contains({rank_table.job(), rank})) flags_.set(rank, kLeftBeforeCheckpoints);
  const Place& place = places_.at(rank);
  if (place.failure_timeout_ms != failure_timeout_ms_)
    return send_refusal(*waiter.control, timeout_mismatch({rank, place.failure_timeout_ms, {}, {.host = self_.host}},
                                                          "the job", failure_timeout_ms_));
  const Endpoint& predecessor = rank_table.endpoints()[rank];
  const Welcome welcome{.rank = rank,
                        .job = rank_table.job(),
                        .host = self_.host,
                        .launcher_id = launcher_id_of(self_.token),
                        .replaces_ranks = replaces_ranks(),
                        .is_on_spare = self_.came_as_spare,
                        .replacement = waiter.replacement,
                        .saw_exit = place.exited.contains(predecessor.token),
                        .seen_exit = predecessor.incarnation};
  send_packet(*waiter.control, bytes_of(welcome), &rank_table.table());
  send_packet(*waiter.control, bytes_of(welcome), &flags_.file());
  if (welcome.saw_exit && place.endpoint) rank_table.note_joiner(rank, *place.endpoint);
  introduce(rank);
}

std::optional<Endpoint> Admissions::successor(Rank rank) const {
  return rank_table_ && owns(rank) && !places_.at(rank).exited.empty() ? places_.at(rank).endpoint : std::nullopt;
}

void Admissions::note_founder(JobId job, const Endpoint& endpoint) {
  if (!rank_table_ || rank_table_->job() != job) return;
  founder_ = endpoint;
  for (const auto& [rank, place] : places_) introduce(rank);
}

// A process that has joined already is told too, since the founder may have no other endpoint for a living rank.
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
  for (const auto& [other, place] : places_)
    if (!gathering_ && !place.endpoint) late.push_back(other);
  const std::string who = late.empty() ? "some rank on another host" : name_some("rank", late, late.size());
  send_refusal(*waiter.mapped().control,
               Error(HALYARD_TIMED_OUT, who + " did not call halyard_init within HALYARD_STARTUP_TIMEOUT"));
}

bool Admissions::joined(Rank rank) const {
  if (!rank_table_ || !in_job(rank)) return false;
  const std::optional<Endpoint>& endpoint = places_.at(rank).endpoint;
  return endpoint && rank_table_->endpoints()[rank].token == endpoint->token;
}

bool Admissions::any_member() const {
  return std::ranges::any_of(places_, [&](const auto& place) {
    return joined(place.first) && rank_table_ && !rank_table_->is_missing(place.first);
  });
}

bool Admissions::note_joined(Rank rank, const Endpoint& endpoint) {
  if (founder_ && founder_->token == endpoint.token) founder_.reset();
  if (!rank_table_ || !rank_table_->note_joined(rank, endpoint)) return false;
  // A replacement can be let in, and die, before it has reported its admission itself.
  if (owns(rank)) settle_exit(rank);
  return true;
}

void Admissions::note_verdict(const Verdict& verdict) {
  if (rank_table_) rank_table_->note_failed(verdict, now());
}

void Admissions::set_over(bool over) {
  over_ = over;
  over ? flags_.set(0, kJobFinalized) : flags_.clear(0, kJobFinalized);
}

std::vector<uint32_t> Admissions::unfinished() const {
  std::vector<uint32_t> ranks;
  for (const auto& [rank, place] : places_)
    if (!place.ended_well) ranks.push_back(rank);
  return ranks;
}

bool Admissions::awaits_replacement(Rank rank) const {
  return rank_table_ && !gathering_ && in_job(rank) && !joined(rank) && rank_table_->is_missing(rank);
}

void Admissions::note_exit(Rank rank) {
  if (!owns(rank)) return;
  starting_.erase(rank);
  waiting_.erase(rank);
  founders_.erase(rank);
  Place& place = places_.at(rank);
  const std::optional<Endpoint> endpoint = std::exchange(place.endpoint, std::nullopt);
  if (!endpoint) return;
  place.exited.insert(endpoint->token);
  settle_exit(rank);
}

rendezvous::SeenExits Admissions::seen_exits(std::span<const Rank> ranks) const {
  rendezvous::SeenExits exits;
  for (const Rank rank : ranks)
    if (rank_table_ && owns(rank) && places_.at(rank).exited.contains(rank_table_->endpoints()[rank].token))
      exits.processes.push_back({static_cast<uint64_t>(rank), rank_table_->endpoints()[rank].token});
  return exits;
}

void Admissions::note_exits_elsewhere(const rendezvous::SeenExits& exits) {
  for (const auto& [rank, token] : exits.processes) exited_elsewhere_[static_cast<Rank>(rank)] = token;
}

void Admissions::settle_exit(Rank rank) {
  const Place& place = places_.at(rank);
  if (!rank_table_ || !place.exited.contains(rank_table_->endpoints()[rank].token)) return;
  // Late word of a dead process's admission must not hide its successor from the replacements that come after it.
  if (place.endpoint) rank_table_->note_joiner(rank, *place.endpoint);
  announce_failure_of(rank, HALYARD_CAUSE_EXITED);
}

void Admissions::announce_failure_of(Rank rank, halyard_cause cause) {
  if (!rank_table_) return;
  RankTable& table = *rank_table_;
  const Verdict verdict{{rank, table.endpoints()[rank].incarnation}, cause};
  table.note_failed(verdict, now());
  announce_verdict(secret_, table.job(), table.endpoints(), verdict,
                   [&](Rank other) { return table.is_missing(other); });
}

}  // namespace halyard::launcher
