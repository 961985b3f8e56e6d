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
 * A checkpoint is kept by the job's hosts under `halyard run`, and also in a directory if one is given. One thread at
 * a time may use an object. docs/failure.md is the guide, and docs/semantics.md states the guarantee, under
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
  HALYARD_REDUNDANCY_ERASURE_CODE /* data shards and parity shards, as many as suit the job's size */
} halyard_redundancy;

/* Zero the structure, set `size`, then set what you need. Every member gives the same values. The strings are
 * copied. */
typedef struct halyard_checkpoint_options {
  size_t size; /* sizeof(halyard_checkpoint_options) */
  /* If not NULL, each checkpoint is also written here, and a new job resumes from the newest whole one. All members
   * must share it; for the hosts' own disks use halyard run --checkpoint-dir. It is made if it is missing. */
  const char* directory;
  /* An object is known by its program, task, members, name and description, and by each loop in whose body
   * it was made, with its step. A second object that is known alike is refused at its first restore, even if the first
   * has been destroyed. In one directory the names must differ too. The default has the first member's rank. */
  const char* name;
  /* Whatever must be equal for a checkpoint to be valid, such as "model 9f3c, 64x64x64 cells". Members that differ in
   * it, and files in `directory` that differ in it, are refused with HALYARD_MISMATCH. On local disks it names other
   * work. If neither the object nor a loop around it has one, the program's arguments and working directory must be
   * equal instead. */
  const char* description;
  /* Files that another program wrote are refused too. By default a program is known by its executable's path. */
  const char* program;
  /* Save whenever the step is a multiple of this. With 0 the library chooses, from what a checkpoint costs and how
   * often failures come. */
  uint64_t interval_steps;
  /* The expected time between failures in the job, from which the library chooses the interval. It lowers this
   * estimate if failures come more often. 0 means 600, and less at first on more than 36 hosts. */
  double seconds_between_failures;
  halyard_redundancy redundancy;
  /* How many hosts may be lost at once, from 1 to 4. With 0 the library chooses. A small job tolerates fewer. */
  int hosts_lost;
  /* If this is not 0 and a checkpoint is lost beyond repair, the loop goes back to the initial state instead of ending
   * with HALYARD_NO_CHECKPOINT.
   * The job then finishes with nobody's help; that gain was not measured. It is off by default because all the work is
   * repeated. Turn it on for a short job that nobody watches. See journal/checkpoint-loop.md. */
  int start_again_if_lost;
  /* If this is not 0, a save that halyard_checkpoint_step makes goes to `directory` only once in so many steps, and the
   * others stay with the hosts. A job that loses those goes back to the directory, with a warning. The latest is
   * written there at a drain, a notice and the loop's end. If it is still to be written when the object is destroyed,
   * that waits for every member to destroy it too.
   * Most saves then wait for no file server. It is off by default because saved work may then be repeated. Turn it
   * on if the directory is slow. See journal/waves.md. */
  uint64_t directory_interval_steps;
} halyard_checkpoint_options;

/* Creating and adding need no other member, and work in a broken group. `options` may be NULL. */
HALYARD_API halyard_status halyard_checkpoint_create(halyard_group group, const halyard_checkpoint_options* options,
                                                     halyard_checkpoint* checkpoint);
/* Destroys the object, after waiting for any checkpoint that is being saved. The files in the directory stay. The hosts
 * forget the checkpoint, so after a restart its work runs again; they keep it if a rank has failed, or the loop has not
 * finished. If a save has failed, and no call has reported one, the object is destroyed and that error is returned. So
 * it is if the last save of an object outside any loop or task has not reached --checkpoint-dir. halyard_finalize does
 * the same for the objects that are left, but the hosts keep their checkpoints to the end. */
HALYARD_API halyard_status halyard_checkpoint_destroy(halyard_checkpoint checkpoint);

/* Adds any local memory to the state. Names and sizes may differ between members, but a member restores only what was
 * saved under the same ones. Add everything before the loop begins. */
HALYARD_API halyard_status halyard_checkpoint_add(halyard_checkpoint checkpoint, const char* name, void* memory,
                                                  size_t bytes);
/* As halyard_checkpoint_add, for arrays that swap roles from step to step. `pointer` is the address of a pointer
 * variable, which is read at each save and restore. A restore refuses pointers that lead to one array, if what was
 * saved for them differs. */
HALYARD_API halyard_status halyard_checkpoint_add_pointer(halyard_checkpoint checkpoint, const char* name,
                                                          const void* pointer, size_t bytes);
/* Adds each of the grid's fields, with its place in the whole grid: all its time levels, or else the array to which it
 * is bound now. A field that is later bound to memory which was never added makes the next save fail. */
