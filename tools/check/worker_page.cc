#include "check/worker_page.h"

#include <fcntl.h>

#include "base/error.h"

namespace halyard::check {

std::string_view name_of(ApiCall call) {
#define HALYARD_NAME(name) #name,
  static constexpr std::string_view kNames[] = {HALYARD_CHECKED_CALLS(HALYARD_NAME)};
#undef HALYARD_NAME
  return kNames[static_cast<size_t>(call)];
}

WorkerPage::WorkerPage(const std::string& pages, int rank)
    : mapping_(Fd::checked(open(pages.c_str(), O_RDWR | O_CLOEXEC), "open the workers' pages"),
               Mapping::Access::kReadWrite),
      rank_(rank) {}

WorkerPages::WorkerPages(int ranks) : file_(make_memory_file("check-pages", ranks * sizeof(WorkerPage::Fields))) {}

// In a namespace of its own, this process may have another number in /proc than getpid gives.
std::string WorkerPages::path() const {
  return fmt::format("/proc/{}/fd/{}", std::filesystem::read_symlink("/proc/self").native(), file_.get());
}

}  // namespace halyard::check
