// Zeroed private memory that costs nothing until it is touched, and goes back to the kernel when it is destroyed.
#pragma once

#include <sys/mman.h>

#include <memory>

#include "base/bytes.h"
#include "base/error.h"
#include "base/handles.h"

namespace halyard {

class PrivatePages {
 public:
  PrivatePages() = default;
  explicit PrivatePages(size_t bytes) : pages_(map(bytes), Unmap{bytes}) {}
  // For memory that is swept again and again. As near as may be to `bytes` of it is on huge pages, if the kernel has
  // any. The size is a whole number of those, since the kernel then aligns it.
  static PrivatePages huge(size_t bytes) {
    constexpr size_t kHugePage = 2 * kMiB;
    if (bytes < kHugePage / 2) return PrivatePages(bytes);
    PrivatePages pages(round_up(bytes, kHugePage));
    madvise(pages.data(), (bytes + kHugePage / 2) / kHugePage * kHugePage, MADV_HUGEPAGE);
    return pages;
  }

  explicit operator bool() const { return pages_ != nullptr; }
  std::byte* data() const { return pages_.get(); }
  size_t size() const { return pages_ ? pages_.get_deleter().bytes : 0; }
  ByteSpan span() const { return {data(), size()}; }
  // Lets go of the pages, which then last as long as the process.
  void keep_mapped_forever() { [[maybe_unused]] const std::byte* kept = pages_.release(); }

 private:
  struct Unmap {
    size_t bytes;
    void operator()(std::byte* pages) const { unmap_pages(pages, bytes); }
  };

  static std::byte* map(size_t bytes) {
    if (bytes == 0) return nullptr;
    void* pages = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) fail_errno("allocate private memory");
    return static_cast<std::byte*>(pages);
  }

  std::unique_ptr<std::byte, Unmap> pages_{nullptr, Unmap{0}};
};

}  // namespace halyard
