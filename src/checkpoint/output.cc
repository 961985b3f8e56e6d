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
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/function_ref.h"
#include "base/proc.h"
#include "base/program_threads.h"
#include "base/threads.h"
#include "checkpoint/cxx_streams.h"
#include "checkpoint/descriptor_facts.h"
#include "checkpoint/file_buffers.h"
#include "checkpoint/gfortran_units.h"
#include "checkpoint/loaded_code.h"
#include "checkpoint/other_writers.h"
#include "checkpoint/store_call.h"
#include "checkpoint/thresholds.h"

// glibc exports the list of its streams, but no header declares it any more.
extern "C" {
void lock_stream_list() __asm__("_IO_list_lock");
void unlock_stream_list() __asm__("_IO_list_unlock");
FILE* first_stream() __asm__("_IO_iter_begin");
FILE* stream_after(FILE*) __asm__("_IO_iter_next");
}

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
  return stat_any_descriptor(descriptor, &facts) == 0 && S_ISREG(facts.st_mode) && facts.st_nlink > 0 &&
         (fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
}

// The descriptors of a file, or of a pipe, all give the same.
std::pair<dev_t, ino_t> file_behind(int descriptor) {
  struct stat facts {};
  stat_any_descriptor(descriptor, &facts);
  return {facts.st_dev, facts.st_ino};
}

std::filesystem::path target_of(const std::string& link) {
  std::error_code closed;
  return std::filesystem::read_symlink(link, closed);
}

// Empty for a pipe that has none.
std::filesystem::path name_of_pipe(int descriptor) {
  const std::filesystem::path name = target_of(fmt::format("/proc/thread-self/fd/{}", descriptor));
  return name.is_absolute() ? name : "";
}

bool is_ancestor(pid_t process) {
  pid_t each = getppid();
  while (each != 0 && each != process) each = kernel_status_of(each).value_or(KernelStatus()).parent;
  return each != 0;
}

// The mode of a descriptor's link in /proc says what it is open for. A shell above this process may hold an end only
// to keep the pipe open.
bool is_read_by_another_process(const std::filesystem::path& pipe) {
  bool has_reader = false, has_writer = false, is_kept_open = false;
  for (const pid_t process : numbers_in_folder("/proc")) {
    const std::string folder = fmt::format("/proc/{}/fd/", process);
    for (const int descriptor : numbers_in_folder(folder.c_str())) {
      const std::string link = folder + std::to_string(descriptor);
      struct stat facts {};
      if (target_of(link) != pipe || lstat(link.c_str(), &facts) != 0) continue;
      const bool writes = (facts.st_mode & S_IWUSR) != 0;
      if (process == getpid() && !writes) return false;  // it is this program's input
      if (process == getpid() || (descriptor == STDIN_FILENO && is_ancestor(process))) continue;
      (writes ? has_writer : has_reader) = true;
      is_kept_open |= !writes && is_ancestor(process);
    }
  }
  return has_reader && !(has_writer && is_kept_open);
}

// Fortran opens for both directions unless it is told which, and a flush of a unit that reads a pipe would drop what
// it has read ahead. So the other end must show that this one writes.
bool is_written_pipe(int descriptor) {
  struct stat facts {};
  if (descriptor <= STDERR_FILENO || stat_any_descriptor(descriptor, &facts) != 0 || !S_ISFIFO(facts.st_mode))
    return false;
  const int access = fcntl(descriptor, F_GETFL) & O_ACCMODE;
  if (access != O_RDWR) return access == O_WRONLY;
  if (file_behind(descriptor) == file_behind(STDOUT_FILENO)) return true;
  const std::filesystem::path name = name_of_pipe(descriptor);
  return !name.empty() && is_read_by_another_process(name);
}

using StreamHold = std::unique_ptr<FILE, void (*)(FILE*)>;

void flush_held_stream(FILE* stream, int& error) {
  if (const int failure = fflush_unlocked(stream) == 0 ? 0 : errno;
      failure != 0 && is_written_file(fileno_unlocked(stream)))
    error = failure;
}

// dprintf lists a stream that has no lock at all, for as long as it runs.
__attribute__((no_sanitize("thread"))) bool holds_output(FILE* stream) {
  return stream->_lock && __fpending(stream) != 0;
}

// Returns false if another thread holds a chosen stream that has output in its buffer.
bool flush_free_streams(FunctionRef<bool(FILE*)> is_chosen, int& error) {
  bool is_all = true;
  lock_stream_list();
  for (FILE* stream = first_stream(); stream; stream = stream_after(stream)) {
    if (!holds_output(stream) || !is_chosen(stream)) continue;
    if (ftrylockfile(stream) != 0) {
      is_all = false;
      continue;
    }
    flush_held_stream(stream, error);
    funlockfile(stream);
  }
  unlock_stream_list();
  return is_all;
}

