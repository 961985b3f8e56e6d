/* Halyard: write straight into another process's memory, with a signal that moves only once the data has landed.
 *
 * Every call may be made from any thread, and returns a status. docs/semantics.md holds the contract.
 *
 * The headers use these terms:
 *   rank         a process's number in the job, as in MPI_COMM_WORLD; a member is its position in a group
 *   symmetric    of memory: allocated or registered by every rank, so that a local address names it at any rank
 *   landed       of a write: stored in the target's memory
 *   quiet        a wait until earlier operations have landed, as in OpenSHMEM
 *   incarnation  one start of the job's ranks; under --restarts, a failure ends it and the next begins
 *   fenced off   of a failed process: none of its writes can land any more
 *   broken       of a group: a member has failed, and calls on it fail from then on
 *   strip        the bytes that a halo exchange sends to one neighbour at one step */
#ifndef HALYARD_H
#define HALYARD_H

#include "halyard/checkpoint.h"
#include "halyard/file.h"
#include "halyard/grid.h"
#include "halyard/group.h"
#include "halyard/halo.h"
#include "halyard/job.h"
#include "halyard/memory.h"
#include "halyard/status.h"
#include "halyard/transfer.h"
#include "halyard/version.h"
#include "halyard/wait.h"

#endif
