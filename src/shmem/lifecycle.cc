// Starting and finishing.
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "shmem/environment.h"
#include "shmem/exit.h"
#include "shmem/pe.h"
#include "shmem/private_calls.h"
#include "shmem/shared_team.h"
#include "shmem/thresholds.h"

namespace halyard::shmem {
namespace {

std::mutex lifecycle_mutex;

bool report(halyard_status status) {
  if (status == HALYARD_PEER_FAILED && exits_at_a_failure()) halyard_private_exit_if_restarting();
  if (status != HALYARD_OK) {
    std::fprintf(stderr, "halyard: shmem_init: %s: %s\n", halyard_status_name(status), halyard_last_error()->message);
  }
  return status == HALYARD_OK;
}

bool join_job(const Image& image) {
  halyard_init_options options{.size = sizeof options, .set_up_despite_failure = leaves_sigterm_to_launcher()};
  if (const char* text = variable("SYMMETRIC_SIZE")) {
    const std::optional<size_t> bytes = parse_symmetric_size(text);
    if (!bytes) {
      std::fprintf(stderr, "halyard: SHMEM_SYMMETRIC_SIZE is \"%s\"; give a size such as 512m or 1.5g\n", text);
      return false;
    }
    options.heap_bytes = *bytes + kHeapSlackBytes;
  }
  if (image.is_movable()) {
    options.variables = image.variables.data();
    options.variables_bytes = image.variables.size();
  }
  return report(halyard_init(&options));
}

// A registration that differed between the PEs would break the world's group, so they compare first.
bool differs_between_pes(const Image& image) {
  const uint64_t shape = image.variables.size() * 8 + reinterpret_cast<uintptr_t>(image.variables.data()) % 8;
  std::array<uint64_t, 2> most{shape, ~shape};
  return halyard_allreduce(HALYARD_WORLD, most.data(), most.data(), 2, HALYARD_UINT64, HALYARD_MAX) == HALYARD_OK &&
         most[0] != ~most[1];
}

bool register_variables(Pe& pe, const Image& image) {
  const auto is_symmetric = [](Range segment) {
    return halyard_is_symmetric(segment.data(), segment.size()) == HALYARD_OK;
  };
  // Different executables share only the heap.
  if (!std::ranges::all_of(image.writable_segments, is_symmetric) && differs_between_pes(image)) return true;
  pe.image = image;
  return std::ranges::all_of(image.writable_segments, [&](Range segment) {
    return is_symmetric(segment) || report(halyard_register(segment.data(), segment.size()));
  });
}

// Launchers give a PE a pipe for its output, which C buffers. Lines would be late, and lost when another PE ends the
// job.
void flush_output_by_lines() {
  struct stat output {};
  if (fstat(STDOUT_FILENO, &output) == 0 && (S_ISFIFO(output.st_mode) || S_ISSOCK(output.st_mode))) {
    setlinebuf(stdout);
  }
}

bool start(Pe& pe) {
  const Image image = Image::of_executable();
  pe.program_owns_job = halyard_rank(&pe.rank) == HALYARD_OK;
  if (!pe.program_owns_job && !join_job(image)) return false;

  pe.process = getpid();
  uint32_t incarnation = 0;
  halyard_rank(&pe.rank);
  halyard_size(&pe.size);
  pe.pointed_ranks.reset(pe.size);
  halyard_incarnation(&incarnation);
  pe.incarnation = static_cast<int>(incarnation);

  void* anchor = nullptr;
  if (!register_variables(pe, image) || !report(halyard_alloc(sizeof(Anchor), 0, &anchor))) return false;
  pe.anchor = static_cast<Anchor*>(anchor);
  pe.anchor->image_address = image.whole.begin;
  // If a PE has failed, the next call that needs the world says so.
  if (const halyard_status status = agree_on_shared_team(pe); status != HALYARD_PEER_FAILED && !report(status))
    return false;

  handle_exit();
  flush_output_by_lines();
  if (pe.rank == 0) print_requested_information();
  // SHMEM_DEBUG gives each PE's process id, and an abort at an error; that gain has no figure. Off because every PE
  // prints, and an error may dump core. Set it to attach a debugger. No journal entry covers it.
  if (variable("DEBUG")) {
    std::fprintf(stderr, "halyard: PE %d of %d is process %d, incarnation %d\n", pe.rank, pe.size, getpid(),
                 pe.incarnation);
  }
  return true;
}

bool initialize() {
  const std::lock_guard lock(lifecycle_mutex);
  Pe& pe = this_pe();
  if (pe.initializations == 0) {
    if (pe.anchor) halyard_private_hold_back_failures(false);
    if (pe.anchor ? !ok(halyard_sync(HALYARD_WORLD)) : !start(pe)) return false;
    pe.teams.create_world(pe.rank, pe.size);
    pe.flusher.start(&pe.anchor->global_exit);
  }
  ++pe.initializations;
  return true;
}

void initialize_or_exit() {
  if (!initialize()) std::exit(EXIT_FAILURE);
}

}  // namespace
}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_CALL(void, shmem_init, ()) { initialize_or_exit(); }

