/* Sleep and wake-up: memory/wait_queue.cc, Waiter::Wait::sleep, Neighbour::wake and Agent::wake_everyone.
 *
 * A thread waits for a sum of two signals. Each writer adds its own and wakes the sleeper if the sum is complete. A
 * writer may die at any step, and then a verdict follows. The promise: the wait ends. A lost wake-up is a deadlock.
 * Every access is sequentially consistent in the code; NO_BARRIER shows a plain store that stays in its buffer. */

#define WRITERS 2
mtype = { AWAKE, ON_FUTEX, POLLING };

byte word;
bool occupied; /* the bed's bit */
mtype posture = AWAKE;
bool in_futex; /* the kernel has the thread on the futex's queue */
byte bell;     /* datagrams in the doorbell */
bool crashed;
bool news;

#define OVER (word >= WRITERS || news)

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

/* The end of Sleepers::wake, for a bed that is due. */
inline mark_awake() { atomic { was = posture; posture = AWAKE } }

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
    if /* it polls if it is the one that drives the loop */
    :: chosen = ON_FUTEX
    :: chosen = POLLING
    fi;
    occupied = true; /* Rest::Rest */
    posture = chosen;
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
        in_futex = (posture == ON_FUTEX);
#endif
        !in_futex
      :: chosen == POLLING -> bell > 0; bell--
      fi
    fi;
    posture = AWAKE; /* Rest::~Rest */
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
    :: posture != AWAKE ->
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

/* The watch's thread, at the first verdict. */
active proctype watch() {
  mtype was;
end:
  crashed;
  news = true;
  if
  :: occupied ->
#ifdef TRUST_THE_MARK
    mark_awake(); call()
#else
    posture = AWAKE; futex_wake(); ring() /* Sleepers::rouse */
#endif
  :: else
  fi
}