HALYARD_API halyard_status halyard_checkpoint_add_grid(halyard_checkpoint checkpoint, halyard_grid grid);

/* Adds state that the library cannot address, such as an optimizer's or a GPU's. At each save, `save` gives its bytes
 * to halyard_state_write, in any number of pieces, and their size may change from save to save. At a restore, `restore`
 * gets them all together, aligned for any type, once the memory has been restored. It is not called for a start afresh.
 *
 * Both run on the program's thread, inside its checkpoint call. They must not use the object, or wait for other ranks.
 * If one returns anything but 0, or throws, that call fails with HALYARD_INVALID_ARGUMENT. A restore then fails at
 * every member, and a save breaks the group. Such a state resumes only on the same number of ranks. */
typedef struct halyard_state_writer_s* halyard_state_writer;
typedef int (*halyard_save_function)(void* context, halyard_state_writer writer);
typedef int (*halyard_restore_function)(void* context, const void* data, size_t bytes);
HALYARD_API halyard_status halyard_checkpoint_add_functions(halyard_checkpoint checkpoint, const char* name,
                                                            halyard_save_function save,
                                                            halyard_restore_function restore, void* context);
/* It copies the bytes. `writer` lasts until the function that was given it returns. */
HALYARD_API halyard_status halyard_state_write(halyard_state_writer writer, const void* data, size_t bytes);

/* Declares a file that the work reads, or a folder with all below it. Its size and digest are saved, and a restore that
 * finds others fails with HALYARD_MISMATCH, and names the file. It is read at the first restore, where the members that
 * name one file share the work. Members may name different ones, and objects inside this one's loop inherit them.
 * Every checkpoint that the process saves later records it too, so a new job checks it even once this loop is over.
 *
 * The checkpoint of a job that has ended with 0 is refused, unless it has inputs or a description. To say that the work
 * reads no file, declare "/dev/null". */
HALYARD_API halyard_status halyard_checkpoint_add_input(halyard_checkpoint checkpoint, const char* path);

/* A job resumes on other numbers of ranks and hosts if all its state is grids' fields, or has been marked by these
 * calls. Otherwise such a restore fails with HALYARD_MISMATCH, and names the entry. `name` is as given to
 * halyard_checkpoint_add or halyard_checkpoint_add_pointer. Several marks for one entry describe its bytes in turn, and
 * must cover them all. docs/fields.md is the guide.
 *
 * On other blocks, a ghost cell gets the value of the cell that it stands for, or beyond the grid's end what was saved
 * there. But if the saved ones on some side of the blocks all had one value, and the cells across the cuts had not,
 * those get that value. Only halyard_checkpoint_mark_alike can be added to a program after its checkpoint was saved.
 *
 * The first is for an array that is laid out as the grid's field, such as another time level. */
HALYARD_API halyard_status halyard_checkpoint_mark_field(halyard_checkpoint checkpoint, const char* name,
                                                         halyard_grid grid, int field);
/* The same, where the checkpoint's members form groups that each have such a grid, and all hold the field alike, as the
 * teams of an inversion hold its model. The groups may then change in number and size. A restore on other blocks fails
 * if they did not hold it alike. */
HALYARD_API halyard_status halyard_checkpoint_mark_field_alike(halyard_checkpoint checkpoint, const char* name,
                                                               halyard_grid grid, int field);
/* For values that belong to some cells, such as receivers' traces. The bytes are `rows` rows. Each has `value_bytes`
 * for every cell of each box in turn, in the grid's order. The boxes are in global indices. A cell may come more than
 * once. Values of cells outside the caller's block are padding, and must be all one value. */
HALYARD_API halyard_status halyard_checkpoint_mark_cells(halyard_checkpoint checkpoint, const char* name,
                                                         halyard_grid grid, const halyard_box* boxes, size_t count,
                                                         size_t value_bytes, size_t rows);
/* For bytes that every member holds alike, such as the time. A restore on other blocks fails if they did not. */
HALYARD_API halyard_status halyard_checkpoint_mark_alike(halyard_checkpoint checkpoint, const char* name);

/* Declares that an entry is empty at the start: halyard_checkpoint_loop fills it with zeros when it starts afresh. With
 * NULL, so it is with all the memory that has been added so far. A state that is all empty need not be saved first. */
HALYARD_API halyard_status halyard_checkpoint_mark_empty(halyard_checkpoint checkpoint, const char* name);
/* Declares that a restart makes the initial state again, to the bit, so that it need not be saved first. */
HALYARD_API halyard_status halyard_checkpoint_mark_repeatable(halyard_checkpoint checkpoint);

