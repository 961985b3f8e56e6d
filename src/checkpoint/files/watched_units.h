// The units that the program opens through a shared GNU Fortran runtime, each by its descriptor. No search is needed
// for those, and no other thread can close one and take its number while a save is using that.
#pragma once

#include <cstdint>

#include "base/function_ref.h"

namespace halyard::checkpoint {

// In place of the runtime's OPEN and CLOSE, which they call.
extern void (*real_open_unit)(void*), (*real_close_unit)(void*);
void open_watched_unit(void* statement);
void close_watched_unit(void* statement);

bool is_watched_unit(int descriptor);
// It does nothing unless there is one. A CLOSE of that unit waits for `use`.
void with_watched_unit(int descriptor, FunctionRef<void(int32_t unit)> use);

}  // namespace halyard::checkpoint
