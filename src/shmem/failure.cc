#include "shmem/failure.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <mutex>

#include "shmem/environment.h"
#include "shmem/exit.h"
#include "shmem/private_calls.h"

namespace halyard::shmem {
namespace {

std::atomic<int> failure_mode{SHMEMX_FAILURE_EXITS};
std::atomic<int> failed_pe{-1};

}  // namespace

void fatal(const char* format, ...) {
  // It is never unlocked, so if several threads fail together, only the first prints its message.
  static std::mutex speaking;
  speaking.lock();

  std::array<char, 1024> text{};
  va_list arguments;
  va_start(arguments, format);
  std::vsnprintf(text.data(), text.size(), format, arguments);
  va_end(arguments);

  int rank = 0;
  if (halyard_rank(&rank) == HALYARD_OK) {
    dprintf(STDERR_FILENO, "halyard: PE %d: %s\n", rank, text.data());
  } else {
    dprintf(STDERR_FILENO, "halyard: %s\n", text.data());
  }
  halyard_private_flush_streams();
  if (variable("DEBUG")) std::abort();
  // This skips the program's exit handlers, which may make collective calls while its other threads are still running.
  _exit(EXIT_FAILURE);
}

void handle_error() {
  stand_aside_at_exit();
  const halyard_error& error = *halyard_last_error();
  if (error.status == HALYARD_NOT_STARTED && !is_forked_child()) fatal("an OpenSHMEM call was made before shmem_init");
  if (error.status != HALYARD_PEER_FAILED) fatal("%s: %s", halyard_status_name(error.status), error.message);
  if (follow_global_exit()) return;
  if (failure_mode == SHMEMX_FAILURE_EXITS) {
    halyard_private_exit_if_restarting();
    if (std::string_view(error.message).starts_with("peer failed")) fatal("%s", error.message);
    fatal("peer failed: rank %d: %s", error.rank, error.message);
  }
  int none = -1;
  failed_pe.compare_exchange_strong(none, error.rank);
}

bool exits_at_a_failure() { return failure_mode == SHMEMX_FAILURE_EXITS; }

bool leaves_sigterm_to_launcher() { return failure_mode == SHMEMX_FAILURE_CARRIES_ON; }

}  // namespace halyard::shmem

using namespace halyard::shmem;

void shmemx_set_failure_mode(int mode) {
  if (mode < SHMEMX_FAILURE_EXITS || mode > SHMEMX_FAILURE_CARRIES_ON) fatal("%d is not a failure mode", mode);
  failure_mode = mode;
}

int shmemx_failed_pe() { return failed_pe; }
