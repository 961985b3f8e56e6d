#include "checkpoint/cxx_streams.h"

#include <dlfcn.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <optional>
#include <ostream>
#include <thread>
#include <utility>

#include "checkpoint/other_writers.h"
#include "checkpoint/thresholds.h"

// <iostream> would construct these as the library is loaded, which is before the C library has started.
extern std::ostream standard_output __asm__("_ZSt4cout");
extern std::ostream standard_log __asm__("_ZSt4clog");
extern std::wostream wide_standard_output __asm__("_ZSt5wcout");
extern std::wostream wide_standard_log __asm__("_ZSt5wclog");

namespace halyard::checkpoint {
namespace {

template <typename Letter>
struct PutArea : std::basic_streambuf<Letter> {
  static bool exists_in(const std::basic_streambuf<Letter>* buffer) { return (buffer->*&PutArea::pbase)(); }
  static ptrdiff_t letters_in(const std::basic_streambuf<Letter>* buffer) {
    return buffer ? (buffer->*&PutArea::pptr)() - (buffer->*&PutArea::pbase)() : 0;
  }
};

// Beside threads that run, the stream is made to flush itself from now on, and a writer gets the time to do so. What
// goes straight to the buffer escapes that, so a buffer that nobody touches meanwhile is the caller's to flush.
template <auto& stream, typename Letter>
bool is_left_to_the_caller() {
  static std::atomic<Duration> silence_needed = kFlushTimeout;
  const auto letters = [] { return PutArea<Letter>::letters_in(stream.rdbuf()); };
  ptrdiff_t held = letters();
  if (held == 0) return false;
  if (do_other_threads_rest()) return true;
  if (!(stream.flags() & std::ios_base::unitbuf)) stream.setf(std::ios_base::unitbuf);
  const Duration silence = silence_needed.exchange(kFlushTimeout);
  std::optional<PossibleWriters> writers;
  bool is_in_use = false;
  for (const Time start = now(); now() - start < (is_in_use ? kFlushTimeout : silence + kFlushTimeout);) {
    std::this_thread::sleep_for(kHeldStreamCheckPeriod);
    if (!writers && now() - start >= silence) writers.emplace();
    const bool is_free = !is_in_use && writers && writers->are_ruled_out();
    const ptrdiff_t before = std::exchange(held, letters());
    if (held < before) return false;
    if (held > before) is_in_use = true;
    if (is_free && !is_in_use) {
      silence_needed = kSilenceOfOwnStream;
      return true;
    }
  }
  return false;
}

// A class of the program's, such as a tee, may hold its output anywhere.
bool is_of_the_cxx_library(const void* buffer) {
  Dl_info home{};
  return dladdr(*static_cast<void* const*>(buffer), &home) != 0 && std::strstr(home.dli_fname, "libstdc++");
}

template <auto& stream, typename Letter>
int flush_cxx_stream() {
  if (!stream.rdbuf()) return 0;
  if (PutArea<Letter>::letters_in(stream.rdbuf()) != 0) {
    if (!is_left_to_the_caller<stream, Letter>()) return 0;
  } else if (PutArea<Letter>::exists_in(stream.rdbuf()) || is_of_the_cxx_library(stream.rdbuf()) ||
             !do_other_threads_come_to_rest()) {
    return 0;
  }
  errno = EIO;
  return stream.rdbuf()->pubsync() == 0 || errno == EPIPE ? 0 : errno;
}

}  // namespace

int flush_cxx_streams() {
  [[maybe_unused]] static const std::ios_base::Init standard_streams;
  return std::max({flush_cxx_stream<standard_output, char>(), flush_cxx_stream<standard_log, char>(),
                   flush_cxx_stream<wide_standard_output, wchar_t>(), flush_cxx_stream<wide_standard_log, wchar_t>()});
}

}  // namespace halyard::checkpoint
