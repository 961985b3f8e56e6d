// The one way to replace a file. The examples compile it too, so it uses nothing else of the library.
#pragma once

#include <sys/stat.h>

#include <cstddef>
#include <filesystem>
#include <span>

namespace halyard {

// It says "cannot write PATH", and why.
struct WriteError : std::system_error {
  WriteError(const std::filesystem::path& path, int reason)
      : system_error(reason, std::generic_category(), "cannot write " + path.string()) {}
};

// A file that takes its name, and the place and permissions of any other, only once it is whole. If the name is a
// symbolic link, the link stays. Each call may throw a WriteError.
class NewFile {
 public:
  // It first removes what killed writers of that name have left.
  NewFile(const std::filesystem::path& path, size_t bytes);
  NewFile(const NewFile&) = delete;
  ~NewFile();

  int descriptor() const { return file_; }
  void append(std::span<const std::byte> bytes) const;
  // Once this returns, the file and its name outlast a loss of power.
  void commit();

 private:
  explicit NewFile(std::filesystem::path path) : path_(std::move(path)) {}
  void take_permissions(const struct stat& old) const;
  [[noreturn]] void fail_to_write(int reason) const;

  const std::filesystem::path path_;
  std::filesystem::path target_;
  std::filesystem::path unfinished_;
  int file_ = -1;
};

// Makes a name, in its folder, outlast a loss of power.
void sync_name(const std::filesystem::path& path);

}  // namespace halyard
