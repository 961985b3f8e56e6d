/* Joining and leaving the job, and asking about it. */
#ifndef HALYARD_JOB_H
#define HALYARD_JOB_H

#include "halyard/status.h"

HALYARD_BEGIN

/* Gathers `bytes` from every rank into `all`, in rank order, as MPI_Allgather does. Returns 0 on success. */
typedef int (*halyard_allgather_callback)(const void* mine, void* all, size_t bytes, void* argument);

/* Zero the structure, set `size`, then set what you need. */
typedef struct halyard_init_options {
  size_t size;       /* sizeof(halyard_init_options) */
  size_t heap_bytes; /* overrides HALYARD_HEAP_SIZE */
  /* If `allgather` is not NULL, the ranks find each other through it, and no launcher is consulted. `rank` is then this
   * process's rank, and `ranks` the size of the job. */
  halyard_allgather_callback allgather;
  void* allgather_argument;
  int rank;
  int ranks;
  /* Global variables that will be passed to halyard_register. If the process has one
   * thread, their pages move to shared memory for good, where ranks on this host reach them as fast as the heap. A
   * child of fork() gets a copy as usual; one made by _Fork() or a bare system call gets none, and crashes if it
   * uses them. Do not remap or discard those pages afterwards, nor fork on a stack that lies in them. */
  void* variables;
  size_t variables_bytes;
  /* As halyard_init_resilient; the name is an older version's. If only some ranks set it, halyard_init returns
   * HALYARD_MISMATCH. With it a machine's shutdown costs no step. It is off by default because other programs expect
   * SIGTERM to end them. Turn it on in a program with checkpoints. See journal/checkpoint-loop.md. */
  int set_up_despite_failure;
  /* If it is not 0, the symmetric heap and the halo objects' strips stay mapped after halyard_finalize, with their
   * last contents. This is for bindings to languages whose arrays may outlive the job.
   * Turn it on in such a binding, where a late read would crash; that gain has no figure. It is off by default
   * because the pages are held until the process exits. See journal/python.md. */
  uint64_t keep_memory;
  /* The Python package sets it to 1, and the Fortran module to 2. It tells the other ranks which of their checks of
   * types and sums this one takes part in. That turns mismatched types into an error, a gain with no figure. It is off
   * by default because no other program makes those checks, so leave it off. See journal/bugs/python-with-c.md. */
  uint64_t compares_types;
  uint32_t call_path[4]; /* ignored */
  /* If it is not 0, the process calls halyard_rejoin after a failure, and its launcher waits for that in place of
   * ending it. halyard_checkpoint_loop then returns HALYARD_PEER_FAILED.
   * That keeps the process's private memory, a gain with no figure. It is off by default because the program must make
   * all its objects again. Turn it on if its set-up is too slow to repeat. See journal/checkpoint-loop.md. */
  uint64_t will_rejoin;
  /* What this process runs, if that is not its executable: a script's path, or any name. halyard_init returns
   * HALYARD_MISMATCH if the ranks' programs differ, unless all have HALYARD_MIXED_PROGRAMS=on. Executables that are
   * made to work together can give the same name. The text must last as long as the process may rejoin. */
  const char* program;
  /* If it is not 0, the program promises that until its first checkpoint loop or restore, it uses no file that the job
   * writes, except through halyard_file_open. If every rank does, then after a lost host the set-up runs while that
   * host's ranks may still be alive, and the restore waits for their end. That saves up to half a second. It is off by
   * default because the library cannot check the promise. Turn it on if that holds. See journal/restart-timeline.md. */
  uint64_t early_set_up;
} halyard_init_options;

/* Joins the job. Collective. `options` may be NULL. */
HALYARD_API halyard_status halyard_init(const halyard_init_options* options);
/* As halyard_init. Under `halyard run` the process also leaves SIGTERM to its launcher, unless the program has a
 * handler for it, and so lives to save when its machine shuts down. A program with checkpoints starts with this. */
HALYARD_API halyard_status halyard_init_resilient(const halyard_init_options* options);

/* Leaves this incarnation without waiting for anybody, and joins the next, with the options of halyard_init, which must
 * have set will_rejoin. Call it after HALYARD_PEER_FAILED, even from halyard_init or halyard_finalize. Every handle and
 * the symmetric heap go, as in halyard_finalize, and private memory stays. It returns HALYARD_LAUNCH_FAILED if no
 * incarnation follows.
 *
 * In a process that has finished one checkpoint loop and begun another, it does not return. That process ends as in
 * halyard_checkpoint_loop, and starts again from the top. */
HALYARD_API halyard_status halyard_rejoin(void);

/* Completes this process's writes, waits for every rank to do the same, and leaves. The library is shut down whatever
 * the status. If another thread is still inside a wait or a transfer, that call may fail or never return, and the
 * library's threads and memory stay until the process exits. No thread may be inside any other call. Once it has
 * succeeded, the ranks may call halyard_init again, and start a new job, unless this one has --restarts. */
HALYARD_API halyard_status halyard_finalize(void);

/* Leaves the job as a failed process. Every call that other threads are blocked in, and every later one, returns
 * HALYARD_PEER_FAILED, no more writes land in this process, and the other ranks treat it as having crashed. The process
 * should then exit. It is how a language's runtime interrupts a blocked call, halyard_finalize included, and
 * halyard_init, though not while its allgather callback runs. It must not be called from a signal handler. */
HALYARD_API halyard_status halyard_resign(void);

/* Asks the launcher to end the whole job with `exit_status`. It returns; the caller should then exit. In a job with
 * restarts, it first waits up to 0.5 s for every host's launcher to acknowledge the abort. */
HALYARD_API halyard_status halyard_abort(int exit_status);

/* This process's rank, and the number of ranks in the job. */
HALYARD_API halyard_status halyard_rank(int* rank);
HALYARD_API halyard_status halyard_size(int* ranks);

/* The incarnation is 0 at the job's first start, and rises each time that its ranks start again, after a failure or for
 * a move. It is the same at every rank. */
HALYARD_API halyard_status halyard_incarnation(uint32_t* incarnation);

/* The host that `rank` started on. Hosts are numbered from 0, and a spare has the number of the host that it replaced.
 * The answer changes only if the job is resized, so a restart that builds groups from it builds the same ones. */
HALYARD_API halyard_status halyard_host_of(int rank, int* host);

/* The host that `rank` runs on in this incarnation. It differs from halyard_host_of while a surviving host runs the
 * ranks of one that was lost. */
HALYARD_API halyard_status halyard_current_host_of(int rank, int* host);

/* The compares_types of the halyard_init_options of `rank`. It needs no communication. */
HALYARD_API halyard_status halyard_compares_types(int rank, int* does);

/* Connects to these ranks within HALYARD_STARTUP_TIMEOUT, and from then on monitors them even when no data flows. It is
 * optional, since the first operation with a rank connects to it. That long wait is for a route that carries nothing
 * yet: if datagrams pass and TCP does not, it is a cut, and with no relay one of the two ranks fails. */
HALYARD_API halyard_status halyard_connect(const int* ranks, size_t count);

/* Reads one of this process's counters, such as "retransmits". `halyard info` lists them. */
HALYARD_API halyard_status halyard_counter(const char* name, uint64_t* value);

/* Name a span of the calling thread's time, for `halyard trace`, which keeps the first 35 bytes of the name. Spans
 * nest, up to 16 deep, and the second call ends the innermost. */
HALYARD_API halyard_status halyard_span_begin(const char* name);
HALYARD_API halyard_status halyard_span_end(void);

HALYARD_END

#endif
