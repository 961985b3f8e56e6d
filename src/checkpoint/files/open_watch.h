// Which files the program and its children open. The loaded code's imports of those calls are led through the library,
// and children get a preloaded one. journal/files-that-no-save-sees.md has the reasons.
#pragma once

#include <optional>
#include <string>

#include "base/function_ref.h"
#include "checkpoint/files/open_calls.h"

namespace halyard::checkpoint {

// Once, as the library is loaded.
void watch_opens();
// For the code that has been loaded since. It costs little if there is none.
void watch_opens_of_new_code();
// From now on, each library that is loaded has that done before its constructors run.
void watch_opens_of_later_code();

// It hears of each block that GNU Fortran's code is about to free. It may be null.
using FreeWatcher = void(void* block);
void set_free_watcher(FreeWatcher* watcher);

// Of a file that this process has read at any time, or has opened for writing before `end_set_up`. `path` has no
// links. There is room for some thousands.
struct FirstOpening : Opening {
  bool was_emptied = false, was_cut = false;  // then or later
};
uint64_t key_of_path(std::string_view path);  // never 0
std::optional<FirstOpening> first_opening_by_key(uint64_t key);
inline std::optional<FirstOpening> first_opening_of(const std::string& path) {
  return first_opening_by_key(key_of_path(path));
}

// It returns false to have the read logged instead. See kByteOfStaleFile.
using StaleReadHandler = bool(const std::string& path, int descriptor);
void on_stale_read(StaleReadHandler* handler);

// It gives the length that `stat` is to report, if that is not the one on disk.
using LengthHandler = std::optional<uint64_t>(uint64_t device, uint64_t inode);
void on_length(LengthHandler* handler);

// Each container's next opening for writing in this process gets its `blank_bytes`, and each small file's next reading
// is logged with its bytes.
void measure_next_openings();
// Fortran opens a file in the same way whether or not it will read it.
void on_first_read(int descriptor);
// See UnwatchedChildren.
void ask_for_next_unwatched_folder();

// One thread at a time calls the rest. From the first on, new children log their openings for writing. From the second
// on, this process does so too.
void begin_open_log();
void end_set_up();
// Before those two, it keeps the preloaded library out of the children.
void leave_children_alone();
// Each that has been logged since the last call, in order.
void take_openings(FunctionRef<void(const Opening&, const std::string& path)> visit);

}  // namespace halyard::checkpoint
