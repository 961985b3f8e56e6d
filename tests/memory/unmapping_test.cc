// The thread sanitizer must be left with no record of memory that is gone. The loader and liburing map memory without
// its knowledge, and it would hold the old accesses against the new ones.
#include <gtest/gtest.h>
#include <sys/syscall.h>

#include "agent/sparse_array.h"
#include "base/private_pages.h"
#include "memory/segment.h"
#include "support/unordered.h"

#ifdef __SANITIZE_THREAD__

namespace halyard {
namespace {

// The kernel fills the gaps between mappings in order, so this soon comes to any that has just been made.
void write_to_unseen_pages() {
  const long bytes = getpagesize();
  for (int count = 0; count < 4096; ++count) {
    auto* page = std::bit_cast<volatile char*>(
        syscall(SYS_mmap, nullptr, bytes, long{PROT_READ | PROT_WRITE}, long{MAP_PRIVATE | MAP_ANONYMOUS}, -1L, 0L));
    page[0] = 1;
    page[bytes - 1] = 1;
  }
}

void expect_no_report_after(const std::function<void()>& unmap) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // the sanitizer may check nothing in a child that has only forked
  EXPECT_EXIT((test::in_turn_but_unordered(unmap, write_to_unseen_pages), _exit(0)), testing::ExitedWithCode(0), "^$");
}

TEST(Unmapping, OfAPeersSegmentLeavesNoRecord) {
  Segment segment(Segment::make_file({.heap = 1 * kMiB}));
  segment.detach();
  expect_no_report_after([&] { segment.writer_guard(0).close(), segment.release(0); });
}

TEST(Unmapping, OfTheCopyThatMakesASegmentPrivateLeavesNoRecord) {
  const Fd file = Segment::make_file({.arena = 1 * kMiB, .heap = 1 * kMiB});
  Segment segment(file);
  expect_no_report_after([&] { segment.make_private(file); });
}

TEST(Unmapping, OfPartOfAPageLeavesNoRecord) {
  expect_no_report_after([] { const SparseArray<int> array(6); });
  expect_no_report_after([] { const PrivatePages pages(24); });
  expect_no_report_after([] { const Mapping mapping(make_memory_file("test", 24), Mapping::Access::kRead); });
}

}  // namespace
}  // namespace halyard

#endif
