// What libhalyard exports for this library alone. They are defined in api/private_calls.cc.
#pragma once

#include <pthread.h>

#include <functional>

#include "halyard/status.h"

HALYARD_BEGIN

// Fails every call that depends on the world, at every rank, with HALYARD_PEER_FAILED.
HALYARD_API halyard_status halyard_private_break_world();
// If the launchers are about to start every rank again, exits quietly, as halyard_checkpoint_loop does.
HALYARD_API halyard_status halyard_private_exit_if_restarting();
// Keeps the launcher from hearing that a rank has fallen silent, or lets it hear again.
HALYARD_API halyard_status halyard_private_hold_back_failures(bool holds);
// Tells the launcher that the coming halyard_finalize is not the program's, and so ends none of its checkpoint loops.
HALYARD_API halyard_status halyard_private_note_unfinalized_exit();
// As fflush(NULL), but it does not wait for a thread that is reading.
HALYARD_API void halyard_private_flush_streams();
// Starts one of the library's own threads, which takes none of the program's signals. The caller joins or detaches it.
HALYARD_API halyard_status halyard_private_start_thread(const char* name, const std::function<void()>* body,
                                                        pthread_t* thread);
// Whether the program has no other thread and no signal handler, and so cannot write while the caller waits.
HALYARD_API bool halyard_private_is_alone();
// Whether every thread of the program has ended, the first by pthread_exit.
HALYARD_API bool halyard_private_has_program_ended();

HALYARD_END
