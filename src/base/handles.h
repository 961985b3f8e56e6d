// RAII owners of file descriptors and memory mappings.
#pragma once

#include <utility>

#include "base/bytes.h"
#include "base/function_ref.h"

namespace halyard {

class Fd {
 public:
  Fd() = default;
  explicit Fd(int descriptor) : descriptor_(descriptor) {}
  Fd(Fd&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  Fd& operator=(Fd other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~Fd();

  // Takes the result of a system call, and throws if it failed. `doing` completes "cannot ...".
  static Fd checked(long result, const char* doing);

  int get() const { return descriptor_; }
  explicit operator bool() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

// A sparse file in memory. Its size is sealed, so no process that shares it can truncate it and make the others fault.
Fd make_memory_file(const char* name, size_t bytes);

// Calls `visit` for each part of the `bytes` at `start` in a sparse file that is not a hole. Offsets count from
// `start`.
void for_each_extent(int file, size_t start, size_t bytes, FunctionRef<void(size_t offset, size_t bytes)> visit);

class Mapping {
 public:
  enum class Access { kRead, kReadWrite };

  Mapping() = default;
  // Maps all of `file`, shared, with its byte `aligned_offset` at a multiple of `alignment`.
  Mapping(const Fd& file, Access access, size_t alignment = 0, size_t aligned_offset = 0);
  Mapping(Mapping&& other) noexcept : bytes_(std::exchange(other.bytes_, {})), kept_(other.kept_) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(bytes_, other.bytes_);
    std::swap(kept_, other.kept_);
    return *this;
  }
  ~Mapping();

  std::byte* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }
  // The destructor will leave the memory mapped.
  void keep_forever() { kept_ = true; }

 private:
  ByteSpan bytes_;
  bool kept_ = false;
};

}  // namespace halyard
