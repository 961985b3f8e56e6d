// What the loader can tell of the code in this process, by the functions that it imports.
#pragma once

#include <span>

namespace halyard::checkpoint {

struct LoadedCode {
  // Some code calls putc_unlocked or the like. Otherwise a C stream's lock keeps every writer out.
  bool bypasses_stream_locks = false;
  // Some may have a std::ofstream, whose FILE looks like a C stream that is yet to be used.
  bool has_cxx_files = false;
  // That of LLVM's library looks like any C stream.
  bool has_cxx_files_over_streams = false;
};
LoadedCode look_at_loaded_code();

struct Diversion {
  const char* name;
  void* replacement;
  void** real;                    // where the replacement finds the function
  const char* library = nullptr;  // if only code that names it calls the same function
  bool is_in_library = false;     // only the calls of that library itself are meant
};
// Has all loaded code but this library call the replacements. It does nothing unless more has been loaded since.
void divert_imports(std::span<const Diversion> diversions);

}  // namespace halyard::checkpoint
