// The program's buffered output. What it wrote before a checkpoint is not written again after a restart, and a rank
// that is killed runs no exit code, so each save first empties the buffers.
#pragma once

#include <cstddef>

namespace halyard::checkpoint {

// Flushes whatever a language's runtime holds for these descriptors, which are the files that are open for writing.
using FileFlusher = void(const int* descriptors, size_t count);
void add_file_flusher(FileFlusher* flusher);
void remove_file_flusher(FileFlusher* flusher);

// Unlike fflush(NULL), it does not wait for a thread that holds a stream in order to read it.
void flush_c_streams();
// The C streams, and the files of each language that has added a flusher.
void flush_output();

}  // namespace halyard::checkpoint
