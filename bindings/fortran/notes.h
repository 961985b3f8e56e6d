// What the module remembers about a grid, a halo object or a checkpoint, found by the object's handle.
#pragma once

#include <stddef.h>

#pragma GCC visibility push(hidden)

// Makes the object's notes, or changes their size. Returns NULL, and leaves them as they were, if there is no memory.
void* resize_notes(const void* handle, size_t bytes);
// Returns NULL if the object has none.
void* notes_of(const void* handle);
void drop_notes(const void* handle);

#pragma GCC visibility pop
