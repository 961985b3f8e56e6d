#include "memory/shared_data.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <fstream>
#include <optional>
#include <string>

#include "base/error.h"
#include "base/threads.h"

namespace halyard {
namespace {

constexpr size_t kSmallestPageBytes = 4 * kKiB;

// What the fork handlers need. It is written only while the process has one thread.
struct Moved {
  ByteSpan pages;
  int file = -1;  // a descriptor of its own, since the pages stay shared after halyard_finalize
  ino_t inode = 0;
  size_t offset = 0;
};
Moved moved;
std::atomic<bool> made_private{false};  // and so the file no longer shows which pages hold data
thread_local void* copy_for_child;
thread_local sigset_t signals_before_fork;

bool is_the_only_thread() {
  struct stat threads {};
  return stat("/proc/self/task", &threads) == 0 && threads.st_nlink == 3;  // one link for each thread, and two more
}

ino_t inode_of(int file) {
  struct stat facts {};
  return fstat(file, &facts) == 0 ? facts.st_ino : 0;
}

// The number of bytes of `pages` up to the last that is backed by a file, as initialized variables are. The rest is
// anonymous. Nothing if the program has protected a page, has mapped something shared there, or is using one as its
// stack.
std::optional<size_t> file_backed_bytes(ByteView pages) {
  const auto first = reinterpret_cast<uintptr_t>(pages.data());
  if (reinterpret_cast<uintptr_t>(__builtin_frame_address(0)) - first < pages.size()) return std::nullopt;

  std::ifstream maps("/proc/self/maps");
  maps.imbue(std::locale::classic());
  uintptr_t plain_until = first;
  uintptr_t backed_until = first;
  uintptr_t begin = 0;
  uintptr_t end = 0;
  for (std::string rest; (maps >> std::hex >> begin).ignore() >> end && std::getline(maps, rest);) {
    if (begin > plain_until || end <= plain_until || !rest.starts_with(" rw-p")) continue;
    plain_until = end;
    if (!rest.starts_with(" rw-p 00000000 00:00 0 ")) backed_until = end;
    if (plain_until - first >= pages.size()) return std::min(backed_until - first, pages.size());
  }
  return std::nullopt;
}

// Copies `from` to memory that is all zeros, and writes only the words that are not zero, so that pages of zeros take
// no memory. The sanitizers would object to reading between variables, and beside other threads.
[[gnu::no_sanitize_address, gnu::no_sanitize_thread]] void copy_pages(std::byte* zeros, ByteView from) {
  const auto* words = reinterpret_cast<const volatile uint64_t*>(from.data());
  for (size_t index = 0, count = from.size() / 8; index < count; ++index)
    if (const uint64_t word = words[index]) reinterpret_cast<uint64_t*>(zeros)[index] = word;
}

// The same for anonymous memory. A page that is neither present nor swapped out has never been written, and is skipped,
// so an array of many GiB costs no time. If the kernel does not say which those are, every page is read.
void copy_anonymous_pages(std::byte* zeros, ByteView from) {
  constexpr uint64_t kPresentOrSwapped = uint64_t{3} << 62;
  const size_t page = getpagesize();
  const Fd pagemap(open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  std::array<uint64_t, 512> entries{};
  for (size_t at = 0; at < from.size();) {
    const size_t count = std::min(entries.size(), (from.size() - at) / page);
    const auto position = static_cast<off_t>(reinterpret_cast<uintptr_t>(&from[at]) / page * sizeof(uint64_t));
    if (std::cmp_not_equal(pread(pagemap.get(), entries.data(), count * sizeof(uint64_t), position),
                           count * sizeof(uint64_t)))
      entries.fill(kPresentOrSwapped);
    for (size_t index = 0; index < count; ++index, at += page)
      if (entries[index] & kPresentOrSwapped) copy_pages(zeros + at, from.subspan(at, page));
  }
}

[[gnu::no_sanitize_address]] bool put_in_place(void* fresh, ByteSpan pages) {
  return syscall(SYS_mremap, fresh, pages.size(), pages.size(), MREMAP_MAYMOVE | MREMAP_FIXED, pages.data()) != -1;
}

// Writes a word back unchanged, which makes a private mapping take its own copy of that page.
[[gnu::no_sanitize_address, gnu::no_sanitize_thread]] void copy_on_write(std::byte* page) {
  auto* word = reinterpret_cast<volatile uint64_t*>(page);
  for (uint64_t seen = *word; !__sync_bool_compare_and_swap(word, seen, seen);) seen = *word;
}

// The child's copy is followed by a byte for each page, which holds that page's protection.
size_t bytes_for_child() { return moved.pages.size() + moved.pages.size() / getpagesize(); }

uint8_t* protections_for_child() { return static_cast<uint8_t*>(copy_for_child) + moved.pages.size(); }

// `line` is the start of one from /proc/self/maps, as in "7f10-7f20 rw-s".
void note_protection(const char* line) {
  char* rest = nullptr;
  const auto first = reinterpret_cast<uintptr_t>(moved.pages.data());
  const uintptr_t begin = std::max<uintptr_t>(std::strtoull(line, &rest, 16), first);
  const uintptr_t end = std::min<uintptr_t>(std::strtoull(rest + 1, &rest, 16), first + moved.pages.size());
  const int protection =
      (rest[1] == 'r' ? PROT_READ : 0) | (rest[2] == 'w' ? PROT_WRITE : 0) | (rest[3] == 'x' ? PROT_EXEC : 0);
  if (begin < end)
    std::fill_n(protections_for_child() + (begin - first) / getpagesize(), (end - begin) / getpagesize(), protection);
}

// The program may have protected some pages since they were moved. Another library's fork handler may be holding the
// allocator's lock, so this allocates nothing.
void read_protections() {
  std::fill_n(protections_for_child(), moved.pages.size() / getpagesize(), PROT_READ | PROT_WRITE);
  const Fd maps(open("/proc/self/maps", O_RDONLY | O_CLOEXEC));
  std::array<char, 1024> text{};
  std::array<char, 48> line{};
  size_t length = 0;
  for (ssize_t count = 0; (count = read(maps.get(), text.data(), text.size())) > 0;) {
    for (const char letter : std::span(text).first(count)) {
      if (length + 1 < line.size()) line[length++] = letter;
      if (letter != '\n') continue;
      note_protection(line.data());
      length = 0;
    }
  }
}

// Gives each page that the program has protected that protection, and `added` besides.
void protect_unusual_pages(int added) {
  const size_t page = getpagesize();
  for (size_t index = 0; index < moved.pages.size() / page; ++index)
    if (const int protection = protections_for_child()[index]; protection != (PROT_READ | PROT_WRITE))
      mprotect(&moved.pages[index * page], page, protection | added);
}

// Signals are blocked until the fork is over, or a handler could run in the child before it had its variables.
void before_fork() {
  if (moved.pages.empty()) return;
  signals_before_fork = block_signals();
  copy_for_child =
      mmap(nullptr, bytes_for_child(), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (copy_for_child == MAP_FAILED) return;
  read_protections();
  protect_unusual_pages(PROT_READ);
  const auto copy = [](size_t offset, size_t bytes) {
    copy_pages(static_cast<std::byte*>(copy_for_child) + offset, moved.pages.subspan(offset, bytes));
  };
  // Reading a hole of a shared file would allocate it. But the program may have closed the descriptor.
  if (!made_private && inode_of(moved.file) == moved.inode)
    for_each_extent(moved.file, moved.offset, moved.pages.size(), copy);
  else
    copy(0, moved.pages.size());
  protect_unusual_pages(PROT_NONE);
}

void after_fork_in_parent() {
  if (moved.pages.empty()) return;
  if (copy_for_child != MAP_FAILED) munmap(copy_for_child, bytes_for_child());
  restore_signals(signals_before_fork);
}

// The address sanitizer's checks read one of the program's variables, so none may run before the copy is in place.
[[gnu::no_sanitize_address]] void after_fork_in_child() {
  if (moved.pages.empty()) return;
  if (!put_in_place(copy_for_child, moved.pages)) {
    constexpr std::string_view kReason =
        "halyard: a child of fork ends, since there was no address space for its copy of the static variables; raise "
        "ulimit -v, or set HALYARD_SHARE_VARIABLES=off\n";
    syscall(SYS_write, STDERR_FILENO, kReason.data(), kReason.size());
    syscall(SYS_exit_group, EXIT_FAILURE);
  }
  protect_unusual_pages(PROT_NONE);
  munmap(protections_for_child(), bytes_for_child() - moved.pages.size());
  if (inode_of(moved.file) == moved.inode) close(moved.file);
  moved = {};
  made_private = false;
  restore_signals(signals_before_fork);
}

// Handlers that are registered first run nearest to the fork, on both sides of it. The loader starts this library
// before any other, so every other handler sees the variables in place.
#if __GLIBC_PREREQ(2, 34) || defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
[[gnu::constructor]] void handle_forks() { pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child); }
#else
// Only one library can be started first, and an older glibc's libpthread needs that place. But the loader resolves an
// indirect function as it relocates, which is before it starts any library.
void do_nothing() {}
extern "C" [[gnu::used]] auto* halyard_handle_forks() {
  pthread_atfork(before_fork, after_fork_in_parent, after_fork_in_child);
  return &do_nothing;
}
[[gnu::ifunc("halyard_handle_forks")]] void resolved_early();
[[gnu::constructor]] void keep_the_relocation() { resolved_early(); }
#endif

}  // namespace

ByteSpan SharedData::pages_around(ByteSpan memory) {
  if (memory.empty()) return {};
  const size_t before = reinterpret_cast<uintptr_t>(memory.data()) % getpagesize();
  return {memory.data() - before, round_up(before + memory.size(), getpagesize())};
}

SharedData::SharedData(ByteSpan memory, const Fd& file, size_t offset) : offset_(offset) {
  const ByteSpan pages = pages_around(memory);
  if (pages.empty() || !is_the_only_thread() || !moved.pages.empty()) return;
  const std::optional<size_t> backed = file_backed_bytes(pages);
  if (!backed) return;
  auto* fresh = static_cast<std::byte*>(
      mmap(nullptr, pages.size(), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), static_cast<off_t>(offset)));
  if (fresh == MAP_FAILED || madvise(fresh, pages.size(), MADV_DONTFORK) != 0) fail_errno("map shared memory");

