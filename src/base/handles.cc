#include "base/handles.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdint>

#include "base/error.h"
#include "base/limits.h"

namespace halyard {
namespace {

[[noreturn]] void fail_to_reserve(size_t bytes) {
  if (ResourceLimits::of_this_process().address_bytes == UINT64_MAX)
    fail(HALYARD_NO_RESOURCES, "cannot reserve {} bytes of addresses for shared memory; use a larger address space",
         bytes);
  fail(HALYARD_NO_RESOURCES,
       "cannot reserve {} bytes of addresses for shared memory; raise the limit with ulimit -v to more than {} KiB",
       bytes, (address_bytes_in_use() + bytes) / kKiB);
}

}  // namespace

Fd::~Fd() {
  if (descriptor_ >= 0) close(descriptor_);
}

Fd Fd::checked(long result, const char* doing) {
  if (result < 0) fail_errno(doing);
  return Fd(static_cast<int>(result));
}

void reserve_standard_descriptors() {
  for (int standard = STDIN_FILENO; standard <= STDERR_FILENO; ++standard)
    if (fcntl(standard, F_GETFD) < 0) open("/", O_PATH | O_CLOEXEC);
}

Fd make_memory_file(const char* name, size_t bytes) {
  // Past this limit the kernel would kill the process with SIGXFSZ. Bash counts the limit in KiB.
  if (ResourceLimits::of_this_process().file_bytes < bytes)
    fail(HALYARD_NO_RESOURCES, "cannot make {} bytes of shared memory; raise the limit with ulimit -f to {} KiB", bytes,
         round_up(bytes, kKiB) / kKiB);
  Fd file = Fd::checked(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING), "create shared memory");
  if (ftruncate(file.get(), static_cast<off_t>(bytes)) != 0) fail_errno("size shared memory");
  fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW);
  return file;
}

bool cannot_shrink(const Fd& file) {
  const int seals = fcntl(file.get(), F_GET_SEALS);
  return seals >= 0 && (seals & F_SEAL_SHRINK) != 0;
}

void for_each_extent(int file, size_t start, size_t bytes, FunctionRef<void(size_t, size_t)> visit) {
  const auto first = static_cast<off_t>(start);
  const auto last = static_cast<off_t>(start + bytes);
  for (off_t end = first; end < last;) {
    off_t begin = lseek(file, end, SEEK_DATA);
    if (begin >= last || (begin < 0 && errno == ENXIO)) return;
    begin = std::max(begin, end);  // after any other error, the whole rest counts as data
    end = lseek(file, begin, SEEK_HOLE);
    if (end <= begin || end > last) end = last;
    visit(begin - first, end - begin);
  }
}

void unmap_pages(void* start, size_t bytes) { munmap(start, round_up(bytes, getpagesize())); }

Mapping::Mapping(const Fd& file, Access access, size_t alignment, size_t aligned_offset) {
  struct stat facts {};
  if (fstat(file.get(), &facts) != 0) fail_errno("measure shared memory");
  const auto size = static_cast<size_t>(facts.st_size);
  const size_t pages = round_up(size, getpagesize());

  void* room = mmap(nullptr, pages + alignment, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (room == MAP_FAILED) fail_to_reserve(pages + alignment);
  const auto start = reinterpret_cast<uintptr_t>(room) + aligned_offset;
  const size_t before = alignment ? round_up(start, alignment) - start : 0;
  std::byte* place = static_cast<std::byte*>(room) + before;
  if (before) munmap(room, before);
  if (alignment > before) munmap(place + pages, alignment - before);

  const int protection = access == Access::kRead ? PROT_READ : PROT_READ | PROT_WRITE;
  if (mmap(place, size, protection, MAP_SHARED | MAP_FIXED, file.get(), 0) == MAP_FAILED) {
    munmap(place, pages);
    fail_errno("map shared memory");
  }
  data_ = place;
  size_ = size;
}

Mapping::~Mapping() {
  const size_t before = kept_.empty() ? size_ : kept_.data() - data_, after = size_ - before - kept_.size();
  if (before != 0) unmap_pages(data_, before);
  if (after != 0) unmap_pages(data_ + size_ - after, after);
}

void Mapping::truncate(size_t bytes) {
  if (munmap(data_ + bytes, size_ - bytes) == 0) size_ = bytes;
}

}  // namespace halyard
