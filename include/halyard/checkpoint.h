/* Checkpoints: a group's state is saved in the background, and restored after a failure. The whole pattern is:
 *
 *   halyard_init_resilient(NULL);
 *   ... allocate, make the group and its grid or halo objects, set the initial state ...
 *   halyard_checkpoint_create(group, NULL, &checkpoint);
 *   halyard_checkpoint_add(checkpoint, "u", u, bytes);
 *   while (halyard_checkpoint_loop(checkpoint, &status, &step)) {
 *     for (; step < steps && status == HALYARD_OK; ++step) {
 *       status = halyard_checkpoint_step(checkpoint, step);
 *       if (status == HALYARD_OK) status = advance(step);
 *     }
 *     if (status == HALYARD_OK) status = write_results();
 *   }
 *
 * A checkpoint is kept in the memory of the group's other hosts, and also in a directory if one is given. One thread at
 * a time may use an object. docs/checkpoints.md is the guide, and docs/semantics.md states the guarantee, under
 * "Saved". */
#ifndef HALYARD_CHECKPOINT_H
#define HALYARD_CHECKPOINT_H

#include "halyard/grid.h"
#include "halyard/group.h"
#include "halyard/status.h"

HALYARD_BEGIN

typedef struct halyard_checkpoint_s* halyard_checkpoint;

/* How a member's state is spread over other hosts. */
typedef enum halyard_redundancy {
  HALYARD_REDUNDANCY_DEFAULT = 0,
  HALYARD_REDUNDANCY_COPIES,      /* one whole copy for each host that may be lost */
  HALYARD_REDUNDANCY_ERASURE_CODE /* up to four data shards, and `hosts_lost` - 1 parity shards */
} halyard_redundancy;

/* Zero the structure, set `size`, then set what you need. Every member gives the same values. The strings are
 * copied. */
typedef struct halyard_checkpoint_options {
  size_t size; /* sizeof(halyard_checkpoint_options) */
  /* If not NULL, each checkpoint is also written here, and a new job resumes from the newest whole one. The hosts may
   * share the directory, or each have one of its own under this path. It is made if it is missing. */
  const char* directory;
  /* Tells apart the objects that share a directory. The default is made from the rank of the group's first member.
   * A name that another object is using in that directory is refused, and so is a finished loop's for the next. */
  const char* name;
  /* Whatever must be equal for a checkpoint to be valid, such as "model 9f3c, 64x64x64 cells". Members that differ in
   * it, and files that differ in it, are refused with HALYARD_MISMATCH. */
  const char* description;
  /* Files that another program wrote are refused too. The default is the name of the executable. */
  const char* program;
  /* Save whenever the step is a multiple of this. With 0 the library chooses, from what a checkpoint costs and how
   * often failures come. */
  uint64_t interval_steps;
  /* The expected time between failures in the group, from which the library chooses the interval. It lowers this
   * estimate if failures come more often. 0 means 600. */
  double seconds_between_failures;
  halyard_redundancy redundancy;
  /* How many hosts may be lost at once, from 1 to 4. 0 means 2. A group on too few hosts tolerates fewer. */
  int hosts_lost;
  /* If this is not 0 and a checkpoint is lost beyond repair, the loop goes back to the initial state instead of ending
   * with HALYARD_NO_CHECKPOINT. The library then keeps a copy of that state, apart from pages of zeros.
   * The job then finishes with nobody's help; that gain was not measured. It is off by default because of that copy,
   * and because all the work is repeated. Turn it on for a short job that nobody watches. No journal entry covers
   * the option; journal/checkpoint-protocol.md describes the copy. */
  int start_again_if_lost;
} halyard_checkpoint_options;

/* Creating and adding need no other member, and work in a broken group. `options` may be NULL. If ranks can be
 * replaced, the job must have been joined by halyard_init_resilient. */
HALYARD_API halyard_status halyard_checkpoint_create(halyard_group group, const halyard_checkpoint_options* options,
                                                     halyard_checkpoint* checkpoint);
/* Destroys the object, after waiting for any checkpoint that is being saved. The files in the directory stay.
 * If a write to it has failed, and no call has reported one since the latest restore, the object is destroyed and the
 * status is HALYARD_NO_RESOURCES. So it is the error of a save that has failed at this member. Only
 * halyard_checkpoint_wait tells of one that another member's failure has interrupted. halyard_finalize does the same
 * for the objects that are left. */
HALYARD_API halyard_status halyard_checkpoint_destroy(halyard_checkpoint checkpoint);

/* Adds any local memory to the state. Names and sizes may differ between members, but a member restores only what was
 * saved under the same ones. Add everything before the loop begins. */
HALYARD_API halyard_status halyard_checkpoint_add(halyard_checkpoint checkpoint, const char* name, void* memory,
                                                  size_t bytes);
/* As halyard_checkpoint_add, for arrays that swap roles from step to step. `pointer` is the address of a pointer
 * variable, which is read at each save and restore. Finish each swap before any call that can fail: a restore refuses
 * pointers that have come to lead to one array. Choose symmetric arrays that peers read or write by the step's number:
 * once a restore has found the members' pointers to differ, a put, get or atomic that names one fails. */
HALYARD_API halyard_status halyard_checkpoint_add_pointer(halyard_checkpoint checkpoint, const char* name,
                                                          const void* pointer, size_t bytes);
