#!/bin/bash
# A task leaves a monitor, `timeout 100 vmstat 1 | tee log &`, finishes at once with 0, and is given up for its --task-timeout of 5 s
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
control && monitor=true || monitor="timeout 15 vmstat 1 | tee log >/dev/null"
run -n 1 --tasks 1 --ranks-per-task 1 --task-timeout 5s -- bash -c "$monitor & sleep 0.5; touch result"
status=$?; [ -e result ] || exit 2
echo "status $status"; [ $status = 0 ]
