#include "checkpoint/file_buffers.h"

#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>
#include <map>
#include <mutex>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "checkpoint/descriptor_facts.h"

namespace halyard::checkpoint {
namespace {

constexpr size_t kMostSearchedOfAMapping = 64 * kMiB;
constexpr size_t kMostSearchedElsewhere = 256 * kMiB;
constexpr size_t kWordsSearchedAtOnce = 8192;

// An open std::filebuf is known by its first word, which gives its class, and by its FILE. Closing it, or moving from
// it, clears the latter.
struct FileBufferShape : std::filebuf {
  static uintptr_t first_word() {
    const std::filebuf plain;
    uintptr_t word = 0;
    std::memcpy(&word, static_cast<const void*>(&plain), sizeof word);
    return word;
  }
  size_t offset_of_file() const { return reinterpret_cast<uintptr_t>(&_M_file) - reinterpret_cast<uintptr_t>(this); }
};

// Through the kernel, since the memory may have been freed, or never been given a value. Returns the words that it got.
std::span<uintptr_t> read_own_words(uintptr_t address, std::span<uintptr_t> words) {
  const iovec to{words.data(), words.size_bytes()};
  const iovec from{reinterpret_cast<void*>(address), words.size_bytes()};  // NOLINT(performance-no-int-to-ptr)
  return words.first(std::max<ssize_t>(process_vm_readv(gettid(), &to, 1, &from, 1, 0), 0) / sizeof(uintptr_t));
}

bool is_buffer_over(uintptr_t address, uintptr_t file) {
  const auto holds = [](uintptr_t place, uintptr_t value) {
    uintptr_t word = 0;
    read_own_words(place, {&word, 1});
    return word == value;
  };
  static const uintptr_t kFirstWord = FileBufferShape::first_word();
  static const size_t kOffset = FileBufferShape().offset_of_file();
  return holds(address, kFirstWord) && holds(address + kOffset, file);
}

// OpenSHMEM moves them into shared memory.
bool is_among_static_variables(uintptr_t address) {
  Dl_info home{};
  return dladdr(reinterpret_cast<void*>(address), &home) != 0;  // NOLINT(performance-no-int-to-ptr)
}

// First the caller's stack, the static variables and the first thread's heap. Then the rest, from the smallest up,
// and last what remains of that heap.
std::vector<std::pair<uintptr_t, uintptr_t>> homes_of_small_objects() {
  const auto frame = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  std::vector<std::pair<uintptr_t, uintptr_t>> likely, others, rest_of_heap;
  uintptr_t end_of_data = 0;
  std::ifstream maps("/proc/thread-self/maps");
  for (std::string line; std::getline(maps, line);) {
    char* rest = nullptr;
    uintptr_t begin = std::strtoull(line.c_str(), &rest, 16);
    const uintptr_t end = std::strtoull(rest + 1, &rest, 16);
    if (rest[2] != 'w' || (rest[4] != 'p' && !is_among_static_variables(begin))) continue;
    const bool is_own_stack = begin <= frame && frame < end, is_data = line.find('/') != line.npos;
    if (is_own_stack) begin = frame;
    (is_own_stack || is_data || begin == end_of_data || line.ends_with("[heap]") ? likely : others)
        .emplace_back(begin, std::min(end, begin + kMostSearchedOfAMapping));
    if (line.ends_with("[heap]") && end - begin > kMostSearchedOfAMapping)
      rest_of_heap.emplace_back(begin + kMostSearchedOfAMapping, end);
    if (is_data) end_of_data = end;
  }
  const auto size_of = [](const auto& range) { return range.second - range.first; };
  std::ranges::sort(likely, {}, size_of);
  std::ranges::sort(others, {}, size_of);
  size_t total = 0;
  for (const auto& range : others) {
    total += size_of(range);
    if (total <= kMostSearchedElsewhere) likely.push_back(range);
  }
  likely.insert(likely.end(), rest_of_heap.begin(), rest_of_heap.end());
  return likely;
}

// Fills in those that are wanted, by their FILE. No copy of a buffer may outlast its turn, or it would be found too.
void search_for_buffers(std::map<uintptr_t, uintptr_t*> wanted) {
  if (wanted.empty()) return;
  const size_t offset = FileBufferShape().offset_of_file();
  std::vector<uintptr_t> room(kWordsSearchedAtOnce);
  for (const auto& [begin, end] : homes_of_small_objects())
    for (uintptr_t at = begin; at < end && !wanted.empty(); at += kWordsSearchedAtOnce * sizeof at) {
      const auto words = read_own_words(at, std::span(room).first(std::min(room.size(), (end - at) / sizeof at)));
      for (size_t index = 0; index < words.size(); ++index) {
        const uintptr_t word = std::exchange(words[index], 0), buffer = at + index * sizeof at - offset;
        if (wanted.contains(word) && is_buffer_over(buffer, word)) *wanted.extract(word).mapped() = buffer;
      }
    }
}

}  // namespace

int flush_buffers_over(std::span<FILE* const> files) {
  // A C stream that is yet to be used looks the same, and is searched for only once. An exit handler may save.
  using Found = std::map<std::pair<FILE*, ino_t>, uintptr_t>;
  static Found& found = *new Found;
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  Found buffers;
  std::map<uintptr_t, uintptr_t*> wanted;
  for (FILE* file : files) {
    struct stat facts {};
    stat_any_descriptor(fileno_unlocked(file), &facts);
    const auto word = reinterpret_cast<uintptr_t>(file);
    uintptr_t& buffer = buffers[{file, facts.st_ino}];
    if (const auto known = found.find({file, facts.st_ino});
        known != found.end() && (known->second == 0 || is_buffer_over(known->second, word)))
      buffer = known->second;
    else
      wanted[word] = &buffer;
  }
  search_for_buffers(std::move(wanted));
  found = std::move(buffers);
  int error = 0;
  for (const auto& [file, buffer] : found) {
    errno = EIO;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const bool has_failed = buffer != 0 && reinterpret_cast<std::filebuf*>(buffer)->pubsync() != 0;
    if (has_failed && errno != EPIPE) error = errno;
  }
  return error;
}

}  // namespace halyard::checkpoint
