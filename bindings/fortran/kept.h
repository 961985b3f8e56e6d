// The arrays whose addresses an object keeps. One that lies in a block which the program's code has freed or
// reallocated since is refused: a compiler's temporary copy, or an array that has been deallocated or assigned another
// shape. journal/bugs/fortran-freed-arrays.md has the reasons.
#pragma once

#include <stdbool.h>
#include <stddef.h>

#pragma GCC visibility push(hidden)

// Each returns HALYARD_OK, or a refusal. `field` counts from 0, and is 0 for a checkpoint.
int keep_array(const void* handle, int field, const void* address, bool is_empty);
// It takes the place of the field's last binding.
int keep_binding(const void* handle, int field, const void* address);
// The checkpoint keeps the arrays that the grid has now.
int keep_arrays_of(const void* grid, const void* checkpoint);
// With NULL it means all the fields.
int require_kept_arrays(const void* handle, const int* fields, size_t count);

void forget_arrays(const void* handle);

#pragma GCC visibility pop
