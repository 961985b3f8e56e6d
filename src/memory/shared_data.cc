#include "memory/shared_data.h"

#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>

#include "base/error.h"
#include "base/threads.h"

namespace halyard {
namespace {

constexpr long kReadWrite = PROT_READ | PROT_WRITE;

ByteSpan shared_pages;  // written only while the process has one thread
thread_local void* copy_for_child;
thread_local sigset_t signals_before_fork;

bool is_the_only_thread() {
  struct stat threads {};
  return stat("/proc/self/task", &threads) == 0 && threads.st_nlink == 3;  // one for each thread, and two more
}

ByteSpan pages_around(ByteSpan memory) {
  const size_t before = reinterpret_cast<uintptr_t>(memory.data()) % getpagesize();
  return {memory.data() - before, round_up(before + memory.size(), getpagesize())};
}

// Not so if the program has protected a page, or has mapped something shared there, or is running on one as its stack.
bool are_plain_variables(ByteView pages) {
  const auto first = reinterpret_cast<uintptr_t>(pages.data());
  if (reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) - first < pages.size()) return false;

  std::ifstream maps("/proc/self/maps");
  maps.imbue(std::locale::classic());
  uintptr_t plain_until = first;
  uintptr_t begin = 0;
  uintptr_t end = 0;
  for (std::string rest; (maps >> std::hex >> begin).ignore() >> end && std::getline(maps, rest);)
    if (begin <= plain_until && rest.starts_with(" rw-p")) plain_until = std::max(plain_until, end);
  return plain_until - first >= pages.size();
}

// Fills `fresh`, which is zeros, from `pages`, and touches only what it must. The sanitizers would object to reading
// between variables, and beside other threads.
[[gnu::no_sanitize_address, gnu::no_sanitize_thread]] void copy_pages(void* fresh, ByteView pages) {
  const auto* words = reinterpret_cast<const volatile uint64_t*>(pages.data());
  for (size_t index = 0, count = pages.size() / 8; index < count; ++index)
    if (const uint64_t word = words[index]) static_cast<uint64_t*>(fresh)[index] = word;
}

[[gnu::no_sanitize_address]] bool put_in_place(void* fresh, ByteSpan pages) {
  return syscall(SYS_mremap, fresh, pages.size(), pages.size(), MREMAP_MAYMOVE | MREMAP_FIXED, pages.data()) != -1;
}

// Writes a word back as it is, which gives a private mapping its own copy of that page.
[[gnu::no_sanitize_address, gnu::no_sanitize_thread]] void claim_page(std::byte* page) {
  auto* word = reinterpret_cast<volatile uint64_t*>(page);
  for (uint64_t seen = *word; !__sync_bool_compare_and_swap(word, seen, seen);) seen = *word;
}

// Signals are held back, or a handler could run in the child while it still shared its parent's variables.
void before_fork() {
  if (shared_pages.empty()) return;
  signals_before_fork = block_signals();
  copy_for_child = mmap(nullptr, shared_pages.size(), kReadWrite, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (copy_for_child != MAP_FAILED) copy_pages(copy_for_child, shared_pages);
}

void after_fork_in_parent() {
  if (shared_pages.empty()) return;
  if (copy_for_child != MAP_FAILED) munmap(copy_for_child, shared_pages.size());
  restore_signals(signals_before_fork);
}

// If there was no room for a copy, the child is left with a hole, and will crash. The address sanitizer's checks read
// one of the program's variables, so there can be none until the hole is filled.
[[gnu::no_sanitize_address]] void after_fork_in_child() {
  if (shared_pages.empty()) return;
  put_in_place(copy_for_child, shared_pages);
  shared_pages = {};
  restore_signals(signals_before_fork);
}

// Being ahead of the program's own handlers, these run nearest to the fork on both sides of it.
[[gnu::constructor]] void handle_forks() { pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child); }

}  // namespace

SharedData::SharedData(ByteSpan memory, const Fd& file, size_t offset) : offset_(offset) {
  const ByteSpan pages = pages_around(memory);
  if (memory.empty() || pages.size() > kMostBytes || !is_the_only_thread() || !shared_pages.empty()) return;
  if (!are_plain_variables(pages)) return;
  void* fresh = mmap(nullptr, pages.size(), kReadWrite, MAP_SHARED, file.get(), static_cast<off_t>(offset));
  if (fresh == MAP_FAILED || madvise(fresh, pages.size(), MADV_DONTFORK) != 0) fail_errno("map shared memory");

  const SignalsBlocked blocked;  // a handler's writes would be lost too
  copy_pages(fresh, pages);
  if (!put_in_place(fresh, pages)) fail_errno("move the program's variables to shared memory");
  shared_pages = pages_ = pages;
}

// Copying and then swapping, as for the heap, would lose what the program's threads wrote in between.
void SharedData::make_private(const Fd& file) const {
  if (pages_.empty()) return;
  if (syscall(SYS_mmap, pages_.data(), pages_.size(), kReadWrite, long{MAP_PRIVATE | MAP_FIXED}, long{file.get()},
              offset_) == -1)
    fail_errno("take the program's variables out of shared memory");
  for (size_t at = 0; at < pages_.size(); at += getpagesize()) claim_page(&pages_[at]);
}

}  // namespace halyard
