/* What every call returns, and how to learn more about a failure. */
#ifndef HALYARD_STATUS_H
#define HALYARD_STATUS_H

#include <stddef.h>
#include <stdint.h>

#define HALYARD_API __attribute__((visibility("default")))
#ifdef __cplusplus
#define HALYARD_BEGIN extern "C" {
#define HALYARD_END }
#else
#define HALYARD_BEGIN
#define HALYARD_END
#endif

HALYARD_BEGIN

typedef enum halyard_status {
  HALYARD_OK = 0,
  HALYARD_PEER_FAILED,      /* a rank that the call involves has failed; it is never cleared */
  HALYARD_TIMED_OUT,        /* the caller's timeout, or the start-up deadline, passed */
  HALYARD_INVALID_ARGUMENT, /* the call changed nothing, but a refused collective call can break its group */
  HALYARD_HEAP_FULL,        /* the symmetric heap has no room; raise HALYARD_HEAP_SIZE */
  HALYARD_NO_RESOURCES,     /* the system ran out of memory, descriptors or ports */
  HALYARD_MISMATCH,         /* ranks disagree about a collective call */
  HALYARD_BAD_SETTING,      /* a HALYARD_* variable has a malformed value */
  HALYARD_NOT_STARTED,      /* called before halyard_init or after halyard_finalize */
  HALYARD_LAUNCH_FAILED,    /* the process could not find or join its job */
  HALYARD_INTERNAL_ERROR,
  HALYARD_NO_CHECKPOINT /* there is no whole checkpoint to restore */
} halyard_status;

/* Why a call returned HALYARD_PEER_FAILED. "It" is the rank that halyard_error names. */
typedef enum halyard_cause {
  HALYARD_CAUSE_NONE = 0,
  HALYARD_CAUSE_EXITED,      /* its own host saw it exit or crash */
  HALYARD_CAUSE_SILENT,      /* the ranks that monitor it agree that its heartbeats have stopped */
  HALYARD_CAUSE_PAUSED,      /* it found that it had been paused for too long */
  HALYARD_CAUSE_UNREACHABLE, /* it was evicted: it and another rank could not reach each other, or it is moving */
  HALYARD_CAUSE_NO_MAJORITY, /* this process is cut off from most of the job, the named rank included */
  HALYARD_CAUSE_LEFT,        /* it has finalized */
  HALYARD_CAUSE_OWN_ERROR,   /* it is alive, but an error of its own has broken the group */
  HALYARD_CAUSE_UNCONFIRMED  /* either it or this process is out of the job, and the answer could not wait to say which
                              */
} halyard_cause;

typedef struct halyard_error {
  halyard_status status;
  halyard_cause cause;
  int rank;             /* the rank at fault, or -1; with NO_MAJORITY or UNCONFIRMED it may be healthy */
  uint32_t incarnation; /* of the process at fault; see halyard_incarnation */
  const char* message;  /* one sentence; never NULL */
} halyard_error;

/* The calling thread's latest failure. It stays valid until another of that thread's calls fails. */
HALYARD_API const halyard_error* halyard_last_error(void);

/* A short fixed name, such as "peer failed". */
HALYARD_API const char* halyard_status_name(halyard_status status);

/* The library's version, as "MAJOR.MINOR.PATCH". */
HALYARD_API const char* halyard_version(void);

HALYARD_END

#endif
