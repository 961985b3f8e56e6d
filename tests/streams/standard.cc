// Writes numbered lines to the standard stream that the argument names, saves, and ends as if it had been killed.
#include <halyard.h>
#include <unistd.h>

#include <atomic>
#include <fstream>
#include <iostream>
#include <string_view>
#include <thread>

int main(int, char** argv) {
  const std::string_view way = argv[1];
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint = nullptr;
  if (halyard_init(nullptr) || halyard_checkpoint_create(HALYARD_WORLD, nullptr, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state) ||
      halyard_checkpoint_restore(checkpoint, &step) != HALYARD_NO_CHECKPOINT)
    return 2;
  std::ofstream file("/dev/stdout");
  if (way == "redirected")
    std::cout.rdbuf(file.rdbuf());
  else
    std::ios::sync_with_stdio(false);

  std::atomic<bool> is_done = false;
  std::thread other;
  if (way == "idle thread") std::thread(pause).detach();
  if (way == "writing thread")
    other = std::thread([&] {
      for (int line = 0; line < 50 || !is_done; ++line) std::cout << line << '\n';
    });
  for (int line = 0; line < 50; ++line) {
    if (way == "wcout")
      std::wcout << line << '\n';
    else if (!other.joinable())
      (way == "clog" ? std::clog : std::cout) << line << '\n';
    if (halyard_checkpoint_save(checkpoint, line + 1)) _exit(3);
  }
  is_done = true;
  if (other.joinable()) other.join(), std::cout.flush();
  _exit(0);
}