SHMEMI_CALL(int, shmem_init_thread, (int, int* provided)) {
  if (!initialize()) return 1;
  if (provided) *provided = SHMEM_THREAD_MULTIPLE;
  return 0;
}

SHMEMI_CALL(void, start_pes, (int)) {
  if (this_pe().finalizes_implicitly) return;
  initialize_or_exit();
  this_pe().finalizes_implicitly = true;
}

SHMEMI_CALL(void, shmem_finalize, ()) {
  if (is_exiting_globally()) return;
  // This is usually an exit handler that the child has inherited. Returning keeps the child's own exit status.
  if (is_forked_child()) {
    dprintf(STDERR_FILENO, "halyard: shmem_finalize does nothing in a child of PE %d; end the child with _exit\n",
            this_pe().rank);
    return;
  }
  const std::lock_guard lock(lifecycle_mutex);
  Pe& pe = this_pe();
  if (pe.initializations == 0) return;
  const bool last = pe.initializations == 1;
  if (last) pe.teams.destroy_contexts();
  ok(halyard_barrier(HALYARD_WORLD));
  if (last) {
    pe.flusher.stop();
    pe.teams.clear();
    free_all_allocations();
    if (pe.program_owns_job) halyard_free(std::exchange(pe.anchor, nullptr));
    // One that goes on to exec falls silent. The others may hear of that before they have left the next call.
    if (!pe.program_owns_job) halyard_private_hold_back_failures(true);
    // A PE may end with _exit as soon as it returns, before its last messages have left. So none returns until all have
    // finished the calls above. That PE's exit can fail only this one.
    halyard_sync(HALYARD_WORLD);
    if (!pe.program_owns_job) exit_with_last_thread();
  }
  --pe.initializations;
}

SHMEMI_CALL(void, shmem_query_initialized, (int* initialized)) { *initialized = this_pe().initializations > 0; }
SHMEMI_CALL(void, shmem_query_thread, (int* provided)) { *provided = SHMEM_THREAD_MULTIPLE; }
SHMEMI_CALL(int, shmem_my_pe, ()) { return this_pe().rank; }
SHMEMI_CALL(int, shmem_n_pes, ()) { return this_pe().size; }
SHMEMI_OLD_NAME(_my_pe, shmem_my_pe)
SHMEMI_OLD_NAME(_num_pes, shmem_n_pes)

SHMEMI_CALL(int, shmem_pe_accessible, (int pe)) { return pe >= 0 && pe < initialized_pe().size; }

SHMEMI_CALL(void, shmem_info_get_version, (int* major, int* minor)) {
  *major = SHMEM_MAJOR_VERSION;
  *minor = SHMEM_MINOR_VERSION;
}

SHMEMI_CALL(void, shmem_info_get_name, (char* name)) {
  std::memcpy(name, SHMEM_VENDOR_STRING, sizeof SHMEM_VENDOR_STRING);
}

// The specification has this do nothing: it is there for a profiler to replace.
SHMEMI_CALL(void, shmem_pcontrol, (int, ...)) {}

int shmemx_incarnation() { return initialized_pe().incarnation; }