/* Adds the array to which each of the grid's fields is bound now, and notes which block they hold, so that files from a
 * job with another decomposition or placement are refused. If time levels rotate, add the other levels too, and choose
 * among them by the step's number. A field that is bound to memory which was never added makes the next save fail. The
 * loop fails if a step exchanges other levels after a restore than it did before. */
HALYARD_API halyard_status halyard_checkpoint_add_grid(halyard_checkpoint checkpoint, halyard_grid grid);
/* For a binding that adds an object's memory only at its first use. It calls this at once after making each object,
 * with a text that is equal for objects whose memory will be alike. If every member is replaced, one such object then
 * does not get the state of another because the replacements have made a third in another place. */
HALYARD_API halyard_status halyard_checkpoint_set_shape(halyard_checkpoint checkpoint, const char* shape);
/* For a binding that restores into copies of the program's arrays. A restore calls `function` on the caller's thread,
 * when it has written this member's state and before it returns at any member, and so before any member's next put.
 * A restore that a failure interrupts may call it too. It must make no call that needs another member. */
HALYARD_API halyard_status halyard_checkpoint_on_restore(halyard_checkpoint checkpoint, void (*function)(void));
/* For such a binding too. A loop calls `function` in the same way just before it reads the initial state. By then every
 * member has come, and may have written to the program's arrays on its way. */
HALYARD_API halyard_status halyard_checkpoint_on_start(halyard_checkpoint checkpoint, void (*function)(void));

/* The condition of a loop whose body is the program's work. Collective. Returns 1 if the body is to run from `*step`,
 * and has then set `*status` to HALYARD_OK. The body leaves in `*status` the first error that it meets.
 *
 * The first call resumes from a checkpoint if there is one. Otherwise it gives step 0, and takes the memory as it
 * stands for the initial state. After HALYARD_PEER_FAILED it recovers the group, restores the state, and returns 1. It
 * returns 0 when every member's body has succeeded, with HALYARD_OK in `*status`, or when the work cannot go on, with
 * the reason in `*status`.
 *
 * Write the results inside the body: a replacement that comes after the others have finished never enters it. */
HALYARD_API int halyard_checkpoint_loop(halyard_checkpoint checkpoint, halyard_status* status, uint64_t* step);

/* Every member calls this before each step, when its memory holds the state from which `step` is computed. If a
 * checkpoint is due it copies that state, and the saving goes on in the background. If a host is being drained, which
 * moves its ranks to other hosts, the call saves at once, and returns HALYARD_PEER_FAILED when that host's ranks have
 * gone, or HALYARD_OK if the drain is called off. The first call must be for the step that the loop or the restore
 * gave. If any member keeps symmetric memory, no member copies until all have made the call, or returns until all have
 * copied. So it is with halyard_checkpoint_save.
 *
 * HALYARD_NO_RESOURCES at every member means that an earlier checkpoint could not be written to the directory. It was
 * saved in memory, the older files are whole, and the program may go on. At one member it means a lack of memory, and
 * the group is broken. */
HALYARD_API halyard_status halyard_checkpoint_step(halyard_checkpoint checkpoint, uint64_t step);

/* The parts of halyard_checkpoint_loop and halyard_checkpoint_step, for a program with a loop of its own. All three are
 * collective.
 *
 * Call halyard_checkpoint_restore once before the first save, and after each halyard_recover. It gives every member
 * the same step. If there is none, every member gets HALYARD_NO_CHECKPOINT, and its memory is unchanged. */
HALYARD_API halyard_status halyard_checkpoint_restore(halyard_checkpoint checkpoint, uint64_t* step);
/* Waits for the previous checkpoint to be saved, copies the state, and starts to save it in the background. */
HALYARD_API halyard_status halyard_checkpoint_save(halyard_checkpoint checkpoint, uint64_t step);
/* Returns when the latest checkpoint has been saved by every member. */
HALYARD_API halyard_status halyard_checkpoint_wait(halyard_checkpoint checkpoint);

/* Where the state came from at the latest restore. It is the same at every member. */
typedef enum halyard_origin {
  HALYARD_ORIGIN_START = 0, /* nothing had been saved yet */
  HALYARD_ORIGIN_MEMORY,
  HALYARD_ORIGIN_DIRECTORY,
  HALYARD_ORIGIN_LOST /* too many shards were lost, or every member that knew of a checkpoint has failed */
} halyard_origin;

/* Set `size` before the call. */
typedef struct halyard_checkpoint_info {
  size_t size; /* sizeof(halyard_checkpoint_info) */
  halyard_origin origin;
  uint64_t saves;          /* checkpoints that this process has seen saved */
  uint64_t saved_step;     /* the step of the latest of those */
  int hosts_lost;          /* how many hosts it can lose with a majority of the job left; 0 for a group on one host */
  int ranks_lost;          /* how many processes it can lose, on hosts that stay */
  int in_directory;        /* whether it is in the directory too */
  uint64_t failures;       /* failures that the group has recovered from; drains do not count */
  double cost_seconds;     /* how much a checkpoint delays the work */
  double save_seconds;     /* how long the latest one took in the background */
  double interval_seconds; /* the interval that the library has chosen, or would choose */
} halyard_checkpoint_info;

/* Fills in `info`. It needs no communication, and never waits. */
HALYARD_API halyard_status halyard_checkpoint_get_info(halyard_checkpoint checkpoint, halyard_checkpoint_info* info);

HALYARD_END

#endif
