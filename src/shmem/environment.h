// The standard's environment variables.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

namespace halyard::shmem {

// The value of SHMEM_name, or else of the deprecated SMA_name, or null.
const char* variable(std::string_view name);

// A size as SHMEM_SYMMETRIC_SIZE gives it, such as "3.1M".
std::optional<size_t> parse_symmetric_size(std::string_view text);

// Prints what SHMEM_VERSION and SHMEM_INFO ask for.
void print_requested_information();

}  // namespace halyard::shmem
