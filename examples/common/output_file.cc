#include "output_file.h"

#include <fcntl.h>

#include <chrono>
#include <cstring>
#include <fstream>
#include <thread>

#include "base/new_file.h"
#include "descriptor.h"
#include "errors.h"
#include "segy_file.h"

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
  // A picture's second chunk has the name, after the chunk's length.
  const std::string software = fmt::format("Software{}{}", '\0', maker.in_ascii);
  const std::string chunk = fmt::format("{}tEXt{}", static_cast<char>(software.size()), software);
  if (start.starts_with("\x89PNG")) return start.find(chunk) != std::string::npos;
  return fs::is_empty(path) || first_line_of_segy(path) == maker.first_line();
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
                  bool reader_may_have_left) try {
  check_output(maker, path, overwrite);
  if (is_stream(path)) {
    const Descriptor stream(
        open_stream(path, reader_may_have_left ? Clock::now() + kWaitForReader : Clock::time_point::max()));
    if (!stream && errno == ENXIO) fail("cannot write {}: nobody is reading it", path.string());
    if (!stream || !write_all(stream, bytes)) cannot_write(path, errno);
    return;
  }

  halyard::NewFile file(path, bytes.size());
  file.append(std::as_bytes(std::span(bytes)));
  file.commit();
} catch (const std::system_error& error) {
  fail("{}", error.what());
}

}  // namespace seismic