int flush_chosen_streams(FunctionRef<bool(FILE*)> is_chosen) {
  int error = 0;
  for (const Time deadline = now() + kFlushTimeout; !flush_free_streams(is_chosen, error) && now() < deadline;)
    std::this_thread::sleep_for(kHeldStreamCheckPeriod);
  return error;
}

// For a program that goes on. A stream that a thread could write without taking its lock waits until all rest.
int flush_c_streams_harmlessly() {
  const bool can_bypass = can_bypass_stream_locks();
  bool is_any_left = false;
  const int error = flush_chosen_streams([&](FILE* stream) {
    const bool is_guarded = !can_bypass && __fsetlocking(stream, FSETLOCKING_QUERY) == FSETLOCKING_INTERNAL;
    is_any_left |= !is_guarded;
    return is_guarded;
  });
  return std::max(error, is_any_left && do_other_threads_come_to_rest() ? flush_c_streams() : 0);
}

// A C++ stream's FILE never gets a buffer.
__attribute__((no_sanitize("thread"))) std::vector<FILE*> files_of_cxx_streams() {
  lock_stream_list();
  const StreamHold list(stdin, [](FILE*) { unlock_stream_list(); });
  std::vector<FILE*> files;
  for (FILE* stream = first_stream(); stream; stream = stream_after(stream))
    if (const int descriptor = stream->_fileno; descriptor > STDERR_FILENO && __fbufsize(stream) == 0 &&
                                                (is_written_file(descriptor) || is_written_pipe(descriptor)))
      files.push_back(stream);
  return files;
}

int flush_cxx_files() {
  if (files_of_cxx_streams().empty() || !do_other_threads_come_to_rest()) return 0;
  return flush_buffers_over(files_of_cxx_streams());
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

int flush_on_own_thread(UnitFlusher* flush, int descriptor, bool do_others_rest) {
  std::unique_lock lock(flushers_mutex);
  if (const auto held = held_flushes().find(descriptor); held != held_flushes().end()) {
    if (!held->second->done.wait_for(Duration::zero()) && waits_for_a_lock(held->second->thread)) return 0;
    held_flushes().erase(held);
  }
  lock.unlock();
  const auto state = std::make_shared<Flush>();
  Thread thread = start_thread("halyard-flush", [=] {
    state->thread = gettid();
    state->error = flush(descriptor, do_others_rest);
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

}  // namespace

int flush_unless_held(UnitFlusher* flush, int descriptor) {
  const int error = flush_on_own_thread(flush, descriptor, false);
  if (error != EBUSY) return error;
  return do_other_threads_come_to_rest() ? flush_on_own_thread(flush, descriptor, true) : 0;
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
  return flush_chosen_streams([](FILE*) { return true; });
}

int flush_output() {
  note_flush(flush_c_streams_harmlessly());
  note_flush(flush_cxx_streams());
  note_flush(flush_cxx_files());
  std::unique_lock lock(flushers_mutex);
  const std::vector<FileFlusher*> flushers = file_flushers();
  lock.unlock();
  const bool has_units = has_gfortran_runtime();
  if (flushers.empty() && !has_units) return untold_flush_error;
  std::vector<int> descriptors;
  const std::vector<int> all = open_descriptors();
  std::map<std::pair<dev_t, ino_t>, int> times_open;
  for (const int descriptor : all) ++times_open[file_behind(descriptor)];
  for (const int descriptor : all) {
    const bool is_file = is_written_file(descriptor);
    const bool is_pipe = !is_file && is_written_pipe(descriptor);
    if (is_file || (is_pipe && !name_of_pipe(descriptor).empty())) descriptors.push_back(descriptor);
    if (!has_units || !(is_file || is_pipe || descriptor == STDOUT_FILENO)) continue;
    const bool is_shared = descriptor > STDERR_FILENO && times_open[file_behind(descriptor)] > 1;
    note_flush(flush_unless_held(is_shared ? flush_gfortran_unit_of_shared_file : flush_gfortran_unit, descriptor));
  }
  for (FileFlusher* flusher : flushers) note_flush(flusher(descriptors.data(), descriptors.size()));
  return untold_flush_error;
}

void await_delivery_of_output(const Session& session, bool has_directory) {
  const LauncherPage* page = session.launch().page;
  // Another launcher may have given the rank a file.
  if (!page && has_directory && is_written_file(STDOUT_FILENO)) fdatasync(STDOUT_FILENO);
  if (!page || (page->holds_output == 0 && !has_directory)) return;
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
