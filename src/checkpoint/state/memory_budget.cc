#include "checkpoint/state/memory_budget.h"

#include <sys/resource.h>
#include <unistd.h>

#include <thread>

#include "base/proc.h"

namespace halyard::checkpoint {
namespace {

// Asking the system what is free would cost a smaller snapshot more than making it.
constexpr uint64_t kLeastCheckedBytes = kMiB;
// For the program's own small needs, and for what the launcher takes between two of its checks.
constexpr uint64_t kLeftFreeBytes = 16 * kMiB;

uint64_t room_beyond_reserve(uint64_t free) { return free - std::min(free, kLeftFreeBytes); }

// Under `ulimit -v`. Going past that kills nothing, but it too is better known before the first save.
uint64_t free_address_space() {
  rlimit limit{};
  if (getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return UINT64_MAX;
  const uint64_t used = std::strtoull(read_proc_file(getpid(), "statm").c_str(), nullptr, 10) * getpagesize();
  return limit.rlim_cur - std::min<uint64_t>(limit.rlim_cur, used);
}

}  // namespace

MemoryBudget::MemoryBudget(const Session& session, uint64_t snapshot_bytes)
    : session_(session), snapshot_bytes_(snapshot_bytes) {
  if (snapshot_bytes < kLeastCheckedBytes) return;
  const Agent& agent = session.agent();
  const HostIndex own_host = agent.host_of(agent.self().rank);
  for (const Rank rank : session.group().members().ranks()) members_here_ += agent.host_of(rank) == own_host;
  free_at_first_ = free_memory();
}

std::string MemoryBudget::describe_need(uint64_t own, int snapshots, uint64_t free, uint64_t shard_bytes) const {
  const auto mebibytes = [](uint64_t bytes) { return (bytes + kMiB - 1) / kMiB; };
  const std::string with_others = members_here_ > 1 ? fmt::format(", or about {} MiB with the other ranks of its host",
                                                                  mebibytes(own * members_here_))
                                                    : "";
  const std::string with_shards =
      shard_bytes > 0 ? fmt::format(", and its host up to {} MiB for other hosts' shards", mebibytes(shard_bytes)) : "";
  return fmt::format(
      "rank {} needs {} MiB more memory for {} of its state{}{}, but {} MiB are free, and {} are kept in reserve; give "
      "the job more memory or more hosts{}",
      session_.agent().self().rank, mebibytes(own), snapshots == 1 ? "a snapshot" : "two snapshots", with_others,
      with_shards, free / kMiB, kLeftFreeBytes / kMiB,
      snapshots == 1 ? "" : ", or --checkpoint-dir, which needs only one");
}

bool MemoryBudget::expects_room_for(int snapshots, uint64_t shard_bytes) const {
  if (snapshot_bytes_ < kLeastCheckedBytes) return true;
  const uint64_t own = snapshots * snapshot_bytes_;
  const uint64_t addresses = free_address_space();
  if (own * members_here_ + shard_bytes <= room_beyond_reserve(free_at_first_) && own <= addresses) return true;
  const Agent& agent = session_.agent();
  const auto is_here = [&](Rank rank) { return agent.host_of(rank) == agent.host_of(agent.self().rank); };
  if (own > addresses || *std::ranges::find_if(session_.group().members().ranks(), is_here) == agent.self().rank)
    std::fprintf(stderr, "halyard: warning: saves are likely to fail%s: %s\n",
                 own > addresses ? " under ulimit -v" : "",
                 (own > addresses ? describe_need(own, snapshots, addresses)
                                  : describe_need(own, snapshots, free_at_first_, shard_bytes))
                     .c_str());
  return false;
}

void MemoryBudget::require(int snapshots) const {
  if (snapshot_bytes_ >= kLeastCheckedBytes && snapshots * snapshot_bytes_ > room_beyond_reserve(free_memory()))
    refuse(snapshots * snapshot_bytes_, snapshots);
}

uint64_t MemoryBudget::allowance() const {
  const uint64_t takers = std::max<uint64_t>(members_here_, std::thread::hardware_concurrency());
  const uint64_t room = room_beyond_reserve(free_memory());
  return room == 0 ? 0 : std::max<uint64_t>(room / (2 * takers), 64 * kKiB);
}

void MemoryBudget::refuse(uint64_t bytes, int snapshots) const {
  session_.agent().bootstrap().report({.kind = Report::Kind::kShortOfMemory}, {});
  throw Error(HALYARD_NO_RESOURCES, describe_need(bytes, snapshots, free_memory()));
}

}  // namespace halyard::checkpoint
