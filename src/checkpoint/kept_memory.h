// The program's memory that makes up one member's state.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/function_ref.h"

namespace halyard::checkpoint {

class KeptMemory {
 public:
  // The parts of an array that is not contiguous are added as several `spans` under one name.
  void add(std::string_view name, const std::vector<ByteSpan>& spans);
  // `pointer` is the address of a pointer variable, which is read at each copy.
  void add_pointer(std::string_view name, const void* pointer, size_t bytes);

  size_t bytes() const { return bytes_; }
  // The names and sizes in the order in which they are packed, as in "u (4096 bytes), v (512 bytes)".
  std::string layout() const;
  uint64_t layout_digest() const;
  // The layout so far, in a form that another object's can be compared with while more may still be added.
  struct Outline {
    size_t fixed_length = 0;
    size_t pointers_length = 0;
    uint64_t digest = 0;
  };
  Outline outline() const { return outline(fixed_layout_.size(), pointers_layout_.size()); }
  bool begins_as(const Outline& other) const;
  // Throws HALYARD_MISMATCH unless a state of that size and layout is one of this memory.
  void require_fit(uint64_t bytes, uint64_t layout_digest) const;
  bool contains(const std::byte* address) const;
  // Whether some part overlaps `memory`. One that follows a pointer counts where it was when it was added.
  bool began_in(ByteSpan memory) const;
  // Where `address` lies in the packed state, if it is kept. It is empty too if any part follows a pointer, since the
  // place of an address then changes from step to step.
  std::optional<size_t> fixed_offset_of(const std::byte* address) const;

  // Each copies the first `bytes()` of `packed`. `check` runs between the slices of a long copy, and may end it.
  void copy_to(ByteSpan packed, FunctionRef<void()> check) const;
  void copy_from(ByteView packed, FunctionRef<void()> check) const;

  // Where each part is now.
  std::vector<ByteSpan> spans() const;
  // How many of those, which are the last, follow pointers.
  size_t pointers() const;
  // Whether two of the arrays to which the pointers lead now overlap, and whether all hold their parts of `packed`.
  bool pointers_overlap() const;
  bool pointers_hold(ByteView packed) const;

 private:
  struct Part {
    ByteSpan memory;
    const void* pointer = nullptr;  // if it is set, it says where `memory` begins
  };

  Outline outline(size_t fixed_length, size_t pointers_length) const;
  void describe(std::string& layout, std::string_view name, size_t bytes);

  // Those that follow pointers come last, and so are restored last. A pointer may lead to an array that is also kept by
  // its address, such as a grid's field, and that array must then get the contents of the pointer's role.
  std::vector<Part> parts_;
  size_t bytes_ = 0;
  std::string fixed_layout_;
  std::string pointers_layout_;
};

[[noreturn]] void fail_overlapping_pointers();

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
