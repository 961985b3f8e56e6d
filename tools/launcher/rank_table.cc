#include "launcher/rank_table.h"

#include <fcntl.h>
#include <unistd.h>

#include "bootstrap/bootstrap.h"

namespace halyard::launcher {

RankTable::RankTable(std::vector<Endpoint> endpoints) : RankTable(0, std::move(endpoints)) {
  job_ = job_id_of(endpoints_);
}

RankTable::RankTable(JobId job, std::vector<Endpoint> endpoints) : job_(job), endpoints_(std::move(endpoints)) {
  for (const Endpoint& endpoint : endpoints_) first_living_.push_back(endpoint.incarnation);
}

bool RankTable::note_joined(Rank rank, const Endpoint& endpoint) {
  Endpoint& known = endpoints_[rank];
  // Of two processes that were admitted as one incarnation, the one that is heard of last has won.
  if (endpoint.incarnation < known.incarnation ||
      (endpoint.incarnation == known.incarnation && endpoint.token == known.token))
    return false;
  known = endpoint;
  first_living_[rank] = std::max(first_living_[rank], endpoint.incarnation);
  if (!failed({rank, endpoint.incarnation})) missing_.erase(rank);
  joiners_.erase(rank);
  table_ = {};
  return true;
}

void RankTable::note_failed(const Verdict& verdict, Time time) {
  const auto [rank, incarnation] = verdict.process;
  if (failed(verdict.process)) return;
  first_living_[rank] = incarnation + 1;
  missing_.try_emplace(rank, Absence{time, verdict.cause}).first->second.cause = verdict.cause;
}

void RankTable::note_joiner(Rank rank, const Endpoint& endpoint) {
  joiners_[rank] = endpoint;
  joiners_[rank].incarnation = endpoints_[rank].incarnation;
  table_ = {};
}

const Fd& RankTable::table() {
  if (table_) return table_;
  std::vector<Endpoint> endpoints = endpoints_;
  for (const auto& [rank, endpoint] : joiners_) endpoints[rank] = endpoint;
  const ByteView bytes = std::as_bytes(std::span(endpoints));
  Fd file = make_memory_file("halyard-endpoints", bytes.size());
  if (write(file.get(), bytes.data(), bytes.size()) != static_cast<ssize_t>(bytes.size()))
    fail_errno("write the table of ranks");
  // The plain write seal would also forbid read-only shared mappings before Linux 6.7.
  fcntl(file.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE);
  return table_ = std::move(file);
}

}  // namespace halyard::launcher
