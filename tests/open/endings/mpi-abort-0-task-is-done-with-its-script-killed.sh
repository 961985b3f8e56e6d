#!/bin/bash
# A task's script is `./mpi_program; store`, and the program ends by MPI_Abort(0)
# Exits with 1 if the bug shows, 0 if not, 2 if it could not run. CONTROL=1 leaves the trigger out.
top=$(mktemp -d) && cd "$top" || exit 2
trap 'rm -rf "$top"' EXIT
exec </dev/null
export PYTHONPATH=$(echo "$(pkg-config --variable=libdir halyard)"/python3*/*-packages) OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1
export OMPI_ALLOW_RUN_AS_ROOT=1 OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1
unset PYTHONUNBUFFERED
py=/usr/bin/python3
run() { timeout 100 halyard run "$@"; }
control() { [ "$CONTROL" = 1 ]; }
cat >m.c <<'END'
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int c,char**v){int r;MPI_Init(&c,&v);MPI_Comm_rank(MPI_COMM_WORLD,&r);MPI_Barrier(MPI_COMM_WORLD);if(!r)puts("hi"),fflush(stdout);if(c>1&&!r)MPI_Abort(MPI_COMM_WORLD,0);MPI_Barrier(MPI_COMM_WORLD);MPI_Finalize();}
END
mpicc.mpich m.c -o m || exit 2
control && word= || word=abort
run -n 2 --tasks 1 --ranks-per-task 2 --checkpoint-dir saved -- bash -c "./m $word; sleep 3; touch stored"
status=$?; echo "status $status; $(ls stored)"; [ $status != 0 ] || [ -e stored ]
