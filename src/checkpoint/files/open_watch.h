// What the program and its children do to files. The loaded code's imports of those calls are led through the library,
// and children get a preloaded one. Both only log. journal/files-that-no-save-sees.md has the reasons.
#pragma once

#include <string_view>

#include "base/function_ref.h"
#include "checkpoint/files/file_event.h"

namespace halyard::checkpoint {

// Once, as the library is loaded.
void watch_opens();
// For the code that has been loaded since. It costs little if there is none.
void watch_opens_of_new_code();
// For all code, of which another tool may have taken imports since.
void watch_opens_again();
// From now on, each library that is loaded has that done before its constructors run.
void watch_opens_of_later_code();

// It hears of each block that Fortran code is about to free or reallocate. It may be null.
using FreeWatcher = void(void* block, size_t bytes);
void set_free_watcher(FreeWatcher* watcher);

// The library's own calls are not watched. These log one that it makes for the program, on the whole of a file.
void log_own_read(const char* path);
void log_own_replacement(const char* path, FunctionRef<void()> replace);

// Any thread may call these. See OpenLog::tick.
uint64_t present_tick();
uint64_t next_tick();
bool is_log_long();

// One thread at a time calls the rest.
void raise_tick_to(uint64_t least);
// From now on, new children add to the log.
void watch_children();
// Before that, it keeps the preloaded library out of the children.
void leave_children_alone();
// Each that has been logged since the last call, in order. It returns false if it has stopped at one that is still
// being written.
bool take_events(FunctionRef<void(const FileEvent&, std::string_view path)> visit);
// Whether any may have been missed.
bool has_watch_been_blind();

}  // namespace halyard::checkpoint
