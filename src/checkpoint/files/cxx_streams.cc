#include "checkpoint/files/cxx_streams.h"

#include <dlfcn.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "checkpoint/files/flush.h"

#ifdef _LIBCPP_VERSION
#include <iostream>
#else
// <iostream> would construct these as the library is loaded, which is before the C library has started.
extern std::ostream standard_output __asm__("_ZSt4cout");
extern std::ostream standard_log __asm__("_ZSt4clog");
extern std::wostream wide_standard_output __asm__("_ZSt5wcout");
extern std::wostream wide_standard_log __asm__("_ZSt5wclog");
#endif

namespace halyard::checkpoint {
namespace {

template <typename Letter>
struct PutArea : std::basic_streambuf<Letter> {
  static bool exists_in(const std::basic_streambuf<Letter>* buffer) { return (buffer->*&PutArea::pbase)(); }
  static ptrdiff_t letters_in(const std::basic_streambuf<Letter>* buffer) {
    return buffer ? (buffer->*&PutArea::pptr)() - (buffer->*&PutArea::pbase)() : 0;
  }
};

#ifdef _LIBCPP_VERSION
// LLVM's standard streams write through C's, so only a buffer that the program has put in their place holds output.
template <typename Letter>
bool flush_cxx_stream(std::basic_ostream<Letter>& stream) {
  if (!stream.rdbuf() || std::strstr(typeid(*stream.rdbuf()).name(), "__stdoutbuf")) return true;
  if (!is_only_thread())
    return PutArea<Letter>::exists_in(stream.rdbuf()) && !PutArea<Letter>::letters_in(stream.rdbuf());
  errno = EIO;
  if (stream.rdbuf()->pubsync() != 0 && errno != EPIPE) note_failed_flush(errno);
  return true;
}

}  // namespace

// A program that was built with GCC has streams that this build cannot reach.
bool flush_cxx_streams() {
  flush_cxx_stream(std::clog), flush_cxx_stream(std::wclog);
  return std::min({flush_cxx_stream(std::cout), flush_cxx_stream(std::wcout), !dlsym(RTLD_DEFAULT, "_ZSt4cout")});
}
#else
struct StreamFlags : std::ios_base {
  // Unlike setf, it cannot undo what another thread is setting, such as std::hex. It publishes nothing.
  static void add_unitbuf(std::ios_base& stream) {
    static_assert(sizeof(fmtflags) == sizeof(int));
    __atomic_fetch_or(reinterpret_cast<int*>(&(stream.*&StreamFlags::_M_flags)), unitbuf, __ATOMIC_RELAXED);
  }
};

const void* class_of(const void* buffer) {
  const void* table = nullptr;
  std::memcpy(static_cast<void*>(&table), buffer, sizeof table);
  return table;
}

// A class of the program's, such as a tee, may hold its output anywhere. The linker may copy filebuf's table into it.
template <typename Letter>
bool is_of_the_cxx_library(const void* table) {
  const std::basic_filebuf<Letter> plain;
  Dl_info home{};
  return table == class_of(&plain) || (dladdr(table, &home) != 0 && std::strstr(home.dli_fname, "libstdc++"));
}

// Beside threads that run, a stream is made to flush itself from now on. That would break up a logger's lines.
template <typename Letter>
bool flush_cxx_stream(std::basic_ostream<Letter>& stream) {
  const std::basic_streambuf<Letter>* const buffer = stream.rdbuf();
  if (!buffer) return true;
  const bool is_empty = PutArea<Letter>::letters_in(buffer) == 0;
  if (is_empty && PutArea<Letter>::exists_in(buffer)) return true;
  const bool is_plain = is_of_the_cxx_library<Letter>(class_of(buffer));
  if (is_empty && is_plain) return true;
  if (!is_only_thread()) {
    if (is_plain) StreamFlags::add_unitbuf(stream);
    return false;
  }
  errno = EIO;
  if (stream.rdbuf()->pubsync() != 0 && errno != EPIPE) note_failed_flush(errno);
  return true;
}

}  // namespace

bool flush_cxx_streams() {
  [[maybe_unused]] static const std::ios_base::Init standard_streams;
  flush_cxx_stream(standard_log), flush_cxx_stream(wide_standard_log);
  return std::min(flush_cxx_stream(standard_output), flush_cxx_stream(wide_standard_output));
}
#endif

}  // namespace halyard::checkpoint
