// What a C++ stream holds at a save should be in its file. With an argument, the program flushes it itself.
#include <halyard.h>

#include <cstdio>
#include <fstream>
#include <string>

int main(int argc, char**) {
  std::FILE* file = std::tmpfile();
  std::ofstream stream("/proc/self/fd/" + std::to_string(fileno(file)));
  stream << "early";
  if (argc > 1) stream.flush();
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint = nullptr;
  if (halyard_init(nullptr) || halyard_checkpoint_create(HALYARD_WORLD, nullptr, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state) ||
      halyard_checkpoint_restore(checkpoint, &step) != HALYARD_NO_CHECKPOINT ||
      halyard_checkpoint_save(checkpoint, 1) || halyard_finalize())
    return 2;
  return std::fgetc(file) == EOF && std::puts("the file is empty") >= 0 ? 1 : 0;
}
