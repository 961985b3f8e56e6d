// The arrays whose addresses an object keeps. One that the program's code has freed since is refused: a compiler's
// temporary copy, or an array that has been deallocated. journal/bugs/fortran-unseen-addresses.md has the reasons.
#pragma once

#include <stddef.h>

#pragma GCC visibility push(hidden)

// `field` counts from 0, and is 0 for a checkpoint. A binding takes the place of the field's last one.
void keep_array(const void* handle, int field, const void* address);
void keep_binding(const void* handle, int field, const void* address);
void forget_arrays(const void* handle);
// With NULL it means all the fields. It returns HALYARD_OK, or a refusal.
int require_kept_arrays(const void* handle, const int* fields, size_t count);

#pragma GCC visibility pop
