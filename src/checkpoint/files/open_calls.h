// The C library's calls that open, cut or remove a file, and the log to which a rank and its children add what those
// have done. The children's preloaded library has this too, so it needs no C++ library. All of it is safe in a signal
// handler.
#pragma once

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <initializer_list>
#include <optional>

// Each row has the result, the name, the parameters, and an expression that makes the `real` call and tells `seen`.
#define HALYARD_OPEN_CALLS_OF(X, WIDTH)                                                                                \
  X(int, open##WIDTH, (const char* path, int flags, mode_t mode), tell<seen>(real(path, flags, mode), how_of(flags)))  \
  X(int, openat##WIDTH, (int at, const char* path, int flags, mode_t mode),                                            \
    tell<seen>(real(at, path, flags, mode), how_of(flags)))                                                            \
  X(int, __open##WIDTH##_2, (const char* path, int flags), tell<seen>(real(path, flags), how_of(flags)))               \
  X(int, __openat##WIDTH##_2, (int at, const char* path, int flags), tell<seen>(real(at, path, flags), how_of(flags))) \
  X(int, creat##WIDTH, (const char* path, mode_t mode), tell<seen>(real(path, mode), Opening::How::kEmptied))          \
  X(FILE*, fopen##WIDTH, (const char* path, const char* mode), tell<seen>(real(path, mode), how_of(mode)))             \
  X(FILE*, freopen##WIDTH, (const char* path, const char* mode, FILE* old),                                            \
    tell<seen>(real(path, mode, old), how_of(mode)))                                                                   \
  X(int, ftruncate##WIDTH, (int file, off_t length),                                                                   \
    real(file, length) != 0 ? -1 : (tell<seen>(file, Opening::How::kCut), 0))
#define HALYARD_OPEN_CALLS(X)                                                                          \
  HALYARD_OPEN_CALLS_OF(X, )                                                                           \
  HALYARD_OPEN_CALLS_OF(X, 64)                                                                         \
  X(int, remove, (const char* path), (tell<seen>(AT_FDCWD, path, Opening::How::kRemoved), real(path))) \
  X(int, unlink, (const char* path), (tell<seen>(AT_FDCWD, path, Opening::How::kRemoved), real(path))) \
  X(int, unlinkat, (int at, const char* path, int flags),                                              \
    (tell<seen>(at, path, Opening::How::kRemoved), real(at, path, flags)))                             \
  X(int, rename, (const char* from, const char* to),                                                   \
    real(from, to) != 0 ? -1 : (tell<seen>(AT_FDCWD, to, Opening::How::kEmptied), 0))

namespace halyard::checkpoint {

// A regular file as it was just after such a call.
struct Opening {
  enum class How : uint32_t {
    kRead,
    kWritable,
    kAppending,
    kEmptied,
    kCut,
    kRemoved,
    kReadTooSoon,
    kWritableOrNew,  // so it is not opened for its bytes. It is logged as kWritable.
    kBytes,          // in place of a path, see Totals
    kProgram,        // that cannot be watched, see UnwatchedChildren
    kArgument,       // of that
    kNearby,         // in its folder
  };

  How how{};
  uint32_t path_bytes = 0;
  uint64_t device = 0, inode = 0, length = 0;
  int64_t written_at = 0, changed_at = 0;  // its mtime and ctime, in nanoseconds
  uint32_t end_bytes = 0;                  // of one that is writable, if its descriptor can read
  char end[27]{};
  bool is_container = false;              // of one that is writable or cut
  std::optional<uint32_t> blank_bytes{};  // see Fill

  bool has_no_old_bytes() const {
    return how == How::kEmptied || how == How::kRemoved || (how != How::kRead && length == 0);
  }
};

inline int64_t nanoseconds_of(timespec time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; }

inline Opening::How how_of(int flags) {
  using enum Opening::How;
  if ((flags & O_ACCMODE) == O_RDONLY) return kRead;
  if ((flags & (O_TRUNC | O_EXCL)) != 0) return kEmptied;
  return (flags & O_APPEND) != 0 ? kAppending : (flags & O_CREAT) != 0 ? kWritableOrNew : kWritable;
}

inline Opening::How how_of(const char* mode) {
  using enum Opening::How;
  return *mode == 'w' ? kEmptied : *mode == 'a' ? kAppending : std::strchr(mode, '+') ? kWritable : kRead;
}

template <auto kSeen>
int tell(int descriptor, Opening::How how) {
  const int before = errno;
  if (descriptor >= 0) kSeen(descriptor, how);
  return errno = before, descriptor;
}

template <auto kSeen>
FILE* tell(FILE* stream, Opening::How how) {
  if (stream) tell<kSeen>(fileno(stream), how);
  return stream;
}

template <auto kSeen>
void tell(int at, const char* path, Opening::How how) {
  const int before = errno;
  if (const long file = syscall(SYS_openat, at, path, O_PATH | O_NOFOLLOW | O_CLOEXEC); file >= 0)
    kSeen(static_cast<int>(file), how), syscall(SYS_close, file);
  errno = before;
}

// The writer of a declared file locks this byte while the file on disk is not what the program has written.
constexpr off_t kByteOfStaleFile = off_t{1} << 60;
inline bool is_reader_of_stale_file(int descriptor, Opening::How how) {
  struct flock lock {
    .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = kByteOfStaleFile, .l_len = 1
  };
  return descriptor >= 0 && (how == Opening::How::kRead || how == Opening::How::kWritable) &&
         syscall(SYS_fcntl, descriptor, F_OFD_GETLK, &lock) == 0 && lock.l_type == F_RDLCK &&
         lock.l_start == kByteOfStaleFile;
}

inline bool has_mark(int descriptor, long offset, const char* mark) {
  char found[16];
  const long bytes = static_cast<long>(std::strlen(mark));
  return syscall(SYS_pread64, descriptor, found, bytes, offset) == bytes && std::memcmp(found, mark, bytes) == 0;
}

constexpr const char* kMarkOfSqlite = "SQLite format 3";
constexpr off_t kPlaceOfWriteVersion = 18;

// By any process, this one too.
inline bool is_unlocked(int descriptor, off_t byte) {
  struct flock lock {
    .l_type = F_RDLCK, .l_whence = SEEK_SET, .l_start = byte, .l_len = 1
  };
  return syscall(SYS_fcntl, descriptor, F_OFD_GETLK, &lock) == 0 && lock.l_type == F_UNLCK;
}

// A container is a file in which a library finds the place for what is added: HDF5, netCDF, SQLite, zip or tar.
[[gnu::noinline]] inline bool is_container(int descriptor) {
  char start[8]{};
  if (syscall(SYS_pread64, descriptor, start, sizeof start, 0L) != sizeof start) return false;
  for (const char* mark : {"\211HDF", "CDF\1", "CDF\2", "CDF\5", "SQLi", "PK\3\4"})
    if (std::memcmp(start, mark, 4) == 0) return true;
  return has_mark(descriptor, 257, "ustar");
}

// Returns the end.
inline char* put_text_and_number(char* at, const char* text, unsigned number) {
  at = stpcpy(at, text);
  unsigned power = 1;
  while (number / power >= 10) power *= 10;
  for (; power != 0; power /= 10) *at++ = static_cast<char>('0' + number / power % 10);
  *at = 0;
  return at;
}

// As it lies in the log, where it ends with its path.
template <size_t kRoom>
struct OpeningAndPath {
  Opening opening;
  char path[kRoom];

  // False unless it is a regular file with a name.
  bool look_at(int descriptor, Opening::How how) {
    struct stat facts {};
    if (descriptor < 0 || syscall(SYS_fstat, descriptor, &facts) != 0 || !S_ISREG(facts.st_mode) || facts.st_nlink == 0)
      return false;
    char link[40];
    put_text_and_number(link, "/proc/thread-self/fd/", descriptor);
    const ssize_t bytes = readlink(link, path, sizeof path);
    opening = {how,
               static_cast<uint32_t>(bytes),
               facts.st_dev,
               facts.st_ino,
               static_cast<uint64_t>(facts.st_size),
               nanoseconds_of(facts.st_mtim),
               nanoseconds_of(facts.st_ctim)};
    if (const size_t count = opening.length < sizeof opening.end ? opening.length : sizeof opening.end;
        how == Opening::How::kWritable && count > 0 &&
        syscall(SYS_pread64, descriptor, opening.end, count, opening.length - count) == static_cast<long>(count))
      opening.end_bytes = count;
    opening.is_container = (opening.end_bytes > 0 || how == Opening::How::kCut) && is_container(descriptor);
    return bytes > 0 && !(bytes > 6 && (std::memcmp(path, "/proc/", 6) == 0 || std::memcmp(path, "/sys/", 5) == 0));
  }
};

// Visits what `look_at` finds. A signal handler's stack may have no room for the longest path, so only that takes it.
template <size_t kRoom = 256>
[[gnu::noinline]] void with_opening(int descriptor, Opening::How how, auto visit) {
  OpeningAndPath<kRoom> entry;
  if (!entry.look_at(descriptor, how)) return;
  if constexpr (kRoom < PATH_MAX)
    if (entry.opening.path_bytes == kRoom) return with_opening<PATH_MAX>(descriptor, how, visit);
  visit(entry);
}

// A memory file of the rank's, in append mode.
struct OpenLog {
  static constexpr const char* kVariable = "_HALYARD_OPEN_LOG";  // has these three numbers

  unsigned rank_process = 0;
  int descriptor = -1;
  uint64_t inode = 0;

  // By this bit of its mode, the rank asks for a list of the next unwatched child's folder.
  static constexpr mode_t kAsking = S_ISVTX;
  bool take_request() const {
    char link[40];
    put_link(link);
    struct stat facts {};
    return stat(link, &facts) == 0 && facts.st_ino == inode && facts.st_nlink == 0 && (facts.st_mode & kAsking) != 0 &&
           chmod(link, facts.st_mode & ACCESSPERMS) == 0;
  }
  void put_link(char* link) const {
    put_text_and_number(put_text_and_number(link, "/proc/", rank_process), "/fd/", descriptor);
  }

  // The descriptor has not outlived an exec, and the program may have closed it. A limit on files' sizes would kill.
  template <size_t kRoom>
  void add(const OpeningAndPath<kRoom>& entry) const {
    const size_t bytes = sizeof entry.opening + entry.opening.path_bytes;
    struct stat facts {};
    rlimit limit{};
    const auto is_the_log = [&] {
      return facts.st_ino == inode && S_ISREG(facts.st_mode) && facts.st_nlink == 0 &&
             getrlimit(RLIMIT_FSIZE, &limit) == 0 && facts.st_size + bytes <= limit.rlim_cur;
    };
    if (syscall(SYS_fstat, descriptor, &facts) == 0 && is_the_log())
      return static_cast<void>(syscall(SYS_write, descriptor, &entry, bytes));
    char link[40];
    put_link(link);
    if (stat(link, &facts) != 0 || !is_the_log()) return;
    if (const long log = syscall(SYS_openat, AT_FDCWD, link, O_WRONLY | O_APPEND | O_CLOEXEC); log >= 0)
      syscall(SYS_write, log, &entry, bytes), syscall(SYS_close, log);
  }
};

}  // namespace halyard::checkpoint
