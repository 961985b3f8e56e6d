// The program's buffered output. What it wrote before a checkpoint is not written again after a restart, and a rank
// that is killed runs no exit code. So each save empties the buffers that it safely can, and finds out which those are.
#pragma once

#include <sys/stat.h>

#include <cstddef>
#include <cstdint>
#include <set>
#include <vector>

namespace halyard::checkpoint {

// The bindings have the same numbers. If several runtimes speak of one descriptor, the highest counts.
enum class Flushed : uint8_t {
  kUnknown,  // no runtime has it, so a library may be holding output
  kYes,
  kSequential,  // yes, and it is a Fortran unit that is written only at its end
  kNo,          // its buffer has no lock, and another thread could be using it
  kDoesNotMatter,
};

// A file or a pipe that is open for writing, and is not the library's own.
struct Output {
  int descriptor = -1;
  int flags = 0;
  struct stat facts {};  // from before the flush
  Flushed flushed = Flushed::kUnknown;
  bool is_open_twice = false;
  bool is_pipe_to_a_child = false;  // as from popen

  bool is_file() const { return S_ISREG(facts.st_mode); }
};

// For a language whose runtime can list its files. It raises each `flushed`, and returns 0 or an errno.
using FileFlusher = int(const int* descriptors, uint8_t* flushed, size_t count);
void add_file_flusher(FileFlusher* flusher);
void remove_file_flusher(FileFlusher* flusher);

// Unlike fflush(NULL), it does not wait for a thread that holds a stream in order to read it. It is for a process that
// is about to end.
void flush_c_streams();
// The C streams, C++'s standard ones, Fortran's units and the flushers' files.
std::vector<Output> flush_output();

// In any way. The library's own descriptors count too.
bool is_open_here(const struct stat& facts);

// Whether any of those would be a file. It flushes nothing.
bool has_open_output_file();

// C drops what it could not write, so an errno is kept until the program has been told.
void note_failed_flush(int error);
int failed_flush();
void forget_failed_flush();

// Whether the process had this file or pipe open from its start.
bool is_inherited(const struct stat& facts);
// As from popen.
bool is_pipe_of_a_c_stream(const struct stat& facts);
// Whether the program has no other thread, so that a buffer with no lock may be flushed.
bool is_only_thread();

// The declared files of whose descriptors the program has made a copy with dup, which no C stream has.
std::set<std::pair<dev_t, ino_t>> files_with_bare_copies();

}  // namespace halyard::checkpoint
