// Where exceptions become statuses.
#pragma once

#include <system_error>

#include "base/error.h"

namespace halyard {

halyard_status record_current_exception() noexcept;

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

}  // namespace halyard
