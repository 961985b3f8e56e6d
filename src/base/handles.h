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
  // Somebody else will close it.
  void release() { descriptor_ = -1; }
  explicit operator bool() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

// A standard descriptor that was closed would be taken by one of ours. Reading or writing it still fails afterwards.
void reserve_standard_descriptors();

// A sparse file in memory. Its size is sealed, so no process that shares it can truncate it and make the others fault.
Fd make_memory_file(const char* name, size_t bytes);
bool cannot_shrink(const Fd& file);

// Calls `visit` for each part of the `bytes` at `start` in a sparse file that is not a hole. Offsets count from
// `start`.
void for_each_extent(int file, size_t start, size_t bytes, FunctionRef<void(size_t offset, size_t bytes)> visit);

// As munmap, after which the thread sanitizer would remember the accesses to a last page that `bytes` do not fill.
void unmap_pages(void* start, size_t bytes);

class Mapping {
 public:
  enum class Access { kRead, kReadWrite };

  Mapping() = default;
  // Maps all of `file`, shared, with its byte `aligned_offset` at a multiple of `alignment`.
  Mapping(const Fd& file, Access access, size_t alignment = 0, size_t aligned_offset = 0);
  Mapping(Mapping&& other) noexcept
      : data_(std::exchange(other.data_, nullptr)),
        size_(std::exchange(other.size_, 0)),
        kept_(std::exchange(other.kept_, {})) {}
  Mapping& operator=(Mapping other) noexcept {
    std::swap(data_, other.data_);
    std::swap(size_, other.size_);
    std::swap(kept_, other.kept_);
    return *this;
  }
  ~Mapping();

  std::byte* data() const { return data_; }
  size_t size() const { return size_; }
  // Unmaps all but the first `bytes`, a whole number of pages. Other threads may call `data` meanwhile.
  void truncate(size_t bytes);
  // The destructor will leave these whole pages of it mapped.
  void keep_forever(ByteSpan pages) { kept_ = pages; }

 private:
  std::byte* data_ = nullptr;
  size_t size_ = 0;
  ByteSpan kept_;
};

}  // namespace halyard
