// The program's memory that makes up one member's state.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace halyard::checkpoint {

class KeptMemory {
 public:
  // The parts of an array that is not contiguous are added as several `spans` under one name.
  void add(std::string_view name, const std::vector<ByteSpan>& spans);
  // `pointer` is the address of a pointer variable, which is read at each copy.
  void add_pointer(std::string_view name, const void* pointer, size_t bytes);

  size_t bytes() const { return bytes_; }
  // The names and sizes, as in "u (4096 bytes), v (512 bytes)". A checkpoint fits this memory only if it was saved with
  // the same layout.
  const std::string& layout() const { return layout_; }
  bool contains(const std::byte* address) const;
  // Where `address` lies in the packed state, if it is kept. It is empty too if any part follows a pointer, since the
  // place of an address then changes from step to step.
  std::optional<size_t> fixed_offset_of(const std::byte* address) const;

  // Each copies the first `bytes()` of `packed`.
  void copy_to(ByteSpan packed) const;
  void copy_from(ByteView packed) const;

  // Where each part is now.
  std::vector<ByteSpan> spans() const;

 private:
  struct Part {
    ByteSpan memory;
    const void* pointer = nullptr;  // if it is set, it says where `memory` begins
  };

  void describe(std::string_view name, size_t bytes);

  // Those that follow pointers come last, and so are restored last. A pointer may lead to an array that is also kept by
  // its address, such as a grid's field, and that array must then get the contents of the pointer's role.
  std::vector<Part> parts_;
  size_t bytes_ = 0;
  std::string layout_;
};

// A copy of the state at step 0. It leaves out the pages that are all zero, as most of an initial state often is.
class InitialState {
 public:
  explicit InitialState(const KeptMemory& memory);
  void restore(const KeptMemory& memory) const;

 private:
  std::vector<bool> is_zero_;  // by page
  Bytes other_pages_;
};

}  // namespace halyard::checkpoint
