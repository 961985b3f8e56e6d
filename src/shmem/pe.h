// What this process holds as a PE. It outlives shmem_finalize, since the program may initialize again.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <map>
#include <mutex>

#include "shmem/failure.h"
#include "shmem/flusher.h"
#include "shmem/image.h"
#include "shmem/pointed_ranks.h"
#include "shmem/team.h"

namespace halyard::shmem {

// The library's own block of the symmetric heap. Heap offsets count from its address.
struct Anchor {
  uint64_t exit_barrier[32];  // a word for each round of the barrier in exit.cc
  uint64_t global_exit;       // once a PE has called shmem_global_exit: its rank, bit 32, and the status
  uint64_t seal;              // Flusher::start writes it, just after that word
  uint64_t flushed_pes;       // how many have answered this PE's shmem_global_exit
  uint64_t image_address;     // where this PE's executable is loaded
};

struct Pe {
  pid_t process = 0;  // the one that joined the job
  int rank = -1;
  int size = -1;
  int incarnation = 0;
  std::atomic<int> initializations{0};  // those that no shmem_finalize has matched yet
  bool program_owns_job = false;        // the program called halyard_init itself, and will call halyard_finalize
  bool finalizes_implicitly = false;    // it called start_pes

  Image image;  // empty if the PEs run different executables
  Anchor* anchor = nullptr;
  std::vector<int> shared_ranks;  // of SHMEM_TEAM_SHARED
  PointedRanks pointed_ranks;

  std::mutex allocations_mutex;
  std::map<const void*, size_t> allocations;

  Teams teams;
  Flusher flusher;  // it runs while the PE is initialized, until the process exits
};

// Never destroyed: other threads may be inside a call when the process exits.
inline Pe& this_pe() {
  static Pe* const pe = new Pe;
  return *pe;
}

inline Pe& initialized_pe() {
  Pe& pe = this_pe();
  if (pe.initializations == 0) fatal("an OpenSHMEM call was made before shmem_init or after shmem_finalize");
  return pe;
}

// A number for a symmetric address that is the same on every PE. It is 0 for any other address.
uint64_t symmetric_offset(const void* memory);

void free_all_allocations();

}  // namespace halyard::shmem
