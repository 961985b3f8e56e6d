// The OpenSHMEM layer's thresholds, each with its reason. journal/openshmem-layer.md has the measurements.
#pragma once

#include <cstddef>
#include <cstdint>

namespace halyard::shmem {

// In an all-to-all, a larger team relays blocks of up to this size through a logarithmic number of peers, since opening
// a path to every PE would cost more than the extra copies.
constexpr int kLargestDirectTeam = 64;
constexpr size_t kLargestRelayedBlockBytes = 1024;
// All the blocks of an all-to-all go to every PE if they fit in one of Halyard's rounds. Where the PEs share memory,
// puts are quicker for all but the least.
constexpr size_t kLargestGatheredExchangeBytes = size_t{64} << 10;
constexpr size_t kLargestGatheredLocalExchangeBytes = size_t{2} << 10;
// A scan gathers everyone's values with one collective if they total no more than this. Otherwise it takes several
// rounds.
constexpr size_t kLargestGatheredScanBytes = size_t{256} << 10;
// Each pSync's group takes 1.5 MiB of the arena. An active set that has more than this many drops them.
constexpr size_t kMostTeamsOfAnActiveSet = 512;
// How often a PE looks whether the program has a thread left, once the one that finalized has ended.
constexpr uint64_t kLookForLastThreadNs = 100'000'000;
// Added to SHMEM_SYMMETRIC_SIZE, for the library's own block and for alignment.
constexpr size_t kHeapSlackBytes = size_t{4} << 20;
// Under a limit on address space of less than this for each PE on the host, some of their heaps may not be mapped.
constexpr uint64_t kAddressBytesPerPe = uint64_t{32} << 30;
// How long a PE that exits without shmem_finalize waits to see whether all the others do too.
constexpr uint64_t kExitBarrierTimeoutNs = 1'000'000'000;
// How often a PE looks whether another has called shmem_global_exit. The launcher gives it a second.
constexpr uint64_t kLookForGlobalExitNs = 100'000'000;
// How long that caller waits for every PE to have flushed, under a launcher that would kill them at once.
constexpr uint64_t kWaitForFlushesNs = 2'000'000'000;
// A PE that the launcher has not ended so long after that ends itself. After MPI_Finalize, MPICH's hears no abort.
constexpr uint64_t kOutliveGlobalExitNs = 3'000'000'000;
// Another thread may change a word by a plain store, which wakes nobody. So a sleeping wait looks again this often.
constexpr uint64_t kLookAgainNs = 50'000'000;
// Counting the program's threads reads several files, so a long wait does that only once a second.
constexpr uint64_t kSlicesBetweenThreadCounts = 20;

}  // namespace halyard::shmem
