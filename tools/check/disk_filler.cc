#include "check/disk_filler.h"

#include <fcntl.h>

#include "base/bytes.h"
#include "base/error.h"
#include "base/threads.h"

namespace halyard::check {
namespace {

constexpr size_t kLargestFileSystemBytes = 1024 * kMiB;
constexpr off_t kPageBytes = 4 * kKiB;

}  // namespace

void DiskFiller::check_is_small(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::space(directory, error).capacity > kLargestFileSystemBytes || error)
    fail(HALYARD_INVALID_ARGUMENT,
         "these --faults fill a disk, so --checkpoint-dir must name a folder on a file system of at most 1 GiB");
}

// The file has no name, so its space comes back however this process ends.
DiskFiller::DiskFiller(const std::filesystem::path& directory, UnixTime until)
    : thread_(start_thread("disk-filler", [directory, until] {
        const Fd file(open(directory.c_str(), O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
        for (off_t size = 0; file && unix_now() < until; std::this_thread::sleep_for(1ms))
          while (fallocate(file.get(), 0, size, kPageBytes) == 0) size += kPageBytes;
      })) {}

}  // namespace halyard::check
