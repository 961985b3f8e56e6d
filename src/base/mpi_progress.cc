#include "base/mpi_progress.h"

#include <dlfcn.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <mutex>

#include "base/callers.h"

namespace halyard {
namespace {

// What differs between the binary interfaces: MPI_COMM_WORLD and MPI_THREAD_SERIALIZED.
struct MpiInterface {
  const char* library;
  const char* proof;  // a symbol that no unrelated library of that name has
  uintptr_t world;    // or 0 if it is that symbol's address
  int serialized;
};
constexpr std::array kMpiInterfaces{MpiInterface{"libmpi.so.40", "ompi_mpi_comm_world", 0, 2},
                                    MpiInterface{"libmpi.so.12", "MPIR_Dup_fn", 0x44000000, 2},
                                    MpiInterface{"libmpich.so.12", "MPIR_Dup_fn", 0x44000000, 2},
                                    MpiInterface{"libmpi_abi.so.1", "MPI_Abi_get_version", 0x101, 2048}};
constexpr int kRareMpiTag = 32'749;  // a probe that finds a message may do nothing else

struct MpiCalls {
  using Question = int (*)(int*);
  Question initialized, finalized, is_thread_main, query_thread;
  int (*probe)(int source, int tag, uintptr_t communicator, int* is_found, void* status);
  uintptr_t world;
  int serialized;
};

MpiCalls mpi_calls;
std::atomic<bool> has_mpi_calls = false;
std::atomic<int> looks_for_mpi_left = 0;

int ask_mpi(MpiCalls::Question question) {
  int answer = 0;
  question(&answer);
  return answer;
}

}  // namespace

// mpi4py keeps MPI's names out of the global scope. The handle is kept, so that the library stays.
void look_for_mpi() {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  for (const MpiInterface& interface : kMpiInterfaces) {
    void* const library = has_mpi_calls ? nullptr : dlopen(interface.library, RTLD_LAZY | RTLD_NOLOAD);
    if (!library) continue;
    const auto find = [&]<typename Call>(Call& call, const char* symbol) {
      return (call = reinterpret_cast<Call>(dlsym(library, symbol))) != nullptr;
    };
    // A program that names Open MPI's MPI_COMM_WORLD has the only copy of it that is in use.
    void* const own = dlsym(library, interface.proof);
    void* const programs = dlsym(RTLD_DEFAULT, interface.proof);
    mpi_calls.world = interface.world ? interface.world : reinterpret_cast<uintptr_t>(programs ? programs : own);
    mpi_calls.serialized = interface.serialized;
    has_mpi_calls = own && find(mpi_calls.initialized, "PMPI_Initialized") &&
                    find(mpi_calls.finalized, "PMPI_Finalized") &&
                    find(mpi_calls.is_thread_main, "PMPI_Is_thread_main") &&
                    find(mpi_calls.query_thread, "PMPI_Query_thread") && find(mpi_calls.probe, "PMPI_Iprobe");
  }
  dlerror();  // which the program must not take for its own
}

void expect_mpi() { looks_for_mpi_left = 100; }

// Another thread may finalize MPI between these questions, and the later ones would then abort. So a thread that is
// not MPI's main one asks only once.
bool may_call_mpi() {
  static thread_local bool may_never = false;
  if (!has_mpi_calls && looks_for_mpi_left > 0 && this_caller.depth != 0) --looks_for_mpi_left, look_for_mpi();
  if (!has_mpi_calls || this_caller.depth == 0 || may_never) return false;
  if (!ask_mpi(mpi_calls.initialized) || ask_mpi(mpi_calls.finalized)) return false;
  may_never = !ask_mpi(mpi_calls.is_thread_main) || ask_mpi(mpi_calls.query_thread) == mpi_calls.serialized;
  return !may_never;
}

void give_mpi_a_turn() {
  int is_found = 0;
  std::array<uint64_t, 8> status{};
  if (may_call_mpi()) mpi_calls.probe(0, kRareMpiTag, mpi_calls.world, &is_found, status.data());
}

}  // namespace halyard
