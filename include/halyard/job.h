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
  /* For a program that recovers. If it is not 0, another rank's failure does not fail halyard_init, halyard_alloc,
   * halyard_free, halyard_register, or the making of a group or a halo object. Those calls then complete without the
   * other ranks, as they do in a replacement, and the next call on the broken group reports the failure. So they do not
   * act as barriers: pass a barrier between allocating memory and any rank's use of it, and again before freeing it.
   * Make none of them while another thread is in halyard_recover. If only some ranks ask for it, halyard_init returns
   * HALYARD_MISMATCH.
   * With it all 39 trials of a failure during set-up came back, against 2. It is off by default because other
   * programs rely on those barriers. Turn it on if ranks can be replaced. See journal/failure-in-set-up.md. */
  int set_up_despite_failure;
  /* If it is not 0, the symmetric heap and the halo objects' strips stay mapped after halyard_finalize, with their
   * last contents. This is for bindings to languages whose arrays may outlive the job.
   * Turn it on in such a binding, where a late read would crash; that gain has no figure. It is off by default
   * because the pages are held until the process exits. See journal/python.md. */
  uint64_t keep_memory;
  /* The Python package sets it to 1, and the Fortran module to 2. Their ranks compare their arrays' types in calls of
   * their own, which they must leave out in a group with a rank that has another value.
   * That turns mismatched types into an error, a gain with no figure. It is off by default because no other program
   * makes those calls, so leave it off. See journal/bugs/python-with-c.md. */
  uint64_t compares_types;
  /* For the bindings of interpreted languages, whose calls all come from one place: where the interpreted program is
   * (see halyard_finalize). Digests of its main file, of the calls there that have led here, of the other files that
   * they have led through, and of the calls in those. */
  uint32_t call_path[4];
} halyard_init_options;

/* Joins the job. Collective, except in a replacement, where it returns once every living process has fenced off its
 * predecessor. `options` may be NULL. */
HALYARD_API halyard_status halyard_init(const halyard_init_options* options);
/* As halyard_init, with set_up_despite_failure set. A program that recovers from failures starts with this. */
HALYARD_API halyard_status halyard_init_resilient(const halyard_init_options* options);

/* Completes this process's writes, waits for every rank to do the same, and leaves. The library is shut down whatever
 * the status. If another thread is still inside a wait or a transfer, that call may fail or never return, and the
 * library's threads and memory stay until the process exits. No thread may be inside any other call. If failed ranks
 * may be replaced, it waits for their replacements too. Once it has succeeded, the ranks may call halyard_init again,
 * and start a new job. A replacement is let into that one only if it calls halyard_init from that job's own place
 * in the code, or with that job's own HALYARD_JOB_NAME: it must skip the jobs that have ended. */
HALYARD_API halyard_status halyard_finalize(void);

/* Leaves the job as a failed process. Every call that other threads are blocked in, and every later one, returns
 * HALYARD_PEER_FAILED, no more writes land in this process, and the other ranks treat it as having crashed. The process
 * should then exit. It is how a language's runtime interrupts a blocked call, halyard_finalize included, and
 * halyard_init, though not while its allgather callback runs. It must not be called from a signal handler. */
HALYARD_API halyard_status halyard_resign(void);

/* Asks the launcher to end the whole job with `exit_status`. It returns; the caller should then exit. If ranks can be
 * replaced, it first waits up to 0.5 s for every host's launcher to acknowledge the abort. */
HALYARD_API halyard_status halyard_abort(int exit_status);

/* This process's rank, and the number of ranks in the job. */
HALYARD_API halyard_status halyard_rank(int* rank);
HALYARD_API halyard_status halyard_size(int* ranks);

/* The incarnation is 0 in a process that started with the job, and higher in each replacement. A replacement repeats
 * its predecessor's allocations, groups and halo objects, which then complete without the other ranks, and calls
 * halyard_recover. */
HALYARD_API halyard_status halyard_incarnation(uint32_t* incarnation);

/* The host that `rank` started on. Hosts are numbered from 0, and a spare has the number of the host that it replaced.
 * The answer never changes, so a replacement that builds groups from it builds the same ones as its predecessor. */
HALYARD_API halyard_status halyard_host_of(int rank, int* host);

/* The host that `rank` runs on now, as far as this process has heard. It differs from halyard_host_of while a surviving
 * host runs the ranks of one that was lost. A group's members agree on it for each other after the group recovers. */
HALYARD_API halyard_status halyard_current_host_of(int rank, int* host);

/* The compares_types of the halyard_init_options of `rank`. It needs no communication. */
HALYARD_API halyard_status halyard_compares_types(int rank, int* does);

/* Connects to these ranks within HALYARD_STARTUP_TIMEOUT, and from then on monitors them even when no data flows. It is
 * optional, since the first operation with a rank connects to it. That long wait is for a route that carries nothing
 * yet: if datagrams pass and TCP does not, it is a cut, and one of the two ranks fails. With set_up_despite_failure,
 * and in a replacement that has not recovered yet, it leaves out the ranks that have failed. */
HALYARD_API halyard_status halyard_connect(const int* ranks, size_t count);

/* Reads one of this process's counters, such as "retransmits". `halyard info` lists them. */
HALYARD_API halyard_status halyard_counter(const char* name, uint64_t* value);

HALYARD_END

#endif
