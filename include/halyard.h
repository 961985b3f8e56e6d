/* Halyard: write straight into another process's memory, with a signal that moves only once the data has landed.
 *
 * Every call may be made from any thread, and returns a status. docs/semantics.md holds the contract. */
#ifndef HALYARD_H
#define HALYARD_H

#include "halyard/checkpoint.h"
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
