// Writes numbered lines to the standard stream that the argument names, saves, and ends as if it had been killed.
#include <halyard.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdio>
#include <fstream>
#include <iostream>
#include <iterator>
#include <mutex>
#include <string>
#include <string_view>
#include <thread>

namespace {

// This passes by the stream, and so by its `unitbuf`.
void write_to_buffer(int line) { std::ranges::copy(std::to_string(line) + '\n', std::ostreambuf_iterator(std::cout)); }

// It has no put area of its own.
struct Forwarder : std::streambuf {
  std::streambuf* target = std::cout.rdbuf();
  int overflow(int letter) override { return target->sputc(static_cast<char>(letter)); }
  int sync() override { return target->pubsync(); }
};

}  // namespace

int main(int, char** argv) {
  const std::string_view way = argv[1];
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint = nullptr;
  if (halyard_init(nullptr) || halyard_checkpoint_create(HALYARD_WORLD, nullptr, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state) ||
      halyard_checkpoint_restore(checkpoint, &step) != HALYARD_NO_CHECKPOINT)
    return 2;
  std::ofstream file("/dev/stdout", std::ios::app);
  if (way == "redirected")
    std::cout.rdbuf(file.rdbuf());
  else
    std::ios::sync_with_stdio(false);
  if (way.starts_with("printf in blocks")) std::setvbuf(stdout, nullptr, _IOFBF, BUFSIZ);
  Forwarder forwarder;
  if (way.starts_with("forwarded")) std::cout.rdbuf(&forwarder);

  std::atomic<bool> is_done = false;
  std::thread other;
  std::mutex held;
  held.lock();
  if (way.ends_with("unitbuf")) std::cout << std::unitbuf;
  if (way.ends_with("idle thread")) std::thread(pause).detach();
  if (int ends[2]; way.ends_with("blocked thread") && pipe(ends) == 0)
    std::thread([end = ends[1]] {
      while (write(end, "full", 4) > 0) continue;
    }).detach();
  if (way.ends_with("parked thread")) std::thread([&] { held.lock(); }).detach();
  if (way.ends_with("spinning thread"))
    std::thread([&] {
      while (!is_done) continue;
    }).detach();
  if (way == "thread that writes to the buffer")
    other = std::thread([&] {
      for (int line = 0; line < 50 || !is_done; ++line) write_to_buffer(line);
    });
#ifdef WITH_UNLOCKED_CALLS
  if (way == "thread that takes no lock")
    other = std::thread([&] {
      for (int line = 0; line < 50 || !is_done; ++line)
        for (const char letter : std::to_string(line) + '\n') putc_unlocked(letter, stdout);
      std::fflush(stdout);
    });
  if (way == "thread that writes zeros")
    other = std::thread([&] {
      static constexpr char kZeros[1024]{};
      size_t bytes = 0;
      while (!is_done && bytes < size_t{1} << 28) bytes += fwrite_unlocked(kZeros, 1, sizeof kZeros, stdout);
      std::fflush(stdout);
      std::fprintf(stderr, "%zu\n", bytes);
    });
#endif
  if (way == "writing thread")
    other = std::thread([&] {
      for (int line = 0; line < 50 || !is_done; ++line) std::cout << line << '\n';
    });
  for (int line = 0; line < 50; ++line) {
    if (way == "wcout")
      std::wcout << line << '\n';
    else if (way == "ofstream")
      file << line << '\n';
    else if (way.starts_with("printf"))
      std::printf("%d\n", line);
    else if (way.starts_with("buffer"))
      write_to_buffer(line);
    else if (!other.joinable())
      (way == "clog" ? std::clog : std::cout) << line << '\n';
    if (halyard_checkpoint_save(checkpoint, line + 1)) _exit(3);
  }
  is_done = true;
  if (other.joinable()) other.join(), std::cout.flush();
  _exit(0);
}
