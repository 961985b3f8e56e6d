// Open MPI speaks only PMIx, which `halyard run` does not serve. Finding no launcher, each of its processes would start
// as a job of one rank (a "singleton") and compute a wrong answer. So the ranks' environment tells a singleton to read
// a file that does not exist. MPI_Init then fails and prints the file's name, which the launcher recognises.
//
// This works through any wrapper or interpreter, and it does not affect a program that links Open MPI without calling
// it, nor one that a rank starts with mpirun.
#pragma once

#include <string_view>

namespace halyard::launcher {

constexpr std::string_view kOpenMpiTrapVariable = "OMPI_MCA_ess_singleton_server";
constexpr std::string_view kOpenMpiTrap = "file:/halyard-run-cannot-start-an-Open-MPI-program";

inline bool shows_open_mpi(std::string_view error_output) {
  const size_t at = error_output.find(kOpenMpiTrap);
  return at != std::string_view::npos && error_output.substr(0, at).ends_with("--ompi-server ");
}

constexpr std::string_view kOpenMpiAdvice =
    "uses Open MPI, which halyard run cannot start; start it with mpirun or srun --mpi=pmix, under which Halyard works "
    "too, or build it with MPICH";

}  // namespace halyard::launcher
