// The collectives that synchronize or move data.
#include <algorithm>
#include <cstring>
#include <numeric>

#include "shmem/alltoall.h"
#include "shmem/pe.h"

namespace halyard::shmem {
namespace {

bool broadcast(Team& team, void* dest, const void* source, size_t bytes, int root) {
  if (bytes == 0) return true;
  // The cast is safe, since a broadcast only reads the root's buffer.
  void* data = team.me() == root ? const_cast<void*>(source) : dest;
  return ok(halyard_broadcast(team.group(), data, bytes, root));
}

bool fcollect(Team& team, void* dest, const void* source, size_t bytes) {
  return bytes == 0 || ok(halyard_allgather(team.group(), source, dest, bytes));
}

void merge_bytes(void* into, const void* from, size_t count, void*) {
  auto* merged = static_cast<std::byte*>(into);
  std::transform(merged, merged + count, static_cast<const std::byte*>(from), merged, std::bit_or{});
}

bool collect(Team& team, void* dest, const void* source, size_t bytes) {
  std::vector<size_t> sizes(team.size());
  if (!fcollect(team, sizes.data(), &bytes, sizeof bytes)) return false;
  if (std::count(sizes.begin(), sizes.end(), bytes) == team.size()) return fcollect(team, dest, source, bytes);

  // Each PE puts its part among zeros, and the results are merged. Unlike padding the parts, that needs no more room
  // however uneven they are.
  const size_t before = std::accumulate(sizes.begin(), sizes.begin() + team.me(), size_t{0});
  const size_t total = std::accumulate(sizes.begin(), sizes.end(), size_t{0});
  auto* all = static_cast<char*>(dest);
  if (bytes > 0) std::memmove(all + before, source, bytes);
  std::memset(all, 0, before);
  std::memset(all + before + bytes, 0, total - before - bytes);
  return ok(halyard_allreduce_with(team.group(), all, all, total, 1, merge_bytes, nullptr));
}

template <typename T>
int generic_broadcast_to_others(shmem_team_t handle, void* dest, const void* source, size_t count, int root) {
  return collectively(handle, [&](Team& team) { return broadcast(team, dest, source, count * sizeof(T), root); });
}

template <typename T>
int generic_broadcast(shmem_team_t handle, void* dest, const void* source, size_t count, int root) {
  const int result = generic_broadcast_to_others<T>(handle, dest, source, count, root);
  if (count > 0 && team_of(handle).me() == root) std::memmove(dest, source, count * sizeof(T));
  return result;
}

template <typename T, auto kCollect>
int gather(shmem_team_t handle, void* dest, const void* source, size_t count) {
  return collectively(handle, [&](Team& team) { return kCollect(team, dest, source, count * sizeof(T)); });
}

template <typename T>
constexpr auto& generic_collect = gather<T, collect>;
template <typename T>
constexpr auto& generic_fcollect = gather<T, fcollect>;

template <typename T>
int generic_alltoalls(shmem_team_t handle, void* dest, const void* source, ptrdiff_t dst, ptrdiff_t sst, size_t count) {
  return alltoall(handle, dest, source, dst, sst, count, sizeof(T));
}

template <typename T>
int generic_alltoall(shmem_team_t handle, void* dest, const void* source, size_t count) {
  return alltoall(handle, dest, source, 1, 1, count, sizeof(T));
}

int sync_team(shmem_team_t handle) {
  return collectively(handle, [](Team& team) { return team.sync(); });
}

}  // namespace
}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_MOVE_CALLS(SHMEMI_DEFINE)

SHMEMI_CALL(void, shmem_barrier_all, ()) {
  initialized_pe();
  ok(halyard_barrier(HALYARD_WORLD));
}
SHMEMI_CALL(void, shmem_sync_all, ()) { sync_team(SHMEM_TEAM_WORLD); }
SHMEMI_CALL(int, shmem_team_sync, (shmem_team_t team)) { return sync_team(team); }

SHMEMI_CALL(void, shmem_sync, (int PE_start, int logPE_stride, int PE_size, long* pSync)) {
  sync_team(active_set(PE_start, logPE_stride, PE_size, pSync).team());
}

SHMEMI_CALL(void, shmem_barrier, (int PE_start, int logPE_stride, int PE_size, long* pSync)) {
  // Writes to PEs outside the set must complete too, which halyard_barrier would not wait for.
  if (ok(halyard_quiet(HALYARD_DEFAULT_CONTEXT))) sync_team(active_set(PE_start, logPE_stride, PE_size, pSync).team());
}