  const SignalsBlocked blocked;  // a handler's writes during the move would be lost too
  copy_pages(fresh, pages.first(*backed));
  copy_anonymous_pages(fresh + *backed, pages.subspan(*backed));
  if (!put_in_place(fresh, pages)) fail_errno("move the program's variables to shared memory");
  pages_ = pages;
  moved = {pages, fcntl(file.get(), F_DUPFD_CLOEXEC, 0), inode_of(file.get()), offset};
}

// Copying and then swapping, as for the heap, would lose what the program's threads wrote in between. Mapping the same
// file privately is atomic.
void SharedData::make_private(const Fd& file, bool skip_holes) const {
  if (pages_.empty()) return;
  made_private = true;
  if (syscall(SYS_mmap, pages_.data(), pages_.size(), long{PROT_READ | PROT_WRITE},
              long{MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE}, long{file.get()}, offset_) == -1)
    fail_errno("take the program's variables out of shared memory");
  const auto copy = [&](size_t offset, size_t bytes) {
    for (size_t at = offset; at < offset + bytes; at += getpagesize()) copy_on_write(&pages_[at]);
  };
  skip_holes ? for_each_extent(file.get(), offset_, pages_.size(), copy) : copy(0, pages_.size());
}

[[gnu::no_sanitize_thread]] void SharedData::fill_holes(ByteView memory) {
  const auto* bytes = reinterpret_cast<const volatile char*>(memory.data());
  for (size_t at = 0; at < memory.size(); at += kSmallestPageBytes) static_cast<void>(bytes[at]);
  if (!memory.empty()) static_cast<void>(bytes[memory.size() - 1]);
}

}  // namespace halyard
