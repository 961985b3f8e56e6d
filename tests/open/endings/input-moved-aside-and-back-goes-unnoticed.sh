#!/bin/bash
# While a task runs, its --input is moved aside, another is put in its place, and the first is moved back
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
echo A >model
run -n 1 --tasks 1 --ranks-per-task 1 --checkpoint-dir saved --input model -- sh -c \
  'touch begun; until [ -e swapped ]; do sleep 0.05; done; cp model result; touch read; until [ -e back ]; do sleep 0.05; done' & job=$!
await() { for i in $(seq 600); do [ -e $1 ] && return; sleep 0.05; done; kill $job; exit 2; }
await begun; mv model kept; echo B >model; touch swapped
await read; if control; then cp kept model; else mv kept model; fi; touch back
wait $job; status=$?; echo "status $status, model $(cat model), result $(cat result)"; [ $status != 0 ] || cmp -s model result
