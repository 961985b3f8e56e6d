// Reading another PE's constants.
#pragma once

#include <cstddef>

namespace halyard::shmem {

// `source` must be one of the executable's constants.
void get_constant(void* dest, const void* source, size_t bytes, int rank);

}  // namespace halyard::shmem
