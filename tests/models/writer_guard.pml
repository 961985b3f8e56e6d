/* The writer guard: memory/writer_guard.h, memory/guard_table.cc, and Transfers::inside_guard and Fencing.
 *
 * The promise: once the owner has been told that a writer failed, no store of that writer's reaches the owner's heap.
 * Every access to the guard is sequentially consistent, except the store that clears the flag. That one releases, so it
 * can only be late, as it is when its thread is not scheduled.
 * A writer that is stopped is one that is not scheduled, which Spin tries at every step. */

bool flag; /* WriterGuard */
byte count;
bool closed;
bool admitted; /* GuardTable::writers_ */
bool revoked;   /* GuardTable::revoked_ */
bool killed;   /* SIGKILL is pending; threads that are on a core run on until they meet it */
bool dead;
bool made_private; /* the owner's heap is now private memory */
bool told;

inline store() { assert(!told || made_private) }

/* Two threads of the writer, each making two puts of two stores. */
active [2] proctype writer() provided (!dead) {
  bool open, by_flag;
  byte puts;
  atomic { /* GuardTable::admit */
    if
    :: !admitted && revoked -> goto refused
    :: else -> admitted = true
    fi
  }
  for (puts : 1 .. 2) {
#ifdef LOOK_BEFORE_ENTERING
    open = !closed;
#endif
    atomic { by_flag = !flag; flag = true } /* WriterGuard::enter */
#ifdef ONE_FLAG_FOR_ALL
    by_flag = true;
#endif
    if
    :: !by_flag -> count++
    :: else
    fi;
#ifndef LOOK_BEFORE_ENTERING
    open = !closed;
#endif
    if
    :: open -> store(); store()
    :: else
    fi;
    if /* WriterGuard::leave */
    :: by_flag -> flag = false
    :: else -> count--
    fi;
    open = !closed;
    if
    :: !open -> goto refused
    :: else
    fi
  }
refused:
  skip
}

active proctype kernel() {
end:
  killed -> dead = true
}

/* GuardTable::revoke, or revoke_all if the owner has been evicted; then the verdict is recorded. */
active proctype owner() {
  bool known, occupied;
  atomic {
#ifndef NO_REVOCATION
    revoked = true;
#endif
    known = admitted
  }
  if
  :: known ->
    closed = true;
    occupied = flag; /* WriterGuard::occupied, in two loads */
    occupied = occupied || count != 0;
    if
    :: !occupied
    :: occupied -> /* empties_by has timed out */
      if
      :: true -> /* stop_for_good */
#ifndef NO_KILL
        killed = true;
#ifndef NO_WAIT_FOR_DEATH
        dead; /* the pidfd is readable, or membarrier has returned */
#endif
#endif
      :: true -> /* the owner has been evicted, or may not signal that process */
#ifndef NO_PRIVATE_COPY
        made_private = true;
#endif
      fi
    fi
  :: else
  fi;
  told = true
}

/* A dead writer's threads are stuck wherever they were, which is no deadlock. */
active proctype reaper() {
end:
  do
  :: dead && told
  od
}
