// Another thread has a letter in a buffer of the standard output, which is a full pipe. It leaves the buffer alone
// until a save is writing to that pipe, or is over, and then adds a second letter. Both must arrive, once.
#include <fcntl.h>
#include <halyard.h>
#include <stdio_ext.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdio>
#include <iostream>
#include <string>
#include <thread>

namespace {

// It opens no stream, since a save locks their list.
bool waits_for_the_pipe(pid_t thread) {
  std::string call(32, ' ');
  const int file = open(("/proc/self/task/" + std::to_string(thread) + "/syscall").c_str(), O_RDONLY);
  if (read(file, call.data(), call.size()) < 0) call.clear();
  close(file);
  return call.starts_with(std::to_string(SYS_write) + " 0x1 ");
}

void put(std::string_view way, char letter) {
#ifdef WITH_UNLOCKED_CALLS
  if (way == "putc_unlocked") putc_unlocked(letter, stdout);
#endif
  if (way == "locking_by_caller") std::fputc(letter, stdout);
  if (way == "cout") std::cout << letter;
  if (way == "dprintf") dprintf(STDOUT_FILENO, "%c", letter);
}

}  // namespace

int main(int, char** argv) {
  const std::string_view way = argv[1];
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint = nullptr;
  int ends[2];
  if (halyard_init(nullptr) || halyard_checkpoint_create(HALYARD_WORLD, nullptr, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state) ||
      halyard_checkpoint_restore(checkpoint, &step) != HALYARD_NO_CHECKPOINT || pipe(ends) ||
      dup2(ends[1], STDOUT_FILENO) < 0)
    return 2;
  std::string text(fcntl(ends[1], F_GETPIPE_SZ), ' ');
  if (write(ends[1], text.data(), text.size()) < 0) return 2;
  if (way == "cout") std::ios::sync_with_stdio(false);
  if (way == "locking_by_caller") __fsetlocking(stdout, FSETLOCKING_BYCALLER);

  std::atomic<pid_t> writer_id = 0;
  std::atomic<int> letters = 0;
  std::atomic<bool> is_saved = false;
  std::thread writer([&] {
    writer_id = gettid();
    put(way, 'a'), ++letters;
    while (!is_saved && !waits_for_the_pipe(getpid())) usleep(1000);
    // Past the stream, which may have been told to flush itself.
    way == "cout" ? void(std::cout.rdbuf()->sputc('b')) : put(way, 'b');
    ++letters;
  });
  while (letters == 0 && !waits_for_the_pipe(writer_id)) usleep(1000);
  std::thread reader([&] {
    while (letters < 2 && !is_saved) usleep(1000);
    if (read(ends[0], text.data(), text.size()) < 0) _exit(2);
  });
  if (halyard_checkpoint_save(checkpoint, 1)) _exit(2);
  is_saved = true;
  writer.join(), reader.join();
  std::cout.flush(), std::fflush(stdout);
  if (write(ends[1], ".", 1) < 0) return 2;
  text.resize(read(ends[0], text.data(), text.size()));
  if (text != "ab.") return std::fprintf(stderr, "the output is garbled: %s\n", text.c_str()), 1;
  return halyard_finalize();
}
