#include "output_file.h"

#include <fcntl.h>

#include <chrono>
#include <cstring>
#include <fstream>
#include <random>
#include <thread>

#include "descriptor.h"
#include "errors.h"

namespace seismic {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kWaitForReader{30};
constexpr std::chrono::milliseconds kLookForReaderEvery{10};

constexpr size_t kBytesThatNameTheMaker = 80;

[[noreturn]] void cannot_write(const fs::path& path, int error) {
  fail("cannot write {}: {}", path.string(), std::strerror(error));
}

bool is_stream(const fs::path& path) { return fs::is_character_file(path) || fs::is_fifo(path); }

bool is_empty_or_ours(const Maker& maker, const fs::path& path) {
  std::string start(kBytesThatNameTheMaker, '\0');
  std::ifstream(path, std::ios::binary).read(start.data(), std::ssize(start));
  return fs::is_empty(path) || start.find(maker.in_ascii) != std::string::npos ||
         start.find(maker.in_ebcdic) != std::string::npos;
}

// The file that a symbolic link points to is replaced, and the link stays.
fs::path target_of(fs::path path) {
  while (fs::is_symlink(path)) path = path.parent_path() / fs::read_symlink(path);
  return fs::absolute(path);
}

bool write_all(const Descriptor& file, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = write(file.get(), bytes.data(), bytes.size());
    if (count < 0 && errno != EINTR) return false;
    if (count > 0) bytes.remove_prefix(count);
  }
  return true;
}

// Opening a pipe waits for its reader. This gives up at the deadline, with ENXIO.
int open_stream(const fs::path& path, Clock::time_point deadline) {
  for (;; std::this_thread::sleep_for(kLookForReaderEvery)) {
    const int stream = open(path.c_str(), O_WRONLY | O_CLOEXEC | O_NONBLOCK);
    if (stream >= 0) fcntl(stream, F_SETFL, 0);
    if (stream >= 0 || errno != ENXIO || !fs::is_fifo(path) || Clock::now() > deadline) return stream;
  }
}

}  // namespace

bool same_file(const fs::path& one, const fs::path& other) {
  if (one.empty() || other.empty()) return false;
  std::error_code missing;
  return equivalent(one, other, missing) || weakly_canonical(absolute(one)) == weakly_canonical(absolute(other));
}

// A directory that may not be read cannot be synced, and some file systems sync none.
void sync_name(const fs::path& path) {
  const Descriptor directory(open(fs::absolute(path).parent_path().c_str(), O_RDONLY | O_CLOEXEC));
  if (directory && fsync(directory.get()) != 0 && errno != EINVAL) cannot_write(path, errno);
}

void check_output(const Maker& maker, const fs::path& path, bool overwrite) {
  if (fs::exists(path)) {
    if (access(path.c_str(), W_OK) != 0) cannot_write(path, errno);
    if (is_stream(path)) return;
    if (!fs::is_regular_file(path)) fail("cannot write {}: it is not a regular file", path.string());
    if (!overwrite && !is_empty_or_ours(maker, path))
      fail("{} exists, and {} did not write it; choose another name, or give --overwrite", path.string(),
           maker.program);
  }
  if (access(target_of(path).parent_path().c_str(), W_OK) != 0) cannot_write(path, errno);
}

void write_output(const Maker& maker, const fs::path& path, std::string_view bytes, bool overwrite,
                  bool reader_may_have_left) {
  check_output(maker, path, overwrite);
  if (is_stream(path)) {
    const Descriptor stream(
        open_stream(path, reader_may_have_left ? Clock::now() + kWaitForReader : Clock::time_point::max()));
    if (!stream && errno == ENXIO) fail("cannot write {}: nobody is reading it", path.string());
    if (!stream || !write_all(stream, bytes)) cannot_write(path, errno);
    return;
  }

  const fs::path target = target_of(path);
  const fs::path temporary = target.parent_path() / fmt::format(".{}-{:08x}", maker.program, std::random_device()());
  const Descriptor file(open(temporary.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
  if (!file) cannot_write(path, errno);
  if (write_all(file, bytes) && fsync(file.get()) == 0 && rename(temporary.c_str(), target.c_str()) == 0)
    return sync_name(target);
  const int error = errno;
  unlink(temporary.c_str());
  cannot_write(path, error);
}

}  // namespace seismic
