#include "shmem/exit.h"

#include <dlfcn.h>
#include <pthread.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <optional>
#include <thread>

#include "shmem/pe.h"
#include "shmem/private_calls.h"
#include "shmem/thresholds.h"

namespace halyard::shmem {
namespace {

constexpr uint64_t kGlobalExitCalled = uint64_t{1} << 32;
constexpr int kCallerShift = 33;  // of the caller's rank in a notice

std::atomic_flag exiting_globally;
thread_local bool is_the_exiting_thread = false;
std::optional<int> status_to_leave_with;  // once exit has begun, if the PE was still initialized then
bool is_exiting_with_0 = false;
std::atomic<pid_t> leaving_thread{0};

void set_word(uint64_t* word, uint64_t value, int rank) {
  halyard_put_signal(HALYARD_DEFAULT_CONTEXT, nullptr, nullptr, 0, word, value, HALYARD_SIGNAL_SET, rank);
}

// It succeeds if every PE is exiting. This is a dissemination barrier on words of its own, because a collective call
// could be matched with an ordinary barrier in a PE that is still running.
halyard_status exit_barrier(const Pe& pe) {
  const halyard_wait_options options{.size = sizeof options, .timeout_ns = kExitBarrierTimeoutNs};
  uint64_t* word = pe.anchor->exit_barrier;
  for (int64_t distance = 1; distance < pe.size; distance *= 2, ++word) {
    set_word(word, 1, static_cast<int>((pe.rank + distance) % pe.size));
    if (const halyard_status status = halyard_wait(word, HALYARD_EQ, 1, &options, nullptr)) return status;
  }
  return HALYARD_OK;
}

bool mpi_says(const char* question) {
  int answer = 0;
  if (void* call = dlsym(RTLD_DEFAULT, question)) reinterpret_cast<int (*)(int*)>(call)(&answer);
  return answer != 0;
}

// Many programs never call shmem_finalize. If their PEs end together that is harmless, but one that ends alone has
// failed.
void leave_job(int status) {
  const Pe& pe = this_pe();
  leaving_thread = gettid();
  halyard_private_flush_streams();  // the process may be killed while it waits for the others
  if (pe.initializations != 0 && status != 0) return;
  // The others may be waiting for this PE inside MPI.
  if (status != 0 && mpi_says("MPI_Initialized") && !mpi_says("MPI_Finalized")) return;
  if (pe.initializations != 0) halyard_private_note_unfinalized_exit();
  const bool is_unfinalized = pe.initializations != 0 && !pe.finalizes_implicitly;
  halyard_status outcome = is_unfinalized ? exit_barrier(pe) : HALYARD_OK;
  if (outcome == HALYARD_TIMED_OUT) return;  // it is for the later PEs to fail, once they have done their work
  if (outcome == HALYARD_OK) outcome = halyard_finalize();
  if (is_unfinalized && outcome == HALYARD_PEER_FAILED && exits_at_a_failure() &&
      __atomic_load_n(&pe.anchor->global_exit, __ATOMIC_RELAXED) == 0)
    fatal("%s; every PE must call shmem_finalize, or exit within a second of the others",
          halyard_last_error()->message);
  // The launcher reports any other failure of a peer's. Nobody else knows of an error such as that of a last save.
  if (status == 0 && outcome != HALYARD_OK && outcome != HALYARD_PEER_FAILED && outcome != HALYARD_NOT_STARTED)
    fatal("%s: %s", halyard_status_name(outcome), halyard_last_error()->message);
}

// An exit handler that was registered before this one, or the destructor of a global object, may yet make calls. So a
// PE that is still initialized leaves only after all of those, when the loader finishes with this library.
void on_program_exit(int status, void*) {
  Pe& pe = this_pe();
  if (is_forked_child()) return;
  pe.flusher.stop();  // exit flushes the streams itself, without taking their locks
  if (pe.program_owns_job || is_exiting_globally()) return;
  is_exiting_with_0 = status == 0;
  if (pe.initializations == 0) return leave_job(status);
  status_to_leave_with = status;
}

[[gnu::destructor]] void after_exit_handlers() {
  if (is_forked_child() || is_exiting_globally()) return;
  if (status_to_leave_with) leave_job(*status_to_leave_with);
  // The launcher takes a PE that has left with 0 to have failed only if another fails for want of it.
  if (is_exiting_with_0 && shmemx_failed_pe() >= 0)
    fatal("PE %d has failed, or has left without shmem_finalize, so the job has not succeeded", shmemx_failed_pe());
}

bool has_patient_launcher() { return std::getenv("HALYARD_LAUNCHER_FD") != nullptr; }

// Only one thread may call exit.
void become_the_exiting_thread() {
  while (exiting_globally.test_and_set()) pause();
  is_the_exiting_thread = true;
}

// A PE that is inside a call sees that call fail, finds the exit status in its `global_exit` word, and exits with it.
void notify_everyone(int status) {
  const Pe& pe = this_pe();
  if (pe.initializations == 0) return;
  const uint64_t notice =
      static_cast<uint64_t>(pe.rank) << kCallerShift | kGlobalExitCalled | static_cast<uint32_t>(status);
  for (int rank = 0; rank < pe.size; ++rank) set_word(&pe.anchor->global_exit, notice, rank);
  halyard_quiet(HALYARD_DEFAULT_CONTEXT);
}

// It polls, since a wait would end as soon as any PE had gone.
void wait_for_flushes() {
  const Pe& pe = this_pe();
  if (pe.initializations == 0) return;
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::nanoseconds(kWaitForFlushesNs);
  while (__atomic_load_n(&pe.anchor->flushed_pes, __ATOMIC_RELAXED) < static_cast<uint64_t>(pe.size) &&
         std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

void watch_for_last_thread(void*) {
  static std::atomic_flag is_watching;
  if (is_forked_child() || is_watching.test_and_set()) return;
  pthread_detach(start_own_thread("halyard-exit", [] {
    while (!halyard_private_has_program_ended())
      std::this_thread::sleep_for(std::chrono::nanoseconds(kLookForLastThreadNs));
    std::exit(EXIT_SUCCESS);
  }));
}

}  // namespace

// Unlike the destructor of a thread_local, that of a key does not run in exit.
void exit_with_last_thread() {
  static pthread_key_t key;
  static const bool has_key = pthread_key_create(&key, watch_for_last_thread) == 0;
  if (has_key) pthread_setspecific(key, &key);
}

void handle_exit() { [[maybe_unused]] static const int once = on_exit(on_program_exit, nullptr); }

void stand_aside_at_exit() {
  while (leaving_thread != 0 && leaving_thread != gettid() && !is_forked_child()) pause();
}

bool is_forked_child() { return this_pe().process != 0 && this_pe().process != getpid(); }

bool is_exiting_globally() { return exiting_globally.test(); }

void confirm_flush(uint64_t notice) {
  if (has_patient_launcher()) return;
  halyard_put_signal(HALYARD_DEFAULT_CONTEXT, nullptr, nullptr, 0, &this_pe().anchor->flushed_pes, 1,
                     HALYARD_SIGNAL_ADD, static_cast<int>(notice >> kCallerShift));
}

bool follow_global_exit() {
  if (is_the_exiting_thread) return true;
  const Anchor* anchor = this_pe().anchor;
  const uint64_t notice = anchor ? __atomic_load_n(&anchor->global_exit, __ATOMIC_RELAXED) : 0;
  if (notice == 0) return false;
  become_the_exiting_thread();
  std::exit(static_cast<int>(notice));
}

}  // namespace halyard::shmem

using namespace halyard::shmem;

SHMEMI_CALL(void, shmem_global_exit, (int status)) {
  const bool from_exit_handler = is_the_exiting_thread;
  if (!from_exit_handler) become_the_exiting_thread();
  halyard_private_flush_streams();
  if (from_exit_handler) _exit(status);
  // The launcher ends the PEs that make no call. Halyard's gives them a second, and is told first, so that nothing
  // which follows can hold the job up. Any other kills them at once.
  if (has_patient_launcher()) {
    halyard_abort(status);
    notify_everyone(status);
  } else {
    notify_everyone(status);
    wait_for_flushes();
    halyard_abort(status);
  }
  // Breaking the world fails the other PEs' calls at once. This PE's exit would too, but only after its exit handlers,
  // and the launcher might kill the others before those had ended.
  if (this_pe().initializations != 0) halyard_private_break_world();
  std::exit(status);
}
