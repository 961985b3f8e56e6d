#include "bootstrap/lone_abort.h"

#include <dlfcn.h>
#include <unistd.h>
#include <unwind.h>

#include <bit>
#include <cstdlib>
#include <string_view>
#include <utility>

#include "bootstrap/sources.h"

namespace halyard {
namespace {

bool is_inside_mpi_abort() {
  bool is_inside = false;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* result) {
        Dl_info place{};
        if (dladdr(std::bit_cast<void*>(_Unwind_GetIP(frame) - 1), &place) == 0 || !place.dli_sname)
          return _URC_NO_REASON;
        const std::string_view name = place.dli_sname;
        *static_cast<bool*>(result) |= name == "MPI_Abort" || name == "PMPI_Abort";
        return _URC_NO_REASON;
      },
      &is_inside);
  return is_inside;
}

}  // namespace

void take_exit_inside_mpi_abort_for_abort() {
  static pid_t owner = 0;
  if (std::exchange(owner, getpid()) != 0) return;
  on_exit(
      [](int status, void*) {
        if (getpid() == owner && std::getenv("HALYARD_LAUNCHER_FD") && is_inside_mpi_abort())
          abort_through_own_launcher(status);
      },
      nullptr);
}

}  // namespace halyard
