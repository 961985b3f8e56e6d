// The calls of shmem/private_calls.h, and the flushers of api/binding_calls.h.
#include "api/binding_calls.h"
#include "api/boundary.h"
#include "api/process.h"
#include "base/mpi_progress.h"
#include "base/program_threads.h"
#include "base/threads.h"
#include "checkpoint/files/open_watch.h"
#include "checkpoint/files/unit_flush.h"
#include "checkpoint/loop.h"
#include "checkpoint/session/session.h"
#include "collective/finalize_barrier.h"

using namespace halyard;

HALYARD_BEGIN

HALYARD_API halyard_status halyard_private_break_world() {
  return guarded([] { process().groups().world().state().break_after_own_error(); });
}

HALYARD_API halyard_status halyard_private_finalize_at_exit(int exit_status) {
  if (exit_status != 0) finalize_only_with_the_others();
  return halyard_finalize();
}

HALYARD_API halyard_status halyard_private_note_unfinalized_exit() {
  return guarded([] { process().agent().bootstrap().report({.kind = Report::Kind::kExitingUnfinalized}, {}); });
}

HALYARD_API halyard_status halyard_private_exit_if_restarting() {
  return guarded([] { checkpoint::exit_if_restarting(process().agent()); });
}

HALYARD_API halyard_status halyard_private_hold_back_failures(bool holds) {
  return guarded([&] { process().agent().bootstrap().hold_back_failures(holds); });
}

HALYARD_API halyard_status halyard_private_start_thread(const char* name, const std::function<void()>* body,
                                                        pthread_t* thread) {
  return guarded([&] { *thread = start_thread(name, *body).release(); });
}

HALYARD_API bool halyard_private_is_alone() {
  bool is_alone = false;
  guarded([&] { is_alone = has_one_program_thread() && !handles_signals(); });
  return is_alone;
}

HALYARD_API bool halyard_private_has_program_ended() {
  bool has_ended = false;
  checkpoint::error_of([&] { has_ended = has_no_program_thread(); });
  return has_ended;
}

HALYARD_API void halyard_private_flush_streams() { checkpoint::flush_c_streams(); }

void halyard_private_expect_mpi() { expect_mpi(); }

void halyard_private_add_flusher(checkpoint::FileFlusher* flusher) { checkpoint::add_file_flusher(flusher); }
void halyard_private_remove_flusher(checkpoint::FileFlusher* flusher) { checkpoint::remove_file_flusher(flusher); }
void halyard_private_set_free_watcher(checkpoint::FreeWatcher* watcher) { checkpoint::set_free_watcher(watcher); }
void halyard_private_set_unit_flusher(checkpoint::UnitFlusher* flusher) { checkpoint::set_unit_flusher(flusher); }

HALYARD_END
