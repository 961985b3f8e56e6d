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

struct Hook {
  void* replacement = nullptr;
  void** real = nullptr;  // where the replacement finds the function
};
struct Diversion {
  const char* name;
  Hook own;
  Hook over_a_tool{};  // for imports that a profiler, say, has turned to its own function, or a later library defines
  const char* library = nullptr;  // if only code that names it calls the same function
  bool is_in_library = false;     // only the calls of that library itself are meant
};
enum class Objects : bool { kNew, kAll };
// Has loaded code, but for this library, call the replacements.
void divert_imports(std::span<const Diversion> diversions, Objects objects);
// Whether some import leads to a second tool's function, and so cannot be diverted.
bool has_lost_an_import();
// The function that the loader has given `address` for. That may be only a program's stub, which leads to its import.
void* definition_of(const char* name, void* address);

}  // namespace halyard::checkpoint
