#include "launcher/rank_table.h"

#include <fcntl.h>
#include <unistd.h>

#include "bootstrap/bootstrap.h"

namespace halyard::launcher {

RankTable::RankTable(std::vector<Endpoint> endpoints) : RankTable(0, std::move(endpoints)) {
  job_ = job_id_of(endpoints_);
}

RankTable::RankTable(JobId job, std::vector<Endpoint> endpoints)
    : job_(job), endpoints_(std::move(endpoints)), vacant_since_(endpoints_.size(), kNever) {
  for (const Endpoint& endpoint : endpoints_) first_living_.push_back(endpoint.incarnation);
}

bool RankTable::note_joined(Rank rank, const Endpoint& endpoint) {
  Endpoint& known = endpoints_[rank];
  // Of two claimants to one incarnation, the one that is heard of last has won.
  if (endpoint.incarnation < known.incarnation ||
      (endpoint.incarnation == known.incarnation && endpoint.token == known.token))
    return false;
  const HostIndex host = known.host;
  known = endpoint;
  known.host = host;
  first_living_[rank] = std::max(first_living_[rank], endpoint.incarnation);
  if (!failed({rank, endpoint.incarnation})) vacancies_.erase({std::exchange(vacant_since_[rank], kNever), rank});
  claimants_.erase(rank);
  table_ = {};
  return true;
}

void RankTable::note_failed(Identity process, Time time) {
  if (failed(process)) return;
  first_living_[process.rank] = process.incarnation + 1;
  if (!vacant(process.rank)) vacancies_.insert({vacant_since_[process.rank] = time, process.rank});
}

void RankTable::note_claimant(Rank rank, const Endpoint& endpoint) {
  claimants_[rank] = endpoint;
  claimants_[rank].incarnation = endpoints_[rank].incarnation;
  table_ = {};
}

std::optional<RankTable::Vacancy> RankTable::oldest_vacancy() const {
  if (vacancies_.empty()) return std::nullopt;
  return *vacancies_.begin();
}

const Fd& RankTable::table() {
  if (table_) return table_;
  std::vector<Endpoint> endpoints = endpoints_;
  for (const auto& [rank, endpoint] : claimants_) endpoints[rank] = endpoint;
  const ByteView bytes = std::as_bytes(std::span(endpoints));
  Fd file = make_memory_file("halyard-cards", bytes.size());
  if (write(file.get(), bytes.data(), bytes.size()) != static_cast<ssize_t>(bytes.size()))
    fail_errno("write the table of ranks");
  // The plain write seal would also forbid read-only shared mappings before Linux 6.7.
  fcntl(file.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE);
  return table_ = std::move(file);
}

}  // namespace halyard::launcher