/* For a large array that changes little, such as one of stored wavefields. A save then copies it only where
 * halyard_checkpoint_changed has said. `name` is as given to halyard_checkpoint_add. Call it before the loop begins. */
HALYARD_API halyard_status halyard_checkpoint_track(halyard_checkpoint checkpoint, const char* name);
/* Says that these bytes of a tracked array have been written. Call it after each write, and before the next
 * halyard_checkpoint_step or halyard_checkpoint_save. The initial state and a restored one need no call.
 *
 * Each save compares the rest with its earlier copy. If it finds a change that was not named, it fails with
 * HALYARD_INVALID_ARGUMENT, which breaks the group. */
HALYARD_API halyard_status halyard_checkpoint_changed(halyard_checkpoint checkpoint, const void* memory, size_t bytes);

/* The condition of a loop whose body is the program's work. Collective. Returns 1 if the body is to run from `*step`,
 * and has then set `*status` to HALYARD_OK. The body leaves in `*status` the first error that it meets.
 *
 * The first call resumes from a checkpoint if there is one. Otherwise it gives step 0, and takes the memory as it
 * stands for the initial state. Any loop but the process's first saves that state before it goes on, unless it has no
 * interval_steps, and is marked empty or repeatable. With will_rejoin every loop does. The second call returns
 * 0 when every member's body has succeeded, with HALYARD_OK in
 * `*status`, or when the work cannot go on, with the reason in `*status`.
 *
 * Under halyard run --restarts it does not return once a rank has failed. It flushes the C and Fortran streams, and
 * ends the process with status 75 and no exit handlers. Every rank then starts again from the top. */
HALYARD_API int halyard_checkpoint_loop(halyard_checkpoint checkpoint, halyard_status* status, uint64_t* step);

/* Every member calls this before each step, when its memory holds the state from which `step` is computed. If a
 * checkpoint is due it copies that state, and the saving goes on in the background. If ranks are to move to other
 * hosts, the call saves and stands still. It returns HALYARD_PEER_FAILED when they are to start again, or HALYARD_OK if
 * the move is called off. The first call must be for the step that the loop or the restore gave.
 *
 * If any member keeps symmetric memory, no member copies until all have made the call, or returns until all have
 * copied. A save at which they cannot meet is skipped, with a warning. So it is with halyard_checkpoint_save.
 *
 * HALYARD_NO_RESOURCES at every member means that the checkpoint before could not be written to the directory, or kept
 * by the hosts. The older ones are whole, and the program may go on. At one member it means a lack of memory, and the
 * group is broken. */
HALYARD_API halyard_status halyard_checkpoint_step(halyard_checkpoint checkpoint, uint64_t step);

/* The parts of halyard_checkpoint_loop and halyard_checkpoint_step, for a program with a loop of its own. All three are
 * collective.
 *
 * Call halyard_checkpoint_restore before the first save. It gives every member the same step. If there is none, every
 * member gets HALYARD_NO_CHECKPOINT, and its memory is unchanged. After HALYARD_PEER_FAILED, exit or rejoin. */
HALYARD_API halyard_status halyard_checkpoint_restore(halyard_checkpoint checkpoint, uint64_t* step);
/* Waits for the previous checkpoint to be saved, copies the state, and starts to save it in the background. */
HALYARD_API halyard_status halyard_checkpoint_save(halyard_checkpoint checkpoint, uint64_t step);
/* Returns when the latest checkpoint has been saved by every member, or HALYARD_TIMED_OUT if it was skipped. */
HALYARD_API halyard_status halyard_checkpoint_wait(halyard_checkpoint checkpoint);

/* Where the state came from at the latest restore. It is the same at every member. */
typedef enum halyard_origin {
  HALYARD_ORIGIN_START = 0, /* nothing had been saved yet */
  HALYARD_ORIGIN_MEMORY,
  HALYARD_ORIGIN_DIRECTORY,
  HALYARD_ORIGIN_LOST /* a checkpoint had been saved, but too much of it is missing or damaged */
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
  uint64_t failures;       /* failures after which the ranks have started again; drains do not count */
  double cost_seconds;     /* how much a checkpoint delays the work */
  double save_seconds;     /* how long the latest one took in the background */
  double interval_seconds; /* the interval that the library has chosen, or would choose */
} halyard_checkpoint_info;

/* Fills in `info`. It needs no communication, and never waits. */
HALYARD_API halyard_status halyard_checkpoint_get_info(halyard_checkpoint checkpoint, halyard_checkpoint_info* info);

HALYARD_END

#endif
