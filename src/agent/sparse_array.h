// An array with an element for each rank, of which a process writes only a few. Reading one costs the same as in any
// array, but only the pages that have been written take memory.
#pragma once

#include <sys/mman.h>

#include <memory>
#include <new>
#include <span>

#include "base/handles.h"

namespace halyard {

// Bytes of zero must be a default-constructed `Element`.
template <typename Element>
class SparseArray {
 public:
  explicit SparseArray(size_t count) {
    void* pages = mmap(nullptr, count * sizeof(Element), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (pages == MAP_FAILED) throw std::bad_alloc();
    elements_ = {static_cast<Element*>(pages), count};
  }
  SparseArray(const SparseArray&) = delete;
  ~SparseArray() {
    std::destroy(begin(), end());
    unmap_pages(elements_.data(), elements_.size_bytes());
  }

  Element& operator[](size_t index) const { return elements_[index]; }
  auto begin() const { return elements_.begin(); }
  auto end() const { return elements_.end(); }

 private:
  std::span<Element> elements_;
};

}  // namespace halyard
