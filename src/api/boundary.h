// Where exceptions become statuses.
#pragma once

#include <span>
#include <system_error>

#include "base/error.h"

namespace halyard {

[[gnu::noinline]] halyard_status record_current_exception() noexcept;

template <typename Body>
halyard_status guarded(const Body& body) {
  try {
    body();
    return HALYARD_OK;
  } catch (const std::exception&) {
    return record_current_exception();
  }
}

// An argument through which a call gives a result.
template <typename T>
T& required(T* pointer, const char* name) {
  if (!pointer) fail(HALYARD_INVALID_ARGUMENT, "{} must not be NULL", name);
  return *pointer;
}

// An array argument, which may be NULL when it is empty.
template <typename T>
std::span<T> items(T* first, size_t count, const char* name) {
  if (count > 0) required(first, name);
  return {first, count};
}

}  // namespace halyard
