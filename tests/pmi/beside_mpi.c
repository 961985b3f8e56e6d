/* A job of one, with a stand-in for an MPI that speaks PMI-1 on the same socket. Its argument says what that MPI does:
 *
 *   unused      nothing
 *   visible     it begins the session, and ends it in an exit handler, as MPICH 5 does
 *   hidden      the same, but MPI_Initialized does not show it, as when it was loaded with RTLD_LOCAL
 *   unfinished  it begins the session, and the program never finalizes it
 */
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#include "halyard.h"

static int is_initialized;

int MPI_Initialized(int* answer) {
  *answer = is_initialized;
  return 0;
}

static void ask(const char* line) {
  const char* variable = getenv("PMI_FD");
  const int socket = variable ? atoi(variable) : -1;
  char answer[128];
  if (write(socket, line, strlen(line)) < 0 || read(socket, answer, sizeof answer) <= 0) _exit(3);
}

static void end_session(void) { ask("cmd=finalize by=mpi\n"); }

int main(int argc, char** argv) {
  const char* mpi = argv[argc - 1];
  if (strcmp(mpi, "unused") != 0) {
    ask("cmd=init pmi_version=1 pmi_subversion=1\n");
    is_initialized = strcmp(mpi, "hidden") != 0;
    if (strcmp(mpi, "unfinished") != 0) atexit(end_session);
  }
  return halyard_init(NULL) != HALYARD_OK || halyard_finalize() != HALYARD_OK;
}
