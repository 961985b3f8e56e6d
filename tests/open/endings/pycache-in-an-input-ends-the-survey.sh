#!/bin/bash
# A survey declares its Python code's folder, `--input code -- python3 code/main.py`, and ends with 1 as its first task ends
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
mkdir code; echo "x = 1" >code/lib.py; echo "import lib" >code/main.py
control || unset PYTHONDONTWRITEBYTECODE
run -n 2 --ranks-per-task 1 --tasks 4 --checkpoint-dir saved --input code -- $py code/main.py
status=$?; echo "status $status"; [ $status = 0 ]
