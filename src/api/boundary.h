// The boundary of the C API, where exceptions become statuses, and the checks of pointer arguments.
#pragma once

#include <span>
#include <system_error>

#include "base/callers.h"
#include "base/error.h"

namespace halyard {

[[gnu::noinline]] halyard_status record_current_exception() noexcept;

template <typename Body>
halyard_status guarded(const Body& body) {
  const InsideCall inside;
  try {
    body();
    return HALYARD_OK;
  } catch (const std::exception&) {
    return record_current_exception();
  }
}

// Dereferences a pointer argument, and throws if it is NULL.
template <typename T>
T& required(T* pointer, const char* name) {
  if (!pointer) fail(HALYARD_INVALID_ARGUMENT, "{} must not be NULL", name);
  return *pointer;
}

// Returns an array argument as a span. It may be NULL only if it is empty.
template <typename T>
std::span<T> items(T* first, size_t count, const char* name) {
  if (count > 0) required(first, name);
  return {first, count};
}

}  // namespace halyard
