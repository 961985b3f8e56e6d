#include "checkpoint/output.h"

#include <fcntl.h>
#include <stdio_ext.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <mutex>
#include <thread>
#include <vector>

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

// Returns false if another thread holds a stream that has output in its buffer.
bool flush_free_streams() {
  bool is_all = true;
  lock_stream_list();
  for (FILE* stream = first_stream(); stream; stream = stream_after(stream)) {
    if (__fpending(stream) == 0) continue;
    if (ftrylockfile(stream) != 0) {
      is_all = false;
      continue;
    }
    fflush_unlocked(stream);
    funlockfile(stream);
  }
  unlock_stream_list();
  return is_all;
}

// The library's memory files have no name.
bool is_written_file(int descriptor) {
  struct stat facts {};
  return fstat(descriptor, &facts) == 0 && S_ISREG(facts.st_mode) && facts.st_nlink > 0 &&
         (fcntl(descriptor, F_GETFL) & O_ACCMODE) != O_RDONLY;
}

std::vector<int> written_files() {
  std::vector<int> descriptors;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/thread-self/fd", error))
    descriptors.push_back(std::stoi(entry.path().filename()));
  if (error == std::errc::too_many_files_open)  // so every number is in use
    for (int descriptor = getdtablesize(); descriptor-- > 0;) descriptors.push_back(descriptor);
  std::erase_if(descriptors, [](int descriptor) { return !is_written_file(descriptor); });
  return descriptors;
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
  for (const Time deadline = now() + kFlushTimeout; !flush_free_streams() && now() < deadline;)
    std::this_thread::sleep_for(kHeldStreamCheckPeriod);
}

void flush_output() {
  flush_c_streams();
  std::unique_lock lock(flushers_mutex);
  const std::vector<FileFlusher*> flushers = file_flushers();
  lock.unlock();
  if (flushers.empty()) return;
  const std::vector<int> descriptors = written_files();
  for (FileFlusher* flusher : flushers) flusher(descriptors.data(), descriptors.size());
}

}  // namespace halyard::checkpoint
