// Starts Halyard from a Fortran MPI communicator, without being built against any MPI.
//
// MPI libraries differ in their constants and C types, but all give their Fortran routines the same names and take
// integers by reference. So this looks those routines up in the running program, and asks one of them for a datatype.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <halyard.h>
#include <limits.h>

#include "errors.h"

typedef void Query(const int* communicator, int* answer, int* error);
typedef void Flag(int* flag, int* error);
typedef void IntegerType(const int* decimal_digits, int* datatype, int* error);
typedef void Allgather(const void* mine, const int* count, const int* datatype, void* all, const int* all_count,
                       const int* all_datatype, const int* communicator, int* error);

// It outlives halyard_init, as the callback's argument must.
static struct {
  Allgather* allgather;
  int communicator;
  int byte_type;
} mpi;

static int allgather(const void* mine, void* all, size_t bytes, void* unused) {
  (void)unused;
  if (bytes > INT_MAX) return 1;
  const int count = (int)bytes;
  int error = 0;
  mpi.allgather(mine, &count, &mpi.byte_type, all, &count, &mpi.byte_type, &mpi.communicator, &error);
  return error;
}

int halyard_fortran_use_communicator(int communicator, halyard_init_options* options) {
  Flag* initialized = (Flag*)dlsym(RTLD_DEFAULT, "mpi_initialized_");
  Query* rank = (Query*)dlsym(RTLD_DEFAULT, "mpi_comm_rank_");
  Query* size = (Query*)dlsym(RTLD_DEFAULT, "mpi_comm_size_");
  Query* type_size = (Query*)dlsym(RTLD_DEFAULT, "mpi_type_size_");
  IntegerType* integer_type = (IntegerType*)dlsym(RTLD_DEFAULT, "mpi_type_create_f90_integer_");
  mpi.allgather = (Allgather*)dlsym(RTLD_DEFAULT, "mpi_allgather_");
  if (!initialized || !rank || !size || !type_size || !integer_type || !mpi.allgather)
    return refuse(HALYARD_LAUNCH_FAILED,
                  "halyard_init was given a communicator, but the program is not linked with "
                  "MPI's shared Fortran library; link it with mpifort");
  int started = 0, error = 0, type_bytes = 0;
  initialized(&started, &error);
  if (!started) return refuse(HALYARD_LAUNCH_FAILED, "call MPI_Init before giving halyard_init a communicator");

  const int digits_in_a_byte = 2;
  mpi.communicator = communicator;
  integer_type(&digits_in_a_byte, &mpi.byte_type, &error);
  if (!error) type_size(&mpi.byte_type, &type_bytes, &error);
  if (error || type_bytes != 1) return refuse(HALYARD_LAUNCH_FAILED, "this MPI has no integer type of one byte");
  rank(&communicator, &options->rank, &error);
  if (!error) size(&communicator, &options->ranks, &error);
  if (error) return refuse(HALYARD_LAUNCH_FAILED, "MPI refuses the communicator, with error %d", error);
  options->allgather = allgather;
  return HALYARD_OK;
}
