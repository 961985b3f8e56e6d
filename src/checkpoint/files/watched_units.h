// The units that the program opens through a shared GNU Fortran runtime, each by its descriptor. No search is needed
// for those, and no other thread can close one and take its number while a save is using that.
#pragma once

#include <sys/stat.h>
#include <sys/types.h>

#include <cstdint>

#include "base/function_ref.h"

namespace halyard::checkpoint {

// In place of the runtime's OPEN, CLOSE, READ and WRITE, which they call.
extern void (*real_open_unit)(void*), (*real_close_unit)(void*), (*real_read_unit)(void*), (*real_write_unit)(void*);
void open_watched_unit(void* statement);
void close_watched_unit(void* statement);
void read_watched_unit(void* statement);
void write_watched_unit(void* statement);

// In place of the runtime's own calls of write. When one fails, it tells the program nothing, and goes on with a gap.
extern ssize_t (*real_write_for_unit)(int, const void*, size_t);
ssize_t write_for_unit(int descriptor, const void* data, size_t bytes);
// The errno of such a write to this file since it was last asked, or 0.
int take_failed_unit_write(const struct stat& file);

bool is_watched_unit(int descriptor);
bool is_pipe_that_a_unit_writes(int descriptor);
// It does nothing unless there is one. A CLOSE of that unit waits for `use`.
void with_watched_unit(int descriptor, FunctionRef<void(int32_t unit)> use);

}  // namespace halyard::checkpoint
