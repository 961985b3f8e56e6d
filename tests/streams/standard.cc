// Writes numbered lines to the standard stream that the argument names, saves, and ends as if it had been killed.
// With FLUSH it declares the stream's flush. With DIRECTORY it saves there, and a second run only resumes.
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
  const halyard_checkpoint_options options{.size = sizeof options, .directory = std::getenv("DIRECTORY")};
  if (halyard_init(nullptr) || halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state))
    return 2;
  if (const halyard_status status = halyard_checkpoint_restore(checkpoint, &step); status != HALYARD_NO_CHECKPOINT)
    return status ? 2 : halyard_finalize();
  std::ofstream file;
  if (way == "redirected" || way == "ofstream") file.open("/dev/stdout", std::ios::app);
  const auto flush = [](void* own) {
    static_cast<std::ofstream*>(own)->flush(), std::cout.flush();
    return std::fflush(stdout) == 0 ? 0 : errno;
  };
  if (std::getenv("FLUSH") && halyard_file_add("/dev/stdout", flush, &file)) return 2;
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
  if (options.directory && halyard_checkpoint_wait(checkpoint)) _exit(3);
  is_done = true;
  if (other.joinable()) other.join(), std::cout.flush();
  _exit(0);
}
