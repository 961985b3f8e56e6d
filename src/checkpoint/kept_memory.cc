#include "checkpoint/kept_memory.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/digest.h"
#include "base/error.h"
#include "checkpoint/thresholds.h"

namespace halyard::checkpoint {
namespace {

constexpr size_t kPageBytes = 4 * kKiB;

template <typename Visit>
void for_each_page(const KeptMemory& memory, const Visit& visit) {
  for (const ByteSpan span : memory.spans())
    for (size_t at = 0; at < span.size(); at += kPageBytes)
      visit(span.subspan(at, std::min(kPageBytes, span.size() - at)));
}

// `visit` is also given the slice's place in the packed state.
template <typename Visit>
void for_each_slice(const KeptMemory& memory, FunctionRef<void()> check, const Visit& visit) {
  size_t done = 0;
  for (ByteSpan rest : memory.spans()) {
    while (!rest.empty()) {
      if (done > 0 && done % kCopySliceBytes == 0) check();
      const size_t bytes = std::min(rest.size(), kCopySliceBytes - done % kCopySliceBytes);
      visit(rest.first(bytes), std::exchange(done, done + bytes));
      rest = rest.subspan(bytes);
    }
  }
}

bool is_zero(ByteView page) {
  static constexpr std::array<std::byte, kPageBytes> kZeros{};
  return std::memcmp(page.data(), kZeros.data(), page.size()) == 0;
}

// It wraps around if `address` lies before `span`.
size_t distance_into(ByteSpan span, const std::byte* address) {
  return reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(span.data());
}

}  // namespace

void KeptMemory::add(std::string_view name, const std::vector<ByteSpan>& spans) {
  size_t bytes = 0;
  auto place = std::ranges::find_if(parts_, &Part::pointer);
  for (const ByteSpan span : spans) {
    if (!span.empty()) place = std::next(parts_.insert(place, {span}));
    bytes += span.size();
  }
  describe(fixed_layout_, name, bytes);
}

void KeptMemory::add_pointer(std::string_view name, const void* pointer, size_t bytes) {
  std::byte* first = nullptr;
  std::memcpy(&first, pointer, sizeof first);
  if (bytes > 0 && !first) fail(HALYARD_INVALID_ARGUMENT, "the pointer to '{}' is NULL", name);
  if (bytes > 0) parts_.push_back({{first, bytes}, pointer});
  describe(pointers_layout_, name, bytes);
}

void KeptMemory::describe(std::string& layout, std::string_view name, size_t bytes) {
  layout += fmt::format("{}{} ({} bytes)", layout.empty() ? "" : ", ", name, bytes);
  bytes_ += bytes;
}

std::string KeptMemory::layout() const {
  return fixed_layout_ + (fixed_layout_.empty() || pointers_layout_.empty() ? "" : ", ") + pointers_layout_;
}

KeptMemory::Outline KeptMemory::outline(size_t fixed_length, size_t pointers_length) const {
  const auto start = [](std::string_view text, size_t length) {
    return digest(std::as_bytes(std::span(text.data(), std::min(length, text.size()))));
  };
  return {fixed_length, pointers_length,
          mix(start(fixed_layout_, fixed_length), start(pointers_layout_, pointers_length))};
}

bool KeptMemory::begins_as(const Outline& other) const {
  return outline(other.fixed_length, other.pointers_length).digest == other.digest;
}

uint64_t KeptMemory::layout_digest() const {
  const std::string text = layout();
  return digest(std::as_bytes(std::span(text)));
}

void KeptMemory::require_fit(uint64_t bytes, uint64_t layout_digest) const {
  if (bytes != bytes_ || layout_digest != this->layout_digest())
    fail(HALYARD_MISMATCH, "the checkpoint holds {} bytes of other memory than this member keeps, which is {}", bytes,
         layout());
}

std::vector<ByteSpan> KeptMemory::spans() const {
  std::vector<ByteSpan> spans;
  spans.reserve(parts_.size());
  for (const Part& part : parts_) {
    std::byte* first = part.memory.data();
    if (part.pointer) std::memcpy(&first, part.pointer, sizeof first);
    if (!first) fail(HALYARD_INVALID_ARGUMENT, "a pointer given to halyard_checkpoint_add_pointer is now NULL");
    spans.emplace_back(first, part.memory.size());
  }
  return spans;
}

size_t KeptMemory::pointers() const { return std::ranges::count_if(parts_, &Part::pointer); }

bool KeptMemory::pointers_overlap() const {
  std::vector<std::pair<uintptr_t, size_t>> arrays;
  for (const Part& part : parts_) {
    uintptr_t first = 0;
    if (part.pointer) std::memcpy(&first, part.pointer, sizeof first);
    if (first != 0) arrays.emplace_back(first, part.memory.size());
  }
  std::ranges::sort(arrays);
  const auto overlap = [](const auto& low, const auto& high) { return high.first - low.first < low.second; };
  return std::ranges::adjacent_find(arrays, overlap) != arrays.end();
}

bool KeptMemory::pointers_hold(ByteView packed) const {
  const std::vector<ByteSpan> all = spans();
  const std::byte* end = packed.data() + bytes_;
  return std::all_of(all.rbegin(), all.rbegin() + static_cast<ptrdiff_t>(pointers()),
                     [&](ByteSpan span) { return std::memcmp(span.data(), end -= span.size(), span.size()) == 0; });
}

void fail_overlapping_pointers() {
  fail(HALYARD_INVALID_ARGUMENT,
       "two pointers given to halyard_checkpoint_add_pointer now lead to one array, so both cannot be restored; finish "
       "each swap before any call that can fail");
}

bool KeptMemory::contains(const std::byte* address) const {
  return std::ranges::any_of(spans(), [&](ByteSpan span) { return distance_into(span, address) < span.size(); });
}

bool KeptMemory::began_in(ByteSpan memory) const {
  return !memory.empty() && std::ranges::any_of(parts_, [&](const Part& part) {
    return distance_into(memory, part.memory.data()) < memory.size() ||
           distance_into(part.memory, memory.data()) < part.memory.size();
  });
}

std::optional<size_t> KeptMemory::fixed_offset_of(const std::byte* address) const {
  if (!parts_.empty() && parts_.back().pointer) return std::nullopt;
  size_t offset = 0;
  for (const Part& part : parts_) {
    if (const size_t distance = distance_into(part.memory, address); distance < part.memory.size())
      return offset + distance;
    offset += part.memory.size();
  }
  return std::nullopt;
}

void KeptMemory::copy_to(ByteSpan packed, FunctionRef<void()> check) const {
  HALYARD_ASSERT(packed.size() >= bytes_);
  for_each_slice(*this, check,
                 [&](ByteSpan slice, size_t at) { std::memcpy(&packed[at], slice.data(), slice.size()); });
}

void KeptMemory::copy_from(ByteView packed, FunctionRef<void()> check) const {
  HALYARD_ASSERT(packed.size() >= bytes_);
  for_each_slice(*this, check,
                 [&](ByteSpan slice, size_t at) { std::memcpy(slice.data(), &packed[at], slice.size()); });
}

InitialState::InitialState(const KeptMemory& memory) {
  size_t bytes = 0;
  for_each_page(memory, [&](ByteSpan page) {
    is_zero_.push_back(is_zero(page));
    if (!is_zero_.back()) bytes += page.size();
  });
  other_pages_.reserve(bytes);
  size_t index = 0;
  for_each_page(memory, [&](ByteSpan page) {
    if (!is_zero_[index++]) other_pages_.insert(other_pages_.end(), page.begin(), page.end());
  });
}

void InitialState::restore(const KeptMemory& memory) const {
  size_t index = 0;
  const std::byte* next = other_pages_.data();
  for_each_page(memory, [&](ByteSpan page) {
    if (is_zero_[index++])
      std::memset(page.data(), 0, page.size());
    else
      std::memcpy(page.data(), std::exchange(next, next + page.size()), page.size());
  });
}

}  // namespace halyard::checkpoint
