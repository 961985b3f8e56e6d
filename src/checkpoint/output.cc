#include "checkpoint/output.h"

#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <ostream>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/proc.h"
#include "base/program_threads.h"
#include "base/threads.h"
#include "checkpoint/gfortran_units.h"
#include "checkpoint/store_call.h"
#include "checkpoint/thresholds.h"

// glibc exports the list of its streams, but no header declares it any more.
extern "C" {
void lock_stream_list() __asm__("_IO_list_lock");
void unlock_stream_list() __asm__("_IO_list_unlock");
FILE* first_stream() __asm__("_IO_iter_begin");
FILE* stream_after(FILE*) __asm__("_IO_iter_next");
}

// <iostream> would construct these as the library is loaded, which is before the C library has started.
extern std::ostream standard_output __asm__("_ZSt4cout");
extern std::ostream standard_log __asm__("_ZSt4clog");
extern std::wostream wide_standard_output __asm__("_ZSt5wcout");
extern std::wostream wide_standard_log __asm__("_ZSt5wclog");

namespace halyard::checkpoint {
namespace {

std::mutex flushers_mutex;

// It is never destroyed, since an exit handler may save.
std::vector<FileFlusher*>& file_flushers() {
  static auto* const flushers = new std::vector<FileFlusher*>;
  return *flushers;
}

// The library's memory files have no name.
bool is_written_file(int descriptor) {
  struct stat facts {};
  return fstat(descriptor, &facts) == 0 && S_ISREG(facts.st_mode) && facts.st_nlink > 0 &&
         (fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
}

// As is a Fortran unit on /dev/stdout. A flush of a unit that reads a pipe would drop what it has read ahead.
bool is_written_pipe(int descriptor) {
  struct stat facts {
  }, output{};
  return descriptor > STDERR_FILENO && fstat(descriptor, &facts) == 0 && S_ISFIFO(facts.st_mode) &&
         ((fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_WRONLY ||
          (fstat(STDOUT_FILENO, &output) == 0 && output.st_ino == facts.st_ino));
}

// Returns false if another thread holds a stream that has output in its buffer.
bool flush_free_streams(int& error) {
  bool is_all = true;
  lock_stream_list();
  for (FILE* stream = first_stream(); stream; stream = stream_after(stream)) {
    if (__fpending(stream) == 0) continue;
    if (ftrylockfile(stream) != 0) {
      is_all = false;
      continue;
    }
    if (const int failure = fflush_unlocked(stream) == 0 ? 0 : errno;
        failure != 0 && is_written_file(fileno_unlocked(stream)))
      error = failure;
    funlockfile(stream);
  }
  unlock_stream_list();
  return is_all;
}

template <typename Letter>
struct PutArea : std::basic_streambuf<Letter> {
  static bool holds_output(const std::basic_streambuf<Letter>* buffer) {
    return buffer && (buffer->*&PutArea::pptr)() != (buffer->*&PutArea::pbase)();
  }
};

// A C++ stream that has a buffer of its own has no lock, so it must not be flushed under a thread that is writing to
// it. If there are other threads, it is made to flush itself from now on, and such a thread gets the time to do so.
template <typename Letter>
int flush_cxx_stream(std::basic_ostream<Letter>& stream) {
  const auto holds_output = [&] { return PutArea<Letter>::holds_output(stream.rdbuf()); };
  if ((stream.flags() & std::ios_base::unitbuf) || !holds_output()) return 0;
  if (!has_one_program_thread()) {
    stream.setf(std::ios_base::unitbuf);
    for (const Time deadline = now() + kFlushTimeout; now() < deadline;
         std::this_thread::sleep_for(kHeldStreamCheckPeriod))
      if (!holds_output()) return 0;
  }
  errno = EIO;
  if (stream.rdbuf()->pubsync() == 0 || errno == EPIPE) return 0;
  return errno;
}

std::vector<int> open_descriptors() {
  std::vector<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/thread-self/fd", error))
    descriptors.push_back(std::stoi(entry.path().filename()));
  if (error == std::errc::too_many_files_open)  // so every number is in use
    for (int descriptor = getdtablesize(); descriptor-- > 0;) descriptors.push_back(descriptor);
  return descriptors;
}

struct Flush {
  std::atomic<pid_t> thread{0};
  std::atomic<int> error{0};
  Event done;
};

// The flushes that were left waiting for a lock, by descriptor. It is under `flushers_mutex`, and never destroyed
// either.
std::map<int, std::shared_ptr<Flush>>& held_flushes() {
  static auto* const flushes = new std::map<int, std::shared_ptr<Flush>>;
  return *flushes;
}

// At exit a runtime closes its files without taking their locks.
void finish_held_flushes() {
  const Time deadline = now() + kFlushTimeout;
  const std::lock_guard lock(flushers_mutex);
  for (const auto& [descriptor, flush] : held_flushes()) flush->done.wait_for(deadline - now());
}

// A slow disk is waited for, if the kernel tells that from a lock.
bool waits_for_a_lock(pid_t thread) {
  return thread != 0 && (switches_if_parked(thread) || read_proc_file(thread, "syscall").empty());
}

std::atomic<int> untold_flush_error = 0;

void note_flush(int error) {
  if (error != 0) untold_flush_error = error;
}

}  // namespace

int flush_unless_held(int (*flush)(int), int descriptor) {
  std::unique_lock lock(flushers_mutex);
  if (const auto held = held_flushes().find(descriptor); held != held_flushes().end()) {
    if (!held->second->done.wait_for(Duration::zero()) && waits_for_a_lock(held->second->thread)) return 0;
    held_flushes().erase(held);
  }
  lock.unlock();
  const auto state = std::make_shared<Flush>();
  std::jthread thread = start_thread("halyard-flush", [=] {
    state->thread = gettid();
    state->error = flush(descriptor);
    state->done.set();
  });
  while (!state->done.wait_for(kFlushTimeout)) {
    if (!waits_for_a_lock(state->thread)) continue;
    thread.detach();
    [[maybe_unused]] static const int once = std::atexit(finish_held_flushes);
    lock.lock();
    held_flushes()[descriptor] = state;
    return 0;
  }
  return state->error;
}

void add_file_flusher(FileFlusher* flusher) {
  const std::lock_guard lock(flushers_mutex);
  file_flushers().push_back(flusher);
}

void remove_file_flusher(FileFlusher* flusher) {
  const std::lock_guard lock(flushers_mutex);
  std::erase(file_flushers(), flusher);
}

int flush_c_streams() {
  int error = 0;
  for (const Time deadline = now() + kFlushTimeout; !flush_free_streams(error) && now() < deadline;)
    std::this_thread::sleep_for(kHeldStreamCheckPeriod);
  return error;
}

int flush_output() {
  note_flush(flush_c_streams());
  [[maybe_unused]] static const std::ios_base::Init standard_streams;
  for (std::ostream* stream : {&standard_output, &standard_log}) note_flush(flush_cxx_stream(*stream));
  for (std::wostream* stream : {&wide_standard_output, &wide_standard_log}) note_flush(flush_cxx_stream(*stream));
  std::unique_lock lock(flushers_mutex);
  const std::vector<FileFlusher*> flushers = file_flushers();
  lock.unlock();
  const bool has_units = has_gfortran_runtime();
  if (flushers.empty() && !has_units) return untold_flush_error;
  std::vector<int> descriptors;
  for (const int descriptor : open_descriptors()) {
    const bool is_file = is_written_file(descriptor);
    if (is_file) descriptors.push_back(descriptor);
    if (has_units && (is_file || descriptor == STDOUT_FILENO || is_written_pipe(descriptor)))
      note_flush(flush_unless_held(flush_gfortran_unit, descriptor));
  }
  for (FileFlusher* flusher : flushers) note_flush(flusher(descriptors.data(), descriptors.size()));
  return untold_flush_error;
}

void await_delivery_of_output(const Session& session) {
  const LauncherPage* page = session.launch().page;
  if (!page || page->holds_output == 0) return;
  const uint64_t begun = page->output_rounds_begun;
  session.agent().bootstrap().report({.kind = Report::Kind::kAwaitsOutput}, {});
  for (Duration pause = kHeldStreamCheckPeriod; page->output_rounds_done <= begun;
       pause = std::min(2 * pause, kPromptCheckPeriod)) {
    check_wait_for_launcher(session);
    std::this_thread::sleep_for(pause);
  }
}

void forget_failed_flush() { untold_flush_error = 0; }

}  // namespace halyard::checkpoint
