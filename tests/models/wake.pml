/* Sleep and wake-up: memory/wait_queue.cc, Waiter::Wait::sleep, LocalPeer::wake and Progress::wake_everyone.
 *
 * A thread waits for a sum of two signals. Each writer adds its own and wakes the sleeper if the sum is complete. A
 * writer may die at any step, and then a verdict follows. The promise: the wait ends. A lost wake-up is a deadlock.
 * Every access is sequentially consistent in the code; NO_BARRIER shows a plain store that stays in its buffer. */

#define WRITERS 2
mtype = { AWAKE, ON_FUTEX, POLLING };

byte word;
bool occupied; /* the slot's bit */
mtype state = AWAKE;
bool in_futex; /* the kernel has the thread on the futex's queue */
byte bell;     /* datagrams in the doorbell */
bool crashed;
bool verdict;

#define OVER (word >= WRITERS || verdict)

inline futex_wake() { in_futex = false }

inline ring() {
#ifndef NO_DOORBELL
  bell++;
#endif
  skip
}

inline may_die() {
  if
  :: crashed = true; goto done
  :: skip
  fi
}

/* The end of WaitQueue::wake, for a slot that is due. */
inline mark_awake() { atomic { was = state; state = AWAKE } }

inline call() {
  if
  :: was == ON_FUTEX -> futex_wake()
  :: was == POLLING -> ring()
  :: else
  fi
}

active proctype sleeper() {
  mtype chosen;
  do
  :: OVER -> break
  :: else ->
    if /* it polls if it is the event loop's leader */
    :: chosen = ON_FUTEX
    :: chosen = POLLING
    fi;
    occupied = true; /* WaitQueue::Entry's constructor */
    state = chosen;
    if
#ifndef NO_SECOND_LOOK
    :: OVER
#endif
    :: else ->
      if
      :: chosen == ON_FUTEX ->
#ifdef NO_FUTEX_VALUE
        in_futex = true;
#else
        in_futex = (state == ON_FUTEX);
#endif
        !in_futex
      :: chosen == POLLING -> bell > 0; bell--
      fi
    fi;
    state = AWAKE; /* its destructor */
    occupied = false
  od
}

active [WRITERS] proctype writer() {
  mtype was;
  bool anyone;
  may_die();
#ifdef NO_BARRIER
  anyone = occupied;
  word++;
#else
  word++;
  may_die();
  anyone = occupied;
#endif
  if
  :: anyone ->
    if
    :: state != AWAKE ->
      if
      :: word >= WRITERS -> may_die(); mark_awake(); may_die(); call()
      :: else
      fi
    :: else
    fi
  :: else
  fi;
done:
  skip
}

/* The failure detector's thread, at the first verdict. */
active proctype detector() {
  mtype was;
end:
  crashed;
  verdict = true;
  if
  :: occupied ->
#ifdef TRUST_THE_MARK
    mark_awake(); call()
#else
    state = AWAKE; futex_wake(); ring() /* WaitQueue::wake_all */
#endif
  :: else
  fi
}
