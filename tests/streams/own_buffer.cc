// What C++ streams hold at a save is in their file, whose flush has been declared. The argument may name another
// thread.
#include <halyard.h>
#include <unistd.h>

#include <cstdio>
#include <filesystem>
#include <fstream>
#include <future>
#include <string>
#include <thread>
#include <vector>

#ifdef WITH_MPI
#include <mpi.h>
#endif
#ifdef WITH_SHMEM
#include <shmem.h>
#endif

int main(int argc, char** argv) {
  const std::string_view way = argc > 1 ? argv[1] : "";
#ifdef WITH_MPI
  MPI_Init(&argc, &argv);
#endif
#ifdef WITH_SHMEM
  shmem_init();
#else
  if (halyard_init(nullptr)) return 2;
#endif
  if (way.starts_with("spinning"))
    std::thread([] {
      while (sched_yield() == 0) continue;
    }).detach();
  if (way.starts_with("waking"))
    std::thread([] {
      while (usleep(1000) == 0) continue;
    }).detach();
  if (way == "parked") std::thread([] { std::promise<void>().get_future().wait(); }).detach();
  std::string name = std::filesystem::temp_directory_path() / "stream-XXXXXX";
  const int file = mkstemp(name.data());
  const std::unique_ptr<const char, int (*)(const char*)> remover(name.c_str(), unlink);
  const auto open = [&] { return std::ofstream(name, std::ios::app); };
  uint64_t state = 0, step = 0;
  halyard_checkpoint checkpoint = nullptr;
  if (halyard_checkpoint_create(HALYARD_WORLD, nullptr, &checkpoint) ||
      halyard_checkpoint_add(checkpoint, "state", &state, sizeof state) ||
      halyard_checkpoint_restore(checkpoint, &step) != HALYARD_NO_CHECKPOINT)
    return 2;

  static std::ofstream lasting = open();
  std::ofstream local = open();
  std::vector<std::ofstream> moving;
  std::vector<std::ofstream*> streams;
  const auto flush = [](void* all) {
    for (std::ofstream* stream : *static_cast<std::vector<std::ofstream*>*>(all))
      if (!stream->flush()) return EIO;
    return 0;
  };
  if (halyard_file_add(name.c_str(), flush, &streams)) return 2;
  for (off_t written = 0; ++step <= 5;) {
    moving.push_back(open());
    streams = {&lasting, &local};
    for (std::ofstream& stream : moving) streams.push_back(&stream);
    for (std::ofstream* stream : streams) *stream << 'x', ++written;
    if (halyard_checkpoint_save(checkpoint, step)) return 2;
    if (lseek(file, 0, SEEK_END) != written) return std::puts("output is missing"), 1;
  }
  if (halyard_file_remove(name.c_str())) return 2;
#ifdef WITH_SHMEM
  shmem_finalize();
#else
  if (halyard_finalize()) return 2;
#endif
#ifdef WITH_MPI
  MPI_Finalize();
#endif
}
