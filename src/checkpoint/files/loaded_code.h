// What the loader can tell of the code in this process, by the functions that it imports.
#pragma once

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

}  // namespace halyard::checkpoint
