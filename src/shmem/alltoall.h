#pragma once

#include "shmem/team.h"

namespace halyard::shmem {

// As shmem_alltoalls, for elements of any size.
int alltoall(shmem_team_t handle, void* dest, const void* source, ptrdiff_t dest_stride, ptrdiff_t source_stride,
             size_t count, size_t element_bytes);

}  // namespace halyard::shmem
