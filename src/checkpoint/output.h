// The program's buffered output. What it wrote before a checkpoint is not written again after a restart, and a rank
// that is killed runs no exit code, so each save first empties the buffers.
#pragma once

#include <cstddef>

namespace halyard::checkpoint {

// Flushes whatever a language's runtime holds for these descriptors, the files and named pipes that are written.
// It returns 0, or the errno of a write that failed.
using FileFlusher = int(const int* descriptors, size_t count);
void add_file_flusher(FileFlusher* flusher);
void remove_file_flusher(FileFlusher* flusher);
// For a flusher whose runtime cannot try a file's lock, which even the calling thread may hold. It returns what `flush`
// does, or 0 if that stays blocked on a lock. If `flush` is not safe beside other threads it returns EBUSY, and is
// called again if they come to rest.
using UnitFlusher = int(int descriptor, bool do_others_rest);
int flush_unless_held(UnitFlusher* flush, int descriptor);

// Unlike fflush(NULL), it does not wait for a thread that holds a stream in order to read it.
// It returns 0, or the errno with which a regular file could not be written.
int flush_c_streams();
// The C streams, C++'s standard ones, and the files of each language that has added a flusher. It returns 0, or an
// errno. C drops what it could not write, so every later call returns that too, until the program has been told.
int flush_output();
void forget_failed_flush();

class Session;
// Waits until the standard output that has been flushed cannot be lost with this machine. Throws if the session breaks.
void await_delivery_of_output(const Session& session, bool has_directory);

}  // namespace halyard::checkpoint
