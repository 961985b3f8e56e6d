/* What libhalyard exports for the Fortran module, the Python package and our own programs alone. */
#pragma once

#include <stdbool.h>

#include "halyard.h"

HALYARD_BEGIN

/* As halyard_halo_outbox and halyard_halo_inbox, for a caller that copies the whole strip at once and keeps no pointer.
 * That saves the library its own copies. If `strip` is NULL, the first only checks that it could be called. */
HALYARD_API halyard_status halyard_private_halo_outbox(halyard_halo halo, size_t edge, void** strip);
HALYARD_API halyard_status halyard_private_halo_inbox(halyard_halo halo, size_t edge, const void** strip);

/* As halyard_grid_scatter, _gather, _read_npy or _write_npy, for a `call` from 0 to 3. It takes an `array` in place of
 * the one that is bound, and NumPy's code for its `type`. `other` is the path, or the whole array in C order. */
HALYARD_API halyard_status halyard_private_grid_move(halyard_grid grid, int field, int call, void* array,
                                                     const char* type, const void* other, size_t bytes, int root);

/* As the public calls, but the members also compare a `type`, in the call's own messages. It has three parts, and each
 * is compared among the members for which it is not 0. The top 32 bits are Python's own, and the next 24 Fortran's. The
 * low byte describes a number in either: its size, plus 64 for a signed integer, 128 for a real or 192 for a complex.
 * If two members' types or sizes differ, the status is HALYARD_MISMATCH, and their types are stored in
 * `differing_types` unless that is NULL. */
HALYARD_API halyard_status halyard_private_broadcast(halyard_group group, void* data, size_t bytes, int root,
                                                     uint64_t type, uint64_t* differing_types);
HALYARD_API halyard_status halyard_private_allgather(halyard_group group, const void* mine, void* all, size_t bytes,
                                                     uint64_t type, uint64_t* differing_types);
/* It returns a status. But if an exact sum of integers does not fit, it writes no result and returns -1. */
HALYARD_API int halyard_private_allreduce(halyard_group group, const void* mine, void* result, size_t count,
                                          unsigned datatype, unsigned reduction, uint64_t type,
                                          uint64_t* differing_types, int is_exact_sum);
/* As halyard_quiet, but if that might wait for a peer, it does nothing and returns -1. */
HALYARD_API int halyard_private_quiet_at_once(halyard_context context);

/* As halyard_checkpoint_create, for an interpreter. The `count` words of `command` are its script, as found, and that
 * script's arguments. */
HALYARD_API halyard_status halyard_private_checkpoint_create(halyard_group group,
                                                             const halyard_checkpoint_options* options,
                                                             const char* const* command, size_t count,
                                                             halyard_checkpoint* checkpoint);
/* MPI is about to be loaded, and waits are to keep its messages moving. */
HALYARD_API void halyard_private_expect_mpi(void);
/* Each save calls the flushers, on the program's thread, with the files and pipes that the process has open for
 * writing. Each sets `flushed` as in checkpoint/files/flush.h for those that it knows, and returns 0 or an errno. */
HALYARD_API void halyard_private_add_flusher(int (*flusher)(const int* descriptors, uint8_t* flushed, size_t count));
HALYARD_API void halyard_private_remove_flusher(int (*flusher)(const int* descriptors, uint8_t* flushed, size_t count));
/* See checkpoint/files/unit_flush.h. */
HALYARD_API void halyard_private_set_unit_flusher(int (*flusher)(int descriptor, bool is_only_thread));
/* See checkpoint/files/open_watch.h. */
HALYARD_API void halyard_private_set_free_watcher(void (*watcher)(void* block, size_t bytes));
/* As halyard_file_open_descriptor, for a runtime that has the `descriptor` already, of an empty file with no name, and
 * keeps its own idea of the offset. The second is as halyard_file_close_descriptor, but leaves the closing to it.
 * `error` is the errno of a write whose bytes the runtime has dropped, or 0. */
HALYARD_API halyard_status halyard_private_file_adopt(const char* path, int descriptor, halyard_flush_function flush,
                                                      void (*seek)(void* argument, uint64_t offset), void* argument);
HALYARD_API halyard_status halyard_private_file_close(int descriptor, int error);
// The same with no error. Programs have the Fortran module of 0.3.0 linked in, which calls it.
HALYARD_API halyard_status halyard_private_file_release(int descriptor);
/* For a flusher, which has found that a compressor holds some of a declared file's bytes. */
HALYARD_API void halyard_private_file_note_buffer(int descriptor);
/* As halyard_checkpoint_add_pointer, where `measure` gives the bytes that lie side by side in the present array. */
HALYARD_API halyard_status halyard_private_checkpoint_add_pointer(halyard_checkpoint checkpoint, const char* name,
                                                                  const void* pointer, size_t bytes,
                                                                  size_t (*measure)(const void* pointer));
/* As halyard_checkpoint_add_functions. `release` is given the context when the object has gone, or the call fails. */
HALYARD_API halyard_status halyard_private_checkpoint_add_functions(halyard_checkpoint checkpoint, const char* name,
                                                                    halyard_save_function save,
                                                                    halyard_restore_function restore, void* context,
                                                                    void (*release)(void* context));
/* As halyard_checkpoint_mark_field, for an entry that has one byte for each of the field's elements. */
HALYARD_API halyard_status halyard_private_checkpoint_mark_mask(halyard_checkpoint checkpoint, const char* name,
                                                                halyard_grid grid, int field);
/* As halyard_checkpoint_step, but a save is due, as for every member it must be. */
HALYARD_API halyard_status halyard_private_checkpoint_step_and_save(halyard_checkpoint checkpoint, uint64_t step);
/* Before the first restore: says that the state holds nothing of any grid's blocks. */
HALYARD_API halyard_status halyard_private_checkpoint_ignore_blocks(halyard_checkpoint checkpoint);
/* After a restore: a number that tells this job from any other, and whether HALYARD_SAME_WORK vouches for its work. */
HALYARD_API halyard_status halyard_private_checkpoint_get_job(halyard_checkpoint checkpoint, uint64_t* job,
                                                              bool* is_same_work);
/* Whether the latest restore gave what another job had saved. halyard-seismic asks. */
HALYARD_API halyard_status halyard_private_checkpoint_is_from_earlier_job(halyard_checkpoint checkpoint, bool* answer);
/* Times the steps of a loop that has no checkpoint object, from 0, for the tools. -1 ends the loop. */
HALYARD_API halyard_status halyard_private_time_step(int64_t step);
/* Says that the loop's body has been left, perhaps by an exception, so that later objects are not inside it. */
HALYARD_API halyard_status halyard_private_checkpoint_leave_body(halyard_checkpoint checkpoint);

HALYARD_END
