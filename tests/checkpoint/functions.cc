// Sums the steps' numbers from a list that grows, and that functions save. Rank 1 is killed at step 7. The argument
// names a mistake, if any.
#include <halyard.h>

#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <stdexcept>
#include <string_view>
#include <vector>

namespace {

std::string_view mistake;
halyard_checkpoint checkpoint;

void must(halyard_status status) {
  if (status != HALYARD_OK) std::fprintf(stderr, "%s\n", halyard_last_error()->message), std::exit(1);
}

int save_list(void* context, halyard_state_writer writer) {
  if (mistake == "save-fails") return 7;
  if (mistake == "save-throws") throw std::runtime_error("no device");
  if (mistake == "save-throws-a-number") throw 7;
  if (mistake == "save-saves") must(halyard_checkpoint_save(checkpoint, 0));
  if (mistake == "write-fails") halyard_state_write(writer, nullptr, 1);
  for (const long& each : *static_cast<std::vector<long>*>(context))
    if (const halyard_status status = halyard_state_write(writer, &each, sizeof each)) return status;
  return 0;
}

int restore_list(void* context, const void* data, size_t bytes) {
  if (mistake == "restore-throws") throw std::runtime_error("no device");
  const auto* first = static_cast<const long*>(data);
  static_cast<std::vector<long>*>(context)->assign(first, first + bytes / sizeof(long));
  return 0;
}

}  // namespace

int main(int argc, char** argv) {
  mistake = argv[argc - 1];
  int rank = 0;
  uint32_t incarnation = 0;
  char odd = 0;  // so the tail is not aligned
  std::vector<long> list;
  const halyard_checkpoint_options options{.size = sizeof options, .interval_steps = 5};
  must(halyard_init_resilient(nullptr));
  must(halyard_rank(&rank));
  must(halyard_incarnation(&incarnation));
  must(halyard_checkpoint_create(HALYARD_WORLD, &options, &checkpoint));
  must(halyard_checkpoint_add(checkpoint, "odd", &odd, sizeof odd));
  must(halyard_checkpoint_add_functions(checkpoint, "list", save_list, restore_list, &list));
  if (mistake == "same-name")
    must(halyard_checkpoint_add_functions(checkpoint, "list", save_list, restore_list, &list));
  halyard_status status = HALYARD_OK;
  for (uint64_t step = 0; halyard_checkpoint_loop(checkpoint, &status, &step);) {
    if (rank == 0) std::printf("from %d\n", static_cast<int>(step));
    for (; step < 12 && !status; ++step) {
      if (!(status = halyard_checkpoint_step(checkpoint, step))) status = halyard_checkpoint_wait(checkpoint);
      if (rank == 1 && incarnation == 0 && step == 7) std::raise(SIGKILL);
      list.push_back(static_cast<long>(step));
    }
    if (!status) status = halyard_barrier(HALYARD_WORLD);
    if (!status && rank == 0) std::printf("result %ld\n", std::accumulate(list.begin(), list.end(), 0L));
  }
  must(status);
  must(halyard_finalize());
}
