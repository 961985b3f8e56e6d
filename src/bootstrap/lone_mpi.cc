#include "bootstrap/lone_mpi.h"

#include <dlfcn.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <memory>

#include "bootstrap/control.h"

namespace halyard {
namespace {

std::atomic<pid_t> lacker_of_pmix = 0;  // this process, once it is known to lack those variables

// The answer of one of Open MPI's calls, or 0 if that is not loaded.
int ask_open_mpi(const char* name, bool takes_world = false) {
  const std::unique_ptr<void, int (*)(void*)> library(dlopen("libmpi.so.40", RTLD_LAZY | RTLD_NOLOAD), dlclose);
  void* const call = library ? dlsym(library.get(), name) : nullptr;
  // A program that names MPI_COMM_WORLD has the only copy of it that is in use.
  void* world = call ? dlsym(RTLD_DEFAULT, "ompi_mpi_comm_world") : nullptr;
  if (call && !world) world = dlsym(library.get(), "ompi_mpi_comm_world");
  dlerror();  // which the program must not take for its own
  int answer = 0;
  if (world && takes_world) reinterpret_cast<int (*)(void*, int*)>(call)(world, &answer);
  if (world && !takes_world) reinterpret_cast<int (*)(int*)>(call)(&answer);
  return answer;
}

// The wrapper may hide all that this process prints, and its status too.
bool report_lone_mpi() {
  if (const pid_t lacker = lacker_of_pmix; lacker == 0 || lacker != getpid()) return false;
  if (ask_open_mpi("MPI_Initialized") == 0) return false;
  if (const Fd control = find_control_socket()) send_packet(control, bytes_of(Report{.kind = Report::Kind::kLoneMpi}));
  return true;
}

[[noreturn]] void fail_for_lone_mpi(std::string_view ranks) {
  fail(HALYARD_LAUNCH_FAILED,
       "Open MPI has not found halyard run, so MPI_COMM_WORLD has one rank in place of {}; a wrapper must pass on "
       "the variables OMPI_MCA_* and PMIX_*",
       ranks);
}

}  // namespace

void watch_for_lone_mpi(const halyard_init_options* options) {
  const char* ranks = std::getenv("PMI_SIZE");
  if (!std::getenv("HALYARD_LAUNCHER_FD") || !ranks || ranks == std::string_view("1")) return;
  // A rank may have started mpirun.
  if (std::getenv("OMPI_COMM_WORLD_SIZE") || (options && options->allgather && options->ranks > 1)) return;
  if (ask_open_mpi("MPI_Initialized") != 0 && ask_open_mpi("MPI_Finalized") == 0) {
    if (ask_open_mpi("MPI_Comm_size", true) == 1) fail_for_lone_mpi(ranks);
    return;
  }
  const char* space = std::getenv("PMIX_NAMESPACE");
  if (space && std::string_view(space).starts_with(kOwnPmixPrefix)) return;
  if (lacker_of_pmix.exchange(getpid()) == 0) std::atexit([] { report_lone_mpi(); });
}

void refuse_lone_mpi() {
  if (report_lone_mpi()) fail_for_lone_mpi("all");
}

}  // namespace halyard
