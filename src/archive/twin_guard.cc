#include "archive/twin_guard.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "archive/durable_files.h"
#include "archive/patience.h"

namespace halyard::archive {
namespace {

constexpr off_t kJobsInRange = off_t{1} << 31;

}  // namespace

// It looks first, so that a newcomer's lock does not fail a save of the job that is there.
TwinGuard::TwinGuard(const std::filesystem::path& directory, uint64_t launch, uint64_t job, bool has_right_of_way)
    : start_(static_cast<off_t>(launch >> 34) * 2 * kJobsInRange),
      own_(static_cast<off_t>(1 + job % (kJobsInRange - 2))),
      has_right_of_way_(has_right_of_way) {
  if (launch == 0) return;
  if_possible([&] {
    file_ = Folder::reach(directory).open(fmt::format("lock-{}", geteuid()), O_RDONLY | O_CREAT | O_NOFOLLOW);
  });
  if (file_ && !must_give_way()) lock_byte(file_, start_ + (has_right_of_way ? kJobsInRange : 0) + own_);
}

bool TwinGuard::must_give_way() const {
  const auto has_twin = [&](off_t range) {
    return is_locked(file_, range, own_) || is_locked(file_, range + own_ + 1, kJobsInRange - own_ - 1);
  };
  return file_ && (has_twin(start_ + kJobsInRange) || (!has_right_of_way_ && has_twin(start_)));
}

}  // namespace halyard::archive
