#include "check/worker_page.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/error.h"

namespace halyard::check {

std::string_view name_of(ApiCall call) {
#define HALYARD_NAME(name) #name,
  static constexpr std::string_view kNames[] = {HALYARD_CHECKED_CALLS(HALYARD_NAME)};
#undef HALYARD_NAME
  return kNames[static_cast<size_t>(call)];
}

std::filesystem::path WorkerPage::path_of(const std::filesystem::path& records, int rank) {
  return records / fmt::format("{}.status", rank);
}

WorkerPage::WorkerPage(const std::filesystem::path& path) {
  const Fd file = Fd::checked(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open a worker's page");
  if (ftruncate(file.get(), sizeof(Fields)) != 0) fail_errno("size a worker's page");
  mapping_ = Mapping(file, Mapping::Access::kReadWrite);
}

}  // namespace halyard::check
