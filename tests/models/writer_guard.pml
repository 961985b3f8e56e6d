/* The shared-memory gate: memory/writer_guard.h, memory/guard_table.cc, and Agent::visit and on_verdict.
 *
 * The promise: once the owner has been told that a writer failed, no store of that writer's reaches the owner's heap.
 * Every access to the gate is sequentially consistent, except the store that frees the seat. That one releases, so it
 * can only be late, as it is when its thread is not scheduled.
 * A writer that is stopped is one that is not scheduled, which Spin tries at every step. */

bool seat_taken; /* Gate */
byte crowd;
bool closed;
bool admitted; /* Gatehouse::writers_ */
bool barred;   /* Gatehouse::barred_ */
bool killed;   /* SIGKILL is pending; threads that are on a core run on until they meet it */
bool dead;
bool withdrawn; /* the owner's heap is now private memory */
bool told;

inline store() { assert(!told || withdrawn) }

/* Two threads of the writer, each making two puts of two stores. */
active [2] proctype writer() provided (!dead) {
  bool open, seated;
  byte puts;
  atomic { /* Gatehouse::admit */
    if
    :: !admitted && barred -> goto refused
    :: else -> admitted = true
    fi
  }
  for (puts : 1 .. 2) {
#ifdef LOOK_BEFORE_ENTERING
    open = !closed;
#endif
    atomic { seated = !seat_taken; seat_taken = true } /* Gate::enter */
#ifdef ONE_SEAT_FOR_ALL
    seated = true;
#endif
    if
    :: !seated -> crowd++
    :: else
    fi;
#ifndef LOOK_BEFORE_ENTERING
    open = !closed;
#endif
    if
    :: open -> store(); store()
    :: else
    fi;
    if /* Gate::leave */
    :: seated -> seat_taken = false
    :: else -> crowd--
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

/* Gatehouse::revoke, or revoke_all if the owner is out; then the verdict is recorded. */
active proctype owner() {
  bool known, occupied;
  atomic {
#ifndef NO_BAR
    barred = true;
#endif
    known = admitted
  }
  if
  :: known ->
    closed = true;
    occupied = seat_taken; /* Gate::occupied, in two loads */
    occupied = occupied || crowd != 0;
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
      :: true -> /* the owner is out, or may not signal that process */
#ifndef NO_WITHDRAWAL
        withdrawn = true;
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
