#include "halyard/file.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cerrno>

#include "api/binding_calls.h"
#include "api/boundary.h"
#include "api/process.h"
#include "checkpoint/files/open_watch.h"
#include "checkpoint/files/output_files.h"

using namespace halyard;
using checkpoint::OutputFiles;

namespace {

[[gnu::constructor]] void watch_from_the_start() {
  const int before = errno;
  checkpoint::watch_opens();
  errno = before;
}

std::string checked_path(const char* path) {
  if (required(path, "path") == 0) fail(HALYARD_INVALID_ARGUMENT, "the path must not be empty");
  return path;
}

std::function<int()> bound_flush(halyard_flush_function flush, void* argument) {
  return flush ? std::function<int()>([=] { return flush(argument); }) : nullptr;
}

// An empty regular file, which only keeps the number until that leads to the real one.
Fd new_descriptor() { return Fd::checked(memfd_create("halyard-file", MFD_CLOEXEC), "open a file"); }

// A program may close its files after halyard_finalize.
void release_descriptor(int descriptor, int error) {
  Process* const running = running_process.load();
  if (error != 0) OutputFiles::of_process().declared().note_failed_write(descriptor, error);
  OutputFiles::of_process().close(running ? &running->agent() : nullptr, descriptor);
}

// Only a stream with functions of its own tells when it is closed.
struct StreamCookie {
  Fd descriptor = new_descriptor();
  int error = 0;  // of a write, whose bytes C has dropped

  static int number(void* cookie) { return static_cast<StreamCookie*>(cookie)->descriptor.get(); }
  static ssize_t write_all(void* cookie, const char* bytes, size_t count) {
    size_t done = 0;
    for (ssize_t each = 0; done < count; done += each)
      if ((each = TEMP_FAILURE_RETRY(write(number(cookie), bytes + done, count - done))) <= 0) break;
    if (done < count) static_cast<StreamCookie*>(cookie)->error = errno;
    return static_cast<ssize_t>(done);
  }
  static int tell(void* cookie, off64_t* offset, int from) {
    if (*offset != 0 || from == SEEK_SET) return errno = ESPIPE, -1;
    return (*offset = lseek(number(cookie), 0, SEEK_CUR)) < 0 ? -1 : 0;
  }
  static int close(void* cookie) {
    const std::unique_ptr<StreamCookie> owned(static_cast<StreamCookie*>(cookie));
    return guarded([&] { release_descriptor(number(cookie), owned->error); }) == HALYARD_OK ? 0 : (errno = EIO, EOF);
  }
};

// The library remembers the error, until the file has gone back.
int flush_stream(FILE* stream, StreamCookie* cookie) {
  flockfile(stream);
  std::fflush(stream);
  const int error = std::exchange(cookie->error, 0);
  funlockfile(stream);
  return error;
}

}  // namespace

halyard_status halyard_file_open(const char* path, FILE** stream) {
  return guarded([&] {
    Agent& agent = process().agent();
    FILE*& result = required(stream, "stream") = nullptr;
    auto cookie = std::make_unique<StreamCookie>();
    std::unique_ptr<FILE, int (*)(FILE*)> opened(
        fopencookie(cookie.get(), "w", {nullptr, StreamCookie::write_all, StreamCookie::tell, StreamCookie::close}),
        std::fclose);
    if (!opened) fail_errno("open a stream");
    StreamCookie* const owned = cookie.release();
    OutputFiles::of_process().open(agent, checked_path(path), owned->descriptor.get(),
                                   {std::bind_front(flush_stream, opened.get(), owned)});
    result = opened.release();
  });
}

halyard_status halyard_file_open_descriptor(const char* path, halyard_flush_function flush, void* argument,
                                            int* descriptor) {
  return guarded([&] {
    Agent& agent = process().agent();
    int& result = required(descriptor, "descriptor") = -1;
    Fd opened = new_descriptor();
    OutputFiles::of_process().open(agent, checked_path(path), opened.get(), {bound_flush(flush, argument)});
    result = opened.get();
    opened.release();
  });
}

halyard_status halyard_private_file_adopt(const char* path, int descriptor, halyard_flush_function flush,
                                          void (*seek)(void*, uint64_t), void* argument) {
  return guarded([&] {
    OutputFiles::of_process().open(process().agent(), checked_path(path), descriptor,
                                   {bound_flush(flush, argument), std::bind_front(seek, argument)});
  });
}

halyard_status halyard_private_file_close(int descriptor, int error) {
  return guarded([&] { release_descriptor(descriptor, error); });
}

halyard_status halyard_private_file_release(int descriptor) { return halyard_private_file_close(descriptor, 0); }

void halyard_private_file_note_buffer(int descriptor) { OutputFiles::of_process().declared().note_buffer(descriptor); }

halyard_status halyard_file_close_descriptor(int descriptor) {
  const Fd closed(descriptor);
  return halyard_private_file_release(descriptor);
}

halyard_status halyard_file_add(const char* path, halyard_flush_function flush, void* argument) {
  return guarded(
      [&] { OutputFiles::of_process().add(process().agent(), checked_path(path), bound_flush(flush, argument)); });
}

halyard_status halyard_file_remove(const char* path) {
  return guarded([&] { OutputFiles::of_process().remove(checked_path(path)); });
}

halyard_status halyard_file_ignore(const char* pattern) {
  return guarded([&] { OutputFiles::of_process().ignore(checked_path(pattern)); });
}
