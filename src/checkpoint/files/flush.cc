#include "checkpoint/files/flush.h"

#include <dirent.h>
#include <fcntl.h>
#include <stdio_ext.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdio>
#include <filesystem>
#include <map>
#include <mutex>
#include <numeric>
#include <thread>

#include "base/error.h"
#include "base/function_ref.h"
#include "base/proc.h"
#include "base/program_threads.h"
#include "checkpoint/files/cxx_streams.h"
#include "checkpoint/files/descriptor_facts.h"
#include "checkpoint/files/loaded_code.h"
#include "checkpoint/files/unit_flush.h"
#include "checkpoint/files/watched_units.h"
#include "checkpoint/session/thresholds.h"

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

std::atomic<int> untold_flush_error = 0;

constinit std::array<std::pair<dev_t, ino_t>, kMostInheritedFiles> inherited_files{};

// An interpreter may have opened files before it loads the library, but those would not outlive an exec.
[[gnu::constructor]] void note_inherited_files() {
  const int before = errno;
  DIR* const folder = opendir("/proc/self/fd");
  for (size_t count = 0; const dirent* entry = folder && count < kMostInheritedFiles ? readdir(folder) : nullptr;) {
    int descriptor = 0;
    for (const char* digit = entry->d_name; *digit >= '0'; ++digit) descriptor = 10 * descriptor + (*digit - '0');
    struct stat facts {};
    if (entry->d_name[0] != '.' && fstat(descriptor, &facts) == 0 &&
        (S_ISREG(facts.st_mode) || S_ISFIFO(facts.st_mode)) && fcntl(descriptor, F_GETFD) == 0 &&
        (fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY)
      inherited_files[count++] = {facts.st_dev, facts.st_ino};
  }
  if (folder) closedir(folder);
  errno = before;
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
// it has read ahead. So its statements, or else the other end, must show that this one writes.
bool is_written_pipe(const Output& pipe) {
  if (pipe.descriptor <= STDERR_FILENO || !S_ISFIFO(pipe.facts.st_mode)) return false;
  if (file_behind(pipe.descriptor) == file_behind(STDOUT_FILENO)) return true;
  const std::filesystem::path name = name_of_pipe(pipe.descriptor);
  return !name.empty() && ((pipe.flags & O_ACCMODE) == O_WRONLY || is_pipe_that_a_unit_writes(pipe.descriptor) ||
                           is_read_by_another_process(name));
}

bool is_own_unnamed_pipe(const Output& pipe) {
  return pipe.descriptor > STDERR_FILENO && S_ISFIFO(pipe.facts.st_mode) && !is_inherited(pipe.facts) &&
         name_of_pipe(pipe.descriptor).empty();
}

// It may give some that are closed. With thousands, to try every number is quicker than to list them.
std::vector<int> open_descriptors() {
  const std::string status = read_proc_file(gettid(), "status");
  if (const size_t at = status.find("FDSize:"); at != status.npos)
    if (const int room = std::atoi(status.c_str() + at + 7); room >= kLeastDescriptorsTried) {
      std::vector<int> all(room);
      std::iota(all.begin(), all.end(), 0);
      return all;
    }
  std::vector<int> descriptors = numbers_in_folder("/proc/thread-self/fd");
  if (descriptors.empty() && errno == EMFILE)  // so every number is in use
    for (int descriptor = getdtablesize(); descriptor-- > 0;) descriptors.push_back(descriptor);
  std::ranges::sort(descriptors);
  return descriptors;
}

// In the order of their descriptors. Memory files have no name.
std::vector<Output> list_outputs() {
  std::vector<Output> outputs;
  std::map<std::pair<dev_t, ino_t>, int> times_open;
  for (const int descriptor : open_descriptors()) {
    Output output{descriptor};
    if (stat_any_descriptor(descriptor, &output.facts) != 0) continue;
    const bool is_named_file = output.is_file() && output.facts.st_nlink > 0;
    if (!is_named_file && !S_ISFIFO(output.facts.st_mode) && descriptor != STDOUT_FILENO) continue;
    ++times_open[{output.facts.st_dev, output.facts.st_ino}];
    output.flags = fcntl(descriptor, F_GETFL);
    if (output.flags < 0 || (output.flags & O_ACCMODE) == O_RDONLY || is_own_file(output.flags)) continue;
    const bool is_output = is_named_file || descriptor == STDOUT_FILENO || is_written_pipe(output);
    output.is_pipe_to_a_child = !is_output && is_own_unnamed_pipe(output);
    if (is_output || output.is_pipe_to_a_child) outputs.push_back(output);
  }
  for (Output& output : outputs)
    output.is_open_twice =
        output.descriptor > STDERR_FILENO && times_open[{output.facts.st_dev, output.facts.st_ino}] > 1;
  return outputs;
}

Output* output_of(std::vector<Output>& outputs, int descriptor) {
  const auto found = std::ranges::lower_bound(outputs, descriptor, {}, &Output::descriptor);
  return found != outputs.end() && found->descriptor == descriptor ? &*found : nullptr;
}

// What can be read of a stream without its lock. dprintf lists one that has no lock at all, for as long as it runs.
struct StreamLook {
  __attribute__((no_sanitize("thread"))) explicit StreamLook(FILE* stream)
      : descriptor(stream->_lock ? stream->_fileno : -1),
        holds_output(stream->_lock && __fpending(stream) != 0),
        has_buffer(__fbufsize(stream) != 0) {}

  int descriptor;
  bool holds_output, has_buffer;
};

void for_each_stream(FunctionRef<void(FILE*)> visit) {
  lock_stream_list();
  const std::unique_ptr<FILE, void (*)(FILE*)> hold(stdin, [](FILE*) { unlock_stream_list(); });
  for (FILE* stream = first_stream(); stream; stream = stream_after(stream)) visit(stream);
}

// A chosen stream that another thread holds is tried again for a while. `done` gets each with its errno, or with EBUSY.
void flush_chosen_streams(FunctionRef<bool(FILE*)> is_chosen, FunctionRef<void(FILE*, int error)> done) {
  const Time deadline = now() + kFlushTimeout;
  for (bool is_any_held = true; is_any_held;) {
    const bool is_last_try = now() >= deadline;
    is_any_held = false;
    for_each_stream([&](FILE* stream) {
      if (!StreamLook(stream).holds_output || !is_chosen(stream)) return;
      if (ftrylockfile(stream) != 0) return is_last_try ? done(stream, EBUSY) : void(is_any_held = true);
      const int error = fflush_unlocked(stream) == 0 ? 0 : errno;
      funlockfile(stream);
      done(stream, error);
    });
    if (is_any_held) std::this_thread::sleep_for(kHeldStreamCheckPeriod);
  }
}

// For a program that goes on. A stream that a thread could write without taking its lock is left to that thread.
void flush_c_streams_harmlessly(std::vector<Output>& outputs) {
  const LoadedCode code = look_at_loaded_code();
  std::optional<bool> is_alone;
  const auto note = [&](FILE* stream, Flushed flushed) {
    if (Output* output = output_of(outputs, StreamLook(stream).descriptor))
      output->flushed = std::max(output->flushed, flushed);
  };
  for_each_stream([&](FILE* stream) {
    const StreamLook look(stream);
    if (const Output* output = output_of(outputs, look.descriptor); output && output->is_pipe_to_a_child)
      return note(stream, look.has_buffer ? Flushed::kNo : Flushed::kUnknown);  // no flush reaches the child's file
    const bool may_be_cxx = code.has_cxx_files_over_streams || (code.has_cxx_files && !look.has_buffer);
    note(stream, may_be_cxx && look.descriptor > STDERR_FILENO ? Flushed::kNo : Flushed::kYes);
  });
  const auto is_safe = [&](FILE* stream) {
    if (!code.bypasses_stream_locks && __fsetlocking(stream, FSETLOCKING_QUERY) == FSETLOCKING_INTERNAL) return true;
    if (!is_alone) is_alone = is_only_thread();
    if (!*is_alone) note(stream, Flushed::kNo);
    return *is_alone;
  };
  flush_chosen_streams(is_safe, [&](FILE* stream, int error) {
    const Output* output = output_of(outputs, StreamLook(stream).descriptor);
    if (error == EBUSY) note(stream, Flushed::kNo);
    if (error != EBUSY && output && output->is_file()) note_failed_flush(error);
  });
}

void call_flushers(std::vector<Output>& outputs) {
  std::unique_lock lock(flushers_mutex);
  const std::vector<FileFlusher*> flushers = file_flushers();
  lock.unlock();
  std::vector<int> descriptors(outputs.size());
  std::ranges::transform(outputs, descriptors.begin(), &Output::descriptor);
  for (FileFlusher* flusher : flushers) {
    std::vector<uint8_t> flushed(outputs.size());
    note_failed_flush(flusher(descriptors.data(), flushed.data(), flushed.size()));
    for (size_t index = 0; index < outputs.size(); ++index)
      outputs[index].flushed = std::max(outputs[index].flushed, Flushed{flushed[index]});
  }
}

}  // namespace

void add_file_flusher(FileFlusher* flusher) {
  const std::lock_guard lock(flushers_mutex);
  file_flushers().push_back(flusher);
}

void remove_file_flusher(FileFlusher* flusher) {
  const std::lock_guard lock(flushers_mutex);
  std::erase(file_flushers(), flusher);
}

void flush_c_streams() {
  flush_chosen_streams([](FILE*) { return true; }, [](FILE*, int) {});
}

std::vector<Output> flush_output() {
  std::vector<Output> outputs = list_outputs();
  const bool is_cout_flushed = flush_cxx_streams();
  flush_c_streams_harmlessly(outputs);
  // Libraries have pipes to their helpers too. So one counts only if a C stream has written it, and its other end is
  // not here.
  std::erase_if(outputs, [](const Output& each) {
    return each.is_pipe_to_a_child && (each.flushed != Flushed::kNo || each.is_open_twice);
  });
  call_flushers(outputs);
  flush_units(outputs);
  if (Output* standard = output_of(outputs, STDOUT_FILENO); standard && !is_cout_flushed)
    standard->flushed = Flushed::kNo;
  return outputs;
}

bool is_open_here(const struct stat& facts) {
  const auto leads_there = [&](int descriptor) {
    return file_behind(descriptor) == std::pair(facts.st_dev, facts.st_ino);
  };
  return std::ranges::any_of(open_descriptors(), leads_there);
}

// All of the library's close on an exec.
std::set<std::pair<dev_t, ino_t>> files_with_bare_copies() {
  std::vector<int> copies = open_descriptors();
  std::erase_if(copies, [](int each) { return fcntl(each, F_GETFD) != 0 || !is_own_file(fcntl(each, F_GETFL)); });
  if (!copies.empty()) for_each_stream([&](FILE* stream) { std::erase(copies, StreamLook(stream).descriptor); });
  std::set<std::pair<dev_t, ino_t>> files;
  for (const int descriptor : copies) files.insert(file_behind(descriptor));
  return files;
}

bool has_open_output_file() {
  return std::ranges::any_of(list_outputs(), [](const Output& each) {
    return each.is_file() && each.facts.st_nlink > 0 && !is_inherited(each.facts);
  });
}

bool is_pipe_of_a_c_stream(const struct stat& facts) {
  bool is_found = false;
  if (S_ISFIFO(facts.st_mode))
    for_each_stream([&](FILE* stream) {
      const int descriptor = StreamLook(stream).descriptor;
      is_found |= descriptor > STDERR_FILENO && file_behind(descriptor) == std::pair(facts.st_dev, facts.st_ino);
    });
  return is_found;
}

void note_failed_flush(int error) {
  if (error != 0) untold_flush_error = error;
}

int failed_flush() { return untold_flush_error; }
void forget_failed_flush() { untold_flush_error = 0; }

bool is_inherited(const struct stat& facts) {
  return std::ranges::count(inherited_files, std::pair(facts.st_dev, facts.st_ino)) != 0;
}

// The library's own threads come and go, which spoils a count.
bool is_only_thread() {
  for (int look = 0; look < kMostCountsOfThreads; ++look, std::this_thread::yield())
    if (const auto threads = program_threads()) return threads->size() <= 1 + kSanitizerThreads;
  return false;
}

}  // namespace halyard::checkpoint
